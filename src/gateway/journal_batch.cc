#include "gateway/journal_batch.h"

#include "base/checksum.h"
#include "chunk/erasure_code.h"
#include "runtime/disk_buffer_pool.h"

namespace caldera {
namespace {

// Cuts the blocks of `group` into the cells at `stripe`. Each block is fetched from memory once.
void cut_blocks(WriteGroup& group, const Stripe& stripe) {
  size_t cell_offset = 0;
  for (const BlockWrite& write : group.writes) {
    for (uint32_t block = 0; block < write.block_count; ++block, cell_offset += kCellSize) {
      const ByteSpan data = write.data.get_bytes().subspan(block * kBlockSize, kBlockSize);
      group.checksums.push_back(compute_checksum(data));
      for (uint32_t index = 0; index < kDataFragmentCount; ++index) {
        std::memcpy(stripe[index] + cell_offset, data.data() + index * kCellSize, kCellSize);
      }
    }
  }
}

}  // namespace

JournalBatch::JournalBatch(std::vector<WriteGroup> write_groups) : groups(std::move(write_groups)) {
  for (const WriteGroup& group : groups) {
    block_count += group.entry_count;
  }
  cells = allocate_disk_buffer(size_t{block_count} * kCellSize * kFragmentCount);
  Stripe stripe;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    stripe[index] = cells.data() + size_t{index} * block_count * kCellSize;
  }
  cell_checksums.reserve(groups.size());
  for (WriteGroup& group : groups) {
    const size_t length = size_t{group.entry_count} * kCellSize;
    cut_blocks(group, stripe);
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
