#include <deque>
#include <functional>

#include "metadata/shard/checkpoint.h"
#include "metadata/shard/shard_log.pb.h"

namespace caldera {
namespace {

using proto::shard_log::CheckpointRecord;

constexpr size_t kPieceSize = 64 * kKiB;
constexpr size_t kChunksPerRecord = 16384;

CheckpointRecord make_globals_record(const ShardTables& tables) {
  CheckpointRecord record;
  proto::shard_log::Globals& output = *record.mutable_globals();
  for (const auto& [schedule, run] : tables.schedule_runs) {
    proto::ScheduleRun& element = *output.add_schedule_runs();
    element.set_schedule(schedule);
    element.set_run(run);
  }
  *output.mutable_history() = tables.history.get_record();
  output.set_applied_index(tables.applied_index);
  output.set_evicted_request_index(tables.evicted_request_index);
  output.set_last_identifier(tables.last_identifier);
  output.set_creation_watermark(tables.creation_watermark.value);
  output.set_min_export_operation(tables.min_export_operation);
  output.set_min_import_operation(tables.min_import_operation);
  for (const VolumeId volume : tables.volume_tombstones) {
    output.add_volume_tombstones(volume.value);
  }
  for (const VolumeId clone : tables.pin_tombstones) {
    output.add_pin_tombstones(clone.value);
  }
  for (const NodeId node : tables.retired_nodes) {
    output.add_retired_nodes(node.value);
  }
  for (const auto& [node, incarnation] : std::map<NodeId, Incarnation>(
           tables.node_incarnations.begin(), tables.node_incarnations.end())) {
    proto::NodeIncarnation& entry = *output.add_node_incarnations();
    entry.set_node(node.value);
    entry.set_incarnation(incarnation);
  }
  for (const auto& [clone, shard] : tables.pending_unpins) {
    auto& unpin = *output.add_pending_unpins();
    unpin.set_clone(clone.value);
    unpin.set_shard(shard.value);
  }
  return record;
}

CheckpointRecord make_record(SessionId id, const SessionState& session) {
  CheckpointRecord record;
  proto::shard_log::SessionRecord& output = *record.mutable_session();
  output.set_id(id.value);
  output.set_owner(session.owner);
  output.set_watermark(session.watermark);
  for (const auto& [lease, revoked] : session.revoked_leases) {
    auto& element = *output.add_revoked_leases();
    *element.mutable_lease() = to_proto(lease);
    *element.mutable_target() = to_proto(revoked.target);
    element.set_is_expired(revoked.is_expired);
  }
  return record;
}

CheckpointRecord make_record(MapId /*id*/, const MapState& map) {
  CheckpointRecord record;
  proto::shard_log::MapRecord& output = *record.mutable_map();
  *output.mutable_root() = make_map_root(map, Version(), map.tail.size());
  output.set_block_count(map.block_count);
  output.set_pin_owner(map.pin_owner.value);
  output.set_severed_parent_map(map.severed_parent_map.value);
  output.set_first_sibling(map.first_sibling.value);
  output.set_holder(map.holder.value);
  output.set_release_count(map.release_count);
  output.set_chain_depth(map.chain_depth);
  for (const auto& [version, measurement] : map.measurements) {
    *output.add_measurements() = measurement;
  }
  if (map.flattening) {
    output.mutable_flattening()->set_version(map.flattening->version.value);
    output.mutable_flattening()->set_next_range_index(map.flattening->next_range_index);
    output.mutable_flattening()->set_next_block_offset(map.flattening->next_block_offset);
    output.mutable_flattening()->set_removed_shard(map.flattening->removed_shard.value);
    if (map.flattening->base) {
      *output.mutable_flattening()->mutable_base() = to_proto(*map.flattening->base);
    }
  }
  for (const auto& [version, reference_count] : map.retained_versions) {
    output.add_retention_counts(reference_count);
  }
  for (const TailSegment& segment : map.segments) {
    output.add_segment_last_versions(segment.last_version.value);
  }
  return record;
}

CheckpointRecord make_range_record(const MapState& map, uint64_t range_index,
                                   size_t first_item_index, size_t item_count) {
  const RangeState& range = map.ranges.get(range_index);
  CheckpointRecord record;
  proto::shard_log::RangeRecord& output = *record.mutable_range();
  output.set_map(map.id.value);
  *output.mutable_range() = make_range_message(range, range_index, first_item_index, item_count);
  if (first_item_index != 0) {
    return record;
  }
  output.set_compacted_release_count(range.compacted_release_count);
  for (const StoredRun& run : range.runs) {
    output.add_written_block_counts(run.overwrites.written_block_count);
    output.add_zeroed_block_counts(run.overwrites.zeroed_block_count);
  }
  return record;
}

void write_snapshot(const SnapshotState& snapshot,
                    proto::shard_log::VolumeRecord::Snapshot& element) {
  element.set_name(snapshot.name);
  element.set_map(snapshot.map.value);
  element.set_version(snapshot.version.value);
  element.set_size_bytes(snapshot.size_bytes);
  element.set_created_at_ms(snapshot.created_at_ms);
  element.set_attachment(snapshot.attachment.value);
  element.set_schedule(snapshot.schedule);
  element.set_backup_repository(snapshot.backup_repository);
  if (snapshot.origin != MapReference()) {
    *element.mutable_origin() = to_proto(snapshot.origin);
  }
  element.set_request_index(snapshot.request_index);
  element.set_attach_index(snapshot.attach_index);
}

CheckpointRecord make_record(VolumeId id, const VolumeState& volume) {
  CheckpointRecord record;
  proto::shard_log::VolumeRecord& output = *record.mutable_volume();
  output.set_id(id.value);
  output.set_name(volume.name);
  output.set_size_bytes(volume.size_bytes);
  output.set_map(volume.map.value);
  output.set_attachment(volume.attachment.value);
  output.set_is_protected(volume.is_protected);
  if (volume.attributes) {
    *output.mutable_attributes() = *volume.attributes;
  }
  if (volume.limits) {
    *output.mutable_limits() = *volume.limits;
  }
  for (const SnapshotState& snapshot : volume.snapshots) {
    write_snapshot(snapshot, *output.add_snapshots());
  }
  output.set_last_operation(volume.last_operation);
  output.set_attach_index(volume.attach_index);
  output.set_snapshot_attempt(volume.snapshot_attempt);
  if (volume.prepared_snapshot) {
    write_snapshot(*volume.prepared_snapshot, *output.mutable_prepared_snapshot());
  }
  return record;
}

CheckpointRecord make_record(AttachmentId id, const AttachmentState& attachment) {
  CheckpointRecord record;
  proto::shard_log::AttachmentRecord& output = *record.mutable_attachment();
  output.set_id(id.value);
  *output.mutable_target() = to_proto(attachment.target);
  output.set_gateway(attachment.gateway);
  output.set_default_group(attachment.default_group);
  output.set_secret(attachment.secret);
  output.set_is_shared(attachment.is_shared);
  output.set_is_held(attachment.is_held);
  output.set_epoch(attachment.epoch.value);
  output.set_session(attachment.session.value);
  output.set_holder_token(attachment.holder_token);
  output.set_holder_address(attachment.holder_address);
  output.set_destination_address(attachment.destination_address);
  output.set_pinned_address(attachment.pinned_address);
  *output.mutable_clients() = encode_clients(attachment.clients);
  output.set_write_records(attachment.write_records.encode_all_records());
  return record;
}

CheckpointRecord make_record(VolumeId clone, const PinState& pin) {
  CheckpointRecord record;
  proto::shard_log::PinRecord& output = *record.mutable_pin();
  output.set_clone(clone.value);
  output.set_map(pin.map.value);
  output.set_version(pin.version.value);
  output.set_size_bytes(pin.size_bytes);
  output.set_is_release_deferred(pin.is_release_deferred);
  return record;
}

CheckpointRecord make_record(SourceTable::Key /*key*/, const proto::ChunkSources& sources) {
  CheckpointRecord record;
  *record.mutable_globals()->mutable_sources() = sources;
  return record;
}

CheckpointRecord make_record(VolumeId /*id*/, const proto::shard_log::MoveRecord& move) {
  CheckpointRecord record;
  *record.mutable_move() = move;
  return record;
}

CheckpointRecord make_record(AttachmentId id, VolumeId volume) {
  CheckpointRecord record;
  record.mutable_moved_attachment()->set_attachment(id.value);
  record.mutable_moved_attachment()->set_volume(volume.value);
  return record;
}

CheckpointRecord make_response_record(const CachedResponse& cached) {
  CheckpointRecord record;
  record.mutable_response()->set_request_id(cached.request_id);
  record.mutable_response()->set_response(cached.response);
  return record;
}

class CheckpointWriter final : public raft::Checkpoint {
 public:
  explicit CheckpointWriter(ShardTables tables) : tables_(std::move(tables)) {
    append_record(output_, tables_.format_version);
    add_table(tables_.sources.get_records());
    cursors_.emplace_back([this] {
      write_record(make_globals_record(tables_));
      return false;
    });
    add_table(tables_.sessions);
    add_table(tables_.maps);
    add_table(tables_.volumes);
    add_table(tables_.attachments);
    add_table(tables_.pins);
    add_table(tables_.moves);
    add_table(tables_.moved_attachments);
    cursors_.push_back(make_cursor(tables_.responses, [this](const auto& cached) {
      write_record(make_response_record(*cached));
    }));
  }

