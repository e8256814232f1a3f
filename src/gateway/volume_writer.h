#pragma once

#include <list>
#include <vector>

#include "gateway/volume.h"

namespace caldera {

// Applies byte-granular modifications from a volume's connections, each exactly once. A
// modification continues when its connection ends, and is ordered before whatever a later
// connection writes.
//
// An aligned write that need not wait for anything runs without a coroutine.
class VolumeWriter {
 public:
  // What the client of a connection has declared.
  struct Sender {
    ClientInstance instance;
    uint64_t id = 0;       // See WriteId.
    Version base_version;  // Precedes the records of every request that it resends.
  };

  explicit VolumeWriter(Volume& volume) : volume_(volume) {}

  // Writes `data` to the range of `operation`, or zeros if `data` is empty. `writer_term` is the
  // current OwnershipLock::get_term(). The operation fails with kUnavailable if the volume was
  // fenced while the outcome was unknown, or after a part was applied. Unless `sender.id` is 0, it
  // omits the parts that an earlier copy of the request has applied, which must have a lower term.
  // A part whose record may have been dropped is omitted too, and fails with kIo.
  void start_write(uint64_t writer_term, Sender sender, nbd::Operation operation, Buffer data);

  // Begins a submission of `write`.
  void record_submission(BlockWrite& write);

  // Ends the current submission of `write`.
  void finish_submission(BlockWrite& write, BlockWrite::Outcome outcome);

  bool is_idle() const { return writes_.empty() && tasks_.empty(); }
  Task<> wait_until_idle();

 private:
  // The request that a write belongs to. See BlockWrite.
  struct Origin {
    void assign_to_write(BlockWrite& write) const;

    ClientInstance instance;
    WriteId id;
    std::optional<Version> resend_base_version;
  };

  // A modification of part of a block.
  struct Patch {
    uint32_t offset;
    uint32_t length;
    Buffer data;  // Empty for zeros.
    Origin origin;
  };

  // The patches of one block that share a read-modify-write.
  struct PatchGroup {
    std::vector<Patch> patches;
    Future<Status> result;
  };

  // A write that is or will be committed after `Rewrite::write`, and overlaps it.
  struct LaterWrite {
    BlockInterval blocks;
    Future<Status> completion;
  };

  // One attempt to store the visible blocks of a damaged write again.
  struct Rewrite : ListHook {
    explicit Rewrite(const BlockWrite& damaged_write) : write(damaged_write) {}

    void add_if_later(BlockWrite& other);

    const BlockWrite& write;
    std::vector<LaterWrite> later_writes;
  };

  BlockWrite& create_write(uint64_t offset, uint64_t length, Buffer data);
  void lock_and_submit(BlockWrite& write);
  void submit_write(BlockWrite& write);
  Task<> submit_after_waiting(BlockWrite& write, BlockWrite::Outcome previous_outcome);
  Task<std::optional<Status>> resolve_or_submit(BlockWrite& write,
                                                BlockWrite::Outcome previous_outcome);
  std::vector<MapEntry> find_applied_entries(WriteId id, BlockInterval blocks) const;
  Status check_not_fenced(const BlockWrite& write) const;
  bool is_duplicate(const BlockWrite& write) const;
  bool may_have_dropped_record(const BlockWrite& write) const;
  void add_write_records(const BlockWrite& write);
  Task<Status> verify_duplicate(BlockWrite& write);
  Task<Status> verify_or_rewrite(const BlockWrite& write, const Location& written,
                                 SharedVerification& verification);
  Task<Status> rewrite_visible_blocks(const BlockWrite& write, const Location& written);
  Future<Status> submit_copy(const BlockWrite& write, BlockInterval blocks);
  void complete_write(BlockWrite& write, const Status& status);

  Task<> write_unaligned(Origin origin, nbd::Operation operation, Buffer data);
  Future<Status> start_patch(uint64_t block, Patch patch);
  Task<> run_patches(uint64_t block, std::shared_ptr<PatchGroup> group);

  Volume& volume_;
  uint64_t writer_term_ = 0;
  BlockLocks locks_;
  std::list<BlockWrite> writes_;
  IntrusiveList<Rewrite> starting_rewrites_;  // They have not submitted their copies yet.
  size_t copy_count_ = 0;                     // In `writes_`.
  uint64_t failed_rewrite_count_ = 0;
  WaitQueue write_completed_;
  HashMap<uint64_t, std::shared_ptr<PatchGroup>> open_patch_groups_;
  TaskScope tasks_;
};

}  // namespace caldera
