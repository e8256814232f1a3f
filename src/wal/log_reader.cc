#include "wal/log_reader.h"

#include <algorithm>

#include "base/units.h"
#include "wal/batch.h"
#include "wal/extent_io.h"

namespace caldera::wal {
namespace {

constexpr uint64_t kReadAheadSize = 512 * kKiB;

}  // namespace

Task<Result<Buffer>> read_log_range(Disk& disk, const ZoneTable& zones, LogPosition position,
                                    uint32_t length) {
  if (length == 0) {
    co_return Buffer();
  }
  if (!zones.contains(position, length)) {
    co_return make_error(ErrorCode::kNotFound, "log has no zone for position={} length={}",
                         position, length);
  }
  const ZoneTable::Mapping mapping = zones.map_range(position, length);
  co_return co_await read_extents(disk, mapping.extents, mapping.offset, length);
}

Task<Result<std::optional<Buffer>>> LogReader::read_batch(LogPosition position) {
  if (!zones_.contains(position, kPageSize)) {
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(const Buffer page, co_await read_range(position, kPageSize));
  const auto header = parse_batch_header(page.get_bytes(), nonce_, position);
  if (!header || !zones_.contains(position, header->length)) {
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(const Buffer batch, co_await read_range(position, header->length));
  co_return is_batch_intact(batch.get_bytes()) ? std::optional(batch) : std::nullopt;
}

Task<Result<bool>> LogReader::has_batch_after(LogPosition position) {
  for (position += kPageSize; zones_.contains(position, kPageSize); position += kPageSize) {
    CO_ASSIGN_OR_RETURN(const Buffer page, co_await read_range(position, kPageSize));
    if (parse_batch_header(page.get_bytes(), nonce_, position)) {
      co_return true;
    }
  }
  co_return false;
}

Task<Result<Buffer>> LogReader::read_range(LogPosition position, uint32_t length) {
  if (position < window_position_ || position + length > window_position_ + window_.size()) {
    const uint64_t read_ahead = std::min(kReadAheadSize, zones_.get_end() - position);
    CO_ASSIGN_OR_RETURN(window_, co_await read_log_range(disk_, zones_, position,
                                                         std::max<uint64_t>(length, read_ahead)));
    window_position_ = position;
  }
  co_return window_.get_slice(position - window_position_, length);
}

}  // namespace caldera::wal