  std::optional<std::string> read_piece() override {
    if (output_.size() - read_offset_ < kPieceSize) {
      output_.erase(0, std::exchange(read_offset_, 0));
    }
    while (output_.size() < kPieceSize && !cursors_.empty()) {
      if (!cursors_.front()()) {
        cursors_.pop_front();
      }
    }
    if (output_.empty()) {
      return std::nullopt;
    }
    std::string piece = output_.substr(read_offset_, kPieceSize);
    read_offset_ += piece.size();
    return piece;
  }

 private:
  // Writes the next element of a container, or returns false after the last one.
  using Cursor = std::move_only_function<bool()>;

  template <typename Container, typename Function>
  static Cursor make_cursor(const Container& container, Function write_element) {
    return [position = container.begin(), end = container.end(), write_element]() mutable {
      if (position == end) {
        return false;
      }
      write_element(*position++);
      return true;
    };
  }

  template <typename Key, typename Value>
  void add_table(const CopyOnWriteTable<Key, Value>& table) {
    cursors_.push_back(make_cursor(table, [this](const auto& element) {
      write_record(make_record(element.first, *element.second));
      if constexpr (std::is_same_v<Value, MapState>) {
        add_ranges(*element.second);
      }
    }));
  }

  // The ranges of a map directly follow its record.
  void add_ranges(const MapState& map) {
    cursors_.push_front(make_cursor(map.ranges, [this, &map](const auto& element) {
      add_range(map, element.first, *element.second);
    }));
  }

