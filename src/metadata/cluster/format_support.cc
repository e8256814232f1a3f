#include "metadata/cluster/format_support.h"

#include <algorithm>
#include <span>
#include <vector>

#include "protocol/replica_membership.h"

namespace caldera {

namespace {

using Service = proto::Membership::Service;

// The registration of a metadata node stays after its replicas or its address went to another.
bool is_replaced(const proto::Membership& membership, const Service& service) {
  if (service.is_up() ||
      service.registration().role() != proto::ServiceHeartbeatRequest::ROLE_METADATA) {
    return false;
  }
  const std::string& address = service.registration().raft_address();
  return !has_any_replica(membership, address) ||
         std::ranges::any_of(membership.services(), [&](const Service& other) {
           return other.is_up() && other.registration().raft_address() == address;
         });
}

}  // namespace

Status check_nodes_support_format(const proto::Membership& membership, FormatVersion version,
                                  DownNodePolicy policy) {
  std::vector<std::string> obstacles;
  size_t unreported_count = 0;
  const auto check_node = [&](const std::string& name, bool is_up,
                              const proto::NodeVersion& reported) {
    if (!is_up) {
      if (policy == DownNodePolicy::kReject) {
        obstacles.push_back(fmt::format("'{}' is down", name));
      }
    } else if (reported.newest_format_version() == 0) {
      ++unreported_count;
    } else if (reported.newest_format_version() < version) {
      obstacles.push_back(fmt::format("'{}' runs release {}", name, reported.release()));
    }
  };
  for (const auto& node : membership.storage_nodes()) {
    if (!node.is_replaced()) {
      check_node(node.info().name(),
                 node.info().is_up() || node.is_flapping() || node.is_reconciling(),
                 node.version());
    }
  }
  for (const auto& service : membership.services()) {
    if (!is_replaced(membership, service)) {
      check_node(service.registration().name(), service.is_up(), service.version());
    }
  }
  if (!obstacles.empty()) {
    constexpr size_t kMaxListedCount = 10;
    return make_error(
        ErrorCode::kConflict,
        "format version {} is not known to be supported by {} of the nodes: {}. {}", version,
        obstacles.size(),
        fmt::join(std::span(obstacles).first(std::min(obstacles.size(), kMaxListedCount)), ", "),
        policy == DownNodePolicy::kIgnore
            ? "Upgrade or stop them"
            : "Upgrade and start them, or remove them with 'caldera node remove'");
  }
  if (unreported_count > 0) {
    return make_error(ErrorCode::kBusy, "{} of the nodes have not reported their version yet",
                      unreported_count);
  }
  return {};
}

}  // namespace caldera
