#pragma once

#include <boost/container/small_vector.hpp>
#include <list>
#include <memory>
#include <optional>

#include "blockmap/location.h"
#include "chunk/chunk_writer.h"
#include "gateway/attachment_lease.h"
#include "gateway/block_locks.h"
#include "nbd/operation.h"
#include "protocol/ownership.h"
#include "protocol/write_records.h"
#include "runtime/future.h"

namespace caldera {

class SharedVerification;
class VolumeWriter;

// A write of whole blocks. Its VolumeWriter owns it, and submits it once under each lease.
struct BlockWrite : ListHook {
  enum class Outcome {
    kApplied,
    kNoSpace,
    kNotApplied,  // The lease ended first, or its WriteGroup had a superseded copy.
    kUnknown,     // The lease ended. It was applied if `last_version` <= `lease->final_version`.
  };

  uint64_t first_block = 0;
  uint32_t block_count = 0;
  ClientInstance instance;  // That issued it, unless it is a copy.
  Buffer data;              // Empty for zeros.
  bool is_copy = false;     // Of a committed write that has lost fragments.
  // For a copy: an overlapping write has been submitted, so no further commit may include the copy.
  bool is_superseded = false;
  // Of the requests whose bytes it has. Empty if none has a sender.
  std::vector<WriteId> ids;
  // Set if `ids` is one resent request. See WriteRecordTable::may_have_dropped_record().
  std::optional<Version> resend_base_version;

  // The current submission.
  std::shared_ptr<AttachmentLease> lease;
  uint32_t entry_count = 0;                          // That it adds to the tail.
  Version last_version;                              // The maximum until it is sent in a commit.
  std::unique_ptr<Location> unverified_location;     // Set if that commit has ended late.
  std::shared_ptr<SharedVerification> verification;  // Of `unverified_location`.
  std::vector<WriteRecord> records;                  // That its commit has for `ids`.

  VolumeWriter* writer = nullptr;
  std::list<BlockWrite>::iterator position;  // In the list of `writer`.
  std::optional<BlockLocks::Lock> lock;      // Absent if the caller holds one.
  // One of these receives the result.
  nbd::Operation operation;
  std::optional<Future<Status>> result;
  std::optional<Future<Status>> completion;  // Set if the rewrite of an earlier write awaits it.

  std::optional<Instant> admission_start_time;  // When it first waited for admission.
  // Set while the write finds no space: the cluster's lowest use since `wait_start_time`.
  std::optional<uint64_t> min_used_bytes;
  Instant wait_start_time;
  Instant reclamation_time;  // Of the last progress.
};

// Writes of one lease that are stored consecutively and committed together: in `segment`, in
// `chunk`, or nowhere because they are zeros.
struct WriteGroup {
  // Calls `visit(entry, write, block_index)` for each map entry, without its version.
  template <typename Visitor>
  void visit_entries(Visitor visit) {
    MapEntry entry{.object_offset = segment_offset};
    if (segment || chunk) {
      entry.kind = segment ? EntryKind::kJournal : EntryKind::kChunk;
      entry.object = segment ? segment->id : chunk->chunk.id;
    }
    for (BlockWrite& write : writes) {
      entry.block_count = segment ? 1 : write.block_count;
      for (uint32_t index = 0; index < write.entry_count; ++index) {
        entry.first_block = write.first_block + index;
        entry.checksum = segment ? checksums[entry.object_offset - segment_offset] : 0;
        visit(entry, write, index);
        entry.object_offset += entry.kind == EntryKind::kZero ? 0 : entry.block_count;
      }
    }
  }

  void add_write(BlockWrite& write) {
    CALDERA_ASSERT(write.lease.get() == lease && !write.is_linked());
    writes.push_back(write);
    entry_count += write.entry_count;
  }

  // Returns the writes to their VolumeWriter, which submits none again during the call. Afterwards,
  // `lease` may be destroyed.
  void finish_writes(BlockWrite::Outcome outcome);

  AttachmentLease* lease = nullptr;
  IntrusiveList<BlockWrite> writes;
  uint32_t entry_count = 0;

  uint32_t segment_offset = 0;
  std::shared_ptr<OpenSegment> segment;
  boost::container::small_vector<uint32_t, 16> checksums;  // Of each block in `segment`.
  std::unique_ptr<WrittenChunk> chunk;
  Instant store_time;  // All fragments were present at some moment since.
  Duration store_duration{};
};

}  // namespace caldera
