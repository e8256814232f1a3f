// A group-committed log with checkpoints, on one Disk. The layout is in docs/formats/wal.md.
//
//   auto log = co_await Log::open(disk, random, options);
//   ... load log->get_checkpoint() ...
//   co_await log->replay(apply_record);
//   log->append(record);  co_await log->wait_until_durable(log->get_end());
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "runtime/lazy_timer.h"
#include "runtime/random.h"
#include "wal/batch_summary.h"
#include "wal/disk_space.h"
#include "wal/extent_io.h"
#include "wal/superblock.h"
#include "wal/zone_table.h"

namespace caldera::wal {

class LogReader;

// An idle log waits this long for a next batch, and then writes the last summary by itself.
inline constexpr Duration kSummaryDelay = 100ms;

struct LogOptions {
  Owner owner = Owner::kStorageNode;
  // The unit in which the log takes and returns space: a multiple of kPageSize, and at least
  // kMinZoneSize. Used when formatting only. An empty log occupies up to three zones.
  uint32_t zone_size = 4 * kMiB;
  // If not 0, the disk grows ahead of demand to keep this many bytes free, and append() never fails
  // with kNoSpace. With at least `zone_size`, a log write does not normally wait for growth.
  uint64_t growth_reserve = 0;
  // Where the format's redundancy does not suffice, recovery also corrects one inverted bit by the
  // checksum alone, and continues after lost batches. For an owner that verifies its data end to
  // end, rejects a record with a zeroed sector, and can apply records without their predecessors.
  bool salvages = false;
};

// The state from which the owner recovers: `header` and `blobs`, then the records from
// `replay_position` on. It is empty on a new disk.
struct Checkpoint {
  std::string header;
  std::vector<Blob> blobs;
  LogPosition replay_position = 0;  // A result of Log::start_checkpoint().
  // Committing the checkpoint raises both superblocks to this version, and never lowers them.
  FormatVersion format_version = kFormatVersion1;
};

enum class ReplayOutcome {
  // Every record that was reported durable has been replayed. Damage to a last batch without a
  // summary may be indistinguishable from a torn write, and then also gives this outcome.
  kComplete,
  // Durable records were lost. Those before the first lost one have been replayed, and with
  // LogOptions::salvages also later ones. append() fails until a checkpoint that was started after
  // the replay has been committed.
  kDamaged,
};

class Log {
 public:
  // `payload` is valid during the call. Its bulk data is unspecified. An error ends the replay.
  using RecordHandler = std::function<Status(LogPosition position, ByteSpan payload)>;

  // Loads the checkpoint without writing, or formats a blank disk. Fails with kUnsupported (a newer
  // format version), kInvalidArgument (no superblock but not blank, another owner, or a disk that
  // is shorter than it was), kCorrupt (both superblocks or the manifest are lost) or kIo.
  static Task<Result<std::unique_ptr<Log>>> open(Disk& disk, Random& random, LogOptions options);

  // Atomically replaces the contents of `disk` with an empty log that has a new UUID and the
  // checkpoint `initial`, whose blobs are empty and whose replay position is 0.
  static Task<Result<std::unique_ptr<Log>>> format(Disk& disk, Random& random, LogOptions options,
                                                   Checkpoint initial = {});

  // Passes the records since the checkpoint to `handler`, in order. Call it exactly once, after
  // open() or format(), and before anything that writes. Leaves the disk untouched when it fails
  // with kUnsupported (an unknown record type), kCorrupt or an error of `handler`.
  Task<Result<ReplayOutcome>> replay(RecordHandler handler);

  // Copies a payload, the concatenation of `parts` and `bulk_data`, into the next group commit,
  // which starts at the end of the loop iteration or after the previous one. Returns the position
  // of its first byte. A record of any size below 1 GiB survives a crash whole or not at all, and
  // only with all earlier records. From format version 2, `parts` also survive damage to their
  // batch. The caller bounds get_end() - get_durable_end(). Fails with kNoSpace, or with the error
  // that failed the log.
  //
  // The record waits up to `max_delay` for another one to start the group commit. It takes
  // no zone that would leave fewer than `reserved_bytes` free.
  Result<LogPosition> append(std::span<const ByteSpan> parts, ByteSpan bulk_data = {},
                             Duration max_delay = {}, uint64_t reserved_bytes = 0);
  Result<LogPosition> append(ByteSpan payload, Duration max_delay = {}) {
    return append(std::span(&payload, 1), {}, max_delay);
  }

  LogPosition get_end() const { return end_; }
  LogPosition get_durable_end() const { return durable_end_; }

  // Resumes once everything before `position` is durable, or the log has failed.
  Task<Status> wait_until_durable(LogPosition position);

  // Schedules `waiter` once, when get_durable_end() next advances or the log fails.
  void notify_when_durable(Runnable& waiter) { durable_end_changed_.add_waiter(waiter); }

  // Holds the error that failed the log, if any.
  const Status& get_status() const { return status_; }

