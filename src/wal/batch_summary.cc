#include "wal/batch_summary.h"

#include <limits>

#include "base/checksum.h"

namespace caldera::wal {
namespace {

// A summary is a checksum of the rest, the position of the batch, and entries.
constexpr size_t kEntriesOffset = sizeof(uint32_t) + sizeof(LogPosition);

// Followed by the first `copied_length` bytes of the payload.
struct EntryHeader {
  RecordHeader record;
  uint32_t payload_offset = 0;  // Within the batch.
  uint32_t copied_length = 0;
};

}  // namespace

uint64_t BatchSummary::get_entry_size(uint64_t copied_size) {
  return sizeof(EntryHeader) + copied_size;
}

void BatchSummary::add_record(RecordHeader header, LogPosition payload_position,
                              std::span<const ByteSpan> copied_parts) {
  append_record(entries_, EntryHeader{header, static_cast<uint32_t>(payload_position - position_),
                                      static_cast<uint32_t>(get_payload_size(copied_parts))});
  for (const ByteSpan part : copied_parts) {
    entries_.append(to_string_view(part));
  }
}

uint64_t BatchSummary::get_size() const {
  return kFirstPayloadOffset + kEntriesOffset + entries_.size();
}

void BatchSummary::write_to_batch(BatchBuilder& next_batch) const {
  const ByteSpan position = get_record_bytes(position_);
  const uint32_t checksum = compute_checksum(to_bytes(entries_), compute_checksum(position));
  next_batch.add_record(RecordType::kSummary,
                        {{get_record_bytes(checksum), position, to_bytes(entries_)}});
}

std::optional<ParsedBatch> restore_batch(ByteSpan summary, LogPosition next_position) {
  if (summary.size() < kEntriesOffset ||
      load_record<uint32_t>(summary) != compute_checksum(summary.subspan(sizeof(uint32_t)))) {
    return std::nullopt;
  }
  const auto position = load_record<LogPosition>(summary.subspan(sizeof(uint32_t)));
  if (position >= next_position || position % kPageSize != 0 ||
      next_position - position > std::numeric_limits<uint32_t>::max()) {
    return std::nullopt;
  }
  ParsedBatch batch{position, Buffer::allocate_zeroed(next_position - position)};
  for (ByteSpan entries = summary.subspan(kEntriesOffset); !entries.empty();) {
    if (entries.size() < sizeof(EntryHeader)) {
      return std::nullopt;
    }
    const auto [record, payload_offset, copied_length] = load_record<EntryHeader>(entries);
    entries = entries.subspan(sizeof(EntryHeader));
    if (copied_length > entries.size() || copied_length > record.length ||
        uint64_t{payload_offset} + record.length > batch.bytes.size()) {
      return std::nullopt;
    }
    const MutableByteSpan payload = batch.bytes.get_bytes().subspan(payload_offset, record.length);
    copy_bytes(entries.first(copied_length), payload);
    batch.records.push_back({record.type, payload_offset, payload});
    entries = entries.subspan(copied_length);
  }
  return batch;
}

}  // namespace caldera::wal
