#include "storage/fragment_reader.h"

#include <algorithm>

#include "base/checksum.h"
#include "protocol/geometry.h"
#include "wal/salvage.h"

namespace caldera::storage {
namespace {

constexpr size_t kMaxConcurrentTransfers = 16;

// A segment read is repeated if the log cleaner has moved its data meanwhile.
constexpr int kMaxSegmentReadAttempts = 4;

// The extents that hold some ranges of a segment.
struct SegmentSelection {
  std::vector<LocatedExtent> extents;
  std::vector<ByteRange> ranges;  // Within the concatenated data of `extents`.
};

SegmentSelection select_extents(const FragmentId& id, const SegmentFragment& segment,
                                std::span<const ByteRange> ranges) {
  SegmentSelection selection;
  uint32_t selected_end = 0;
  uint32_t skipped_bytes = 0;
  for (const auto [offset, length] : ranges) {
    for (size_t index = find_extent_index(segment, std::max(offset, selected_end));
         selected_end < offset + length; ++index) {
      selection.extents.push_back(locate_extent(id, segment, index));
      skipped_bytes += selection.extents.back().extent.offset - selected_end;
      selected_end = segment[index].end_offset;
    }
    selection.ranges.push_back({offset - skipped_bytes, length});
  }
  return selection;
}

}  // namespace

Status verify_extents(std::span<const LocatedExtent> extents, ByteSpan data) {
  for (const auto& [extent, position] : extents) {
    if (compute_checksum(data.first(extent.length)) != extent.checksum) {
      return make_error(ErrorCode::kCorrupt, "fragment {} is damaged: offset={} length={}",
                        extent.fragment, extent.offset, extent.length);
    }
    data = data.subspan(extent.length);
  }
  return {};
}

Status validate_ranges(const FragmentId& id, uint32_t fragment_length,
                       std::span<const ByteRange> ranges) {
  if (fragment_length == 0) {
    return make_error(ErrorCode::kNotFound, "fragment {} is absent", id);
  }
  uint64_t total_length = 0;
  uint32_t previous_offset = 0;
  for (const auto [offset, length] : ranges) {
    total_length += length;
    if (length == 0 || offset < previous_offset || total_length > rpc::kMaxPayloadSize) {
      return make_error(ErrorCode::kInvalidArgument,
                        "range is invalid: offset={} length={} previous_offset={} total_length={}",
                        offset, length, previous_offset, total_length);
    }
    if (uint64_t{offset} + length > fragment_length) {
      return make_error(ErrorCode::kNotFound,
                        "fragment {} is too short: fragment_length={} offset={} length={}", id,
                        fragment_length, offset, length);
    }
    previous_offset = offset;
  }
  return {};
}

Status verify_rows(const FragmentId& id, ByteSpan rows, uint32_t seed, uint32_t first_row_index) {
  for (uint32_t index = 0; index < rows.size() / kRowSize; ++index) {
    if (!is_row_intact(rows.subspan(index * kRowSize, kRowSize), seed, first_row_index + index)) {
      return make_error(ErrorCode::kCorrupt, "fragment {} has a wrong checksum in row {}", id,
                        first_row_index + index);
    }
  }
  return {};
}

Task<Result<BufferChain>> FragmentReader::read_fragment(FragmentId id,
                                                        std::span<const ByteRange> ranges,
                                                        IoPriority priority) {
  if (const ChunkFragment* chunk = state_.index.find_chunk(id)) {
    return read_chunk(id, *chunk, ranges, priority);
  }
  // A segment is read in the background in order to destage it.
  return read_segment(id, ranges, std::min(priority, IoPriority::kDestage));
}

Task<Result<BufferChain>> FragmentReader::salvage_fragment(FragmentId id,
                                                           std::span<const ByteRange> ranges,
                                                           IoPriority priority) {
  const uint32_t fragment_length = state_.index.get_length(id);
  CO_RETURN_IF_ERROR(validate_ranges(id, fragment_length == 0 ? 0 : UINT32_MAX, ranges));
  std::vector<ByteRange> stored_ranges;
  uint32_t padding_length = 0;
  for (const auto [offset, length] : ranges) {
    const bool is_stored = padding_length == 0 && offset < fragment_length;
    const uint32_t stored_length = is_stored ? std::min(length, fragment_length - offset) : 0;
    if (is_stored) {
      stored_ranges.push_back({offset, stored_length});
    }
    padding_length += length - stored_length;
  }
  FragmentReader reader(state_);
  reader.is_salvaging_ = true;
  CO_ASSIGN_OR_RETURN(BufferChain output,
                      co_await reader.read_fragment(id, stored_ranges, priority));
  if (padding_length > 0) {
    output.push_back(Buffer::allocate_zeroed(padding_length));
  }
  co_return output;
}

Task<Result<BufferChain>> FragmentReader::read_chunk(FragmentId id, ChunkFragment chunk,
                                                     std::span<const ByteRange> ranges,
                                                     IoPriority priority) {
  CO_RETURN_IF_ERROR(validate_ranges(id, chunk.length, ranges));
  Disk& disk = state_.log->get_space().get_disk();
  BufferChain output;
  const std::vector<Range> pieces = split_ranges(ranges);
  CO_RETURN_IF_ERROR(co_await read_ranges(
      pieces, priority,
      [&](Range range) {
        return get_read_function()(disk, chunk.extents, range.offset, range.length);
      },
      [&](Buffer data) { output.push_back(std::move(data)); }));
  if (!state_.index.is_chunk_at(id, chunk.extents)) {
    co_return make_error(ErrorCode::kNotFound, "fragment {} was deleted during the read", id);
  }
  co_return output;
}

Task<Result<BufferChain>> FragmentReader::read_segment(FragmentId id,
                                                       std::span<const ByteRange> ranges,
                                                       IoPriority priority) {
  for (int attempt = 1;; ++attempt) {
    const SegmentFragment* segment = state_.index.find_segment(id);
    CO_RETURN_IF_ERROR(
        validate_ranges(id, segment == nullptr ? 0 : segment->back().end_offset, ranges));
    const SegmentSelection selection = select_extents(id, *segment, ranges);
    Result<Buffer> data = co_await read_log_extents(selection.extents, priority);
    if (has_error(data, ErrorCode::kNotFound) && attempt < kMaxSegmentReadAttempts) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const Buffer bytes, std::move(data));
    if (!is_salvaging_) {
      CO_RETURN_IF_ERROR(verify_extents(selection.extents, bytes.get_bytes()));
    }
    BufferChain output;
    for (const auto [offset, length] : selection.ranges) {
      output.push_back(bytes.get_slice(offset, length));
    }
    co_return output;
  }
}

