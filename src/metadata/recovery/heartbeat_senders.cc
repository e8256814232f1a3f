#include "metadata/recovery/heartbeat_senders.h"

#include <algorithm>

namespace caldera {
namespace {

constexpr size_t kMaxSenderCount = 1024;
constexpr Duration kSenderTimeout = 1min;

}  // namespace

void HeartbeatSenders::record_heartbeat(const proto::ServiceHeartbeatRequest& request,
                                        Role caller_role) {
  if (request.role() != proto::ServiceHeartbeatRequest::ROLE_METADATA ||
      !can_act_as(caller_role, Role::kMetadata) || !parse_address(request.raft_address())) {
    return;
  }
  arrival_times_[request.raft_address()] = get_cached_time();
  if (arrival_times_.size() > kMaxSenderCount) {
    arrival_times_.erase(std::ranges::min_element(arrival_times_, {},
                                                  [](const auto& entry) { return entry.second; }));
  }
}

void HeartbeatSenders::add_addresses(proto::ClusterSummary& summary) const {
  for (const auto& [address, arrival_time] : arrival_times_) {
    if (get_cached_time() - arrival_time < kSenderTimeout &&
        std::ranges::count(summary.metadata_addresses(), address) == 0) {
      summary.add_metadata_addresses(address);
    }
  }
}

}  // namespace caldera
