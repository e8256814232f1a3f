#include "chunk/block_reader.h"

#include <algorithm>
#include <optional>

#include "base/checksum.h"
#include "base/log.h"

namespace caldera {
namespace {

constexpr size_t kMaxCellsPerRead = 128;

// The same rows of consecutive data fragments.
struct RowRequest {
  StripeRequest stripe;
  FragmentMask fragments;
};
using RowRequestList = boost::container::small_vector<RowRequest, 1>;

// Returns the number of blocks in `spans`.
Result<size_t> validate_spans(const Chunk& chunk, std::span<const BlockSpan> spans) {
  size_t block_count = 0;
  uint64_t end_block = 0;
  for (const BlockSpan& span : spans) {
    const uint64_t previous_end =
        std::exchange(end_block, uint64_t{span.first_block} + span.block_count);
    if (span.first_block < previous_end || end_block > chunk.block_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "blocks [{}, {}) of chunk {} are not in [{}, {})", span.first_block,
                        end_block, chunk.id, previous_end, chunk.block_count);
    }
    block_count += span.block_count;
  }
  return block_count;
}

Status validate_blocks(const Segment& segment, std::span<const JournalBlock> blocks) {
  constexpr uint32_t kIndexLimit = UINT32_MAX / kCellSize;
  uint32_t min_index = 0;
  for (const JournalBlock& block : blocks) {
    if (block.index < min_index || block.index >= kIndexLimit) {
      return make_error(ErrorCode::kInvalidArgument, "block {} of segment {} is not in [{}, {})",
                        block.index, segment.id, min_index, kIndexLimit);
    }
    min_index = block.index + 1;
  }
  return {};
}

RowRequestList split_spans(const StripeRequest& prototype, std::span<const BlockSpan> spans) {
  const uint32_t row_count = get_row_count(prototype.chunk->block_count);
  RowRequestList requests;
  for (const BlockSpan& span : spans) {
    for (uint32_t block = span.first_block; block < span.first_block + span.block_count; ++block) {
      const FragmentMask fragment = to_fragment_mask(block / row_count);
      if (requests.empty() || requests.back().fragments != fragment ||
          requests.back().stripe.length == kMaxRowsPerRead * kRowSize) {
        requests.push_back({prototype, fragment});
      }
      requests.back().stripe.add_range(block % row_count * kRowSize, kRowSize);
    }
  }
  return requests;
}

// Joins adjacent requests for the same rows, so that a reconstruction reuses their fragments.
void merge_requests(RowRequestList& requests) {
  const auto is_same_range = [](ByteRange left, ByteRange right) {
    return left.offset == right.offset && left.length == right.length;
  };
  for (size_t index = requests.size(); index-- > 1;) {
    if (std::ranges::equal(requests[index - 1].stripe.ranges, requests[index].stripe.ranges,
                           is_same_range)) {
      requests[index - 1].fragments |= requests[index].fragments;
      requests.erase(requests.nth(index));
    }
  }
}

bool is_skipped(const StripeRequest& request, const StripeData& data, const Error& error) {
  return request.skipped_blocks == SkippedBlocks::kLostOrUnavailable ||
         (request.skipped_blocks == SkippedBlocks::kLost && data.is_lasting_error(error));
}

// Decodes the block whose cells are at `offset` of `sources`, and returns whether it is intact.
bool decode_block(const StripeData& data, FragmentMask sources, size_t offset, uint32_t checksum,
                  MutableByteSpan block) {
  Stripe stripe{};
  for (uint32_t index = 0; index < kDataFragmentCount; ++index) {
    stripe[index] = block.data() + index * kCellSize;
  }
  for (const uint32_t index : list_fragments(sources)) {
    std::byte* cell = data.buffers[index].data() + offset;
    if (index < kDataFragmentCount) {
      std::memcpy(stripe[index], cell, kCellSize);
    } else {
      stripe[index] = cell;
    }
  }
  reconstruct_stripe(stripe, kCellSize, sources, kDataFragmentMask);
  return compute_checksum(block) == checksum;
}

// Tries `sources`, and then every 8 of the received fragments. Stores those that match in
// `sources`.
bool decode_from_any_subset(const StripeData& data, FragmentMask& sources, size_t offset,
                            uint32_t checksum, MutableByteSpan block) {
  const FragmentMask received = data.get_received_fragments();
  const auto try_sources = [&](FragmentMask subset) {
    return count_fragments(subset & received) == kDataFragmentCount &&
           decode_block(data, subset, offset, checksum, block);
  };
  if (try_sources(sources)) {
    return true;
  }
  for (FragmentMask subset = received; subset != 0; subset = (subset - 1) & received) {
    if (try_sources(subset)) {
      sources = subset;
      return true;
    }
  }
  return false;
}

}  // namespace

