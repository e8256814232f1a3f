#include <algorithm>
#include <ranges>

#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"
#include "metadata/shard/run_edit.h"

namespace caldera::commands {
namespace {

struct DestagePlan {
  std::map<uint64_t, NewRun> runs;                                // By range index.
  std::multimap<uint64_t, proto::PinnedSegment> pinned_segments;  // By range index.
  std::set<ObjectId> removed_chunks;
  std::map<ObjectId, uint64_t> moved_chunks;  // With their range indexes.
  bool retains_released_version = false;
};

using TailPrefix = std::ranges::subrange<PagedQueue<MapEntry>::Iterator>;

TailPrefix get_tail_prefix(const MapState& map, Version last_version) {
  return {map.tail.begin(),
          map.tail.begin() + static_cast<ptrdiff_t>(map.count_tail_entries(last_version))};
}

Status check_interval(const MapState& map, const proto::DestageRequest& request) {
  if (map.epoch.value != request.epoch() ||
      (map.holder != SessionId() && map.holder.value != request.session())) {
    return make_error(ErrorCode::kFenced,
                      "map {} has epoch={} holder={}, and the destage has epoch={} session={}",
                      map.id, map.epoch, map.holder, request.epoch(), request.session());
  }
  if (map.destaged_version.value != request.base_version()) {
    return make_error(ErrorCode::kConflict,
                      "base_version={} is not the destaged version {} of map {}",
                      request.base_version(), map.destaged_version, map.id);
  }
  if (request.last_version() <= request.base_version() ||
      request.last_version() > map.version.value) {
    return make_error(ErrorCode::kInvalidArgument, "last_version={} is not in ({}, {}]",
                      request.last_version(), request.base_version(), map.version);
  }
  return {};
}

Status plan_pins(const ShardState& state, const MapState& map, const proto::Range& range,
                 DestagePlan& plan) {
  for (const proto::PinnedSegment& pin : range.pinned_segments()) {
    // A sender can learn of the new format version shortly before the shard does.
    RETURN_IF_ERROR(
        require_format_version(state.format_version, kFormatVersion2, "destaging lost blocks"));
    const ObjectId id = from_proto(pin.segment().id());
    const ObjectOwner* const owner = state.references.find_owner(id);
    if (owner == nullptr || owner->map != map.id || owner->table != ObjectOwner::kTailSegments ||
        !plan.runs.at(range.index()).run.contains(Version(pin.version()))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "pinned segment {} is not in map {}, or its version {} is not in the run",
                        id, map.id, pin.version());
    }
    plan.pinned_segments.emplace(range.index(), pin);
  }
  return {};
}

Status plan_runs(const ShardState& state, const MapState& map, const proto::DestageRequest& request,
                 DestagePlan& plan) {
  ReferenceValidator validator(state);
  const uint64_t range_count = divide_round_up(map.block_count, map.range_block_count);
  for (const proto::Range& range : request.additions()) {
    if (range.index() >= range_count || plan.runs.contains(range.index()) ||
        range.runs_size() != 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "range {} must be below {}, occur once and have one run: run_count={}",
                        range.index(), range_count, range.runs_size());
    }
    const proto::Run& run = range.runs(0);
    if (run.base_version() < request.base_version() ||
        run.last_version() > request.last_version()) {
      return make_error(ErrorCode::kInvalidArgument, "run interval ({}, {}] is not within ({}, {}]",
                        run.base_version(), run.last_version(), request.base_version(),
                        request.last_version());
    }
    ASSIGN_OR_RETURN(plan.runs[range.index()], claim_run(validator, run, range.chunks()));
    RETURN_IF_ERROR(plan_pins(state, map, range, plan));
  }
  return {};
}

Status plan_tail_chunks(const MapState& map, const proto::DestageRequest& request,
                        DestagePlan& plan) {
  const Version last_version(request.last_version());
  for (const MapEntry& entry : get_tail_prefix(map, last_version)) {
    if (entry.kind != EntryKind::kChunk) {
      continue;
    }
    if (map.tail_chunks.find(entry.object).value().version > last_version) {
      return make_error(ErrorCode::kInvalidArgument,
                        "last_version={} splits the entries of chunk {}", last_version,
                        entry.object);
    }
    plan.moved_chunks[entry.object] = entry.first_block / map.range_block_count;
  }
  for (const proto::ObjectId& message : request.removed_chunks()) {
    const ObjectId id = from_proto(message);
    if (plan.moved_chunks.erase(id) == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "removed chunk {} is not a tail chunk of the interval", id);
    }
    plan.removed_chunks.insert(id);
  }
  for (const auto& [id, range_index] : plan.moved_chunks) {
    const auto added = plan.runs.find(range_index);
    if (added == plan.runs.end() ||
        !added->second.run.contains(map.tail_chunks.find(id).value().version)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "tail chunk {} is not removed, and no new run of range {} covers it", id,
                        range_index);
    }
  }
  return {};
}

// A destage retains its last version, also if no volume or snapshot shows that any more.
bool retains_released_version(const MapState& map, const proto::DestageRequest& request) {
  const auto& retained = map.retained_versions;
  return has_stale_assumptions(map, request.assumptions()) ||
         (!map.is_writable &&
          retained.lower_bound(Version(request.last_version())) == retained.end());
}

