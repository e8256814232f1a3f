#include "gateway/journal_batch.h"

#include "base/checksum.h"
#include "chunk/erasure_code.h"

namespace caldera {

JournalBatch::JournalBatch(std::span<PendingWrite* const> writes) {
  HashMap<const AttachmentLease*, size_t> group_indexes;
  for (PendingWrite* write : writes) {
    const auto [position, is_new] = group_indexes.try_emplace(write->lease.get(), groups_.size());
    if (is_new) {
      groups_.push_back({.lease = write->lease.get()});
    }
    Group& group = groups_[position->second];
    group.writes.push_back(write);
    group.block_count += write->block_count;
    block_count_ += write->block_count;
  }
  cells_ = Buffer::allocate(size_t{block_count_} * kCellSize * kFragmentCount);
  uint32_t first_block_index = 0;
  for (Group& group : groups_) {
    encode_group(group, first_block_index);
    first_block_index += group.block_count;
  }
}

Buffer JournalBatch::get_cells(uint32_t fragment_index) const {
  const size_t size = size_t{block_count_} * kCellSize;
  return cells_.get_slice(fragment_index * size, size);
}

void JournalBatch::encode_group(Group& group, uint32_t first_block_index) {
  Stripe stripe;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    stripe[index] = cells_.data() + (size_t{index} * block_count_ + first_block_index) * kCellSize;
  }
  size_t length = 0;
  for (PendingWrite* write : group.writes) {
    for (uint32_t block = 0; block < write->block_count; ++block, length += kCellSize) {
      const ByteSpan data = write->data.get_bytes().subspan(block * kBlockSize, kBlockSize);
      for (uint32_t index = 0; index < kDataFragmentCount; ++index) {
        std::memcpy(stripe[index] + length, data.data() + index * kCellSize, kCellSize);
      }
    }
  }
  encode_stripe(stripe, length);
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    group.checksums[index] = compute_checksum({stripe[index], length});
  }
}

}  // namespace caldera
