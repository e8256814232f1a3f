#include "metadata/jobs/rebalance_planner.h"

#include <algorithm>

#include "base/counters.h"
#include "protocol/space_balance.h"

namespace caldera {
namespace {

// These bound the work of one sample, also if no move is possible.
constexpr size_t kChunksPerSample = 4096;
constexpr size_t kDestinationsPerChunk = 16;

const Counter kRebalanceJobs("rebalance_jobs");

int64_t get_fragment_size(const Chunk& chunk) {
  return int64_t{get_row_count(chunk.block_count)} * kRowSize;
}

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
  participants_.clear();
  for (const auto& [id, node] : nodes_) {
    if (node.is_rebalancing) {
      participants_.push_back(id);
    }
  }
  std::ranges::sort(participants_);
  emptier_participants_ = participants_;
  std::erase_if(emptier_participants_, [&](NodeId id) { return nodes_.at(id).surplus_bytes >= 0; });
  if (!is_active()) {
    queue_.clear();
  } else if (queue_.empty()) {
    const auto enqueue_chunks = [&](auto /*segments*/, const ChunkTable& chunks) {
      for (const Chunk& chunk : chunks) {
        queue_.push_back(chunk.id);
      }
    };
    sweep_ = scan_tables(state_, sweep_, kChunksPerSample, enqueue_chunks).value_or(TableCursor());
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
  racks_ = RackMap(nodes);
  const SpaceBalance balance(spaces);
  for (const auto& [id, node] : nodes) {
    if (const proto::StorageNodeInfo& info = node.info; is_usable(info)) {
      nodes_[id] = {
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
  const FragmentMask exposed = racks_.find_exposed_fragments(chunk.placement);
  const std::vector<NodeId>& destinations = exposed != 0 ? participants_ : emptier_participants_;
  for (size_t count = 0; count < std::min(destinations.size(), kDestinationsPerChunk); ++count) {
    const NodeId destination_id = destinations[destination_cursor_++ % destinations.size()];
    if (const auto source_index = choose_source(chunk, exposed, destination_id)) {
      apply_move(recent_moves_.emplace_back(chunk.placement[*source_index], destination_id,
                                            get_fragment_size(chunk) * shard_count_,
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

// Returns the fragment on the fullest node, among those whose move is allowed and useful.
std::optional<uint32_t> RebalancePlanner::choose_source(const Chunk& chunk, FragmentMask exposed,
                                                        NodeId destination_id) const {
  const Node& destination = nodes_.at(destination_id);
  const auto reduces_imbalance = [&](const Node& source) {
    return source.surplus_bytes > 0 && destination.surplus_bytes < 0 &&
           source.surplus_bytes - destination.surplus_bytes > get_fragment_size(chunk) &&
           (source.is_off_target() || destination.is_off_target());
  };
  std::optional<uint32_t> source_index;
  int64_t max_surplus = INT64_MIN;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    const Node& source = nodes_.at(chunk.placement[index]);
    if (source.surplus_bytes > max_surplus &&
        (exposed != 0 ? has_fragment(exposed, index) : reduces_imbalance(source)) &&
        is_allowed_move(chunk.placement, index, destination_id, exposed != 0)) {
      source_index = index;
      max_surplus = source.surplus_bytes;
    }
  }
  return source_index;
}

// The hosts must stay distinct, and the chunk must not become more exposed to a rack failure.
bool RebalancePlanner::is_allowed_move(const Placement& placement, uint32_t index,
                                       NodeId destination, bool is_exposed) const {
  Placement moved = placement;
  moved[index] = destination;
  if (destination == placement[index] || !has_distinct_hosts(moved)) {
    return false;
  }
  const uint32_t source_count = count_fragments(racks_.find_rack_fragments(placement, index));
  const uint32_t destination_count = count_fragments(racks_.find_rack_fragments(moved, index));
  return destination_count <= kParityFragmentCount ||
         (!is_exposed && destination_count <= source_count);
}

}  // namespace caldera
