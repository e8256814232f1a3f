#include "metadata/shard/deletion_pusher.h"

#include "base/log.h"
#include "protocol/storage_methods.h"

namespace caldera {
namespace {

constexpr size_t kMaxBatchSize = 4096;

// A large deletion concerns thousands of nodes. These limits for one step of the event loop keep it
// from delaying commits, and its batches grow while a node is queued.
constexpr size_t kStepObjectCount = 256;
constexpr size_t kStepNodeCount = 16;

// Each request costs its node a durable write. The first interval bounds the requests of a shard,
// however many nodes it uses. The second applies while the queues hold a large backlog.
constexpr Duration kNodeStepInterval = 50ms;
constexpr Duration kBacklogStepInterval = 2ms;
constexpr size_t kBacklogFragmentCount = 250'000;

// A busy shard frees a few objects with each destage. This pause merges their requests.
constexpr int kIntervalsBetweenSmallBatches = 3;

// A new leader has no connections. Hundreds of TLS handshakes at once would delay its heartbeats
// beyond the election timeout, and its successor would repeat them.
constexpr Duration kNewConnectionInterval = 10ms;

}  // namespace

DeletionPusher::DeletionPusher(const ShardState& state, ClusterClient& cluster, HistoryGuard& guard,
                               const ShardOptions& options)
    : state_(state), cluster_(cluster), guard_(guard), options_(options) {
  tasks_.spawn(run_dispatch_loop());
}

void DeletionPusher::add_fragment(NodeId node, const FragmentId& fragment) {
  if (fragment_count_ < options_.max_pending_deletion_count) {
    ++fragment_count_;
    candidates_[fragment.object].push_back({node, fragment.index});
    candidate_added_.notify_all();
  }
}

Task<> DeletionPusher::run_dispatch_loop() {
  while (true) {
    while (candidates_.empty()) {
      co_await candidate_added_.wait();
    }
    co_await sleep_for(options_.deletion_interval);
    std::vector<NodeId> idle_nodes;
    for (std::optional cursor = ObjectId();
         (cursor = queue_garbage_objects(*cursor, idle_nodes));) {
      co_await yield_to_loop();
    }
    for (size_t index = 0; index < idle_nodes.size(); ++index) {
      if (index != 0 && index % kStepNodeCount == 0) {
        co_await sleep_for(fragment_count_ < kBacklogFragmentCount ? kNodeStepInterval
                                                                   : kBacklogStepInterval);
      }
      tasks_.spawn(send_deletions(idle_nodes[index]));
    }
    if (!idle_nodes.empty() && fragment_count_ < kMaxBatchSize) {
      co_await sleep_for(kIntervalsBetweenSmallBatches * options_.deletion_interval);
    }
  }
}

std::optional<ObjectId> DeletionPusher::queue_garbage_objects(ObjectId start,
                                                              std::vector<NodeId>& idle_nodes) {
  size_t object_count = 0;
  for (auto position = candidates_.lower_bound(start); position != candidates_.end();) {
    const ObjectId object = position->first;
    if (++object_count > kStepObjectCount) {
      return object;
    }
    if (!state_.is_past_watermark(object)) {
      position = candidates_.lower_bound({object.session + 1, 0});
      continue;
    }
    for (const Candidate& candidate : position->second) {
      const FragmentId fragment{object, state_.shard, candidate.index};
      // A segment may have been referenced again before the watermark passed it.
      if (!state_.is_garbage(fragment) || state_.retired_nodes.contains(candidate.node)) {
        --fragment_count_;
        continue;
      }
      if (!queues_.contains(candidate.node)) {
        idle_nodes.push_back(candidate.node);
      }
      queues_[candidate.node].push_back(fragment);
    }
    position = candidates_.erase(position);
  }
  return std::nullopt;
}

Task<> DeletionPusher::pace_new_connection(NodeId node) {
  const StorageNode* const storage_node = cluster_.find_storage_node(node);
  if (storage_node != nullptr &&
      !cluster_.get_rpc().has_connection(storage_node->address, rpc::Lane::kBulk)) {
    const Semaphore::Permit slot = co_await connection_slot_.acquire();
    co_await sleep_for(kNewConnectionInterval);
  }
}

Task<> DeletionPusher::send_deletions(NodeId node) {
  co_await pace_new_connection(node);
  std::deque<FragmentId>& queue = queues_.at(node);
  while (!queue.empty() && !state_.history.is_reclamation_suspended()) {
    proto::DeleteRequest request;
    for (size_t count = 0; count < kMaxBatchSize && !queue.empty(); ++count) {
      append_record(*request.mutable_fragments(), queue.front());
      queue.pop_front();
      --fragment_count_;
    }
    const auto response =
        co_await guard_.call_with_claim(node, methods::kDelete, std::move(request));
    if (!response) {
      log_debug("deletions not pushed",
                {{"shard", state_.shard}, {"node", node}, {"error", response.error()}});
      break;
    }
  }
  fragment_count_ -= queue.size();
  queues_.erase(node);
}

}  // namespace caldera
