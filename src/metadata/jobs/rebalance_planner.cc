#include "metadata/jobs/rebalance_planner.h"

#include <algorithm>

#include "base/counters.h"
#include "metadata/jobs/spread_planner.h"
#include "protocol/space_balance.h"
#include "protocol/space_policy.h"

namespace caldera {
namespace {

// These bound the work of one sample, also if no move is possible.
constexpr size_t kChunksPerSample = 4096;
constexpr size_t kDestinationsPerChunk = 16;
// A large rack or disk stays below the average for good, and no chunk can move to it.
constexpr size_t kMaxRefusedMovesPerSample = 256;

const Counter kRebalanceJobs("rebalance_jobs");

int64_t get_fragment_size(const Chunk& chunk) {
  return int64_t{get_row_count(chunk.block_count)} * kRowSize;
}

}  // namespace

void RebalancePlanner::record_sample(const HashMap<NodeId, StorageNode>& nodes, size_t shard_count,
                                     bool is_cleaning, bool have_nodes_changed) {
  shard_count_ = std::max<size_t>(shard_count, 1);
  refused_move_count_ = 0;
  report_delay_ = options_.get_space_report_delay(nodes.size());
  if (std::exchange(was_cleaning_, is_cleaning) == is_cleaning && !have_nodes_changed &&
      is_balanced_) {
    return;
  }
  std::erase_if(recent_moves_, [now = get_time()](const Move& move) { return move.expiry <= now; });
  load_nodes(nodes, is_cleaning);
  for (const Move& move : recent_moves_) {
    apply_move(move);
  }
  emptier_participants_.clear();
  for (const auto& [id, node] : nodes_) {
    if (node.surplus_bytes < 0 && is_move_destination(nodes.at(id).info)) {
      emptier_participants_.push_back(id);
    }
  }
  std::ranges::sort(emptier_participants_);
  const bool is_on_target =
      std::ranges::none_of(nodes_, [&](const auto& entry) { return causes_moves(entry.second); });
  is_balanced_ = is_on_target && recent_moves_.empty();
  if (is_on_target) {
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

void RebalancePlanner::load_nodes(const HashMap<NodeId, StorageNode>& nodes, bool is_cleaning) {
  nodes_.clear();
  is_requested_ = std::ranges::any_of(
      nodes, [](const auto& entry) { return entry.second.info.is_rebalancing(); });
  const auto takes_part = [&](const proto::StorageNodeInfo& info) {
    return is_in_service(info) && (info.is_rebalancing() || !is_requested_);
  };
  std::vector<const proto::NodeSpace*> spaces;
  ClusterSpace total;
  for (const auto& [id, node] : nodes) {
    if (takes_part(node.info)) {
      spaces.push_back(&node.info.space());
      total.used_bytes += node.info.space().used_bytes();
      total.available_bytes += node.info.space().user_available_bytes();
    }
  }
  const SpaceBalance balance(spaces);
  for (const auto& [id, node] : nodes) {
    if (!is_in_service(node.info)) {
      continue;
    }
    const proto::NodeSpace& space = node.info.space();
    const int64_t surplus_bytes = takes_part(node.info) ? balance.get_surplus_bytes(space) : 0;
    // Half of the tolerance, so that concurrent writes do not prolong a requested rebalance.
    const int64_t tolerance_bytes =
        is_requested_ ? SpaceBalance::get_tolerance_bytes(space) / 2
                      : compute_imbalance_limit(space.capacity_bytes(), total.get_free_fraction(),
                                                is_cleaning);
    const int64_t free_bytes = space.capacity_bytes() - space.used_bytes();
    // A move to a fourth unconfirmed disk retains its source, and so only consumes space.
    const bool retains_sources =
        !is_requested_ && is_unconfirmed(node.info) && !node.info.accepts_data_loss();
    nodes_[id] = {.surplus_bytes = surplus_bytes,
                  .tolerance_bytes = tolerance_bytes,
                  .balanced_free_bytes = free_bytes + surplus_bytes,
                  .is_provisional = node.info.is_provisional() || retains_sources};
  }
}

// Writes prefer an emptier node unless it is slow, and while cleaning runs they soon fill it.
bool RebalancePlanner::causes_moves(const Node& node) const {
  return node.is_off_target() && (node.surplus_bytes > 0 || is_requested_ || !was_cleaning_);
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
  while (!queue_.empty() && claimed_chunks_.size() < options_.max_rebalance_job_count &&
         refused_move_count_ < kMaxRefusedMovesPerSample) {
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
  // A damaged chunk, or one without redundancy, is left to repair. Others must move during an
  // outage too, because the fullest of the remaining nodes limits the writes.
  const auto is_out_of_service = [&](NodeId id) { return !nodes_.contains(id); };
  if (chunk.missing_fragments != 0 ||
      std::ranges::count_if(chunk.placement, is_out_of_service) >= kParityFragmentCount) {
    return std::nullopt;
  }
  const std::vector<NodeId>& destinations = emptier_participants_;
  for (size_t count = 0; count < std::min(destinations.size(), kDestinationsPerChunk); ++count) {
    const NodeId destination_id = destinations[destination_cursor_++ % destinations.size()];
    if (const auto source_index = choose_source(chunk, destination_id)) {
      apply_move(recent_moves_.emplace_back(chunk.placement[*source_index], destination_id,
                                            get_fragment_size(chunk) * shard_count_,
                                            get_time() + report_delay_));
      return make_move_job(state_, chunk, *source_index, destination_id);
    }
  }
  return std::nullopt;
}

// Returns the fragment on the fullest node, among those whose move is allowed and useful.
std::optional<uint32_t> RebalancePlanner::choose_source(const Chunk& chunk, NodeId destination_id) {
  const Node& destination = nodes_.at(destination_id);
  const int64_t fragment_size = get_fragment_size(chunk);
  const auto reduces_imbalance = [&](NodeId id) {
    const auto position = nodes_.find(id);
    if (position == nodes_.end()) {
      return false;
    }
    // Placement evens out free bytes, and would undo a move from a large disk to a small one.
    const Node& source = position->second;
    return source.surplus_bytes > 0 && destination.surplus_bytes < 0 &&
           source.surplus_bytes - destination.surplus_bytes > fragment_size &&
           (causes_moves(source) || causes_moves(destination)) &&
           (is_requested_ ||
            destination.get_free_bytes() - source.get_free_bytes() > fragment_size);
  };
  if (std::ranges::none_of(chunk.placement, reduces_imbalance)) {
    return std::nullopt;  // The common case, which is cheaper than find_moves().
  }
  // The chunk must stay readable if all provisional nodes vanish.
  const auto is_unreliable = [&](NodeId id) {
    return !nodes_.contains(id) || nodes_.at(id).is_provisional;
  };
  if (destination.is_provisional &&
      std::ranges::count_if(chunk.placement, is_unreliable) >= kParityFragmentCount) {
    return std::nullopt;
  }
  std::optional<uint32_t> source_index;
  int64_t max_surplus = INT64_MIN;
  for (const uint32_t index :
       list_fragments(domains_.find_moves(chunk.placement, destination_id).harmless)) {
    const NodeId source = chunk.placement[index];
    if (reduces_imbalance(source) && nodes_.at(source).surplus_bytes > max_surplus) {
      source_index = index;
      max_surplus = nodes_.at(source).surplus_bytes;
    }
  }
  refused_move_count_ += source_index ? 0 : 1;
  return source_index;
}

}  // namespace caldera
