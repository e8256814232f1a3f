#include "metadata/cluster/revocation_recovery.h"

#include <map>

#include "metadata/recovery/witnesses.h"
#include "rpc/builtin_methods.h"
#include "rpc/revocation_list.h"

namespace caldera {
namespace {

constexpr Duration kCallTimeout = 2s;

Task<> load_revocations(ClusterClient& cluster, NodeId node, std::vector<Revocations>& responses) {
  const Address address = cluster.get_storage_nodes().at(node).address;
  if (const auto response = co_await cluster.get_rpc().call(address, rpc::kGetRevocations, {}, {},
                                                            {.timeout = kCallTimeout})) {
    responses.push_back(rpc::decode_revocations(response->body));
  }
}

// A compromised storage host must not be able to revoke credentials.
Revocations select_confirmed_revocations(const std::vector<Revocations>& responses) {
  Revocations confirmed;
  std::map<uint64_t, size_t> host_counts;  // By serial number.
  for (const Revocations& response : responses) {
    for (const uint64_t serial_number : response.serial_numbers) {
      if (++host_counts[serial_number] == kMinInformedWitnessCount) {
        confirmed.serial_numbers.insert(serial_number);
      }
    }
  }
  confirmed.requires_role = std::cmp_greater_equal(
      std::ranges::count_if(responses, &Revocations::requires_role), kMinInformedWitnessCount);
  return confirmed;
}

}  // namespace

Task<Status> recover_revocations(ClusterContext context) {
  const auto witnesses = select_witnesses(ShardId(), context.cluster.get_storage_nodes());
  if (!context.options.requires_witnesses || witnesses.empty()) {
    co_return Status();
  }
  std::vector<Revocations> responses;
  TaskScope calls;
  for (const NodeId node : witnesses) {
    calls.spawn(load_revocations(context.cluster, node, responses));
  }
  co_await calls.join();
  if (responses.size() < get_witness_quorum_size(witnesses.size())) {
    co_return make_error(ErrorCode::kBusy, "{} of {} witnesses have sent their revocations",
                         responses.size(), witnesses.size());
  }
  const Revocations revocations = select_confirmed_revocations(responses);
  if (context.get_state().revocations.includes(revocations)) {
    co_return Status();
  }
  proto::ClusterCommand command;
  *command.mutable_revoke_credentials() = rpc::encode_revocations(revocations);
  co_return co_await propose_cluster_command(context.group, std::move(command));
}

}  // namespace caldera
