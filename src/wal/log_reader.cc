#include "wal/log_reader.h"

#include <algorithm>

#include "base/units.h"
#include "wal/batch_summary.h"
#include "wal/salvage.h"

namespace caldera::wal {
namespace {

constexpr uint64_t kReadAheadSize = 512 * kKiB;

BatchHeader invert_bit(BatchHeader header, size_t bit_index) {
  std::as_writable_bytes(std::span(&header, 1))[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
  return header;
}

}  // namespace

Task<LogReader::BatchResult> LogReader::read_batch(LogPosition position) {
  CO_ASSIGN_OR_RETURN(const Buffer page, co_await read_range(position, kPageSize));
  const auto header = load_record<BatchHeader>(page.get_bytes());
  CO_ASSIGN_OR_RETURN(const auto batch, co_await read_batch_bytes(position, header));
  if (!batch || compute_batch_checksum(header, batch->get_bytes()) != header.checksum) {
    co_return std::nullopt;
  }
  co_return parse_batch(position, *batch);
}

Task<Result<std::optional<LogPosition>>> LogReader::find_batch_after(LogPosition position) {
  for (position += kPageSize; zones_.contains(position, kPageSize); position += kPageSize) {
    CO_ASSIGN_OR_RETURN(const Buffer page, co_await read_range(position, kPageSize));
    if (is_batch_header(load_record<BatchHeader>(page.get_bytes()), nonce_, position)) {
      co_return position;
    }
  }
  co_return std::nullopt;
}

// The rest of the batch may lie in a zone that only the summary announces.
Task<LogReader::BatchResult> LogReader::restore_batch_before(LogPosition position) {
  CO_ASSIGN_OR_RETURN(const Buffer page, co_await read_range(position, kPageSize));
  const auto record = load_record<RecordHeader>(page.get_bytes().subspan(sizeof(BatchHeader)));
  const uint64_t length = kFirstPayloadOffset + record.length;
  if (record.type != RecordType::kSummary || !zones_.contains(position, length) ||
      length > load_record<BatchHeader>(page.get_bytes()).length) {
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(const Buffer prefix, co_await read_range(position, length));
  co_return restore_batch(prefix.get_bytes().subspan(kFirstPayloadOffset), position);
}

Task<LogReader::BatchResult> LogReader::correct_batch(LogPosition position, uint32_t max_length) {
  CO_ASSIGN_OR_RETURN(const Buffer page, co_await read_range(position, kPageSize));
  const auto header = load_record<BatchHeader>(page.get_bytes());
  for (size_t bit_index = 0; bit_index < 8 * sizeof(header); ++bit_index) {
    const BatchHeader candidate = invert_bit(header, bit_index);
    if (candidate.length <= max_length) {
      CO_ASSIGN_OR_RETURN(const auto batch, co_await read_batch_bytes(position, candidate));
      if (batch && compute_batch_checksum(candidate, batch->get_bytes()) == candidate.checksum) {
        co_return parse_batch(position, *batch);
      }
    }
  }
  if (header.length > max_length) {
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(const auto batch, co_await read_batch_bytes(position, header));
  if (!batch ||
      !correct_bit_flip(batch->get_bytes().subspan(sizeof(header)),
                        compute_batch_checksum(header, batch->get_bytes()) ^ header.checksum,
                        offsetof(BatchHeader, checksum))) {
    co_return std::nullopt;
  }
  Result<ParsedBatch> parsed = parse_batch(position, *batch);
  co_return parsed ? std::optional(*std::move(parsed)) : std::nullopt;
}

Task<Result<std::optional<Buffer>>> LogReader::read_batch_bytes(LogPosition position,
                                                                BatchHeader header) {
  if (!is_batch_header(header, nonce_, position) || !zones_.contains(position, header.length)) {
    co_return std::nullopt;
  }
  co_return co_await read_range(position, header.length);
}

Task<Result<Buffer>> LogReader::read_range(LogPosition position, uint32_t length) {
  CALDERA_ASSERT(zones_.contains(position, length));
  if (position < window_position_ || position + length > window_position_ + window_.size()) {
    const uint64_t size = std::max(round_up(length, kPageSize),
                                   std::min(kReadAheadSize, zones_.get_end() - position));
    const ZoneTable::Mapping mapping = zones_.map_range(position, size);
    CO_ASSIGN_OR_RETURN(const SalvagedData salvaged,
                        co_await salvage_extents(disk_, mapping.extents, mapping.offset, size));
    window_ = salvaged.data;
    window_position_ = position;
  }
  co_return window_.get_slice(position - window_position_, length);
}

}  // namespace caldera::wal
