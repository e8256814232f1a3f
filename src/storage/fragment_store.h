#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "storage/fragment_reader.h"
#include "storage/log_cleaner.h"
#include "storage/store_state.h"

namespace caldera::storage {

// Named fragments on one Disk. Segment fragments lie in the log, and chunk fragments in extents.
// Every operation is safe to cancel. A failed write or sync fails the store permanently.
class FragmentStore {
 public:
  struct Observers {
    std::function<void(const FragmentId&)> on_created = [](const FragmentId&) {};
    std::function<void(const FragmentId&)> on_damaged = [](const FragmentId&) {};
    std::function<void(const FragmentId&)> on_deleted = [](const FragmentId&) {};
  };

  // Recovers `disk`, or formats it if it is blank. Fails as wal::Log::open() and recover_state().
  static Task<Result<std::unique_ptr<FragmentStore>>> open(Disk& disk, Random& random,
                                                           StoreOptions options = {});

  explicit FragmentStore(std::unique_ptr<StoreState> state);

  // Appends all `extents` or none. They and all earlier appends are durable once get_log() is
  // durable up to the returned position. Fails with kInvalidArgument, kCorrupt, kConflict, kNoSpace
  // or kBusy.
  Result<wal::LogPosition> append_extents(std::span<const AppendExtent> extents, ByteSpan data);

  // Durably stores a chunk fragment. Succeeds if it is already stored. Fails with kInvalidArgument,
  // kCorrupt, kConflict or kNoSpace.
  Task<Status> put_chunk(FragmentId id, uint32_t seed, proto::SpaceClass space_class, Buffer rows);

  // As FragmentReader::read_fragment(). Reports the fragment if it turns out to be damaged.
  Task<Result<BufferChain>> read_fragment(FragmentId id, std::span<const ByteRange> ranges,
                                          IoPriority priority);

  // Starts a foreground read of `range`, which lies within `chunk`. The returned bytes are valid if
  // FragmentIndex::is_chunk_at() still holds when `completion` runs without an error.
  Buffer start_chunk_read(const ChunkFragment& chunk, ByteRange range, DiskCompletion& completion);

  // As FragmentReader::salvage_fragment().
  Task<Result<BufferChain>> salvage_fragment(FragmentId id, std::span<const ByteRange> ranges,
                                             IoPriority priority) {
    return reader_.salvage_fragment(id, ranges, priority);
  }

  // Durably deletes those of `fragments` that exist.
  Task<Status> delete_fragments(std::vector<FragmentId> fragments);

  // Verifies a fragment. If it is damaged, reports it to `on_damaged` and returns true. The
  // fragment stays stored, because its repair may need the intact rows.
  Task<bool> check_for_damage(FragmentId id);

  // Whether the last check of the fragment since open() found damage.
  bool is_damaged(const FragmentId& id) const { return damaged_fragments_.contains(id); }

  // Soon writes a checkpoint, which replaces everything that a recovery would read.
  void request_checkpoint() { cleaner_.request_checkpoint(); }

  // Whether open() met damage in the log, which may extend to segment data.
  bool has_damaged_batches() const { return state_->log->has_damaged_batches(); }

  // The progress soon becomes durable, from format version 2.
  void store_scrub_progress(const ScrubProgress& progress);
  const std::optional<ScrubProgress>& get_scrub_progress() const { return state_->scrub_progress; }

  void record_cluster_free_space(double free_fraction) {
    state_->pacer.record_cluster_free_space(free_fraction);
  }

  const FragmentIndex& get_index() const { return state_->index; }
  IoPacer& get_pacer() { return state_->pacer; }
  wal::Log& get_log() { return *state_->log; }
  proto::NodeSpace get_space() const;

  const wal::Uuid& get_disk_uuid() const { return state_->log->get_uuid(); }
  bool is_new() const { return state_->log->is_new(); }  // Whether open() formatted the disk.
  const NodeIdentity& get_identity() const { return state_->identity; }
  Task<Status> store_identity(NodeIdentity identity);

  // Fails with kUnavailable unless the disk is registered as `requested_node`.
  Status check_node(NodeId requested_node) const;

  // Durably raises the disk to the cluster's active `version`, unless it has that version already.
  Task<Status> raise_format_version(FormatVersion version);
  FormatVersion get_format_version() const { return state_->log->get_format_version(); }

  // Raises FragmentIndex::get_history_position() at once, and returns when that is durable. Unless
  // `is_urgent`, the record waits briefly to share the flush of an append.
  Task<Status> store_history_position(ShardId group, uint64_t position, bool is_urgent,
                                      RecordClass record_class = RecordClass::kStatus);

  // Merges `commits` into the index. They are durable with the log's next write, from format
  // version 4 on. Fails with kNoSpace if they are large, and an append of their size would.
  Status append_witnessed_commits(ShardId group, const WitnessedCommits& commits);

  // Writes a checkpoint unless the disk has all of `revocations`.
  Task<Status> store_revocations(Revocations revocations);
  const Revocations& get_revocations() const { return state_->durable_revocations; }

  void set_observers(Observers observers) { observers_ = std::move(observers); }
  Task<Error> wait_for_failure() { return state_->log->wait_for_failure(); }

 private:
  Status validate_extents(std::span<const AppendExtent> extents, ByteSpan data);
  Status check_space(proto::SpaceClass space_class, uint64_t size);
  Status append_record(RecordClass record_class, std::string_view record, Duration max_delay,
                       ByteSpan bulk_data = {});
  Task<Status> verify_put(FragmentId id, uint32_t seed, ByteSpan rows) const;
  Task<Status> store_chunk(FragmentId id, uint32_t seed, proto::SpaceClass space_class,
                           Buffer rows);
  Task<Status> write_rows(const wal::ExtentList& extents, Buffer rows, IoPriority priority);
  Task<Status> write_piece(const wal::ExtentList& extents, uint64_t offset, BufferChain pages,
                           IoPriority priority, Disk::Durability durability);
  Task<Status> confirm_chunk(FragmentId id, uint32_t seed, uint32_t length);
  Task<Status> erase_fragments(std::vector<FragmentId> fragments);

  std::unique_ptr<StoreState> state_;
  FragmentReader reader_;
  Observers observers_;
  HashSet<FragmentId> damaged_fragments_;
  uint64_t rejected_write_size_ = 0;  // Of the last write of SPACE_CLASS_USER, if it did not fit.
  HashMap<FragmentId, uint32_t> request_lengths_;  // Reused by validate_extents().
  TaskScope operations_;                           // Those that outlive a cancelled caller.
  LogCleaner cleaner_;
};

}  // namespace caldera::storage
