#include "base/protobuf.h"
#include "metadata/shard/checkpoint.h"
#include "metadata/shard/invariants.h"
#include "metadata/shard/mutations.h"
#include "metadata/shard/shard_log.pb.h"

namespace caldera {
namespace {

namespace records = proto::shard_log;

void restore_globals(ShardState& state, const records::Globals& record) {
  for (const proto::ScheduleRun& run : record.schedule_runs()) {
    state.schedule_runs[run.schedule()] = run.run();
  }
  state.applied_index = record.applied_index();
  state.history = History(record.history());
  if (!record.has_history()) {
    state.history.include_until(record.applied_index());
  }
  state.evicted_request_index = record.evicted_request_index();
  state.last_identifier = record.last_identifier();
  state.creation_watermark = VolumeId(record.creation_watermark());
  state.min_export_operation = record.min_export_operation();
  state.min_import_operation = record.min_import_operation();
  for (const uint64_t volume : record.volume_tombstones()) {
    state.volume_tombstones.emplace(volume);
  }
  for (const uint64_t clone : record.pin_tombstones()) {
    state.pin_tombstones.emplace(clone);
  }
  for (const uint32_t node : record.retired_nodes()) {
    state.retired_nodes.emplace(node);
  }
  for (const proto::NodeIncarnation& entry : record.node_incarnations()) {
    state.node_incarnations.emplace(NodeId(entry.node()), entry.incarnation());
  }
  for (const auto& unpin : record.pending_unpins()) {
    state.pending_unpins.emplace(unpin.clone(), unpin.shard());
  }
}

void restore_session(ShardState& state, const records::SessionRecord& record) {
  SessionState& session =
      state.sessions.insert(SessionId(record.id()), {record.owner(), record.watermark()});
  for (const auto& revoked : record.revoked_leases()) {
    const AttachmentTarget target = from_proto(revoked.target());
    session.revoked_leases[from_proto(revoked.lease())] = {target, revoked.is_expired()};
    if (!revoked.is_expired()) {
      state.draining_targets.insert(target);
    }
  }
}

Status restore_chunks(ShardState& state, MapState& map, uint64_t table,
                      const google::protobuf::RepeatedPtrField<proto::Chunk>& chunks) {
  for (const proto::Chunk& message : chunks) {
    ASSIGN_OR_RETURN(const Chunk chunk, from_proto(message));
    add_chunk(state, map, table, chunk);
  }
  return {};
}

Status restore_map(ShardState& state, const records::MapRecord& record) {
  const proto::MapRoot& root = record.root();
  const proto::MapHeader& header = root.header();
  if (record.retention_counts_size() != header.snapshot_versions_size() ||
      record.segment_last_versions_size() != root.segments_size()) {
    return make_error(ErrorCode::kCorrupt, "the lists of map {} differ in length", header.map());
  }
  const MapId id(header.map());
  MapState& map = state.maps.insert(id, {.id = id,
                                         .block_count = record.block_count(),
                                         .range_block_count = header.range_block_count(),
                                         .pin_owner = VolumeId(record.pin_owner()),
                                         .first_sibling = MapId(record.first_sibling()),
                                         .chain_depth = record.chain_depth(),
                                         .is_writable = header.is_writable(),
                                         .epoch = Epoch(header.epoch()),
                                         .holder = SessionId(record.holder()),
                                         .version = Version(header.version()),
                                         .destaged_version = Version(header.destaged_version()),
                                         .edit_count = header.edit_count(),
                                         .release_count = record.release_count()});
  if (header.has_parent()) {
    map.parent = from_proto(header.parent());
    map.severed_parent_map = MapId(record.severed_parent_map());
  }
  for (const proto::Measurement& measurement : record.measurements()) {
    map.measurements[Version(measurement.version())] = measurement;
  }
  if (record.has_flattening()) {
    map.flattening = {Version(record.flattening().version()),
                      record.flattening().next_range_index(),
                      record.flattening().next_block_offset()};
    map.flattening->removed_shard = ShardId(record.flattening().removed_shard());
    if (record.flattening().has_base()) {
      map.flattening->base = from_proto(record.flattening().base());
    }
  }
  for (int index = 0; index < header.snapshot_versions_size(); ++index) {
    map.retained_versions[Version(header.snapshot_versions(index))] =
        record.retention_counts(index);
  }
  if (map.is_unused()) {
    state.unused_maps.insert(id);
  }
  ASSIGN_OR_RETURN(const std::vector<MapEntry> tail, parse_records<MapEntry>(root.tail()));
  for (const MapEntry& entry : tail) {
    map.tail.push_back(entry);
  }
  state.tail_entry_count += map.tail.size();
  for (int index = 0; index < root.segments_size(); ++index) {
    ASSIGN_OR_RETURN(const Segment segment, from_proto(root.segments(index)));
    map.segments.push_back({segment, Version(record.segment_last_versions(index))});
    state.references.add_segment(segment, id);
  }
  return restore_chunks(state, map, ObjectOwner::kTailChunks, root.tail_chunks());
}

Status restore_range(ShardState& state, const records::RangeRecord& record) {
  const proto::Range& message = record.range();
  MapState* const map = state.maps.find_mutable(MapId(record.map()));
  if (map == nullptr || record.written_block_counts_size() != message.runs_size() ||
      record.zeroed_block_counts_size() != message.runs_size()) {
    return make_error(ErrorCode::kCorrupt,
                      "range {} of map {} has no map, or lists that differ in length",
                      message.index(), record.map());
  }
  if (!map->ranges.contains(message.index())) {
    map->ranges.insert(message.index(),
                       {.edit_count = message.edit_count(),
                        .compacted_release_count = record.compacted_release_count()});
  }
  RangeState& range = map->ranges.get_mutable(message.index());
  for (int index = 0; index < message.runs_size(); ++index) {
    range.runs.push_back({from_proto(message.runs(index)),
                          {record.written_block_counts(index), record.zeroed_block_counts(index)}});
  }
  range.pinned_segments.insert(range.pinned_segments.end(), message.pinned_segments().begin(),
                               message.pinned_segments().end());
  return restore_chunks(state, *map, message.index(), message.chunks());
}

SnapshotState parse_snapshot(const records::VolumeRecord::Snapshot& snapshot) {
  return {.name = snapshot.name(),
          .map = MapId(snapshot.map()),
          .version = Version(snapshot.version()),
          .size_bytes = snapshot.size_bytes(),
          .created_at_ms = snapshot.created_at_ms(),
          .attachment = AttachmentId(snapshot.attachment()),
          .schedule = snapshot.schedule(),
          .backup_repository = snapshot.backup_repository(),
          .request_index = snapshot.request_index(),
          .attach_index = snapshot.attach_index(),
          .origin = from_proto(snapshot.origin())};
}

void restore_volume(ShardState& state, const records::VolumeRecord& record) {
  VolumeState& volume = state.volumes.insert(VolumeId(record.id()),
                                             {.name = record.name(),
                                              .size_bytes = record.size_bytes(),
                                              .map = MapId(record.map()),
                                              .attachment = AttachmentId(record.attachment())});
  volume.is_protected = record.is_protected();
  if (record.has_attributes()) {
    volume.attributes = std::make_shared<proto::VolumeAttributes>(record.attributes());
  }
  if (record.has_limits()) {
    volume.limits = record.limits();
  }
  for (const auto& snapshot : record.snapshots()) {
    volume.snapshots.push_back(parse_snapshot(snapshot));
  }
  volume.last_operation = record.last_operation();
  volume.attach_index = record.attach_index();
  volume.snapshot_attempt = record.snapshot_attempt();
  if (record.has_prepared_snapshot()) {
    volume.prepared_snapshot =
        std::make_shared<SnapshotState>(parse_snapshot(record.prepared_snapshot()));
  }
}

void restore_attachment(ShardState& state, const records::AttachmentRecord& record) {
  const AttachmentId id(record.id());
  state.attachments.insert(id, {.target = from_proto(record.target()),
                                .gateway = record.gateway(),
                                .default_group = record.default_group(),
                                .secret = record.secret(),
                                .is_shared = record.is_shared(),
                                .is_held = record.is_held(),
                                .epoch = Epoch(record.epoch()),
                                .session = SessionId(record.session()),
                                .holder_token = record.holder_token(),
                                .holder_address = record.holder_address(),
                                .destination_address = record.destination_address(),
                                .pinned_address = record.pinned_address(),
                                .clients = decode_clients(record.clients())});
  state.attachments.get_mutable(id).write_records.add_encoded_records(record.write_records());
  if (record.is_held()) {
    state.current_leases.emplace(record.session(), id);
  }
}

Status restore_record(ShardState& state, std::string_view bytes) {
  ASSIGN_OR_RETURN(auto record, parse_message<records::CheckpointRecord>(to_bytes(bytes)));
  switch (record.record_case()) {
    case records::CheckpointRecord::kGlobals:
      if (record.globals().has_sources()) {
        return state.sources.restore_record(state.shard, record.globals().sources());
      }
      restore_globals(state, record.globals());
      return {};
    case records::CheckpointRecord::kSession:
      restore_session(state, record.session());
      return {};
    case records::CheckpointRecord::kMap:
      return restore_map(state, record.map());
    case records::CheckpointRecord::kRange:
      return restore_range(state, record.range());
    case records::CheckpointRecord::kVolume:
      restore_volume(state, record.volume());
      return {};
    case records::CheckpointRecord::kAttachment:
      restore_attachment(state, record.attachment());
      return {};
    case records::CheckpointRecord::kPin:
      state.pins.insert(VolumeId(record.pin().clone()),
                        {MapId(record.pin().map()), Version(record.pin().version()),
                         record.pin().size_bytes(), record.pin().is_release_deferred()});
      return {};
    case records::CheckpointRecord::kMove:
      if (state.moves.insert(VolumeId(record.move().volume()), record.move()).is_pending()) {
        state.pending_exports.emplace(record.move().volume());
      }
      return {};
    case records::CheckpointRecord::kMovedAttachment:
      state.moved_attachments.insert(AttachmentId(record.moved_attachment().attachment()),
                                     VolumeId(record.moved_attachment().volume()));
      return {};
    case records::CheckpointRecord::kResponse:
      state.responses.push_back(std::make_shared<CachedResponse>(record.response().request_id(),
                                                                 record.response().response()));
      return {};
    case records::CheckpointRecord::RECORD_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kCorrupt, "a checkpoint record of {} bytes is malformed",
                    bytes.size());
}

class Restorer final : public raft::CheckpointRestorer {
 public:
  explicit Restorer(ShardState& destination)
      : destination_(destination), state_(destination.shard) {}

