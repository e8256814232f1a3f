#include "chunk/chunk_encoder.h"

#include <algorithm>

#include "runtime/disk_buffer_pool.h"
#include "runtime/wait.h"

namespace caldera {
namespace {

// About 200 microseconds of work. A count, unlike a clock, keeps simulations deterministic.
constexpr uint32_t kRowsPerYield = 8;

std::vector<const std::byte*> list_blocks(std::span<const ByteSpan> spans) {
  std::vector<const std::byte*> blocks;
  for (const ByteSpan bytes : spans) {
    for (size_t offset = 0; offset < bytes.size(); offset += kBlockSize) {
      blocks.push_back(bytes.data() + offset);
    }
  }
  return blocks;
}

}  // namespace

// Works on one row of all fragments at a time. Those 44 KiB stay in the cache from the copy to the
// checksums, so each block is read from memory once.
Task<FragmentBuffers> encode_chunk(ShardId shard, ObjectId id, std::span<const ByteSpan> blocks) {
  const std::vector<const std::byte*> sources = list_blocks(blocks);
  const uint32_t row_count = get_row_count(sources.size());
  FragmentBuffers fragments;
  std::array<uint32_t, kFragmentCount> seeds;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    fragments[index] = allocate_disk_buffer(row_count * kRowSize);
    seeds[index] = compute_fragment_seed(shard, id, index);
  }
  for (uint32_t row = 0; row < row_count; ++row) {
    if (row > 0 && row % kRowsPerYield == 0) {
      co_await yield_to_loop();
    }
    Stripe stripe;
    std::ranges::transform(fragments, stripe.begin(), [&](const Buffer& fragment) {
      return fragment.data() + row * kRowSize;
    });
    for (uint32_t index = 0; index < kDataFragmentCount; ++index) {
      if (const size_t block = index * row_count + row; block < sources.size()) {
        std::memcpy(stripe[index], sources[block], kBlockSize);
      } else {
        std::memset(stripe[index], 0, kBlockSize);
      }
    }
    encode_stripe(stripe, kBlockSize);
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      write_row_checksum({stripe[index], kRowSize}, seeds[index], row);
    }
  }
  co_return fragments;
}

std::vector<ByteSpan> list_byte_spans(std::span<const Buffer> buffers) {
  std::vector<ByteSpan> spans(buffers.size());
  std::ranges::transform(buffers, spans.begin(), &Buffer::get_bytes);
  return spans;
}

}  // namespace caldera
