#include "metadata/recovery/generation_fence.h"

#include <map>

#include "metadata/recovery/witness_probe.h"
#include "metadata/recovery/witnesses.h"
#include "protocol/history_methods.h"

namespace caldera {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kCallTimeout = 2s;

// One attempt for one group.
class GenerationFence {
 public:
  GenerationFence(ClusterClient& cluster, ShardId id, raft::Group& group)
      : cluster_(cluster), id_(id), group_(group) {}

  Task<> run(uint64_t position_limit) {
    const std::vector<NodeId> witnesses = select_witnesses(id_, cluster_.get_storage_nodes());
    const size_t required_count = get_witness_quorum_size(witnesses.size());
    TaskScope calls;
    for (const NodeId node : witnesses) {
      calls.spawn(load_state(node, position_limit));
    }
    co_await calls.join();
    uint64_t last_position = 0;
    for (const auto& [node, state] : states_) {
      const uint64_t position = state.get_last_position();
      last_position = std::max(last_position, position < first_position_ ? position : 0);
    }
    if (last_position > position_limit) {
      group_.supersede_generation(generation_, last_position);
    } else if (states_.size() >= required_count) {
      for (const auto& [node, state] : states_) {
        calls.spawn(replace_position(node, state.position));
      }
      co_await calls.join();
    }
    if (fenced_count_ >= required_count) {
      CALDERA_ASSERT(last_position <= position_limit && fenced_count_ <= states_.size());
      group_.complete_fencing(generation_);
    }
  }

 private:
  // Afterwards, the witness covers no further commit without storing a new position.
  Task<> load_state(NodeId node, uint64_t position_limit) {
    if (auto state =
            co_await load_witness_state(cluster_, id_, node, position_limit, kCallTimeout)) {
      states_[node] = *std::move(state);
    }
  }

  // The witness refuses the claim if it has stored another position since `known_position`.
  Task<> replace_position(NodeId node, uint64_t known_position) {
    proto::ClaimHistoryRequest request;
    request.mutable_claim()->set_cluster_uuid(cluster_.get_cluster_uuid());
    request.mutable_claim()->set_group(id_.value);
    request.set_format_version(group_.get_format_version());
    request.mutable_claim()->set_timeline_start(first_position_);
    request.mutable_claim()->set_position(first_position_);
    request.mutable_claim()->set_verified_position(known_position);
    const auto response = co_await cluster_.call_node(node, methods::kClaimHistory, request, {},
                                                      {.timeout = kCallTimeout});
    fenced_count_ += response && response->body.is_accepted() ? 1 : 0;
  }

  ClusterClient& cluster_;
  ShardId id_;
  raft::Group& group_;
  uint32_t generation_ = raft::get_generation(group_.get_term());
  uint64_t first_position_ = raft::get_first_index(generation_);
  std::map<NodeId, WitnessState> states_;
  size_t fenced_count_ = 0;
};

Task<> fence_group(ClusterClient& cluster, ShardId id, raft::Group& group,
                   bool requires_witnesses) {
  if (!requires_witnesses || cluster.get_storage_nodes().empty()) {
    group.complete_fencing(raft::get_generation(group.get_term()));
  } else if (const std::optional<uint64_t> position_limit = group.get_position_limit()) {
    GenerationFence fence(cluster, id, group);
    co_await fence.run(*position_limit);
  }
}

}  // namespace

Task<> fence_earlier_generations(ClusterClient& cluster,
                                 std::function<raft::Group*(ShardId)> find_group,
                                 bool requires_witnesses) {
  while (true) {
    TaskScope attempts;
    for (const proto::GroupLayout& layout : cluster.get_group_layouts()) {
      const ShardId id(layout.id());
      // A view that lacks the generation may list the storage nodes of another cluster.
      if (raft::Group* const group = find_group(id);
          group != nullptr && group->is_leader() &&
          raft::get_generation(layout.layout_version()) ==
              raft::get_generation(group->get_term())) {
        attempts.spawn(fence_group(cluster, id, *group, requires_witnesses));
      }
    }
    co_await attempts.join();
    co_await sleep_for(kPollInterval);
  }
}

}  // namespace caldera
