#include <algorithm>
#include <limits>

#include "base/log.h"
#include "base/protobuf.h"
#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"
#include "metadata/shard/reference_validator.h"

namespace caldera::commands {
namespace {

using Outcome = proto::CommitResponse::Outcome;

// Validates one MapCommit, and then appends it. It allocates only for a new segment or chunk.
class TailAppender {
 public:
  TailAppender(ShardState& state, MapState& map, const CommitView& request, const MapCommit& commit)
      : state_(state),
        map_(map),
        request_(request),
        commit_(commit),
        validator_(state),
        segment_id_{request.get_header().session, commit.segment_sequence} {}

  Status validate_commit() {
    RETURN_IF_ERROR(commit_.chunks.empty() ? Status() : claim_chunks());
    for (size_t index = 0; index < commit_.entry_count; ++index) {
      const CommitEntry entry = commit_.get_entry(index);
      if (!record_entry(entry, map_.version + (index + 1))) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "entry {} is invalid: kind={} first_block={} block_count={} object_offset={}", index,
            std::to_underlying(entry.kind), entry.first_block, entry.block_count,
            entry.object_offset);
      }
    }
    for (const NewChunk& added : chunks_) {
      if (!added.range_index) {
        return make_error(ErrorCode::kInvalidArgument, "chunk {} has no entry", added.chunk.id);
      }
    }
    return segment_block_count_ == 0 ? Status() : validate_segment();
  }

  void append_commit() {
    for (size_t index = 0; index < commit_.entry_count; ++index) {
      map_.version = map_.version + 1;
      map_.tail.push_back(make_map_entry(commit_.get_entry(index), map_.version));
    }
    state_.tail_entry_count += commit_.entry_count;
    if (new_segment_) {
      state_.references.add_segment(*new_segment_, map_.id);
      segment_ = &map_.segments.emplace_back(*new_segment_);
    }
    if (segment_ != nullptr) {
      segment_->segment.block_count = std::max(segment_->segment.block_count, segment_block_count_);
      segment_->last_version = segment_last_version_;
    }
    for (const NewChunk& added : chunks_) {
      add_chunk(state_, map_, ObjectOwner::kTailChunks, added.chunk);
    }
    if (!write_records_.empty() && state_.format_version >= kFormatVersion3 &&
        state_.current_leases.contains({request_.get_header().session, attachment_})) {
      state_.attachments.get_mutable(attachment_).write_records.add_encoded_records(write_records_);
    }
  }

 private:
  struct NewChunk {
    Chunk chunk;
    std::optional<uint64_t> range_index;
  };

  Status claim_chunks() {
    ASSIGN_OR_RETURN(const auto list, parse_message<proto::MapCommit>(commit_.chunks));
    for (const proto::Chunk& message : list.chunks()) {
      ASSIGN_OR_RETURN(Chunk chunk, validator_.claim_chunk(message));
      chunks_.push_back({.chunk = std::move(chunk)});
    }
    write_records_ = list.write_records();
    attachment_ = AttachmentId(list.attachment());
    return {};
  }

  // Notes what `entry` uses of its object, and returns whether it is valid.
  bool record_entry(const CommitEntry& entry, Version version) {
    if (entry.block_count == 0 || entry.first_block >= map_.block_count ||
        entry.block_count > map_.block_count - entry.first_block) {
      return false;
    }
    switch (entry.kind) {
      case EntryKind::kUnknown:
        break;
      case EntryKind::kZero:
        return true;
      case EntryKind::kJournal:
        segment_block_count_ = std::max(segment_block_count_, entry.object_offset + 1);
        segment_last_version_ = version;
        return entry.block_count == 1 && entry.object_offset < std::numeric_limits<uint32_t>::max();
      case EntryKind::kChunk:
        return entry.chunk_index < chunks_.size() && record_chunk_entry(entry, version);
    }
    return false;
  }

