#include "blockmap/map_measurement.h"

#include "blockmap/map_view.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr size_t kMapCacheSize = 32 * kMiB;
constexpr Duration kStepTimeout = 30s;

// Bounds the map entries in memory.
constexpr uint64_t kStepBlockCount = kGiB / kBlockSize;

// Compaction never raises an entry's version past a retained one, so the intervals between retained
// versions identify when a block was written.
void count_blocks(const Location& location, proto::Measurement& result) {
  if (location.entry.kind == EntryKind::kZero) {
    return;
  }
  const uint64_t count = location.entry.block_count;
  result.set_allocated_block_count(result.allocated_block_count() + count);
  if (location.ancestor_depth != 0) {
    result.set_inherited_block_count(result.inherited_block_count() + count);
  } else if (location.entry.version.value > result.previous_version()) {
    result.set_written_block_count(result.written_block_count() + count);
  } else if (location.entry.version.value > result.second_previous_version()) {
    result.set_kept_block_count(result.kept_block_count() + count);
  }
}

Task<Result<proto::Measurement>> measure_version(MapContext& context, ShardId shard,
                                                 const proto::MeasureJob& job,
                                                 proto::Measurement result) {
  const MapReference source{shard, MapId(job.map()), Version(result.version())};
  auto load = result.may_include_later_writes() ? MapView::load_head(context, shard, source.map)
                                                : MapView::load_snapshot(context, source);
  CO_ASSIGN_OR_RETURN(const auto view, co_await load);
  for (uint64_t block = 0; block < job.map_block_count(); block += kStepBlockCount) {
    auto lookup = co_await run_until_deadline(
        view->find_locations(block, std::min(block + kStepBlockCount, job.map_block_count())),
        get_time() + kStepTimeout);
    if (!lookup) {
      co_return make_error(ErrorCode::kUnavailable, "the lookup of block {} in map {}.{} timed out",
                           block, shard, source.map);
    }
    CO_ASSIGN_OR_RETURN(const LocationList locations, *std::move(lookup));
    for (const Location& location : locations) {
      count_blocks(location, result);
    }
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
