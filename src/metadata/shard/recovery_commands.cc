#include <algorithm>

#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"
#include "metadata/shard/response_cache.h"

namespace caldera::commands {
namespace {

template <typename Predicate>
void detach_if(ShardState& state, Predicate is_selected) {
  proto::TargetsRequest request;
  for (const auto& [id, attachment] : state.attachments) {
    if (is_selected(attachment->target.volume)) {
      *request.add_targets() = to_proto(attachment->target);
    }
  }
  CALDERA_ASSERT(detach_targets(state, request));
}

// The shard has taken no write since the state that it continues from, so a version that it retains
// or shows is the one that the clone was made of.
bool try_restore_pin(ShardState& state, const proto::ParentLink& link) {
  const MapReference parent = from_proto(link.parent());
  const Result<const MapState*> map = state.get_map(parent.map);
  if (!map || !((*map)->retained_versions.contains(parent.version) ||
                ((*map)->is_writable && (*map)->version == parent.version))) {
    return false;
  }
  if (const VolumeId clone(link.clone()); !state.pins.contains(clone)) {
    state.pins.insert(clone, {parent.map, parent.version, (*map)->block_count * kBlockSize});
    retain_version(state, parent.map, parent.version);
  } else {
    state.pins.get_mutable(clone).is_release_deferred = false;
  }
  return true;
}

void release_deferred_pins(ShardState& state) {
  std::vector<VolumeId> clones;
  for (const auto& [clone, pin] : state.pins) {
    if (pin->is_release_deferred) {
      clones.push_back(clone);
    }
  }
  for (const VolumeId clone : clones) {
    release_pin(state, clone);
  }
}

// The cluster group may have lost their operations. One that it still has then fails to publish.
void discard_prepared_snapshots(ShardState& state) {
  std::vector<VolumeId> volumes;
  for (const auto& [id, volume] : state.volumes) {
    if (volume->prepared_snapshot) {
      volumes.push_back(id);
    }
  }
  for (const VolumeId id : volumes) {
    discard_prepared_snapshot(state, id);
    ++state.volumes.get_mutable(id).snapshot_attempt;
  }
}

// Clones in other shards and the caches of gateways may name versions of the lost states.
void skip_lost_versions(ShardState& state) {
  const Version first_version(
      raft::get_first_index(raft::get_generation(state.history.get_position())));
  for (const auto& [id, volume] : state.volumes) {
    if (state.maps.get(volume->map).version < first_version) {
      modify_map(state, volume->map).version = first_version;
    }
  }
}

}  // namespace

Result<proto::Empty> change_history(ShardState& state, const proto::ChangeHistoryRequest& request) {
  const bool was_reconciling = state.history.is_reconciling();
  const bool was_suspended = state.history.is_reclamation_suspended();
  state.history.apply_change(request);
  if (was_suspended && !state.history.is_reclamation_suspended()) {
    release_deferred_pins(state);
  }
  // The pins are restored by now, and no session has opened yet.
  if (was_reconciling && !state.history.is_reconciling() &&
      state.format_version >= kFormatVersion3) {
    skip_lost_versions(state);
  }
  return proto::Empty();
}

Result<proto::Empty> start_generation(ShardState& state,
                                      const proto::BeginRecoveryRequest& request) {
  state.format_version = std::max(state.format_version, kFormatVersion2);
  const uint64_t source_index = state.history.get_source_index(request.is_restore());
  state.history.start_generation(request.generation());
  state.history.set_source_index(source_index);
  while (!state.sessions.empty()) {
    proto::CloseSessionRequest close;
    close.set_session(state.sessions.begin()->first.value);
    CALDERA_ASSERT(close_session(state, close));
  }
  detach_if(state, [](VolumeId) { return true; });
  CALDERA_ASSERT(state.attachments.empty());
  evict_all_responses(state);
  discard_prepared_snapshots(state);

  // Readers in other shards may have cached ranges under the edit counts of the lost states.
  const uint64_t first_identifier = get_first_identifier(request.generation());
  state.last_identifier = first_identifier;
  std::vector<MapId> maps;
  for (const auto& [id, map] : state.maps) {
    maps.push_back(id);
  }
  for (const MapId id : maps) {
    MapState& map = modify_map(state, id);
    map.edit_count = first_identifier;
    map.epoch = Epoch(first_identifier);
    rename_move_pin(state, id);
  }
  return proto::Empty();
}

Result<proto::ParentLinks> restore_pins(ShardState& state, const proto::ParentLinks& request) {
  proto::ParentLinks lost;
  for (const proto::ParentLink& link : request.links()) {
    if (!try_restore_pin(state, link)) {
      *lost.add_links() = link;
    }
  }
  return lost;
}

// Before format version 3, the parent's shard gives the lost version number to other data.
Result<proto::Empty> sever_parents(ShardState& state, const proto::ParentLinks& request) {
  std::set<VolumeId> clones;
  std::set<MapId> severed_maps;
  for (const proto::ParentLink& link : request.links()) {
    if (const MapState* const found = state.maps.find(MapId(link.map()));
        found != nullptr && found->parent) {
      MapState& map = modify_map(state, found->id);
      if (state.format_version >= kFormatVersion3 && !map.parent.value().is_severed()) {
        map.severed_parent_map = map.parent.value().map;
      }
      map.parent.value().map = MapId();
      ++map.edit_count;
      clones.insert(map.pin_owner);
      severed_maps.insert(map.id);
    }
  }
  // The pins of a moved volume do not have its identifier.
  detach_if(state, [&](VolumeId volume) {
    return clones.contains(volume) ||
           (state.moves.contains(volume) &&
            std::ranges::any_of(state.list_inheriting_maps(state.volumes.get(volume)),
                                [&](MapId map) { return severed_maps.contains(map); }));
  });
  return proto::Empty();
}

Result<proto::Empty> restore_parents(ShardState& state, const proto::ParentLinks& request) {
  for (const proto::ParentLink& link : request.links()) {
    if (const MapState* const found = state.maps.find(MapId(link.map()));
        found != nullptr && found->severed_parent_map != MapId()) {
      MapState& map = modify_map(state, found->id);
      map.parent.value().map = std::exchange(map.severed_parent_map, MapId());
      map.measurements.clear();  // They omit the inherited blocks.
      ++map.edit_count;
    }
  }
  return proto::Empty();
}

}  // namespace caldera::commands
