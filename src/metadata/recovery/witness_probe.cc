#include "metadata/recovery/witness_probe.h"

#include "metadata/recovery/witnesses.h"
#include "protocol/history_methods.h"

namespace caldera {
namespace {

constexpr Duration kProbeTimeout = 1s;

Task<> count_reply(Task<Result<WitnessState>> query, size_t& reply_count) {
  if (co_await query) {
    ++reply_count;
  }
}

}  // namespace

Result<WitnessState> WitnessState::parse(const rpc::Received<proto::ClaimResponse>& response) {
  ASSIGN_OR_RETURN(WitnessedCommits commits, WitnessedCommits::parse(response.payload));
  return WitnessState{response.body.known_position(), std::move(commits)};
}

Task<Result<WitnessState>> load_witness_state(ClusterClient& cluster, ShardId group, NodeId node,
                                              uint64_t fence_position, Duration timeout) {
  proto::ClaimHistoryRequest request;
  request.mutable_claim()->set_cluster_uuid(cluster.get_cluster_uuid());
  request.mutable_claim()->set_group(group.value);
  const WitnessedCommits fence{{.fence_position = fence_position}};
  CO_ASSIGN_OR_RETURN(const auto response, co_await cluster.call_node(
                                               node, methods::kClaimHistory, request,
                                               fence_position == 0 ? BufferChain() : fence.encode(),
                                               {.timeout = timeout, .lane = rpc::Lane::kBulk}));
  co_return WitnessState::parse(response);
}

Task<Result<proto::Empty>> probe_witnesses(ClusterClient& cluster, ShardId group) {
  const auto& nodes = cluster.get_storage_nodes();
  std::vector<NodeId> witnesses = select_witnesses(group, nodes);
  std::erase_if(witnesses, [&](NodeId node) { return !nodes.at(node).info.is_up(); });
  const Instant deadline = get_time() + kProbeTimeout;
  size_t reply_count = 0;
  TaskScope queries;
  for (const NodeId node : witnesses) {
    queries.spawn(count_reply(load_witness_state(cluster, group, node), reply_count));
  }
  while (reply_count < std::min(witnesses.size(), kMinInformedWitnessCount)) {
    if (queries.empty() || get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "{} of {} witnesses of group {} answer",
                           reply_count, witnesses.size(), group);
    }
    co_await queries.wait_for_next(deadline);
  }
  co_return proto::Empty();
}

Task<bool> may_reach_witnesses(ClusterClient& cluster, ShardId group, Address address) {
  proto::GetHistoryStatusRequest request;
  request.set_shard(group.value);
  const auto response = co_await cluster.get_rpc().call(address, methods::kProbeWitnesses, request,
                                                        {}, {.timeout = 2 * kProbeTimeout});
  co_return response || has_error(response, ErrorCode::kUnsupported);
}

}  // namespace caldera