  // Resumes once a write of the log or of a checkpoint has failed. The failure is permanent.
  Task<Error> wait_for_failure();

  // Fails the log, for an owner whose own write to the disk has failed.
  void fail_log(Error error);

  // Reads bytes before get_durable_end() in place, without verifying them. Fails with kNotFound if
  // their zone has been released.
  Task<Result<Buffer>> read(LogPosition position, uint32_t length,
                            ReadExtentsFunction read_function = read_extents) const;

  // Ends the current group commit, and returns a position from which a replay yields exactly the
  // records that are appended after this call.
  LogPosition start_checkpoint();

  // Makes the blobs and all appended records durable, and atomically switches to `checkpoint`. Then
  // releases the zones before its replay position, except for those whose indexes are in the
  // ascending `retained_zones`. One call at a time; cancel it only to destroy the Log. Fails with
  // kNoSpace, which changes nothing, or with the error that failed the log.
  Task<Status> commit_checkpoint(Checkpoint checkpoint, std::vector<uint64_t> retained_zones = {});

  // Whether a part of what a recovery would read is damaged, or lacks the redundancy of the format.
  // The owner then commits a checkpoint with newly written blobs.
  bool needs_checkpoint() const { return lacks_redundancy_ || space_.has_degraded_parts(); }

  // Whether replay() met damage, which may extend to bulk data.
  bool has_damaged_batches() const { return has_damaged_batches_; }

  // The total size of the lost batches that replay() has passed so far.
  uint64_t get_skipped_bytes() const { return skipped_bytes_; }

  // The size of the disk at the last checkpoint, or 0 if a release before 0.4.0 wrote that.
  uint64_t get_recorded_disk_size() const { return recorded_disk_size_; }

  const Checkpoint& get_checkpoint() const { return checkpoint_; }
  // The version in both superblocks. Only a release that supports it can open the disk.
  FormatVersion get_format_version() const { return superblock_.format_version; }
  const Uuid& get_uuid() const { return superblock_.uuid; }
  // Whether this object formatted the disk, so that no earlier state has its UUID.
  bool is_new() const { return is_new_; }
  const ZoneTable& get_zones() const { return zones_; }

  // For blobs, and for the owner's own extents.
  DiskSpace& get_space() { return space_; }

 private:
  Log(Disk& disk, Random& random, const LogOptions& options, Superblock superblock);

  bool has_redundancy() const { return get_format_version() >= kFormatVersion2; }
  Task<Status> load_checkpoint();
  void renew_nonce();
  Status add_zone(uint64_t reserved_bytes);
  uint64_t get_summary_size_with(std::span<const ByteSpan> parts) const;
  LogPosition add_record(RecordType type, std::span<const ByteSpan> parts, ByteSpan bulk_data = {});
  void start_batch(uint64_t record_size);
  void seal_batch();
  void request_write(Instant deadline);
  void write_idle_summary();
  void start_next_write();
  Task<> submit_after_growth();
  void submit_batch();
  void finish_write(Status status);
  Task<Result<std::optional<ParsedBatch>>> read_next_batch(LogReader& reader);
  Task<Result<std::optional<ParsedBatch>>> recover_batch(LogReader& reader, LogPosition position);
  Task<Result<bool>> recover_next_zone(const LogReader& reader);
  Status apply_record(LogPosition position, const ParsedRecord& record,
                      const RecordHandler& handler);
  Status apply_announcement(ByteSpan payload);
  Task<Status> switch_superblock(Superblock superblock);

  Random& random_;
  Superblock superblock_;
  DiskSpace space_;
  ZoneTable zones_;
  // The encoded extents of the zones that were announced after a lost announcement, by index.
  std::map<uint64_t, std::string> deferred_zones_;
  Checkpoint checkpoint_;
  Blob manifest_parts_;
  LogPosition end_ = 0;
  LogPosition durable_end_ = 0;
  LogPosition batch_limit_ = 0;  // The end of the zones that preceded the open batch.
  uint64_t skipped_bytes_ = 0;
  uint64_t recorded_disk_size_ = 0;
  bool salvages_;
  bool has_damaged_batches_ = false;
  bool has_lost_records_ = false;
  bool lacks_redundancy_ = false;
  bool is_new_ = false;
  bool is_writable_ = false;
  Status status_;
  std::optional<BatchBuilder> open_batch_;
  std::optional<BatchSummary> summary_;  // Of the open batch, or else of the last one.
  Instant open_batch_deadline_ = Instant::max();
  std::deque<SealedBatch> sealed_batches_;
  LogPosition submitted_end_ = 0;
  Instant write_start_time_;
  bool is_writing_ = false;
  WaitQueue durable_end_changed_;
  WaitQueue failed_;
  Callback write_starter_{[this] { start_next_write(); }};
  DiskCallback write_completion_{[this](Status status) { finish_write(std::move(status)); }};
  LazyTimer summary_timer_{[this] { write_idle_summary(); }};
  TaskScope growth_;
};

}  // namespace caldera::wal
