#include "gateway/volume_writer.h"

#include <algorithm>

namespace caldera {
namespace {

// kFenced promises that nothing was applied, so it is the result only if it is that of both parts.
Status combine_parts(const Status& first, const Status& second) {
  if (has_error(first, ErrorCode::kFenced) != has_error(second, ErrorCode::kFenced)) {
    return make_error(ErrorCode::kUnavailable, "fenced after a part of the write was applied");
  }
  return second || has_error(first, ErrorCode::kUnavailable) ? first : second;
}

}  // namespace

Task<> VolumeWriter::run_write(uint64_t writer_term, nbd::Operation operation, Buffer data) {
  CALDERA_ASSERT(writer_term >= writer_term_);
  if (std::exchange(writer_term_, writer_term) != writer_term) {
    open_patch_groups_.clear();
  }

  // A partial first block, whole blocks, and a partial last block.
  boost::container::static_vector<Future<Status>, 3> parts;
  const uint64_t offset = operation.get_offset();
  for (uint64_t position = offset, end = offset + operation.get_length(); position < end;) {
    const uint64_t block = position / kBlockSize;
    const auto block_offset = static_cast<uint32_t>(position % kBlockSize);
    const bool is_partial = block_offset != 0 || end - position < kBlockSize;
    const uint64_t size = is_partial ? std::min<uint64_t>(kBlockSize - block_offset, end - position)
                                     : round_down(end - position, kBlockSize);
    Buffer slice = data.empty() ? Buffer() : data.get_slice(position - offset, size);
    if (is_partial) {
      parts.push_back(
          start_patch(block, {block_offset, static_cast<uint32_t>(size), std::move(slice)}));
    } else {
      modifications_.spawn(run_block_write(block, block + size / kBlockSize, std::move(slice),
                                           parts.emplace_back()));
    }
    position += size;
  }
  Status status;
  for (size_t index = 0; index < parts.size(); ++index) {
    Status part_status = co_await parts[index].wait();
    status = index == 0 ? std::move(part_status) : combine_parts(status, part_status);
  }
  operation.complete(status);
}

Future<Status> VolumeWriter::start_patch(uint64_t block, Patch patch) {
  const auto [position, is_new] = open_patch_groups_.try_emplace(block);
  if (is_new) {
    position->second = std::make_shared<PatchGroup>();
  }
  const std::shared_ptr<PatchGroup> group = position->second;
  group->patches.push_back(std::move(patch));
  if (is_new) {
    modifications_.spawn(run_patches(block, group));
  }
  return group->result;
}

Task<> VolumeWriter::run_patches(uint64_t block, std::shared_ptr<PatchGroup> group) {
  BlockLocks::Lock lock(locks_, block, block + 1, BlockLocks::Mode::kExclusive, writer_term_);
  // Patches that arrived together join the group during this yield, which ends before the journal
  // starts the batch with the same request's whole blocks.
  co_await yield_to_ready_tasks();
  co_await lock.wait_until_granted();
  const auto old_data = co_await volume_.read_blocks(block, block + 1);
  if (const auto position = open_patch_groups_.find(block);
      position != open_patch_groups_.end() && position->second == group) {
    open_patch_groups_.erase(position);
  }
  if (!old_data) {
    group->result.set_value(std::unexpected(old_data.error()));
    co_return;
  }
  const Buffer data = Buffer::copy_from(old_data->front().get_bytes());
  for (const Patch& patch : group->patches) {
    const MutableByteSpan destination = data.get_bytes().subspan(patch.offset, patch.length);
    if (patch.data.empty()) {
      std::ranges::fill(destination, std::byte{0});
    } else {
      copy_bytes(patch.data.get_bytes(), destination);
    }
  }
  const bool is_zero =
      std::ranges::all_of(data.get_bytes(), [](std::byte value) { return value == std::byte{0}; });
  group->result.set_value(
      co_await volume_.write_blocks(block, block + 1, is_zero ? Buffer() : data));
}

Task<> VolumeWriter::run_block_write(uint64_t first_block, uint64_t end_block, Buffer data,
                                     Future<Status> result) {
  BlockLocks::Lock lock(locks_, first_block, end_block, BlockLocks::Mode::kShared, writer_term_);
  if (!lock.is_granted()) {
    co_await lock.wait_until_granted();
  }
  result.set_value(co_await volume_.write_blocks(first_block, end_block, std::move(data)));
}

}  // namespace caldera
