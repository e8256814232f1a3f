#include "metadata/jobs/rebalance_planner.h"

#include <algorithm>

#include "base/counters.h"
#include "chunk/fragment_mask.h"
#include "protocol/space_balance.h"

namespace caldera {
namespace {

// These bound the work of one sample, also if no move is possible.
constexpr size_t kChunksPerSample = 1024;
constexpr size_t kDestinationsPerChunk = 8;

const Counter kRebalanceJobs("rebalance_jobs");

bool is_usable(const proto::StorageNodeInfo& info) {
  return info.state() == proto::NODE_STATE_ACTIVE && info.is_up() &&
         info.maintenance_end_time() == 0;
}

}  // namespace

void RebalancePlanner::record_sample(const HashMap<NodeId, StorageNode>& nodes,
                                     size_t shard_count) {
  shard_count_ = std::max<size_t>(shard_count, 1);
  std::erase_if(recent_moves_, [now = get_time()](const Move& move) { return move.expiry <= now; });
  load_nodes(nodes);
  for (const Move& move : recent_moves_) {
    apply_move(move);
  }
  destinations_.clear();
  for (const auto& [id, node] : nodes_) {
    if (node.is_rebalancing && node.surplus_bytes < 0) {
      destinations_.push_back(id);
    }
  }
  std::ranges::sort(destinations_);
  if (!is_active()) {
    queue_.clear();
  } else if (queue_.empty()) {
    enqueue_chunks();
  }
}

void RebalancePlanner::load_nodes(const HashMap<NodeId, StorageNode>& nodes) {
  nodes_.clear();
  std::vector<const proto::NodeSpace*> spaces;
  for (const auto& [id, node] : nodes) {
    if (node.info.is_rebalancing() && is_usable(node.info)) {
      spaces.push_back(&node.info.space());
    }
  }
  if (spaces.empty()) {
    return;
  }
  const SpaceBalance balance(spaces);
  for (const auto& [id, node] : nodes) {
    if (const proto::StorageNodeInfo& info = node.info; is_usable(info)) {
      nodes_[id] = {
          .rack = info.rack(),
          .is_rebalancing = info.is_rebalancing(),
          .surplus_bytes = info.is_rebalancing() ? balance.get_surplus_bytes(info.space()) : 0,
          .tolerance_bytes = SpaceBalance::get_tolerance_bytes(info.space())};
    }
  }
}

// A move may already be in the view, so it never takes an estimate across the average: that would
// cause a move in the opposite direction.
void RebalancePlanner::apply_move(const Move& move) {
  for (const NodeId id : {move.source, move.destination}) {
    if (const auto position = nodes_.find(id); position != nodes_.end()) {
      int64_t& surplus = position->second.surplus_bytes;
      surplus -= id == move.source ? std::clamp<int64_t>(surplus, 0, move.size_bytes)
                                   : std::clamp<int64_t>(surplus, -move.size_bytes, 0);
    }
  }
}

void RebalancePlanner::enqueue_chunks() {
  for (size_t table_count = 0; table_count + queue_.size() < kChunksPerSample; ++table_count) {
    const ChunkTable* const chunks = sweep_.take_next_table(state_);
    if (chunks == nullptr) {
      sweep_ = {};
      return;
    }
    for (const Chunk& chunk : *chunks) {
      queue_.push_back(chunk.id);
    }
  }
}

std::optional<proto::RepairJob> RebalancePlanner::claim_job() {
  while (!queue_.empty() && claimed_chunks_.size() < options_.max_rebalance_job_count) {
    const std::optional<Chunk> chunk = state_.find_chunk(queue_.front());
    queue_.pop_front();
    if (!chunk || claimed_chunks_.contains(chunk->id)) {
      continue;
    }
    if (std::optional<proto::RepairJob> job = plan_move(*chunk)) {
      claimed_chunks_.insert(chunk->id);
      kRebalanceJobs.add();
      return job;
    }
  }
  return std::nullopt;
}

void RebalancePlanner::release_job(const proto::RepairJob& job) {
  claimed_chunks_.erase(from_proto(job.chunk().id()));
}

std::optional<proto::RepairJob> RebalancePlanner::plan_move(const Chunk& chunk) {
  // A degraded chunk is left to repair.
  if (chunk.missing_fragments != 0 ||
      !std::ranges::all_of(chunk.placement, [&](NodeId id) { return nodes_.contains(id); })) {
    return std::nullopt;
  }
  const int64_t size_bytes = int64_t{get_row_count(chunk.block_count)} * kRowSize;
  for (size_t count = 0; count < std::min(destinations_.size(), kDestinationsPerChunk); ++count) {
    const NodeId destination_id = destinations_[destination_cursor_++ % destinations_.size()];
    const Node& destination = nodes_.at(destination_id);
    // The fullest source, among those whose move reduces the difference between the two nodes.
    std::optional<uint32_t> source_index;
    int64_t min_surplus = std::max<int64_t>(destination.surplus_bytes + size_bytes, 0);
    for (uint32_t index = 0; index < kFragmentCount && destination.surplus_bytes < 0; ++index) {
      const Node& source = nodes_.at(chunk.placement[index]);
      if (source.surplus_bytes > min_surplus &&
          (source.is_off_target() || destination.is_off_target()) &&
          is_allowed_move(chunk.placement, index, destination_id)) {
        source_index = index;
        min_surplus = source.surplus_bytes;
      }
    }
    if (source_index) {
      apply_move(recent_moves_.emplace_back(chunk.placement[*source_index], destination_id,
                                            size_bytes * shard_count_,
                                            get_time() + options_.space_report_delay));
      proto::RepairJob job;
      job.set_map(state_.references.find_owner(chunk.id)->map.value);
      *job.mutable_chunk() = to_proto(chunk);
      job.set_fragments(to_fragment_mask(*source_index));
      job.set_destination(destination_id.value);
      return job;
    }
  }
  return std::nullopt;
}

// The hosts must stay distinct, and the chunk must not become more exposed to a rack failure.
bool RebalancePlanner::is_allowed_move(const Placement& placement, uint32_t index,
                                       NodeId destination) const {
  Placement moved = placement;
  moved[index] = destination;
  const auto count_in_rack = [&](const Placement& nodes) {
    return std::ranges::count_if(
        nodes, [&](NodeId id) { return nodes_.at(id).rack == nodes_.at(nodes[index]).rack; });
  };
  return has_distinct_hosts(moved) &&
         count_in_rack(moved) <= std::max<int64_t>(count_in_rack(placement), kParityFragmentCount);
}

}  // namespace caldera