Task<Status> FragmentReader::verify_fragment(FragmentId id) {
  const uint32_t length = state_.index.get_length(id);
  const ChunkFragment* chunk = state_.index.find_chunk(id);
  const std::optional<uint32_t> seed = chunk == nullptr ? std::nullopt : std::optional(chunk->seed);
  const uint32_t step = std::max(state_.options.max_transfer_size / kRowSize, 1U) * kRowSize;
  uint32_t offset = 0;
  do {
    const ByteRange range{offset, std::min(step, length - offset)};
    CO_ASSIGN_OR_RETURN(const BufferChain data,
                        co_await read_fragment(id, {&range, 1}, IoPriority::kBackground));
    if (seed) {
      CO_RETURN_IF_ERROR(
          verify_rows(id, flatten_chain(data).get_bytes(), *seed, offset / kRowSize));
    }
    offset += range.length;
  } while (offset < length);
  co_return Status();
}

Task<Result<Buffer>> FragmentReader::read_log_extents(std::span<const LocatedExtent> extents,
                                                      IoPriority priority) {
  std::vector<Range> ranges;
  uint64_t total_length = 0;
  wal::LogPosition end = 0;
  for (const auto& [extent, position] : extents) {
    ranges.push_back({position, extent.length});
    total_length += extent.length;
    end = std::max(end, position + extent.length);
  }
  CO_RETURN_IF_ERROR(co_await state_.log->wait_until_durable(end));
  const Buffer output = Buffer::allocate(total_length);
  MutableByteSpan unused = output.get_bytes();
  CO_RETURN_IF_ERROR(co_await read_ranges(
      ranges, priority,
      [&](Range range) {
        return state_.log->read(range.offset, range.length, get_read_function());
      },
      [&](const Buffer& data) {
        copy_bytes(data.get_bytes(), unused);
        unused = unused.subspan(data.size());
      }));
  co_return output;
}

std::vector<FragmentReader::Range> FragmentReader::split_ranges(
    std::span<const ByteRange> ranges) const {
  std::vector<Range> pieces;
  for (auto [offset, length] : ranges) {
    while (length > 0) {
      pieces.push_back({offset, std::min(length, state_.options.max_transfer_size)});
      offset += pieces.back().length;
      length -= pieces.back().length;
    }
  }
  return pieces;
}

Task<Status> FragmentReader::read_ranges(std::span<const Range> ranges, IoPriority priority,
                                         ReadFunction read, ConsumeFunction consume) {
  while (!ranges.empty()) {
    std::vector<Transfer> transfers;
    std::vector<Task<Result<Buffer>>> reads;
    while (!ranges.empty() && transfers.size() < kMaxConcurrentTransfers) {
      transfers.push_back(plan_transfer(ranges));
      reads.push_back(run_transfer(transfers.back().range, priority, read));
      ranges = ranges.subspan(transfers.back().members.size());
    }
    std::vector<Result<Buffer>> results = co_await wait_for_all(std::move(reads));
    for (size_t index = 0; index < transfers.size(); ++index) {
      CO_ASSIGN_OR_RETURN(const Buffer data, std::move(results[index]));
      for (const Range& member : transfers[index].members) {
        consume(data.get_slice(member.offset - transfers[index].range.offset, member.length));
      }
    }
  }
  co_return Status();
}

FragmentReader::Transfer FragmentReader::plan_transfer(std::span<const Range> ranges) const {
  Range merged = ranges.front();
  size_t count = 1;
  for (; count < ranges.size(); ++count) {
    const Range& next = ranges[count];
    const uint64_t merged_end = merged.offset + merged.length;
    const uint64_t length = std::max(merged_end, next.offset + next.length) - merged.offset;
    if (next.offset < merged.offset || next.offset > merged_end + state_.options.max_read_gap ||
        length > state_.options.max_transfer_size) {
      break;
    }
    merged.length = length;
  }
  return {merged, ranges.first(count)};
}

Task<Result<Buffer>> FragmentReader::run_transfer(Range range, IoPriority priority,
                                                  const ReadFunction& read) {
  return state_.pacer.run_transfer(priority, range.length, read(range));
}

wal::ReadExtentsFunction FragmentReader::get_read_function() const {
  return is_salvaging_ ? wal::read_readable_sectors : wal::read_extents;
}

}  // namespace caldera::storage
