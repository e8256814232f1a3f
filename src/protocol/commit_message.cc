#include "protocol/commit_message.h"

#include <algorithm>

#include "base/protobuf.h"
#include "base/units.h"

namespace caldera {
namespace {

constexpr size_t kTypicalCommitSize = 8 * kKiB;

constexpr size_t kTrailerRecordSize = sizeof(Placement);
static_assert(sizeof(FragmentIncarnations) == kTrailerRecordSize);

template <Record T>
void store_record(const T& record, std::string& bytes, size_t offset) {
  copy_bytes(get_record_bytes(record), std::as_writable_bytes(std::span(bytes)).subspan(offset));
}

bool has_valid_layout(ByteSpan bytes) {
  if (bytes.size() < sizeof(CommitHeader)) {
    return false;
  }
  const auto header = load_record<CommitHeader>(bytes);
  bytes = bytes.subspan(sizeof(header));
  for (uint32_t index = 0; index < header.map_count; ++index) {
    if (bytes.size() < sizeof(MapCommitHeader)) {
      return false;
    }
    const auto map = load_record<MapCommitHeader>(bytes);
    const uint64_t size = sizeof(map) + map.chunks_size + map.entry_count * sizeof(CommitEntry);
    if (map.entry_count > bytes.size() || size > bytes.size()) {
      return false;
    }
    bytes = bytes.subspan(size);
  }
  return header.format_version == kFormatVersion2 && header.command_type == kCommitCommandType &&
         bytes.size() == header.trailer_record_count * kTrailerRecordSize &&
         (header.has_challenge == 0 || !bytes.empty());
}

}  // namespace

CommitBuilder::CommitBuilder(ShardId shard, SessionId session)
    : header_{.shard = shard.value, .session = session} {
  bytes_.reserve(kTypicalCommitSize);
  append_record(bytes_, header_);
}

void CommitBuilder::add_map(MapCommitHeader header, const Placement* placement,
                            std::span<const Chunk> chunks,
                            std::span<const WriteRecord> write_records, AttachmentId attachment,
                            const std::optional<FragmentIncarnations>& incarnations) {
  if (chunks.empty() && write_records.empty()) {
    add_encoded_map(header, placement, {}, incarnations);
    return;
  }
  proto::MapCommit message;
  for (const Chunk& chunk : chunks) {
    *message.add_chunks() = to_proto(chunk);
  }
  if (!write_records.empty()) {
    message.set_write_records(encode_records(write_records));
    message.set_attachment(attachment.value);
  }
  add_encoded_map(header, placement, message.SerializeAsString(), incarnations);
}

void CommitBuilder::add_encoded_map(MapCommitHeader header, const Placement* placement,
                                    std::string_view chunks,
                                    const std::optional<FragmentIncarnations>& incarnations) {
  store_map_header();
  ++header_.map_count;
  header.placement_index = UINT32_MAX;
  if (placement != nullptr) {
    header_.has_incarnations |= incarnations ? 1 : 0;
    const std::pair entry(*placement, incarnations.value_or(FragmentIncarnations()));
    header.placement_index = std::ranges::find(placements_, entry) - placements_.begin();
    if (header.placement_index == placements_.size()) {
      placements_.push_back(entry);
    }
  }
  header.chunks_size = chunks.size();
  header.entry_count = 0;
  map_header_ = header;
  map_header_offset_ = bytes_.size();
  append_record(bytes_, header);
  bytes_ += chunks;
}

void CommitBuilder::store_map_header() {
  if (header_.map_count != 0) {
    store_record(map_header_, bytes_, map_header_offset_);
  }
}

std::string CommitBuilder::finish(uint64_t watermark) {
  store_map_header();
  header_.watermark = watermark;
  header_.trailer_record_count = (1 + header_.has_incarnations) * placements_.size();
  store_record(header_, bytes_, 0);
  for (const auto& [placement, incarnations] : placements_) {
    append_record(bytes_, placement);
  }
  for (const auto& [placement, incarnations] : placements_) {
    if (header_.has_incarnations != 0) {
      append_record(bytes_, incarnations);
    }
  }
  return std::move(bytes_);
}

std::string add_challenge(std::string_view request, std::string_view challenge) {
  auto header = load_record<CommitHeader>(to_bytes(request));
  CALDERA_ASSERT(header.has_challenge == 0);
  header.has_challenge = 1;
  ++header.trailer_record_count;
  std::string bytes = std::string(request).append(challenge);
  bytes.resize(request.size() + kTrailerRecordSize);
  store_record(header, bytes, 0);
  return bytes;
}

Result<CommitView> CommitView::parse(ByteSpan bytes) {
  if (!has_valid_layout(bytes)) {
    return make_error(ErrorCode::kInvalidArgument, "{} bytes are not a valid commit", bytes.size());
  }
  return CommitView(bytes);
}

uint32_t CommitView::get_placement_count() const {
  return (header_.trailer_record_count - (header_.has_challenge != 0 ? 1 : 0)) /
         (has_incarnations() ? 2 : 1);
}

FragmentIncarnations CommitView::get_incarnations(uint32_t placement_index) const {
  CALDERA_ASSERT(has_incarnations() && placement_index < get_placement_count());
  return load_record<FragmentIncarnations>(
      get_trailer_record(get_placement_count() + placement_index));
}

std::string_view CommitView::get_challenge() const {
  const std::string_view text =
      to_string_view(bytes_.last(header_.has_challenge != 0 ? kTrailerRecordSize : 0));
  return text.substr(0, text.find('\0'));
}

Placement CommitView::get_placement(uint32_t index) const {
  return index < get_placement_count() ? load_record<Placement>(get_trailer_record(index))
                                       : Placement();
}

ByteSpan CommitView::get_trailer_record(uint32_t index) const {
  return bytes_.last((header_.trailer_record_count - index) * kTrailerRecordSize);
}

proto::CommitRequest to_proto(const CommitView& commit) {
  const CommitHeader& header = commit.get_header();
  proto::CommitRequest request;
  request.set_shard(header.shard);
  request.set_session(header.session.value);
  request.set_watermark(header.watermark);
  for (uint32_t index = 0; index < commit.get_placement_count(); ++index) {
    proto::CommitRequest::Placement& placement = *request.add_placements();
    for (const NodeId node : commit.get_placement(index)) {
      placement.add_nodes(node.value);
    }
  }
  commit.visit_maps([&](const MapCommit& map) {
    proto::MapCommit& message = *request.add_commits();
    // Without its chunks, the shard rejects each entry that names one.
    message = parse_message<proto::MapCommit>(map.chunks).value_or(proto::MapCommit());
    message.set_map(map.map.value);
    message.set_epoch(map.epoch.value);
    message.set_base_version(map.base_version.value);
    message.set_entries(std::string(to_string_view(map.entries)));
    message.set_segment_sequence(map.segment_sequence);
    message.set_placement_index(map.placement_index);
  });
  return request;
}

std::string encode_commit(const proto::CommitRequest& request) {
  CommitBuilder builder(ShardId(request.shard()), SessionId(request.session()));
  for (const proto::MapCommit& map : request.commits()) {
    Placement placement;
    if (std::cmp_less(map.placement_index(), request.placements_size()) &&
        request.placements(map.placement_index()).nodes_size() == kFragmentCount) {
      std::ranges::transform(request.placements(map.placement_index()).nodes(), placement.begin(),
                             [](uint32_t node) { return NodeId(node); });
    }
    proto::MapCommit chunks;
    *chunks.mutable_chunks() = map.chunks();
    builder.add_encoded_map({.map = MapId(map.map()),
                             .epoch = Epoch(map.epoch()),
                             .base_version = Version(map.base_version()),
                             .segment_sequence = map.segment_sequence()},
                            &placement, chunks.SerializeAsString());
    const std::vector<CommitEntry> invalid_entries{{.block_count = 0}};
    for (const CommitEntry& entry :
         parse_records<CommitEntry>(map.entries()).value_or(invalid_entries)) {
      builder.add_entry(entry);
    }
  }
  return builder.finish(request.watermark());
}

}  // namespace caldera
