#include "gateway/journal_batch.h"

#include "base/checksum.h"
#include "base/prefetch.h"
#include "chunk/erasure_code.h"
#include "runtime/disk_buffer_pool.h"

namespace caldera {
namespace {

// Returns the blocks of `groups`, in the order of their cells.
std::vector<ByteSpan> list_blocks(std::span<const WriteGroup> groups, uint32_t block_count) {
  std::vector<ByteSpan> blocks;
  blocks.reserve(block_count);
  for (const WriteGroup& group : groups) {
    for (const BlockWrite& write : group.writes) {
      for (uint32_t index = 0; index < write.block_count; ++index) {
        blocks.push_back(write.data.get_bytes().subspan(index * kBlockSize, kBlockSize));
      }
    }
  }
  return blocks;
}

// Cuts `blocks[block_index]` into its data cells, while it loads the next block and the next cells.
void cut_block(std::span<const ByteSpan> blocks, size_t block_index, const Stripe& fragments) {
  const bool has_successor = block_index + 1 < blocks.size();
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    std::byte* const cell = fragments[index] + block_index * kCellSize;
    if (has_successor) {
      prefetch_bytes({cell + kCellSize, kCellSize});
    }
    if (index >= kDataFragmentCount) {
      continue;
    }
    if (has_successor) {
      prefetch_bytes(blocks[block_index + 1].subspan(index * kCellSize, kCellSize));
    }
    std::memcpy(cell, blocks[block_index].data() + index * kCellSize, kCellSize);
  }
}

}  // namespace

JournalBatch::JournalBatch(std::vector<WriteGroup> write_groups) : groups(std::move(write_groups)) {
  for (const WriteGroup& group : groups) {
    block_count += group.entry_count;
  }
  cells = allocate_disk_buffer(size_t{block_count} * kCellSize * kFragmentCount);
  Stripe fragments;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    fragments[index] = cells.data() + size_t{index} * block_count * kCellSize;
  }
  const std::vector<ByteSpan> blocks = list_blocks(groups, block_count);
  size_t block_index = 0;
  Stripe stripe = fragments;
  cell_checksums.reserve(groups.size());
  for (WriteGroup& group : groups) {
    const size_t length = size_t{group.entry_count} * kCellSize;
    for (uint32_t count = 0; count < group.entry_count; ++count, ++block_index) {
      cut_block(blocks, block_index, fragments);
      group.checksums.push_back(compute_checksum(blocks[block_index]));
    }
    encode_stripe(stripe, length);
    auto& checksums = cell_checksums.emplace_back();
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      checksums[index] = compute_checksum({stripe[index], length});
      stripe[index] += length;
    }
  }
}

Buffer JournalBatch::get_cells(uint32_t fragment_index) const {
  const size_t size = size_t{block_count} * kCellSize;
  return cells.get_slice(fragment_index * size, size);
}

}  // namespace caldera
