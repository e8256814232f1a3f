#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"
#include "metadata/shard/run_edit.h"

namespace caldera::commands {
namespace {

Status flatten_volume(ShardState& state, const proto::Target& target) {
  ASSIGN_OR_RETURN(const VolumeState* const volume, state.get_volume(VolumeId(target.volume())));
  for (const MapId map : state.list_inheriting_maps(*volume)) {
    start_flattening(state, map);
  }
  return {};
}

Result<NewRun> claim_inherited_run(const ShardState& state, const MapState& map,
                                   const proto::FlattenRequest& request) {
  const proto::Range& range = request.addition();
  const uint64_t range_count = divide_round_up(map.block_count, map.range_block_count);
  if (range.index() < request.first_range_index() || range.index() >= range_count ||
      range.runs_size() != 1 || range.runs(0).last_version() != kInheritedVersion.value) {
    return make_error(ErrorCode::kInvalidArgument,
                      "range {} must be in [{}, {}) and have one run with last_version={}",
                      range.index(), request.first_range_index(), range_count, kInheritedVersion);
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
  return proto::Empty();
}

Result<proto::Empty> advance_flattening(ShardState& state, const proto::FlattenRequest& request) {
  RETURN_IF_ERROR(state.get_session(SessionId(request.session())));
  const MapState* const current = state.maps.find(MapId(request.map()));
  if (current == nullptr || !current->flattening ||
      current->flattening->next_range_index != request.first_range_index()) {
    return make_error(ErrorCode::kConflict, "map {} is not being flattened from range {}",
                      request.map(), request.first_range_index());
  }
  if (!request.has_addition()) {
    finish_flattening(state, current->id);
    return proto::Empty();
  }
  ASSIGN_OR_RETURN(NewRun added, claim_inherited_run(state, *current, request));
  MapState& map = modify_map(state, current->id);
  add_oldest_run(state, map, request.addition().index(), std::move(added));
  map.flattening.value().next_range_index = request.addition().index() + 1;
  return proto::Empty();
}

}  // namespace caldera::commands
