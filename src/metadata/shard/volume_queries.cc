#include <algorithm>

#include "metadata/shard/queries.h"
#include "metadata/shard/usage_queries.h"
#include "protocol/trash_name.h"
#include "protocol/volume_methods.h"
#include "protocol/volume_move.h"

namespace caldera::queries {
namespace {

void describe_clients(const AttachmentState& attachment,
                      google::protobuf::RepeatedPtrField<proto::ClientInfo>& output) {
  const Ownership ownership = attachment.get_ownership();
  for (const auto& [id, client] : attachment.clients.listed) {
    proto::ClientInfo& info = *output.Add();
    const auto fenced = ownership.fenced.lower_bound({id});
    info.set_client(id.value);
    info.set_host(client.host);
    info.set_is_read_only(client.is_read_only);
    info.set_can_fail_over(client.can_fail_over);
    info.set_is_owner(ownership.owner && ownership.owner->client == id);
    info.set_is_disconnected(info.is_owner() && ownership.min_takeover_client);
    info.set_is_waiting(std::ranges::count(ownership.waiters, id, &ClientInstance::client) != 0);
    info.set_is_fenced((fenced != ownership.fenced.end() && fenced->client == id) ||
                       is_client_displaced(attachment.clients.displaced, id));
  }
}

void describe_flattening(const ShardState& state, const VolumeState& volume,
                         proto::VolumeInfo& info) {
  for (const MapId id : state.list_inheriting_maps(volume)) {
    if (const MapState& map = state.maps.get(id); map.flattening) {
      const uint64_t next_block = map.flattening->next_range_index * map.range_block_count +
                                  map.flattening->next_block_offset;
      info.set_is_flattening(true);
      info.set_unflattened_bytes(info.unflattened_bytes() +
                                 (map.block_count - std::min(next_block, map.block_count)) *
                                     kBlockSize);
    }
  }
}

proto::VolumeInfo describe_volume(const ShardState& state, VolumeId id, const VolumeState& volume) {
  proto::VolumeInfo info;
  info.set_volume(id.value);
  info.set_name(volume.name);
  info.set_size_bytes(volume.size_bytes);
  if (const AttachmentState* const attachment = state.attachments.find(volume.attachment)) {
    info.set_gateway(attachment->gateway);
    if (state.format_version >= kFormatVersion5) {
      info.set_default_group(attachment->default_group);
    }
    info.set_is_shared(attachment->is_shared);
    info.set_may_change_holder(attachment->may_move_automatically());
    describe_clients(*attachment, *info.mutable_clients());
    if (attachment->is_held) {
      info.set_holder(state.sessions.get(attachment->session).owner);
    }
  }
  info.set_snapshot_count(volume.snapshots.size());
  info.set_last_operation(volume.last_operation);
  info.set_has_earlier_maps(state.moves.contains(id) &&
                            std::ranges::any_of(state.list_inheriting_maps(volume), [&](MapId map) {
                              return is_qualified_identifier(state.maps.get(map).pin_owner.value);
                            }));
  info.set_is_protected(volume.is_protected);
  describe_volume_usage(state, volume, info);
  info.set_map(volume.map.value);
  info.set_chain_depth(state.maps.get(volume.map).chain_depth);
  describe_flattening(state, volume, info);
  info.set_attachment(qualify_identifier(state.shard, volume.attachment.value));
  if (volume.attributes) {
    *info.mutable_attributes() = *volume.attributes;
  }
  if (volume.limits) {
    *info.mutable_limits() = *volume.limits;
  }
  if (const std::optional<MapReference>& parent = state.maps.get(volume.map).parent) {
    *info.mutable_parent() = to_proto(*parent);
  }
  return info;
}

proto::SnapshotInfo describe_snapshot(const ShardState& state, VolumeId volume,
                                      const SnapshotState& snapshot) {
  proto::SnapshotInfo info;
  info.set_volume(volume.value);
  info.set_volume_name(state.volumes.get(volume).name);
  info.set_name(snapshot.name);
  info.set_created_at_ms(snapshot.created_at_ms);
  info.set_request_index(snapshot.request_index);
  info.set_attachment(qualify_identifier(state.shard, snapshot.attachment.value));
  info.set_size_bytes(snapshot.size_bytes);
  if (const AttachmentState* const attachment = state.attachments.find(snapshot.attachment)) {
    info.set_gateway(attachment->gateway);
    if (state.format_version >= kFormatVersion5) {
      info.set_default_group(attachment->default_group);
    }
    describe_clients(*attachment, *info.mutable_clients());
  }
  *info.mutable_reference() = to_proto(MapReference{state.shard, snapshot.map, snapshot.version});
  if (snapshot.origin != MapReference()) {
    *info.mutable_origin() = to_proto(snapshot.origin);
  }
  return info;
}

}  // namespace

Result<proto::GetVolumesResponse> get_volumes(const ShardState& state,
                                              const proto::GetVolumesRequest& request) {
  proto::GetVolumesResponse response;
  for (const uint64_t id : request.volumes()) {
    const Result<const VolumeState*> volume = state.get_volume(VolumeId(id));
    *response.add_statuses() = to_item_status(volume);
    *response.add_volumes() =
        volume ? describe_volume(state, VolumeId(id), **volume) : proto::VolumeInfo();
  }
  return response;
}

Result<proto::GetSnapshotsResponse> get_snapshots(const ShardState& state,
                                                  const proto::TargetsRequest& request) {
  proto::GetSnapshotsResponse response;
  for (const proto::Target& target : request.targets()) {
    const Result<const SnapshotState*> snapshot = state.get_snapshot(target);
    *response.add_statuses() = to_item_status(snapshot);
    *response.add_snapshots() =
        snapshot ? describe_snapshot(state, VolumeId(target.volume()), **snapshot)
                 : proto::SnapshotInfo();
  }
  return response;
}

Result<proto::ListVolumesResponse> list_volumes(const ShardState& state,
                                                const proto::ListVolumesRequest& request,
                                                size_t page_size) {
  proto::ListVolumesResponse response;
  const auto add_volume = [&](VolumeId id, const VolumeState& volume) {
    const proto::VolumeInfo& info = *response.add_volumes() = describe_volume(state, id, volume);
    return std::max(1, info.clients_size());
  };
  response.set_next_start_after(
      visit_page(state.volumes, VolumeId(request.start_after()), page_size, add_volume));
  return response;
}

Result<proto::ListSnapshotsResponse> list_snapshots(const ShardState& state,
                                                    const proto::ListSnapshotsRequest& request,
                                                    size_t page_size) {
  proto::ListSnapshotsResponse response;
  const VolumeId only_volume(request.volume());
  const proto::SnapshotInfo& previous = request.start_after();
  auto position = state.volumes.lower_bound(VolumeId(previous.volume()));
  auto end = state.volumes.end();
  if (only_volume != VolumeId()) {
    RETURN_IF_ERROR(state.get_volume(only_volume));
    position = state.volumes.lower_bound(only_volume);
    end = std::next(position);
  }
  for (; position != end; ++position) {
    const auto& [id, volume] = *position;
    auto first = volume->snapshots.begin();
    if (id.value == previous.volume()) {
      const SnapshotState* const listed = volume->find_snapshot(previous.name());
      if (listed != nullptr && listed->created_at_ms == previous.created_at_ms()) {
        first = std::next(volume->snapshots.iterator_to(*listed));
      } else {
        response.set_restarts_volume(true);
      }
    }
    for (const SnapshotState& snapshot : std::ranges::subrange(first, volume->snapshots.end())) {
      if (std::cmp_greater_equal(response.snapshots_size(), page_size)) {
        response.set_is_truncated(true);
        return response;
      }
      *response.add_snapshots() = describe_snapshot(state, id, snapshot);
    }
  }
  return response;
}

Result<proto::FindSnapshotSetResponse> find_snapshot_set(
    const ShardState& state, const proto::FindSnapshotSetRequest& request, size_t page_size) {
  // Comparing a name costs far less than listing an item.
  constexpr size_t kComparisonsPerItem = 8;
  proto::FindSnapshotSetResponse response;
  const auto examine_volume = [&](VolumeId /*id*/, const VolumeState& volume) {
    if (const SnapshotState* const snapshot = volume.find_snapshot(request.name());
        snapshot != nullptr && !is_trash_name(volume.name)) {
      if (snapshot->attachment != AttachmentId()) {
        response.set_volume(volume.name);
        response.set_gateway(state.attachments.get(snapshot->attachment).gateway);
      } else if (response.volume().empty()) {
        response.set_volume(volume.name);
      }
    }
    return 1 + volume.snapshots.size();
  };
  response.set_next_start_after(visit_page(state.volumes, VolumeId(request.start_after()),
                                           kComparisonsPerItem * page_size, examine_volume));
  return response;
}

}  // namespace caldera::queries
