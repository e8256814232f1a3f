#include "storage/records.h"

#include <limits>

#include "protocol/geometry.h"
#include "wal/salvage.h"

namespace caldera::storage {
namespace {

constexpr uint32_t kFormatVersion = 1;

enum class RecordType : uint32_t {
  kAppend = 1,
  kDelete = 2,
  kChunk = 3,
  kSegment = 4,
  kScrub = 5,
  kRevocation = 7,
  kPackedAppend = 8,  // Its array is the bytes of pack_extents().
  kCommits = 9,       // Its array is WitnessedCommits::entries.
};

// A history record is the deletion of a name with this index, which release 0.1.0 ignores.
constexpr uint32_t kHistoryIndex = UINT32_MAX;

// Followed by a FragmentHeader for kChunk and kSegment, a ScrubHeader for kScrub or a CommitsHeader
// for kCommits, and by `count` array elements.
struct RecordHeader {
  RecordType type;
  uint32_t count;
};

struct FragmentHeader {
  FragmentId id;
  uint32_t length;
  uint32_t seed;  // 0 for a segment.
};

// Nanoseconds since the Unix epoch. The array holds the cursor, if there is one.
struct ScrubHeader {
  int64_t pass_start_time;
  int64_t verified_time;
};

struct CommitsHeader {
  ShardId group;
  uint32_t reserved;
  WitnessedCommits::Header commits;
};

struct IdentityHeader {
  uint32_t version;
  NodeId node;
};

template <Record T>
void append_array(std::string& output, std::span<const T> elements) {
  output.append(to_string_view(std::as_bytes(elements)));
}

// Removes `count` records from the start of `input`.
template <Record T>
Result<std::vector<T>> consume_array(ByteSpan& input, size_t count) {
  if (count > input.size() / sizeof(T)) {
    return make_error(ErrorCode::kCorrupt, "{} elements of {} bytes exceed the remaining {} bytes",
                      count, sizeof(T), input.size());
  }
  const ByteSpan bytes = input.first(count * sizeof(T));
  input = input.subspan(bytes.size());
  return parse_records<T>(to_string_view(bytes));
}

template <Record T>
Result<T> consume_record(ByteSpan& input) {
  ASSIGN_OR_RETURN(const auto records, consume_array<T>(input, 1));
  return records.front();
}

// The log bytes before `next` stand in for the lost data.
void fill_gap_before(FragmentIndex& index, const LocatedExtent& next, uint64_t max_gap_size) {
  const uint32_t length = index.get_length(next.extent.fragment);
  const uint32_t gap_size = subtract_saturating(next.extent.offset, length);
  if (gap_size > 0 && gap_size <= max_gap_size) {
    index.apply_extent({{next.extent.fragment, length, gap_size, 0}, next.position - gap_size});
  }
}

Result<std::vector<AppendExtent>> consume_extents(ByteSpan& input, RecordHeader header) {
  if (header.type == RecordType::kAppend) {
    return consume_array<AppendExtent>(input, header.count);
  }
  ASSIGN_OR_RETURN(const auto packed, consume_array<std::byte>(input, header.count));
  std::vector<AppendExtent> extents;
  RETURN_IF_ERROR(unpack_extents(packed, extents));
  return extents;
}

// An append record extends to the end of `input`, which lies before `end_position`.
Status apply_append(ReplayState& state, ByteSpan& input, RecordHeader header,
                    wal::LogPosition end_position) {
  const auto extents = consume_extents(input, header);
  const Status status =
      extents ? validate_extent_lengths(*extents, input.size()) : std::unexpected(extents.error());
  if (!status) {
    return make_error(ErrorCode::kCorrupt, "append record is invalid: {}", status.error());
  }
  apply_extents(state.index, *extents, end_position - input.size(), state.max_gap_size);
  input = {};
  return {};
}

Status apply_delete(FragmentIndex& index, ByteSpan& input, uint32_t count) {
  ASSIGN_OR_RETURN(const auto fragments, consume_array<FragmentId>(input, count));
  for (const FragmentId& id : fragments) {
    if (id.index == kHistoryIndex) {
      index.raise_history_position(id.shard, id.object.session.value);
    } else {
      index.erase_fragment(id);
    }
  }
  return {};
}

Status apply_chunk(ReplayState& state, ByteSpan& input, uint32_t count) {
  ASSIGN_OR_RETURN(const auto header, consume_record<FragmentHeader>(input));
  ASSIGN_OR_RETURN(const auto extents, consume_array<wal::Extent>(input, count));
  if (header.length == 0 || header.length % kRowSize != 0 ||
      wal::get_total_length(extents) != round_up(header.length, wal::kPageSize)) {
    return make_error(ErrorCode::kCorrupt, "chunk record is invalid: fragment={} length={}",
                      header.id, header.length);
  }
  state.chunk_order.push_back(header.id);
  state.index.insert_chunk(header.id,
                           {{extents.begin(), extents.end()}, header.length, header.seed});
  return {};
}

bool is_valid_segment(const FragmentHeader& header, const SegmentFragment& segment) {
  uint32_t offset = 0;
  for (const SegmentExtent& extent : segment) {
    if (extent.end_offset <= offset || extent.end_offset - offset > rpc::kMaxPayloadSize ||
        extent.position > wal::kMaxLogPosition) {
      return false;
    }
    offset = extent.end_offset;
  }
  return offset > 0 && header.length == offset && header.seed == 0;
}

Status apply_segment(FragmentIndex& index, ByteSpan& input, uint32_t count) {
  ASSIGN_OR_RETURN(const auto header, consume_record<FragmentHeader>(input));
  ASSIGN_OR_RETURN(const SegmentFragment segment, consume_array<SegmentExtent>(input, count));
  if (!is_valid_segment(header, segment)) {
    return make_error(ErrorCode::kCorrupt, "segment record is invalid: fragment={} length={}",
                      header.id, header.length);
  }
  for (size_t extent_index = 0; extent_index < segment.size(); ++extent_index) {
    index.apply_extent(locate_extent(header.id, segment, extent_index));
  }
  return {};
}

Status apply_scrub(ReplayState& state, ByteSpan& input, uint32_t count) {
  ASSIGN_OR_RETURN(const auto header, consume_record<ScrubHeader>(input));
  ASSIGN_OR_RETURN(const auto cursors, consume_array<FragmentId>(input, count));
  state.scrub_progress = {cursors.empty() ? std::nullopt : std::optional(cursors.front()),
                          WallTime(Duration(header.pass_start_time)),
                          WallTime(Duration(header.verified_time))};
  return {};
}

Status apply_revocation(ReplayState& state, ByteSpan& input, uint32_t count) {
  ASSIGN_OR_RETURN(const auto requires_role, consume_record<uint64_t>(input));
  ASSIGN_OR_RETURN(const auto serial_numbers, consume_array<uint64_t>(input, count));
  state.revocations.merge({{serial_numbers.begin(), serial_numbers.end()}, requires_role != 0});
  return {};
}

Status apply_commits(FragmentIndex& index, ByteSpan& input, uint32_t count) {
  ASSIGN_OR_RETURN(const auto header, consume_record<CommitsHeader>(input));
  ASSIGN_OR_RETURN(const auto entries, consume_array<std::byte>(input, count));
  index.merge_witnessed_commits(header.group, {header.commits, Buffer::copy_from(entries)});
  return {};
}

// No shard would ever call a fragment garbage whose shard or session does not exist. The seed is
// the checksum of the name that the chunk was written under. A repaired fragment's name may differ
// from that in one bit of its sequence, or in a low bit of its session, so those are left alone.
void correct_last_chunk_name(ReplayState& state) {
  FragmentId& id = state.chunk_order.back();
  const ChunkFragment chunk = *state.index.find_chunk(id);
  FragmentId corrected = id;
  if (wal::correct_bit_flip(std::as_writable_bytes(std::span(&corrected, 1)),
                            chunk.seed ^ compute_fragment_seed(id.shard, id.object, id.index)) &&
      (corrected.shard != id.shard ||
       (corrected.object.session.value ^ id.object.session.value) > UINT8_MAX) &&
      state.index.get_length(corrected) == 0) {
    state.index.erase_fragment(std::exchange(id, corrected));
    state.index.insert_chunk(corrected, chunk);
  }
}

Status apply_record(ReplayState& state, ByteSpan& input, wal::LogPosition end_position) {
  ASSIGN_OR_RETURN(const auto header, consume_record<RecordHeader>(input));
  switch (header.type) {
    case RecordType::kAppend:
    case RecordType::kPackedAppend:
      return apply_append(state, input, header, end_position);
    case RecordType::kDelete:
      return apply_delete(state.index, input, header.count);
    case RecordType::kChunk:
      return apply_chunk(state, input, header.count);
    case RecordType::kSegment:
      return apply_segment(state.index, input, header.count);
    case RecordType::kScrub:
      return apply_scrub(state, input, header.count);
    case RecordType::kRevocation:
      return apply_revocation(state, input, header.count);
    case RecordType::kCommits:
      return apply_commits(state.index, input, header.count);
  }
  return make_error(ErrorCode::kUnsupported,
                    "storage record has the unknown type {}: a newer release may have written it",
                    std::to_underlying(header.type));
}

template <Record T>
std::string encode_array_record(RecordType type, std::span<const T> elements) {
  std::string output;
  output.reserve(sizeof(RecordHeader) + elements.size_bytes());
  append_record(output, RecordHeader{type, static_cast<uint32_t>(elements.size())});
  append_array(output, elements);
  return output;
}

}  // namespace

std::string encode_scrub_record(const ScrubProgress& progress) {
  std::string output;
  append_record(output, RecordHeader{RecordType::kScrub, progress.cursor ? 1U : 0U});
  append_record(output, ScrubHeader{progress.pass_start_time.time_since_epoch().count(),
                                    progress.verified_time.time_since_epoch().count()});
  if (progress.cursor) {
    append_record(output, *progress.cursor);
  }
  return output;
}

void encode_append_prefix(std::span<const AppendExtent> extents, FormatVersion version,
                          std::string& output) {
  if (version < kFormatVersion2) {
    output = encode_array_record(RecordType::kAppend, extents);
    return;
  }
  output.resize(sizeof(RecordHeader));
  pack_extents(extents, output);
  const RecordHeader header{RecordType::kPackedAppend,
                            static_cast<uint32_t>(output.size() - sizeof(RecordHeader))};
  copy_bytes(get_record_bytes(header), std::as_writable_bytes(std::span(output)));
}

std::string encode_delete_record(std::span<const FragmentId> fragments) {
  return encode_array_record(RecordType::kDelete, fragments);
}

std::string encode_history_record(ShardId group, uint64_t position) {
  return encode_delete_record(std::array{FragmentId{{SessionId(position)}, group, kHistoryIndex}});
}

std::string encode_commits_prefix(ShardId group, const WitnessedCommits& commits) {
  std::string output;
  append_record(output,
                RecordHeader{RecordType::kCommits, static_cast<uint32_t>(commits.entries.size())});
  append_record(output, CommitsHeader{group, 0, commits.header});
  return output;
}

std::string encode_revocation_record(const Revocations& revocations) {
  std::string output;
  const auto count = static_cast<uint32_t>(revocations.serial_numbers.size());
  if (count > 0 || revocations.requires_role) {
    append_record(output, RecordHeader{RecordType::kRevocation, count});
    append_record(output, static_cast<uint64_t>(revocations.requires_role));
    for (const uint64_t serial_number : revocations.serial_numbers) {
      append_record(output, serial_number);
    }
  }
  return output;
}

void append_fragment_record(std::string& output, const FragmentId& id, const ChunkFragment& chunk) {
  append_record(output,
                RecordHeader{RecordType::kChunk, static_cast<uint32_t>(chunk.extents.size())});
  append_record(output, FragmentHeader{id, chunk.length, chunk.seed});
  append_array<wal::Extent>(output, chunk.extents);
}

void append_fragment_record(std::string& output, const FragmentId& id,
                            const SegmentFragment& segment) {
  append_record(output, RecordHeader{RecordType::kSegment, static_cast<uint32_t>(segment.size())});
  append_record(output, FragmentHeader{id, segment.back().end_offset, 0});
  append_array<SegmentExtent>(output, segment);
}

uint64_t get_checkpoint_size(const FragmentIndex& index) {
  static_assert(sizeof(wal::Extent) == sizeof(SegmentExtent));
  uint64_t commits_size = 0;
  for (const auto& [group, commits] : index.get_witnessed_commits()) {
    commits_size += sizeof(RecordHeader) + sizeof(CommitsHeader) + commits.entries.size();
  }
  return commits_size +
         index.get_fragment_count() * (sizeof(RecordHeader) + sizeof(FragmentHeader)) +
         index.get_extent_count() * sizeof(SegmentExtent) +
         index.get_history_positions().size() * (sizeof(RecordHeader) + sizeof(FragmentId));
}

Status validate_extent_lengths(std::span<const AppendExtent> extents, uint64_t data_size) {
  uint64_t total_length = 0;
  for (const AppendExtent& extent : extents) {
    if (extent.length == 0 ||
        extent.length > std::numeric_limits<uint32_t>::max() - extent.offset) {
      return make_error(ErrorCode::kInvalidArgument,
                        "extent is invalid: fragment={} offset={} length={}", extent.fragment,
                        extent.offset, extent.length);
    }
    total_length += extent.length;
  }
  if (total_length != data_size) {
    return make_error(ErrorCode::kInvalidArgument, "extents total {} bytes, but the data has {}",
                      total_length, data_size);
  }
  return {};
}

void apply_extents(FragmentIndex& index, std::span<const AppendExtent> extents,
                   wal::LogPosition data_position, uint64_t max_gap_size) {
  for (const AppendExtent& extent : extents) {
    if (max_gap_size > 0) {
      fill_gap_before(index, {extent, data_position}, max_gap_size);
    }
    index.apply_extent({extent, data_position});
    data_position += extent.length;
  }
}

Status apply_records(ReplayState& state, wal::LogPosition position, ByteSpan records) {
  const wal::LogPosition end_position = position + records.size();
  while (!records.empty()) {
    RETURN_IF_ERROR(apply_record(state, records, end_position));
  }
  return {};
}

void salvage_fragment_records(ReplayState& state, ByteSpan records, bool is_damage_located) {
  // The size of each record is a multiple of its header's.
  while (records.size() >= sizeof(RecordHeader)) {
    const RecordType type = load_record<RecordHeader>(records).type;
    ByteSpan rest = records;
    const bool is_applied =
        (type == RecordType::kChunk || (type == RecordType::kSegment && is_damage_located)) &&
        apply_record(state, rest, 0);
    if (is_applied && type == RecordType::kChunk) {
      correct_last_chunk_name(state);
      // The name is unverified, so infer_history_positions() must skip its shard.
      state.index.raise_history_position(state.chunk_order.back().shard, 0);
    }
    records = is_applied ? rest : records.subspan(sizeof(RecordHeader));
  }
}

std::string encode_identity(const NodeIdentity& identity) {
  std::string header;
  append_record(header, IdentityHeader{kFormatVersion, identity.node});
  return header + identity.cluster_uuid;
}

Result<NodeIdentity> parse_identity(std::string_view header) {
  if (header.empty()) {
    return NodeIdentity();
  }
  ByteSpan input = to_bytes(header);
  ASSIGN_OR_RETURN(const auto identity, consume_record<IdentityHeader>(input));
  if (identity.version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "disk has storage format version {}, expected {}",
                      identity.version, kFormatVersion);
  }
  return NodeIdentity{identity.node, std::string(to_string_view(input))};
}

}  // namespace caldera::storage
