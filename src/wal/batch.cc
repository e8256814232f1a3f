#include "wal/batch.h"

#include <algorithm>
#include <bit>

#include "base/checksum.h"
#include "base/units.h"
#include "runtime/disk_buffer_pool.h"
#include "wal/extent_io.h"

namespace caldera::wal {
namespace {

// A batch is assembled in buffers, so that growth never copies.
constexpr size_t kMinBufferSize = 16 * kKiB;
constexpr size_t kMaxBufferSize = kMiB;

// Powers of two are the sizes that the heap reuses soonest.
Buffer allocate_batch_buffer(size_t size) {
  return allocate_sector_buffer(std::clamp(std::bit_ceil(size), kMinBufferSize, kMaxBufferSize),
                                BufferLifetime::kRequest);
}

uint32_t finish_checksum(const BatchHeader& header, uint32_t records_checksum) {
  return compute_checksum(get_record_bytes(header).first(offsetof(BatchHeader, checksum)),
                          records_checksum);
}

}  // namespace

BatchBuilder::BatchBuilder(LogPosition position, uint64_t expected_length)
    : position_(position),
      length_(sizeof(BatchHeader)),
      buffers_{allocate_batch_buffer(expected_length)},
      unused_(buffers_.back().get_bytes().subspan(length_)) {}

LogPosition BatchBuilder::add_record(RecordType type, std::span<const ByteSpan> parts,
                                     ByteSpan bulk_data) {
  const uint32_t length = get_payload_size(parts) + bulk_data.size();
  append_bytes(get_record_bytes(RecordHeader{length, type}));
  const LogPosition payload_position = get_end();
  for (const ByteSpan part : parts) {
    append_bytes(part);
  }
  append_bytes(bulk_data);
  return payload_position;
}

void BatchBuilder::append_bytes(ByteSpan bytes) {
  length_ += bytes.size();
  while (!bytes.empty()) {
    if (unused_.empty()) {
      buffers_.push_back(allocate_batch_buffer(std::max(2 * buffers_.back().size(), bytes.size())));
      unused_ = buffers_.back().get_bytes();
    }
    const size_t count = std::min(bytes.size(), unused_.size());
    copy_bytes(bytes.first(count), unused_);
    bytes = bytes.subspan(count);
    unused_ = unused_.subspan(count);
  }
}

SealedBatch BatchBuilder::seal(uint64_t nonce) && {
  uint32_t checksum = 0;
  for (const Buffer& slice :
       slice_chain(buffers_, sizeof(BatchHeader), length_ - sizeof(BatchHeader))) {
    checksum = compute_checksum(slice.get_bytes(), checksum);
  }
  BatchHeader header{.nonce = nonce, .position = position_, .length = length_};
  header.checksum = finish_checksum(header, checksum);
  copy_bytes(get_record_bytes(header), buffers_.front().get_bytes());
  const uint64_t padded_length = round_up(length_, kPageSize);
  std::ranges::fill(unused_.first(padded_length - length_), std::byte{0});
  return {position_, slice_chain(buffers_, 0, padded_length)};
}

uint64_t get_payload_size(std::span<const ByteSpan> parts) {
  uint64_t size = 0;
  for (const ByteSpan part : parts) {
    size += part.size();
  }
  return size;
}

bool is_batch_header(const BatchHeader& header, uint64_t nonce, LogPosition position) {
  return header.nonce == nonce && header.position == position && header.length >= sizeof(header);
}

uint32_t compute_batch_checksum(const BatchHeader& header, ByteSpan batch) {
  return finish_checksum(header, compute_checksum(batch.subspan(sizeof(header))));
}

std::vector<ParsedRecord> split_records(ByteSpan batch) {
  std::vector<ParsedRecord> records;
  for (size_t offset = kFirstPayloadOffset; offset <= batch.size();) {
    const auto header = load_record<RecordHeader>(batch.subspan(offset - sizeof(RecordHeader)));
    if (header.length > batch.size() - offset) {
      break;
    }
    records.push_back(
        {header.type, static_cast<uint32_t>(offset), batch.subspan(offset, header.length)});
    offset += header.length + sizeof(RecordHeader);
  }
  return records;
}

Result<ParsedBatch> parse_batch(LogPosition position, Buffer bytes) {
  std::vector<ParsedRecord> records = split_records(bytes.get_bytes());
  const size_t end = records.empty()
                         ? sizeof(BatchHeader)
                         : records.back().payload_offset + records.back().payload.size();
  if (end != bytes.size()) {
    return make_error(ErrorCode::kCorrupt, "record at offset {} exceeds batch length {}", end,
                      bytes.size());
  }
  return ParsedBatch{position, std::move(bytes), std::move(records)};
}

}  // namespace caldera::wal
