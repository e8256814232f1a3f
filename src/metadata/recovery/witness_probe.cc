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

Task<Result<proto::Empty>> wait_for_replies(ClusterClient& cluster, ShardId group,
                                            std::vector<NodeId> witnesses, size_t required_count) {
  const Instant deadline = get_time() + kProbeTimeout;
  size_t reply_count = 0;
  TaskScope queries;
  for (const NodeId node : witnesses) {
    queries.spawn(count_reply(load_witness_state(cluster, group, node), reply_count));
  }
  while (reply_count < required_count) {
    if (queries.empty() || get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "{} of {} witnesses of group {} answer",
                           reply_count, witnesses.size(), group);
    }
    co_await queries.wait_for_next(deadline);
  }
  co_return proto::Empty();
}

Task<Status> request_probe(ClusterClient& cluster,
                           rpc::Method<proto::GetHistoryStatusRequest, proto::Empty> method,
                           ShardId group, Address address) {
  proto::GetHistoryStatusRequest request;
  request.set_shard(group.value);
  CO_RETURN_IF_ERROR(co_await cluster.get_rpc().call(address, method, request, {},
                                                     {.timeout = 2 * kProbeTimeout}));
  co_return Status();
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
  return wait_for_replies(cluster, group, witnesses,
                          std::min(witnesses.size(), kMinInformedWitnessCount));
}

Task<Result<proto::Empty>> probe_witness_quorum(ClusterClient& cluster, ShardId group) {
  if (cluster.get_view_count() == 0) {
    co_return make_error(ErrorCode::kUnavailable, "this node has no view of the cluster");
  }
  const std::vector<NodeId> witnesses = select_witnesses(group, cluster.get_storage_nodes());
  co_return co_await wait_for_replies(cluster, group, witnesses,
                                      get_witness_quorum_size(witnesses.size()));
}

Task<bool> can_confirm_history(ClusterClient& cluster, ShardId group, Address address) {
  co_return (co_await request_probe(cluster, methods::kProbeWitnessQuorum, group, address))
      .has_value();
}

Task<bool> may_reach_witnesses(ClusterClient& cluster, ShardId group, Address address) {
  const Status status = co_await request_probe(cluster, methods::kProbeWitnesses, group, address);
  co_return status || has_error(status, ErrorCode::kUnsupported);
}

}  // namespace caldera
