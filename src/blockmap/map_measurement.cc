#include "blockmap/map_measurement.h"

#include "blockmap/map_difference.h"
#include "blockmap/map_view.h"
#include "blockmap/scan_steps.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr size_t kMapCacheSize = 32 * kMiB;
constexpr Duration kStepTimeout = 30s;

// Compaction never raises an entry's version past a retained one, so the intervals between retained
// versions identify when a block was written.
void count_blocks(const Location& location, proto::Measurement& result) {
  if (location.entry.kind == EntryKind::kZero) {
    return;
  }
  const uint64_t count = location.entry.block_count;
  result.set_allocated_block_count(result.allocated_block_count() + count);
  const uint64_t version = location.entry.version.value;
  if (result.has_hidden_base_version() && location.ancestor_depth == 0 &&
      result.hidden_base_version() < version && version <= result.previous_version()) {
    result.set_hidden_kept_block_count(result.hidden_kept_block_count() + count);
  }
  if (location.ancestor_depth != 0) {
    result.set_inherited_block_count(result.inherited_block_count() + count);
  } else if (version > result.previous_version()) {
    result.set_written_block_count(result.written_block_count() + count);
  } else if (version > result.second_previous_version()) {
    result.set_kept_block_count(result.kept_block_count() + count);
  }
}

// After a salvage, only lost blocks remain in such objects. A run names only pinned segments.
bool is_in_lost_object(const Location& location) {
  if (location.entry.kind == EntryKind::kJournal) {
    return location.entry.version <= location.view->get_tail().get_base_version();
  }
  return location.entry.kind == EntryKind::kUnknown ||
         (location.entry.kind == EntryKind::kChunk && location.chunk->has_lost_rows);
}

Task<Status> measure_interval(MapView& view, MapView* base, BlockInterval blocks,
                              proto::Measurement& result) {
  auto lookup = result.has_lost_block_count()
                    ? view.find_partial_locations(blocks.first_block, blocks.end_block)
                    : view.find_locations(blocks.first_block, blocks.end_block);
  CO_ASSIGN_OR_RETURN(const LocationList locations, co_await lookup);
  for (const Location& location : locations) {
    count_blocks(location, result);
    if (result.has_lost_block_count() && is_in_lost_object(location)) {
      result.set_lost_block_count(result.lost_block_count() + location.entry.block_count);
    }
  }
  if (base != nullptr) {
    CO_ASSIGN_OR_RETURN(const LocationList changes,
                        co_await find_inherited_changes(base, locations));
    uint64_t count = result.base_difference_block_count();
    for (const Location& change : changes) {
      count += change.entry.kind == EntryKind::kZero ? 0 : change.entry.block_count;
    }
    result.set_base_difference_block_count(count);
  }
  co_return Status();
}

Task<Result<proto::Measurement>> measure_version(MapContext& context, ShardId shard,
                                                 const proto::MeasureJob& job,
                                                 proto::Measurement result) {
  const MapReference source{shard, MapId(job.map()), Version(result.version())};
  auto load = result.may_include_later_writes() ? MapView::load_head(context, shard, source.map)
                                                : MapView::load_snapshot(context, source);
  CO_ASSIGN_OR_RETURN(const auto view, co_await load);
  if (job.counts_lost_blocks()) {
    result.set_lost_block_count(0);
  }
  if (result.has_hidden_base_version()) {
    result.set_hidden_kept_block_count(0);
  }
  std::shared_ptr<MapView> base;
  if (result.has_base()) {
    CO_ASSIGN_OR_RETURN(base, co_await MapView::load_snapshot(context, from_proto(result.base())));
  }
  const std::vector<BlockInterval> steps = co_await plan_scan_steps(
      context.io.cluster, shard, source.map, job.map_block_count(), get_time() + kStepTimeout);
  for (const BlockInterval blocks : steps) {
    const auto status = co_await run_until_deadline(
        measure_interval(*view, base.get(), blocks, result), get_time() + kStepTimeout);
    if (!status) {
      co_return make_error(ErrorCode::kUnavailable, "the lookup of block {} in map {}.{} timed out",
                           blocks.first_block, shard, source.map);
    }
    CO_RETURN_IF_ERROR(*status);
    co_await yield_to_loop();
  }
  co_return result;
}

}  // namespace

Task<Result<proto::RecordUsageRequest>> measure_map(ObjectIo& io, ShardId shard,
                                                    const proto::MeasureJob& job) {
  MapContext context(io, kMapCacheSize, 0);
  proto::RecordUsageRequest request;
  request.set_map(job.map());
  for (const proto::Measurement& missing : job.measurements()) {
    auto result = co_await measure_version(context, shard, job, missing);
    if (!has_error(result, ErrorCode::kNotFound) && !has_error(result, ErrorCode::kFenced)) {
      CO_ASSIGN_OR_RETURN(*request.add_measurements(), std::move(result));
    }
  }
  co_return request;
}

}  // namespace caldera
