#include <algorithm>

#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"
#include "metadata/shard/run_edit.h"

namespace caldera::commands {
namespace {

struct CompactionPlan {
  size_t first_run_index = 0;
  size_t run_count = 0;
  Run interval;  // Only its versions are set.
  std::optional<NewRun> output;
  std::set<ObjectId> removed_chunks;
};

Status plan_inputs(const RangeState& range, const proto::CompactRequest& request,
                   CompactionPlan& plan) {
  std::vector<Run> inputs;
  for (const proto::Run& run : request.input_runs()) {
    inputs.push_back(from_proto(run));
  }
  const auto match = std::ranges::search(range.runs, inputs, {}, &StoredRun::run);
  if (match.empty()) {
    return make_error(ErrorCode::kConflict,
                      "the {} input runs are not consecutive runs of range {} of map {}",
                      inputs.size(), request.range_index(), request.map());
  }
  plan.first_run_index = match.begin() - range.runs.begin();
  plan.run_count = inputs.size();
  plan.interval = {inputs.front().base_version, inputs.back().last_version};
  if (!request.keeps_runs()) {
    for (const Run& run : inputs) {
      plan.removed_chunks.insert(run.page_chunks.begin(), run.page_chunks.end());
    }
  }
  return {};
}

Status check_input_chunk(const RangeState& range, const CompactionPlan& plan, ObjectId id) {
  const std::optional<Chunk> chunk = range.chunks.find(id);
  if (!chunk || !plan.interval.contains(chunk->version)) {
    return make_error(ErrorCode::kConflict, "chunk {} is not a data chunk of the input runs", id);
  }
  return {};
}

Status plan_chunks(const RangeState& range, const proto::CompactRequest& request,
                   CompactionPlan& plan) {
  for (const proto::ObjectId& id : request.removed_chunks()) {
    RETURN_IF_ERROR(check_input_chunk(range, plan, from_proto(id)));
    plan.removed_chunks.insert(from_proto(id));
  }
  for (const proto::CompactRequest::LiveCount& count : request.live_counts()) {
    RETURN_IF_ERROR(check_input_chunk(range, plan, from_proto(count.chunk())));
  }
  return {};
}

Status plan_output(const ShardState& state, const RangeState& range,
                   const proto::CompactRequest& request, CompactionPlan& plan) {
  if (!request.has_output_run()) {
    const auto is_kept = [&](const Chunk& chunk) {
      return plan.interval.contains(chunk.version) && !plan.removed_chunks.contains(chunk.id);
    };
    if (!request.added_chunks().empty() || std::ranges::any_of(range.chunks, is_kept)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a compaction of map {} without an output run adds or keeps a data chunk",
                        request.map());
    }
    return {};
  }
  const proto::Run& run = request.output_run();
  if (run.base_version() != plan.interval.base_version.value ||
      run.last_version() != plan.interval.last_version.value) {
    return make_error(ErrorCode::kInvalidArgument,
                      "output interval ({}, {}] is not the input interval ({}, {}]",
                      run.base_version(), run.last_version(), plan.interval.base_version,
                      plan.interval.last_version);
  }
  ReferenceValidator validator(state);
  ASSIGN_OR_RETURN(plan.output, claim_run(validator, run, request.added_chunks()));
  return {};
}

void update_live_counts(RangeState& range, const proto::CompactRequest& request) {
  for (const proto::CompactRequest::LiveCount& count : request.live_counts()) {
    Chunk chunk = range.chunks.find(from_proto(count.chunk())).value();
    chunk.live_block_count = std::min(count.live_block_count(), chunk.block_count);
    range.chunks.replace(chunk);
  }
}

void replace_runs(RangeState& range, const CompactionPlan& plan) {
  const auto first = range.runs.begin() + plan.first_run_index;
  OverwriteCounts overwrites;
  if (plan.first_run_index != 0) {
    for (const StoredRun& input : std::span(first, plan.run_count)) {
      overwrites += input.overwrites;
    }
  }
  const auto position = range.runs.erase(first, first + plan.run_count);
  if (plan.output) {
    range.runs.insert(position, {plan.output->run, overwrites});
  }
}

void unpin_segments(ShardState& state, MapState& map, const proto::CompactRequest& request,
                    const Run& interval) {
  HashSet<ObjectId> segments;
  for (const proto::ObjectId& id : request.unpinned_segments()) {
    segments.insert(from_proto(id));
  }
  const auto is_unpinned = [&](const proto::PinnedSegment& pin) {
    return interval.contains(Version(pin.version())) &&
           segments.contains(from_proto(pin.segment().id()));
  };
  if (std::erase_if(map.ranges.get_mutable(request.range_index()).pinned_segments, is_unpinned) >
      0) {
    remove_segments(state, map, map.destaged_version);
  }
}

void apply_plan(ShardState& state, MapState& map, const proto::CompactRequest& request,
                const CompactionPlan& plan) {
  RangeState& range = map.ranges.get_mutable(request.range_index());
  update_live_counts(range, request);
  remove_chunks(state, range.chunks, plan.removed_chunks);
  range.edit_count = ++map.edit_count;
  if (request.keeps_runs()) {
    return;
  }
  if (plan.first_run_index == 0 && !has_stale_assumptions(map, request.assumptions())) {
    range.compacted_release_count = map.release_count;
  }
  replace_runs(range, plan);
  unpin_segments(state, map, request, plan.interval);
  if (plan.output) {
    for (const Chunk& chunk : plan.output->chunks) {
      add_chunk(state, map, request.range_index(), chunk);
    }
  }
  if (range.runs.empty()) {
    map.ranges.erase(request.range_index());
  }
}

}  // namespace

Result<proto::Empty> compact_runs(ShardState& state, const proto::CompactRequest& request) {
  RETURN_IF_ERROR(state.get_session(SessionId(request.session())));
  const MapState* const map = state.maps.find(MapId(request.map()));
  const RangeState* const range =
      map == nullptr ? nullptr : map->ranges.find(request.range_index());
  if (range == nullptr) {
    return make_error(ErrorCode::kConflict, "map {} has no runs in range {}", request.map(),
                      request.range_index());
  }
  CompactionPlan plan;
  RETURN_IF_ERROR(plan_inputs(*range, request, plan));
  RETURN_IF_ERROR(check_assumptions(*map, request.assumptions()));
  RETURN_IF_ERROR(plan_chunks(*range, request, plan));
  if (!request.keeps_runs()) {
    RETURN_IF_ERROR(plan_output(state, *range, request, plan));
  }
  apply_plan(state, modify_map(state, map->id), request, plan);
  return proto::Empty();
}

}  // namespace caldera::commands