  // The first record has all runs. In format version 1, it also has all chunks.
  void add_range(const MapState& map, uint64_t range_index, const RangeState& range) {
    const size_t chunk_count =
        tables_.format_version >= kFormatVersion2 ? kChunksPerRecord : range.chunks.size();
    cursors_.emplace_front([=, this, &map, &range, item_index = size_t{0}]() mutable {
      if (item_index >= range.get_item_count()) {
        return false;
      }
      const size_t item_count = (item_index == 0 ? range.runs.size() : 0) + chunk_count;
      write_record(make_range_record(map, range_index, item_index, item_count));
      item_index += item_count;
      return true;
    });
  }

  void write_record(const CheckpointRecord& record) {
    append_record(output_, static_cast<uint32_t>(record.ByteSizeLong()));
    record.AppendToString(&output_);
  }

  ShardTables tables_;
  std::deque<Cursor> cursors_;
  std::string output_;
  size_t read_offset_ = 0;
};

}  // namespace

std::unique_ptr<raft::Checkpoint> make_checkpoint_writer(ShardTables tables) {
  return std::make_unique<CheckpointWriter>(std::move(tables));
}

proto::shard_log::VolumeRecord encode_volume_record(VolumeId id, const VolumeState& volume) {
  return make_record(id, volume).volume();
}

proto::shard_log::AttachmentRecord encode_attachment_record(AttachmentId id,
                                                            const AttachmentState& attachment) {
  return make_record(id, attachment).attachment();
}

}  // namespace caldera
