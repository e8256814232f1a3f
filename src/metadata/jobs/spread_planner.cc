#include "metadata/jobs/spread_planner.h"

#include <algorithm>

#include "base/counters.h"

namespace caldera {
namespace {

// These bound the work of one step, also if no move is possible.
constexpr size_t kChunksPerStep = 64;
constexpr size_t kDestinationsPerChunk = 16;

const Counter kSpreadJobs("spread_jobs");

}  // namespace

proto::RepairJob make_move_job(const ShardState& state, const Chunk& chunk, uint32_t index,
                               NodeId destination) {
  proto::RepairJob job;
  job.set_map(state.references.find_owner(chunk.id)->map.value);
  *job.mutable_chunk() = to_proto(chunk);
  job.set_fragments(to_fragment_mask(index));
  job.set_destination(destination.value);
  job.set_space_class(proto::SPACE_CLASS_MOVE);
  return job;
}

void SpreadPlanner::advance_sweep(const HashMap<NodeId, StorageNode>& nodes) {
  if (!sweep_ && get_time() >= next_sweep_time_) {
    next_sweep_time_ = get_time() + options_.repair_sweep_interval;
    sweep_.emplace();
  }
  const auto enqueue_chunks = [&](auto /*segments*/, const ChunkTable& chunks) {
    if (chunks.get_exposure(domains_) == Exposure()) {
      return;
    }
    for (const Chunk& chunk : chunks) {
      if (domains_.find_exposed_fragments(chunk.placement).get_all() != 0) {
        exposed_chunks_.push_back(chunk.id);
      }
    }
  };
  if (sweep_ && exposed_chunks_.empty()) {
    sweep_ = scan_tables(state_, *sweep_, options_.max_examined_chunk_count, enqueue_chunks);
  }
  if (!exposed_chunks_.empty()) {
    plan_moves(nodes);
  }
}

void SpreadPlanner::plan_moves(const HashMap<NodeId, StorageNode>& nodes) {
  std::vector<NodeId> destinations;  // In the order of their hashes, which mixes the racks.
  for (const auto& [id, node] : nodes) {
    if (is_move_destination(node.info)) {
      destinations.push_back(id);
    }
  }
  for (size_t count = planned_chunks_.size(); count < kChunksPerStep && !exposed_chunks_.empty();
       ++count, exposed_chunks_.pop_front()) {
    const std::optional<Chunk> chunk = state_.find_chunk(exposed_chunks_.front());
    if (!chunk || planned_chunks_.contains(chunk->id)) {
      continue;
    }
    if (std::optional<proto::RepairJob> job = plan_move(*chunk, nodes, destinations)) {
      planned_chunks_.insert(chunk->id);
      unclaimed_jobs_.push_back(*std::move(job));
    }
  }
}

// Among the moves that reduce the exposure, takes the one that evens out free space the most.
std::optional<proto::RepairJob> SpreadPlanner::plan_move(const Chunk& chunk,
                                                         const HashMap<NodeId, StorageNode>& nodes,
                                                         std::span<const NodeId> destinations) {
  const auto is_available = [&](NodeId id) {
    return nodes.contains(id) && nodes.at(id).info.is_up();
  };
  // A degraded chunk is left to repair.
  if (chunk.missing_fragments != 0 || !std::ranges::all_of(chunk.placement, is_available)) {
    return std::nullopt;
  }
  const auto get_available_bytes = [&](NodeId id) {
    return static_cast<int64_t>(nodes.at(id).info.space().user_available_bytes());
  };
  std::optional<proto::RepairJob> job;
  int64_t max_gain = INT64_MIN;
  for (size_t count = 0; count < std::min(destinations.size(), kDestinationsPerChunk); ++count) {
    const NodeId destination = destinations[(destination_cursor_ + count) % destinations.size()];
    for (const uint32_t index :
         list_fragments(domains_.find_moves(chunk.placement, destination).spreading)) {
      const int64_t gain =
          get_available_bytes(destination) - get_available_bytes(chunk.placement[index]);
      if (gain > max_gain) {
        max_gain = gain;
        job = make_move_job(state_, chunk, index, destination);
      }
    }
  }
  // A fixed stride could show a chunk the same destinations in every sweep.
  boost::hash_combine(destination_cursor_, chunk.id);
  return job;
}

std::optional<proto::RepairJob> SpreadPlanner::claim_job() {
  if (unclaimed_jobs_.empty()) {
    return std::nullopt;
  }
  proto::RepairJob job = std::move(unclaimed_jobs_.front());
  unclaimed_jobs_.pop_front();
  kSpreadJobs.add();
  return job;
}

void SpreadPlanner::release_job(const proto::RepairJob& job) {
  planned_chunks_.erase(from_proto(job.chunk().id()));
}

}  // namespace caldera