  Status add_piece(std::string_view piece) override {
    input_.append(piece);
    std::string_view rest = input_;
    while (rest.size() >= sizeof(uint32_t)) {
      const auto prefix = load_record<uint32_t>(to_bytes(rest));
      if (!has_version_) {
        RETURN_IF_ERROR(accept_version(prefix));
        rest.remove_prefix(sizeof(prefix));
      } else if (rest.size() - sizeof(prefix) >= prefix) {
        RETURN_IF_ERROR(restore_record(state_, rest.substr(sizeof(prefix), prefix)));
        rest.remove_prefix(sizeof(prefix) + prefix);
      } else {
        break;
      }
    }
    input_.erase(0, input_.size() - rest.size());
    return {};
  }

  Status finish() override {
    if (!has_version_ || !input_.empty()) {
      return make_error(ErrorCode::kCorrupt,
                        "the checkpoint of shard {} is truncated: unparsed_bytes={}", state_.shard,
                        input_.size());
    }
    RETURN_IF_ERROR(check_invariants(state_));
    state_.observer = destination_.observer;
    destination_ = std::move(state_);
    return {};
  }

 private:
  Status accept_version(uint32_t version) {
    RETURN_IF_ERROR(
        check_format_supported(version, fmt::format("the checkpoint of shard {}", state_.shard)));
    state_.format_version = version;
    has_version_ = true;
    return {};
  }

  ShardState& destination_;
  ShardState state_;
  std::string input_;  // The start of an incomplete record.
  bool has_version_ = false;
};

}  // namespace

std::unique_ptr<raft::CheckpointRestorer> make_checkpoint_restorer(ShardState& destination) {
  return std::make_unique<Restorer>(destination);
}

void insert_volume_record(ShardState& state, const records::VolumeRecord& record) {
  restore_volume(state, record);
}

void insert_attachment_record(ShardState& state, const records::AttachmentRecord& record) {
  restore_attachment(state, record);
}

}  // namespace caldera
