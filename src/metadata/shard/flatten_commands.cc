#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"
#include "metadata/shard/run_edit.h"

namespace caldera::commands {
namespace {

Status flatten_volume(ShardState& state, const proto::Target& target) {
  ASSIGN_OR_RETURN(const VolumeState* const volume, state.get_volume(VolumeId(target.volume())));
  start_flattenings(state, state.list_inheriting_maps(*volume));
  return {};
}

void cancel_removal_flattenings(ShardState& state, ShardId removed_shard) {
  std::vector<MapId> maps;
  for (const auto& [id, map] : state.maps) {
    if (map->flattening && map->flattening->removed_shard == removed_shard &&
        removed_shard != ShardId()) {
      maps.push_back(id);
    }
  }
  for (const MapId id : maps) {
    // An earlier cancellation may have released the map.
    if (const MapState* const map = state.maps.find(id); map != nullptr && map->flattening) {
      cancel_flattening(state, id);
    }
  }
}

Result<NewRun> claim_inherited_run(const ShardState& state, const MapState& map,
                                   const proto::FlattenRequest& request) {
  const proto::Range& range = request.addition();
  const uint64_t range_count = divide_round_up(map.block_count, map.range_block_count);
  // A range that is partly flattened already has a run with kInheritedVersion.
  const uint64_t min_index =
      request.first_range_index() + (request.first_block_offset() == 0 ? 0 : 1);
  if (range.index() < min_index || range.index() >= range_count || range.runs_size() != 1 ||
      range.runs(0).last_version() != kInheritedVersion.value) {
    return make_error(ErrorCode::kInvalidArgument,
                      "range {} must be in [{}, {}) and have one run with last_version={}",
                      range.index(), min_index, range_count, kInheritedVersion);
  }
  if (const RangeState* const stored = map.ranges.find(range.index());
      stored != nullptr && stored->runs.front().run.contains(kInheritedVersion)) {
    return make_error(ErrorCode::kConflict, "range {} of map {} already has a run with version {}",
                      range.index(), map.id, kInheritedVersion);
  }
  ReferenceValidator validator(state);
  return claim_run(validator, range.runs(0), range.chunks());
}

void add_oldest_run(ShardState& state, MapState& map, uint64_t range_index, NewRun added) {
  if (!map.ranges.contains(range_index)) {
    map.ranges.insert(range_index, {.compacted_release_count = map.release_count});
  }
  RangeState& range = map.ranges.get_mutable(range_index);
  range.runs.insert(range.runs.begin(), {.run = std::move(added.run)});
  range.edit_count = ++map.edit_count;
  for (const Chunk& chunk : added.chunks) {
    add_chunk(state, map, range_index, chunk);
  }
}

// Replaces the oldest run of a range, which has inherited blocks, with one that has more.
Status extend_oldest_run(ShardState& state, const proto::FlattenRequest& request) {
  const MapId map(request.map());
  const uint64_t index = request.merge().range_index();
  const RangeState* const range = state.maps.get(map).ranges.find(index);
  proto::CompactRequest merge = request.merge();
  if (range == nullptr || request.has_addition() || index < request.first_range_index() ||
      merge.map() != request.map() || merge.keeps_runs() ||
      !from_proto(merge.output_run()).contains(kInheritedVersion)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the merge must replace the run with version {} in range {} of map {}",
                      kInheritedVersion, index, map);
  }
  const uint64_t compacted_release_count = range->compacted_release_count;
  merge.set_session(request.session());
  RETURN_IF_ERROR(compact_runs(state, merge));
  // The merge has counted no live blocks, so a compaction that was due still is.
  modify_map(state, map).ranges.get_mutable(index).compacted_release_count =
      compacted_release_count;
  return {};
}

}  // namespace

Result<proto::BatchResponse> flatten_volumes(ShardState& state,
                                             const proto::TargetsRequest& request) {
  return apply_batch(state, request.targets(), flatten_volume);
}

Result<proto::Empty> flatten_maps(ShardState& state, const proto::FlattenMapsRequest& request) {
  for (const uint64_t map : request.maps()) {
    if (state.get_map(MapId(map))) {
      start_flattening(state, MapId(map));
    }
  }
  for (const auto& item : request.partial_flattenings()) {
    if (state.format_version >= kFormatVersion3 && state.get_map(MapId(item.map()))) {
      start_partial_flattening(state, MapId(item.map()), from_proto(item.base()));
    }
  }
  return proto::Empty();
}

Result<proto::Empty> flatten_children(ShardState& state,
                                      const proto::shard_log::FlattenChildrenRequest& request) {
  const ShardId parent_shard(request.parent_shard());
  if (request.is_cancellation()) {
    cancel_removal_flattenings(state, parent_shard);
    return proto::Empty();
  }
  std::set<MapId> children;
  for (const auto& [id, map] : state.maps) {
    if (map->parent && map->parent->shard == parent_shard && !map->parent->is_severed()) {
      children.insert(id);
    }
  }
  start_flattenings(state, children,
                    state.format_version >= kFormatVersion5 ? parent_shard : ShardId());
  return proto::Empty();
}

Result<proto::Empty> advance_flattening(ShardState& state, const proto::FlattenRequest& request) {
  RETURN_IF_ERROR(state.get_session(SessionId(request.session())));
  if (request.has_merge() || request.end_block_offset() != 0 || request.advances_version()) {
    RETURN_IF_ERROR(
        require_format_version(state.format_version, kFormatVersion3, "flattening in steps"));
  }
  const MapId id(request.map());
  const MapState* const current = state.maps.find(id);
  if (current == nullptr || !current->flattening ||
      current->flattening->next_range_index != request.first_range_index() ||
      current->flattening->next_block_offset != request.first_block_offset()) {
    return make_error(ErrorCode::kConflict,
                      "map {} is not being flattened from block offset {} of range {}", id,
                      request.first_block_offset(), request.first_range_index());
  }
  if (current->flattening->base !=
      (request.has_base() ? std::optional(from_proto(request.base())) : std::nullopt)) {
    return make_error(ErrorCode::kConflict, "the flattening of map {} has another base", id);
  }
  if (request.advances_version()) {
    advance_flattening_version(state, id);
    return proto::Empty();
  }
  uint64_t range_index = 0;
  if (request.has_merge()) {
    range_index = request.merge().range_index();
    RETURN_IF_ERROR(extend_oldest_run(state, request));
  } else if (request.has_addition()) {
    ASSIGN_OR_RETURN(NewRun added, claim_inherited_run(state, *current, request));
    range_index = request.addition().index();
    add_oldest_run(state, modify_map(state, id), range_index, std::move(added));
  } else {
    finish_flattening(state, id);
    return proto::Empty();
  }
  Flattening& flattening = modify_map(state, id).flattening.value();
  flattening.next_block_offset = request.end_block_offset();
  flattening.next_range_index = request.end_block_offset() == 0 ? range_index + 1 : range_index;
  return proto::Empty();
}

}  // namespace caldera::commands
