#include "metadata/shard/destage_advisor.h"

#include <algorithm>

namespace caldera {
namespace {

// Compaction can salvage a chunk, or find that a write has replaced a lost block, only in runs.
bool has_lost_data(const MapState& map) {
  return map.tail_chunks.count_chunks_with_lost_rows() != 0 ||
         std::ranges::any_of(map.ranges,
                             [](const auto& entry) { return entry.second->has_lost_data(); });
}

}  // namespace

void DestageAdvisor::refresh_conditions() {
  refresh_unusable_nodes();
  if (const uint64_t count = cluster_.get_storage_change_count();
      std::exchange(storage_change_count_, count) != count) {
    domains_.update(cluster_.get_storage_nodes());
  }
  tail_limit_ = compute_tail_limit();
}

std::vector<LeaseId> DestageAdvisor::list_leases_to_destage(SessionId session) const {
  std::vector<LeaseId> leases;
  for (const AttachmentId attachment : state_.list_held_attachments(session)) {
    const AttachmentTarget& target = state_.attachments.get(attachment).target;
    if (!target.snapshot.empty()) {
      continue;
    }
    const MapState& map = state_.maps.get(state_.volumes.get(target.volume).map);
    if (map.tail.empty()) {
      continue;
    }
    const auto is_degraded = [&](const TailSegment& entry) { return needs_destage(entry.segment); };
    if (map.tail.size() >= tail_limit_ || has_lost_data(map) ||
        std::ranges::any_of(map.segments, is_degraded)) {
      leases.push_back({attachment, map.epoch});
    }
  }
  return leases;
}

void DestageAdvisor::refresh_unusable_nodes() {
  const Instant now = get_time();
  HashMap<NodeId, Instant> down_times;
  unusable_nodes_.clear();
  for (const auto& [id, fragment_count] : state_.references.get_fragment_counts()) {
    const StorageNode* const node = cluster_.find_storage_node(id);
    // A retirement can precede the view that shows it.
    bool is_unusable = node == nullptr ? state_.retired_nodes.contains(id)
                                       : node->info.state() != proto::NODE_STATE_ACTIVE;
    if (node == nullptr ? !cluster_.get_storage_nodes().empty() : !node->info.is_up()) {
      down_times[id] = down_times_.try_emplace(id, now).first->second;
      is_unusable = is_unusable || now - down_times[id] >= options_.node_down_delay;
    }
    if (is_unusable) {
      unusable_nodes_.insert(id);
    }
  }
  down_times_ = std::move(down_times);
}

// Selects the fewest tails whose removal brings the total to the budget.
size_t DestageAdvisor::compute_tail_limit() const {
  if (state_.tail_entry_count <= options_.tail_entry_budget) {
    return kNoTailLimit;
  }
  std::vector<size_t> lengths;
  for (const auto& [id, map] : state_.maps) {
    lengths.push_back(map->tail.size());
  }
  std::ranges::sort(lengths, std::greater());
  uint64_t remaining_count = state_.tail_entry_count;
  size_t index = 0;
  while (remaining_count > options_.tail_entry_budget) {
    remaining_count -= lengths[index++];
  }
  return lengths[index - 1];
}

bool DestageAdvisor::needs_destage(const Segment& segment) const {
  if (domains_.can_spread_now() &&
      domains_.find_exposed_fragments(segment.placement).get_all() != 0) {
    return true;
  }
  return segment.missing_fragments != 0 || std::ranges::any_of(segment.placement, [&](NodeId node) {
           return unusable_nodes_.contains(node);
         });
}

}  // namespace caldera