  bool record_chunk_entry(const CommitEntry& entry, Version version) {
    NewChunk& added = chunks_[entry.chunk_index];
    const uint64_t first_range = entry.first_block / map_.range_block_count;
    const uint64_t last_range =
        (entry.first_block + entry.block_count - 1) / map_.range_block_count;
    added.chunk.version = version;
    added.range_index = added.range_index.value_or(first_range);
    return added.range_index == first_range && first_range == last_range &&
           uint64_t{entry.object_offset} + entry.block_count <= added.chunk.block_count;
  }

  Status validate_segment() {
    // The open segment is nearly always the newest one.
    const auto position =
        std::find_if(map_.segments.rbegin(), map_.segments.rend(),
                     [&](const TailSegment& entry) { return entry.segment.id == segment_id_; });
    if (position != map_.segments.rend()) {
      segment_ = &*position;
      return state_.retired_nodes.empty() ? Status()
                                          : validator_.check_nodes(segment_->segment.placement);
    }
    new_segment_ =
        Segment{.id = segment_id_, .placement = request_.get_placement(commit_.placement_index)};
    return validator_.claim_segment(*new_segment_);
  }

  MapEntry make_map_entry(const CommitEntry& entry, Version version) const {
    MapEntry result{.first_block = entry.first_block,
                    .version = version,
                    .block_count = entry.block_count,
                    .kind = entry.kind};
    if (entry.kind != EntryKind::kZero) {
      result.object =
          entry.kind == EntryKind::kJournal ? segment_id_ : chunks_[entry.chunk_index].chunk.id;
      result.object_offset = entry.object_offset;
      result.checksum = entry.checksum;
    }
    return result;
  }

  ShardState& state_;
  MapState& map_;
  const CommitView& request_;
  const MapCommit& commit_;
  ReferenceValidator validator_;
  ObjectId segment_id_;
  std::vector<NewChunk> chunks_;
  std::string write_records_;
  AttachmentId attachment_;
  uint32_t segment_block_count_ = 0;
  Version segment_last_version_;
  TailSegment* segment_ = nullptr;
  std::optional<Segment> new_segment_;
};

Outcome commit_to_map(ShardState& state, MapState& map, const CommitView& request,
                      const MapCommit& commit) {
  if (map.epoch != commit.epoch || map.holder != request.get_header().session) {
    return proto::CommitResponse::FENCED;
  }
  if (commit.base_version > map.version) {
    return proto::CommitResponse::OUT_OF_ORDER;
  }
  if (commit.base_version < map.version) {
    return commit.base_version + commit.entry_count <= map.version
               ? proto::CommitResponse::APPLIED
               : proto::CommitResponse::REJECTED;
  }
  TailAppender appender(state, map, request, commit);
  if (const Status status = appender.validate_commit(); !status) {
    log_debug("commit rejected",
              {{"shard", state.shard}, {"map", map.id}, {"error", status.error()}});
    return proto::CommitResponse::REJECTED;
  }
  appender.append_commit();
  map.last_commit_time = state.apply_time;
  map.commit_position = state.commit_position = state.history.get_position();
  if (state.observer != nullptr) {
    state.observer->record_map_change(map.id);
  }
  return proto::CommitResponse::APPLIED;
}

Version get_last_snapshot_version(const MapState& map) {
  return map.retained_versions.empty() ? Version() : map.retained_versions.rbegin()->first;
}

}  // namespace

Status commit_entries(ShardState& state, const CommitView& request, std::string& results) {
  const CommitHeader& header = request.get_header();
  RETURN_IF_ERROR(state.get_session(header.session));
  results.reserve(results.size() + header.map_count * sizeof(MapCommitResult));
  request.visit_maps([&](const MapCommit& commit) {
    MapCommitResult result;
    if (MapState* const map = state.maps.find_mutable(commit.map)) {
      result = {.outcome = commit_to_map(state, *map, request, commit),
                .last_snapshot_version = get_last_snapshot_version(*map),
                .edit_count = map->edit_count};
    }
    append_record(results, result);
  });
  // Last, so that the watermark may pass the objects of this request.
  raise_watermark(state, header.session, header.watermark);
  return {};
}

}  // namespace caldera::commands