Task<Result<std::vector<Buffer>>> BlockReader::read_spans(ChunkRead read, bool uses_sources) {
  CO_ASSIGN_OR_RETURN(const size_t block_count, validate_spans(read.chunk, read.spans));
  RowRequestList requests = split_spans({.shard = read.shard,
                                         .chunk = &read.chunk,
                                         .priority = read.priority,
                                         .skipped_blocks = read.skipped_blocks,
                                         .concurrent_bytes = block_count * kRowSize},
                                        read.spans);
  merge_requests(requests);
  std::vector<Buffer> blocks(block_count);
  Status status;
  if (requests.size() == 1) {
    status = co_await read_rows(requests[0].stripe, requests[0].fragments, blocks);
  } else {
    std::vector<Task<Status>> reads;
    std::span<Buffer> output = blocks;
    for (const RowRequest& request : requests) {
      const size_t row_count =
          size_t{request.stripe.length} / kRowSize * count_fragments(request.fragments);
      reads.push_back(read_rows(request.stripe, request.fragments, output.first(row_count)));
      output = output.subspan(row_count);
    }
    status = co_await run_all(std::move(reads));
  }
  if (uses_sources && std::ranges::any_of(blocks, &Buffer::empty)) {
    status = co_await recover_blocks(read, std::move(status), blocks);
  }
  CO_RETURN_IF_ERROR(status);
  co_return blocks;
}

Task<Result<std::vector<Buffer>>> BlockReader::read_segment(ShardId shard, const Segment& segment,
                                                            std::span<const JournalBlock> blocks,
                                                            ReadPriority priority,
                                                            SkippedBlocks skipped_blocks) {
  CO_RETURN_IF_ERROR(validate_blocks(segment, blocks));
  const StripeRequest prototype{.shard = shard,
                                .segment = &segment,
                                .priority = priority,
                                .skipped_blocks = skipped_blocks,
                                .concurrent_bytes = blocks.size() * kBlockSize};
  std::vector<Buffer> output(blocks.size());
  std::vector<Task<Status>> reads;
  for (size_t first = 0; first < blocks.size(); first += kMaxCellsPerRead) {
    const size_t count = std::min(kMaxCellsPerRead, blocks.size() - first);
    reads.push_back(read_cells(prototype, blocks.subspan(first, count),
                               std::span(output).subspan(first, count)));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(reads)));
  co_return output;
}

Task<Status> BlockReader::read_rows(const StripeRequest& request, FragmentMask required,
                                    std::span<Buffer> output) {
  StripeData data = co_await stripes_.read_sufficient(request, required);
  std::vector<FragmentMask> cells;  // Stays empty if the required fragments are intact.
  if ((required & ~data.intact) != 0) {
    cells = salvage_rows(request, data, required);
  }
  auto block = output.begin();
  for (const uint32_t index : list_fragments(required)) {
    for (size_t row = 0; row < request.length / kRowSize; ++row, ++block) {
      if (cells.empty() || has_fragment(cells[row], index)) {
        *block = data.buffers[index].get_slice(row * kRowSize, kBlockSize);
      } else if (auto failure = data.make_read_error(request, cells[row], to_fragment_mask(index));
                 !is_skipped(request, data, failure.error())) {
        co_return failure;
      }
    }
  }
  co_return Status();
}

Task<Status> BlockReader::read_cells(StripeRequest request, std::span<const JournalBlock> blocks,
                                     std::span<Buffer> output) {
  for (const JournalBlock& block : blocks) {
    request.add_range(block.index * kCellSize, kCellSize);
  }
  StripeData data = co_await stripes_.read_sufficient(request, kDataFragmentMask);
  bool is_salvaged = !is_sufficient(data.intact, kDataFragmentMask);
  FragmentMask sources = select_source_fragments(data.intact);
  const Buffer memory = Buffer::allocate(blocks.size() * kBlockSize);
  for (size_t position = 0; position < blocks.size(); ++position) {
    output[position] = memory.get_slice(position * kBlockSize, kBlockSize);
    const MutableByteSpan block = output[position].get_bytes();
    const uint32_t checksum = blocks[position].checksum;
    if (!is_salvaged) {
      if (decode_block(data, sources, position * kCellSize, checksum, block)) {
        continue;
      }
      log_warning("journal block checksum mismatch", {{"shard", request.shard},
                                                      {"segment", request.segment->id},
                                                      {"block", blocks[position].index}});
      data = co_await stripes_.read_all(request);
      is_salvaged = true;
    }
    if (!decode_from_any_subset(data, sources, position * kCellSize, checksum, block)) {
      auto failure =
          data.make_read_error(request, data.get_received_fragments(), kDataFragmentMask);
      if (!is_skipped(request, data, failure.error())) {
        co_return failure;
      }
      output[position] = Buffer();
    }
    co_await yield_to_loop();
  }
  co_return Status();
}

}  // namespace caldera
