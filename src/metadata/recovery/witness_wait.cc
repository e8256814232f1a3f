#include "metadata/recovery/witness_wait.h"

#include "metadata/recovery/witnesses.h"
#include "protocol/shard_methods.h"
#include "runtime/retry.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr Duration kClaimTimeout = 1s;

Task<> count_acceptance(ClusterClient& cluster, NodeId node, proto::HistoryClaim claim,
                        size_t& accepted_count) {
  proto::ClaimHistoryRequest request;
  *request.mutable_claim() = std::move(claim);
  const auto response =
      co_await cluster.call_node(node, methods::kClaimHistory, request, {},
                                 {.timeout = kClaimTimeout, .lane = rpc::Lane::kBulk});
  if (response && response->body.is_accepted()) {
    ++accepted_count;
  }
}

// For a shard leader that lacks methods::kWaitForWitnesses. It answers methods::kFindGarbage with a
// claim only if its history includes `known_position`. Otherwise it halts as rolled back.
Task<Status> publish_leader_claim(ClusterClient& cluster, proto::UnwitnessedChange change,
                                  RetryOptions retry) {
  const ShardId shard(change.shard());
  const std::vector<NodeId> witnesses = select_witnesses(shard, cluster.get_storage_nodes());
  if (witnesses.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "no witness of shard {} is known", shard);
  }
  proto::FindGarbageRequest request;
  request.set_node(witnesses.front().value);
  request.set_known_position(change.position());
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await cluster.call_shard(shard, methods::kFindGarbage, request, retry));
  if (!response.has_claim()) {
    co_return Status();  // Release 0.1.0 implies format version 1, whose disks store no position.
  }
  size_t accepted_count = 0;
  TaskScope calls;
  for (const NodeId node : witnesses) {
    calls.spawn(count_acceptance(cluster, node, response.claim(), accepted_count));
  }
  while (accepted_count < kMinInformedWitnessCount) {
    if (calls.empty() || get_time() >= retry.deadline) {
      co_return make_error(ErrorCode::kUnavailable,
                           "only {} witnesses have stored position {} of shard {}", accepted_count,
                           change.position(), shard);
    }
    co_await calls.wait_for_next(retry.deadline);
  }
  co_return Status();
}

Task<Status> wait_until_change_witnessed(ClusterClient& cluster, proto::UnwitnessedChange change,
                                         RetryOptions retry) {
  const auto response = co_await retry_while_busy(retry.deadline, [&] {
    return cluster.call_shard(ShardId(change.shard()), methods::kWaitForWitnesses, change, retry);
  });
  if (has_error(response, ErrorCode::kUnsupported)) {
    co_return co_await publish_leader_claim(cluster, change, retry);
  }
  CO_RETURN_IF_ERROR(response);
  co_return Status();
}

}  // namespace

Task<Status> wait_until_changes_witnessed(ClusterClient& cluster, UnwitnessedChanges changes,
                                          RetryOptions retry) {
  std::vector<Task<Status>> waits;
  waits.reserve(changes.size());
  for (const proto::UnwitnessedChange& change : changes) {
    waits.push_back(wait_until_change_witnessed(cluster, change, retry));
  }
  for (const Status& status : co_await wait_for_all(std::move(waits))) {
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace caldera
