#include "metadata/shard/move_records.h"
#include "metadata/shard/queries.h"

namespace caldera::queries {

Result<proto::ListLinksResponse> list_links(const ShardState& state,
                                            const proto::ListLinksRequest& request,
                                            size_t page_size) {
  proto::ListLinksResponse response;
  const auto add_pin = [&](VolumeId clone, const PinState& pin) {
    proto::ParentLink& link = *response.add_links();
    link.set_clone(clone.value);
    link.set_is_release_deferred(pin.is_release_deferred);
    return 1;
  };
  const auto add_map = [&](MapId id, const MapState& map) {
    if (map.parent && map.pin_owner != VolumeId()) {
      proto::ParentLink& link = *response.add_links();
      link.set_clone(map.pin_owner.value);
      link.set_map(id.value);
      *link.mutable_parent() = to_proto(*map.parent);
      link.set_severed_parent_map(map.severed_parent_map.value);
    }
    return 1;
  };
  response.set_next_start_after(
      request.lists_pins()
          ? visit_page(state.pins, VolumeId(request.start_after()), page_size, add_pin)
          : visit_page(state.maps, MapId(request.start_after()), page_size, add_map));
  for (const NodeId node : state.retired_nodes) {
    response.add_retired_nodes(node.value);
  }
  return response;
}

Result<proto::ListMovesResponse> list_moves(const ShardState& state,
                                            const proto::ListMovesRequest& request,
                                            size_t page_size) {
  proto::ListMovesResponse response;
  const auto add_redirect = [&](AttachmentId attachment, VolumeId volume) {
    proto::ListMovesResponse::Redirect& redirect = *response.add_redirects();
    redirect.set_attachment(attachment.value);
    redirect.set_volume(volume.value);
    return 1;
  };
  const auto add_move = [&](VolumeId key, const proto::shard_log::MoveRecord& record) {
    proto::ListMovesResponse::Move& move = *response.add_moves();
    move.set_key(key.value);
    move.set_operation(record.operation());
    move.set_destination(record.destination());
    if (has_exported_data(state, record)) {
      move.mutable_exported()->set_volume(record.exported().volume().id());
      move.mutable_exported()->set_name(record.exported().volume().name());
      move.mutable_exported()->set_has_data_pin(record.data_pin() != 0);
    }
    if (const VolumeState* const volume = state.volumes.find(key)) {
      for (const AttachmentId attachment : volume->list_attachments()) {
        if (is_qualified_identifier(attachment.value)) {
          move.add_attachments(attachment.value);
        }
      }
    }
    return 1 + move.attachments_size();
  };
  response.set_next_start_after(
      request.lists_redirects()
          ? visit_page(state.moved_attachments, AttachmentId(request.start_after()), page_size,
                       add_redirect)
          : visit_page(state.moves, VolumeId(request.start_after()), page_size, add_move));
  response.set_format_version(state.format_version);
  response.set_min_import_operation(state.min_import_operation);
  return response;
}

Result<proto::RecoverySourceIndex> get_recovery_source(
    const ShardState& state, const proto::GetRecoverySourceRequest& /*request*/) {
  proto::RecoverySourceIndex response;
  if (state.history.get_record().has_source_index()) {
    response.set_index(state.history.get_record().source_index());
  }
  return response;
}

}  // namespace caldera::queries
