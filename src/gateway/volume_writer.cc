#include "gateway/volume_writer.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "base/counters.h"
#include "base/prefetch.h"
#include "gateway/epoch_confirmation.h"
#include "gateway/write_verification.h"

namespace caldera {
namespace {

using Outcome = BlockWrite::Outcome;

const Counter kRewrittenBlocks("rewritten_blocks");

// kFenced promises that nothing was applied, so it is the result only if it is that of both parts.
Status combine_parts(const Status& first, const Status& second) {
  if (has_error(first, ErrorCode::kFenced) != has_error(second, ErrorCode::kFenced)) {
    return make_error(ErrorCode::kUnavailable, "fenced after a part of the write was applied");
  }
  return second || has_error(first, ErrorCode::kUnavailable) ? first : second;
}

BlockInterval get_blocks(const BlockWrite& write) {
  return {write.first_block, write.first_block + write.block_count};
}

bool have_common_block(BlockInterval left, BlockInterval right) {
  return left.first_block < right.end_block && right.first_block < left.end_block;
}

}  // namespace

void VolumeWriter::Origin::assign_to_write(BlockWrite& write) const {
  write.instance = instance;
  if (id.sender != 0) {
    write.ids = {id};
    write.resend_base_version = resend_base_version;
  }
}

void WriteGroup::finish_writes(Outcome outcome) {
  CALDERA_ASSERT(!writes.empty() && lease->pending_entry_count >= entry_count);
  lease->pending_entry_count -= entry_count;
  writes.clear_and_dispose(
      [&](BlockWrite* write) { write->writer->finish_submission(*write, outcome); });
}

void VolumeWriter::start_write(uint64_t writer_term, Sender sender, nbd::Operation operation,
                               Buffer data) {
  CALDERA_ASSERT(writer_term >= writer_term_);
  if (std::exchange(writer_term_, writer_term) != writer_term) {
    open_patch_groups_.clear();
  }
  Origin origin{.instance = sender.instance,
                .id = {sender.id, operation.get_cookie() & ~WriteId::kResendFlag}};
  if (sender.id != 0 && (operation.get_cookie() & WriteId::kResendFlag) != 0) {
    origin.resend_base_version = sender.base_version;
  }
  if (operation.get_offset() % kBlockSize != 0 || operation.get_length() % kBlockSize != 0) {
    tasks_.spawn(write_unaligned(origin, std::move(operation), std::move(data)));
    return;
  }
  BlockWrite& write = create_write(operation.get_offset(), operation.get_length(), std::move(data));
  write.operation = std::move(operation);
  origin.assign_to_write(write);
  lock_and_submit(write);
}

void VolumeWriter::record_submission(BlockWrite& write) {
  write.last_version = Version(UINT64_MAX);
  for (Rewrite& rewrite : starting_rewrites_) {
    rewrite.add_if_later(write);
  }
  if (copy_count_ > 0 && !write.is_copy) {
    for (BlockWrite& other : writes_) {
      other.is_superseded |=
          other.is_copy && have_common_block(get_blocks(other), get_blocks(write));
    }
  }
}

void VolumeWriter::finish_submission(BlockWrite& write, Outcome outcome) {
  if (outcome == Outcome::kApplied && !write.unverified_location) {
    add_write_records(write);
    complete_write(write, {});
  } else {
    tasks_.spawn(submit_after_waiting(write, outcome));
  }
}

Task<> VolumeWriter::wait_until_idle() {
  while (!is_idle()) {
    co_await (tasks_.empty() ? write_completed_.wait() : tasks_.wait_for_next());
  }
}

BlockWrite& VolumeWriter::create_write(uint64_t offset, uint64_t length, Buffer data) {
  CALDERA_ASSERT(data.empty() || data.size() == length);
  std::list<BlockWrite>& free_writes = volume_.get_write_path().get_free_writes();
  if (free_writes.empty()) {
    free_writes.emplace_front();
  }
  writes_.splice(writes_.end(), free_writes, free_writes.begin());
  if (!free_writes.empty()) {
    prefetch_object(free_writes.front());
  }
  BlockWrite& write = writes_.back();
  write.first_block = offset / kBlockSize;
  write.block_count = length / kBlockSize;
  write.data = std::move(data);
  write.is_copy = write.is_superseded = false;
  write.ids.clear();
  write.resend_base_version.reset();
  write.records.clear();
  write.last_version = {};
  write.writer = this;
  write.position = std::prev(writes_.end());
  return write;
}

void VolumeWriter::lock_and_submit(BlockWrite& write) {
  write.lock.emplace(locks_, write.first_block, write.first_block + write.block_count,
                     BlockLocks::Mode::kShared, writer_term_);
  submit_write(write);
}

void VolumeWriter::submit_write(BlockWrite& write) {
  write.lease = volume_.get_lease();
  if (!write.lease || write.lease->is_ended || (write.lock && !write.lock->is_granted()) ||
      !check_not_fenced(write) || is_duplicate(write) || may_have_dropped_record(write) ||
      !volume_.get_write_path().try_submit(write)) {
    tasks_.spawn(submit_after_waiting(write, Outcome::kNotApplied));
  }
}

Task<> VolumeWriter::submit_after_waiting(BlockWrite& write, Outcome previous_outcome) {
  co_await yield_to_ready_tasks();  // The caller may be the Committer, which is not reentrant.
  if (write.lock) {
    co_await write.lock->wait_until_granted();
  }
  if (const std::optional<Status> status = co_await resolve_or_submit(write, previous_outcome)) {
    complete_write(write, *status);
  }
}

// Returns the result of `write`, or nullopt once it has been submitted.
Task<std::optional<Status>> VolumeWriter::resolve_or_submit(BlockWrite& write,
                                                            Outcome previous_outcome) {
  WritePath& write_path = volume_.get_write_path();
  if (previous_outcome == Outcome::kUnknown) {
    if (!co_await volume_.wait_for_lease()) {
      co_return make_error(ErrorCode::kUnavailable, "fenced while a commit was unanswered");
    }
    if (write.last_version <= write.lease->final_version.value()) {
      previous_outcome = Outcome::kApplied;
    }
  }
  const std::unique_ptr<Location> location = std::move(write.unverified_location);
  const std::shared_ptr<SharedVerification> verification = std::move(write.verification);
  if (previous_outcome == Outcome::kApplied) {
    add_write_records(write);
    co_return location ? co_await verify_or_rewrite(write, *location, *verification) : Status();
  }
  if (is_duplicate(write)) {
    co_return co_await verify_duplicate(write);
  }
  // After kUnavailable, the client would resend the request without end.
  if (may_have_dropped_record(write)) {
    co_return make_error(ErrorCode::kIo,
                         "the record of a resent write to block {} may have been dropped",
                         write.first_block);
  }
  if (write.is_superseded) {
    co_return make_error(ErrorCode::kBusy, "a later write overlaps the copy of block {}",
                         write.first_block);
  }
  // While the tail cannot shrink, its remaining entries are for discards that free something.
  if (write.data.empty() && write_path.is_out_of_space()) {
    co_await confirm_epoch(volume_);
    if (co_await volume_.is_known_zero(write.first_block, write.first_block + write.block_count)) {
      co_return check_not_fenced(write);
    }
  }
  for (std::optional outcome = previous_outcome; outcome;) {
    CO_ASSIGN_OR_RETURN(write.lease, co_await volume_.wait_for_lease());
    CO_RETURN_IF_ERROR(check_not_fenced(write));
    outcome = co_await write_path.submit_when_admitted(write, *outcome);
    if (outcome == Outcome::kNoSpace) {
      co_return make_error(ErrorCode::kNoSpace, "the cluster has no space");
    }
  }
  co_return std::nullopt;
}

// The parts of a request have no common block.
std::vector<MapEntry> VolumeWriter::find_applied_entries(WriteId id, BlockInterval blocks) const {
  std::vector<MapEntry> entries = volume_.get_write_records().find_entries(id);
  std::erase_if(entries, [blocks](const MapEntry& entry) {
    return entry.first_block < blocks.first_block || entry.get_end_block() > blocks.end_block;
  });
  return entries;
}

// A copy changes the content of no block.
Status VolumeWriter::check_not_fenced(const BlockWrite& write) const {
  return write.is_copy ? Status() : volume_.check_not_fenced(write.instance);
}

bool VolumeWriter::is_duplicate(const BlockWrite& write) const {
  return !write.ids.empty() && !write.is_copy && std::ranges::none_of(write.ids, [&](WriteId id) {
    return find_applied_entries(id, get_blocks(write)).empty();
  });
}

bool VolumeWriter::may_have_dropped_record(const BlockWrite& write) const {
  return write.resend_base_version && volume_.get_write_records().may_have_dropped_record(
                                          write.ids.front(), *write.resend_base_version);
}

void VolumeWriter::add_write_records(const BlockWrite& write) {
  for (const WriteRecord& record : write.records) {
    volume_.get_write_records().add_record(record);
  }
}

// The original may be unanswered because it has lost fragments.
Task<Status> VolumeWriter::verify_duplicate(BlockWrite& write) {
  if (write.data.empty()) {
    co_return Status();
  }
  for (const WriteId id : write.ids) {
    for (const MapEntry& entry : find_applied_entries(id, get_blocks(write))) {
      auto locations = co_await volume_.find_locations(entry.first_block, entry.get_end_block());
      if (!locations) {
        co_return make_error(ErrorCode::kUnavailable, "a committed write was not verified: {}",
                             locations.error());
      }
      const auto written = std::ranges::find_if(*locations, [&](const Location& location) {
        return entry.kind != EntryKind::kZero && references_write(location, {.entry = entry});
      });
      // Only this object's commits are buffered, and it has verified them unless a rewrite failed.
      if (written != locations->end() && (written->data.empty() || failed_rewrite_count_ > 0)) {
        written->entry = entry;
        write.last_version = entry.version;
        SharedVerification verification(*written, /*store_duration=*/{}, write.is_copy);
        CO_RETURN_IF_ERROR(co_await verify_or_rewrite(write, *written, verification));
      }
    }
  }
  co_return Status();
}

Task<Status> VolumeWriter::verify_or_rewrite(const BlockWrite& write, const Location& written,
                                             SharedVerification& verification) {
  const uint64_t failure_count = failed_rewrite_count_;
  if (written.data.empty() &&
      co_await verification.verify_fragments(volume_.get_map_context().io.cluster)) {
    co_return Status();
  }
  Status status;
  do {
    status = co_await rewrite_visible_blocks(write, written);
  } while (has_error(status, ErrorCode::kBusy));
  if (!status) {
    ++failed_rewrite_count_;
  } else if (failed_rewrite_count_ == failure_count) {
    co_return Status();
  }
  // Any other error would state that nothing was applied.
  co_return make_error(
      ErrorCode::kUnavailable, "a committed write has lost fragments, and was not stored again: {}",
      status ? "the rewrite of a concurrent write failed" : status.error().message);
}

// A copy is ordered with its original, and never replaces another write.
void VolumeWriter::Rewrite::add_if_later(BlockWrite& other) {
  if (!other.is_copy && other.last_version > write.last_version &&
      have_common_block(get_blocks(other), get_blocks(write))) {
    other.completion = other.completion.value_or(Future<Status>());
    later_writes.push_back({get_blocks(other), *other.completion});
  }
}

// This changes the content of no block: it omits those that a later write has replaced, and those
// that a destage or a compaction has copied. It blocks no later write, because a discard must not
// wait for 11 hosts. Fails with kBusy if such a write has prevented a copy.
Task<Status> VolumeWriter::rewrite_visible_blocks(const BlockWrite& write,
                                                  const Location& written) {
  Rewrite rewrite(write);
  for (BlockWrite& other : writes_) {
    rewrite.add_if_later(other);
  }
  starting_rewrites_.push_back(rewrite);
  CO_ASSIGN_OR_RETURN(
      const LocationList locations,
      co_await volume_.find_locations(written.entry.first_block, written.entry.get_end_block()));
  rewrite.unlink();
  Status status;
  std::vector<Future<Status>> copy_results;
  for (const Location& location : locations) {
    if (!references_write(location, written)) {
      continue;
    }
    const BlockInterval blocks{location.entry.first_block, location.entry.get_end_block()};
    if (std::ranges::any_of(rewrite.later_writes, [&](const LaterWrite& later) {
          return have_common_block(later.blocks, blocks);
        })) {
      status = make_error(ErrorCode::kBusy, "a later write overlaps block {}", blocks.first_block);
    } else {
      copy_results.push_back(submit_copy(write, blocks));
    }
  }
  for (const Future<Status>& result : copy_results) {
    if (Status copy_status = co_await result.wait(); !copy_status) {
      status = std::move(copy_status);
    }
  }
  // Those that have replaced a block may have lost fragments too.
  for (const LaterWrite& later : rewrite.later_writes) {
    std::ignore = co_await later.completion.wait();
  }
  co_return status;
}

Future<Status> VolumeWriter::submit_copy(const BlockWrite& write, BlockInterval blocks) {
  const uint64_t length = (blocks.end_block - blocks.first_block) * kBlockSize;
  BlockWrite& copy = create_write(
      blocks.first_block * kBlockSize, length,
      write.data.get_slice((blocks.first_block - write.first_block) * kBlockSize, length));
  copy.is_copy = true;
  copy.ids = write.ids;
  ++copy_count_;
  const Future<Status> result = copy.result.emplace();
  kRewrittenBlocks.add(copy.block_count);
  submit_write(copy);
  return result;
}

void VolumeWriter::complete_write(BlockWrite& write, const Status& status) {
  CALDERA_ASSERT(!write.is_linked() && write.result.has_value() == write.operation.empty());
  write.data = {};
  write.verification = nullptr;
  write.lease = nullptr;
  write.lock.reset();
  write.unverified_location = nullptr;
  write.admission_start_time.reset();
  write.min_used_bytes.reset();
  copy_count_ -= write.is_copy ? 1 : 0;
  if (write.completion) {
    std::exchange(write.completion, std::nullopt)->set_value(status);
  }
  if (write.result) {
    std::exchange(write.result, std::nullopt)->set_value(status);
  } else {
    write.operation.complete(status);
  }
  std::list<BlockWrite>& free_writes = volume_.get_write_path().get_free_writes();
  free_writes.splice(free_writes.begin(), writes_, write.position);
  write_completed_.notify_all();
}

Task<> VolumeWriter::write_unaligned(Origin origin, nbd::Operation operation, Buffer data) {
  const uint64_t offset = operation.get_offset();
  // A partial first block, whole blocks, and a partial last block.
  boost::container::static_vector<Future<Status>, 3> parts;
  for (uint64_t position = offset, end = offset + operation.get_length(); position < end;) {
    const uint64_t block = position / kBlockSize;
    const auto block_offset = static_cast<uint32_t>(position % kBlockSize);
    const bool is_partial = block_offset != 0 || end - position < kBlockSize;
    const uint64_t size = is_partial ? std::min<uint64_t>(kBlockSize - block_offset, end - position)
                                     : round_down(end - position, kBlockSize);
    Buffer slice = data.empty() ? Buffer() : data.get_slice(position - offset, size);
    if (is_partial) {
      parts.push_back(start_patch(
          block, {block_offset, static_cast<uint32_t>(size), std::move(slice), origin}));
    } else {
      BlockWrite& write = create_write(position, size, std::move(slice));
      write.result = parts.emplace_back();
      origin.assign_to_write(write);
      lock_and_submit(write);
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
  // A resent patch, or that of another client, can fail alone, so it shares no result.
  if (const auto open_group = open_patch_groups_.find(block);
      patch.origin.resend_base_version ||
      (open_group != open_patch_groups_.end() &&
       open_group->second->patches.front().origin.instance != patch.origin.instance)) {
    const auto group = std::make_shared<PatchGroup>();
    group->patches.push_back(std::move(patch));
    tasks_.spawn(run_patches(block, group));
    return group->result;
  }
  const auto [position, is_new] = open_patch_groups_.try_emplace(block);
  if (is_new) {
    position->second = std::make_shared<PatchGroup>();
  }
  const std::shared_ptr<PatchGroup> group = position->second;
  group->patches.push_back(std::move(patch));
  if (is_new) {
    tasks_.spawn(run_patches(block, group));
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
  // The last block is partial if the size is unaligned.
  const bool replaces_block = std::ranges::any_of(group->patches, [&](const Patch& patch) {
    return patch.offset == 0 &&
           block * kBlockSize + patch.length >= volume_.get_description().size_bytes() &&
           find_applied_entries(patch.origin.id, {block, block + 1}).empty();
  });
  if (!old_data && !(replaces_block && has_error(old_data, ErrorCode::kDataLost))) {
    group->result.set_value(std::unexpected(old_data.error()));
    co_return;
  }
  const Buffer data = old_data ? Buffer::copy_from(old_data->front().get_bytes())
                               : Buffer::allocate_zeroed(kBlockSize);
  for (const Patch& patch : group->patches) {
    if (!find_applied_entries(patch.origin.id, {block, block + 1}).empty()) {
      continue;
    }
    const MutableByteSpan destination = data.get_bytes().subspan(patch.offset, patch.length);
    if (patch.data.empty()) {
      std::ranges::fill(destination, std::byte{0});
    } else {
      copy_bytes(patch.data.get_bytes(), destination);
    }
  }
  const bool is_zero =
      std::ranges::all_of(data.get_bytes(), [](std::byte value) { return value == std::byte{0}; });
  BlockWrite& write = create_write(block * kBlockSize, kBlockSize, is_zero ? Buffer() : data);
  write.result = group->result;
  write.instance = group->patches.front().origin.instance;
  if (std::ranges::any_of(group->patches,
                          [](const Patch& patch) { return patch.origin.id.sender != 0; })) {
    std::ranges::transform(group->patches, std::back_inserter(write.ids),
                           [](const Patch& patch) { return patch.origin.id; });
    write.resend_base_version = group->patches.front().origin.resend_base_version;
  }
  submit_write(write);
  std::ignore = co_await group->result.wait();  // Until then, `lock` covers the write.
}

}  // namespace caldera