// Counts the blocks that the zero entries in `entries` cover in each range of `plan`.
std::map<uint64_t, uint64_t> count_zeroed_blocks(const MapState& map, TailPrefix entries,
                                                 const DestagePlan& plan) {
  std::map<uint64_t, uint64_t> counts;
  const uint64_t size = map.range_block_count;
  for (const MapEntry& entry : entries) {
    if (entry.kind != EntryKind::kZero) {
      continue;
    }
    for (auto added = plan.runs.lower_bound(entry.first_block / size);
         added != plan.runs.end() && added->first * size < entry.get_end_block(); ++added) {
      counts[added->first] +=
          entry.get_overlap(added->first * size, (added->first + 1) * size).block_count;
    }
  }
  return counts;
}

// Counts, for each range, the blocks that `entries` write more than once.
std::map<uint64_t, uint64_t> count_rewritten_blocks(const MapState& map, TailPrefix entries) {
  std::vector<std::pair<uint64_t, uint64_t>> intervals;
  for (const MapEntry& entry : entries) {
    if (entry.kind != EntryKind::kZero) {
      intervals.emplace_back(entry.first_block, entry.get_end_block());
    }
  }
  std::ranges::sort(intervals);
  std::map<uint64_t, uint64_t> counts;
  for (uint64_t covered_end = 0; const auto& [first_block, end_block] : intervals) {
    counts[first_block / map.range_block_count] +=
        subtract_saturating(std::min(covered_end, end_block), first_block);
    covered_end = std::max(covered_end, end_block);
  }
  return counts;
}

// The overwrite counts of a later run bound its dead blocks. A first run has no such bound, so
// `needs_scan` makes a compaction of its range due.
void add_run(ShardState& state, MapState& map, uint64_t range_index, NewRun added,
             uint64_t zeroed_block_count, bool needs_scan) {
  OverwriteCounts overwrites;
  if (map.ranges.contains(range_index)) {
    overwrites.zeroed_block_count = zeroed_block_count;
    for (const Chunk& chunk : added.chunks) {
      overwrites.written_block_count += added.run.contains(chunk.version) ? chunk.block_count : 0;
    }
  } else {
    map.ranges.insert(range_index, {.compacted_release_count = needs_scan ? 0 : map.release_count});
  }
  RangeState& range = map.ranges.get_mutable(range_index);
  range.runs.push_back({std::move(added.run), overwrites});
  range.edit_count = map.edit_count;
  for (const Chunk& chunk : added.chunks) {
    add_chunk(state, map, range_index, chunk);
  }
}

void apply_plan(ShardState& state, MapState& map, Version last_version, DestagePlan plan) {
  ++map.edit_count;
  remove_chunks(state, map.tail_chunks, plan.removed_chunks);
  std::set<ObjectId> moved_ids;
  for (const auto& [id, range_index] : plan.moved_chunks) {
    Chunk chunk = map.tail_chunks.find(id).value();
    state.references.remove_chunk(chunk);
    plan.runs[range_index].chunks.push_back(std::move(chunk));
    moved_ids.insert(id);
  }
  map.tail_chunks.erase(moved_ids);
  const TailPrefix prefix = get_tail_prefix(map, last_version);
  std::map<uint64_t, uint64_t> zeroed_block_counts = count_zeroed_blocks(map, prefix, plan);
  // A first run hides no older one, but its own entries may hide blocks of its tail chunks.
  std::set<uint64_t> new_range_indexes;
  for (const auto& [id, range_index] : plan.moved_chunks) {
    if (state.format_version >= kFormatVersion3 && !map.ranges.contains(range_index)) {
      new_range_indexes.insert(range_index);
    }
  }
  const bool needs_scan = state.format_version >= kFormatVersion3 && plan.retains_released_version;
  for (auto& [range_index, added] : plan.runs) {
    add_run(state, map, range_index, std::move(added), zeroed_block_counts[range_index],
            needs_scan);
  }
  if (!new_range_indexes.empty()) {
    std::map<uint64_t, uint64_t> rewritten_counts = count_rewritten_blocks(map, prefix);
    for (const uint64_t index : new_range_indexes) {
      map.ranges.get_mutable(index).runs.front().overwrites = {rewritten_counts[index],
                                                               zeroed_block_counts[index]};
    }
  }
  for (auto& [range_index, pin] : plan.pinned_segments) {
    map.ranges.get_mutable(range_index).pinned_segments.push_back(std::move(pin));
  }
  remove_segments(state, map, last_version);
  state.tail_entry_count -= prefix.size();
  map.tail.erase_prefix(prefix.size());
  map.destaged_version = last_version;
}

}  // namespace

Result<proto::Empty> destage_tail(ShardState& state, const proto::DestageRequest& request) {
  RETURN_IF_ERROR(state.get_session(SessionId(request.session())));
  const MapState* const current = state.maps.find(MapId(request.map()));
  if (current == nullptr) {
    return make_error(ErrorCode::kFenced, "map {} does not exist in shard {}", request.map(),
                      state.shard);
  }
  RETURN_IF_ERROR(check_interval(*current, request));
  RETURN_IF_ERROR(check_assumptions(*current, request.assumptions()));
  DestagePlan plan{.retains_released_version = retains_released_version(*current, request)};
  RETURN_IF_ERROR(plan_runs(state, *current, request, plan));
  RETURN_IF_ERROR(plan_tail_chunks(*current, request, plan));

  apply_plan(state, modify_map(state, current->id), Version(request.last_version()),
             std::move(plan));
  return proto::Empty();
}

}  // namespace caldera::commands
