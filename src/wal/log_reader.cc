#include "wal/log_reader.h"

#include <algorithm>

#include "base/units.h"
#include "wal/batch_summary.h"
#include "wal/extent_io.h"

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
  if (is_batch_header(header, nonce_, position)) {
    max_batch_end_ = std::max(max_batch_end_, position + round_up(header.length, kPageSize));
  }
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

Task<LogReader::BatchResult> LogReader::correct_batch(LogPosition position) {
  CO_ASSIGN_OR_RETURN(const Buffer page, co_await read_range(position, kPageSize));
  const auto header = load_record<BatchHeader>(page.get_bytes());
  for (size_t bit_index = 0; bit_index < 8 * sizeof(header); ++bit_index) {
    const BatchHeader candidate = invert_bit(header, bit_index);
    if (candidate.length <= kMaxCorrectableSize) {
      CO_ASSIGN_OR_RETURN(const auto batch, co_await read_batch_bytes(position, candidate));
      if (batch && compute_batch_checksum(candidate, batch->get_bytes()) == candidate.checksum) {
        co_return parse_batch(position, *batch);
      }
    }
  }
  if (header.length > kMaxCorrectableSize) {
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

Task<LogReader::BatchResult> LogReader::salvage_batch(LogPosition position) {
  CO_ASSIGN_OR_RETURN(const Buffer page, co_await read_range(position, kPageSize));
  CO_ASSIGN_OR_RETURN(const auto bytes, co_await read_batch_bytes(
                                            position, load_record<BatchHeader>(page.get_bytes())));
  if (!bytes) {
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(const SalvagedData pages,
                      co_await read_pages(position, round_up(bytes->size(), kPageSize)));
  if (!pages.has_unreadable_sectors) {
    co_return std::nullopt;
  }
  const auto is_in_zeroed_sector = [&, size = disk_.get_sector_size()](size_t offset) {
    return is_zero(pages.data.get_bytes().subspan(round_down(offset, size), size));
  };
  const Buffer batch = pages.data.get_slice(0, bytes->size());
  std::vector<ParsedRecord> records = split_records(batch.get_bytes());
  const auto first_lost = std::ranges::find_if(records, [&](const ParsedRecord& record) {
    return is_in_zeroed_sector(record.payload_offset - sizeof(RecordHeader)) ||
           is_in_zeroed_sector(record.payload_offset - 1);
  });
  records.erase(first_lost, records.end());
  co_return ParsedBatch{position, batch, std::move(records), false};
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
    CO_ASSIGN_OR_RETURN(const SalvagedData salvaged, co_await read_pages(position, size));
    window_ = salvaged.data;
    window_position_ = position;
  }
  co_return window_.get_slice(position - window_position_, length);
}

Task<Result<SalvagedData>> LogReader::read_pages(LogPosition position, uint32_t length) {
  const ZoneTable::Mapping mapping = zones_.map_range(position, length);
  return salvage_extents(disk_, mapping.extents, mapping.offset, length);
}

}  // namespace caldera::wal
