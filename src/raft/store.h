#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "raft/group.h"
#include "raft/replica.h"
#include "raft/state_machine.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "wal/log.h"

namespace caldera::raft {

// What a restart has found of one group.
struct StoredGroup {
  DurableState state;
  std::vector<std::string> pieces;  // Of the state machine at the log's prefix index.
};

// One group's part of a checkpoint.
struct GroupCapture {
  proto::HardState hard_state;
  uint64_t commit_index = 0;
  proto::LogPrefix prefix;
  std::vector<Entry> entries;         // After `prefix`.
  std::unique_ptr<Checkpoint> state;  // At `prefix`. Null for a group that is not open.
};

// An open group, as the Store sees it.
class StoreClient {
 public:
  virtual ~StoreClient() = default;

  // The oldest outstanding Write is durable.
  virtual void complete_write() = 0;

  // No earlier GroupCapture exists when this is called.
  virtual GroupCapture capture_group() = 0;

  // The last GroupCapture is durable.
  virtual void complete_checkpoint() = 0;
};

// The durable state of all groups of a Host: one checkpoint, and one log of the Writes after it.
// Each checkpoint covers every group, so an idle group pins no part of the log. Opening and
// repair are in store_recovery.cc.
class Store {
 public:
  // Formats `disk` if it is blank. For a damaged one, see HostOptions::wait_until_replicated.
  static Task<Result<std::unique_ptr<Store>>> open(Disk& disk, Random& random, StoreOptions options,
                                                   std::function<Task<>()> wait_until_replicated);

  // While it has a value, the disk is read-only, and the groups hold what could be read from it.
  const std::optional<Error>& get_damage() const { return damage_; }

  std::vector<GroupId> list_stored_groups() const;

  // The state of a group that has no client yet. The caller empties it when it attaches one.
  StoredGroup& get_stored_group(GroupId id) { return groups_[id].stored; }

  // Makes `client` the owner of group `id` until stop().
  void attach_client(GroupId id, StoreClient& client);

  // Adds `write` to the group commit of this loop iteration. A damaged disk drops it instead, which
  // is safe for a term and a vote: the replica then behaves like one with an old disk.
  void append_write(GroupId id, const Write& write);

  // Whether the last few Writes were all those of group `id`.
  bool is_only_active_group(GroupId id) const;

  // Starts a checkpoint as soon as none is running.
  void request_checkpoint();

  FormatVersion get_format_version() const {
    return log_ ? log_->get_format_version() : kFormatVersion1;
  }

  // Starts a checkpoint that raises the disk to `version`, unless one has. Fails the store if this
  // release does not support `version`.
  void raise_format_version(FormatVersion version);

  // Starts a checkpoint that holds `revocations`, unless they are unchanged.
  void store_revocations(std::string revocations);
  const std::string& get_revocations() const { return durable_revocations_; }

  // Ends all activity, so that clients can be destroyed.
  void stop() {
    tasks_.cancel_all();
    report_durable_writes_.cancel();
  }

  void fail(Error error) {
    damage_ ? failure_.set_value(std::move(error)) : log_->fail_log(std::move(error));
  }
  Task<Error> wait_for_failure() { return failure_.wait(); }

 private:
  struct GroupRecord {
    StoredGroup stored;  // Until `client` is set.
    StoreClient* client = nullptr;
    wal::Blob state_blob;
    uint64_t state_index = 0;  // The prefix index of `state_blob`.
    bool is_checkpoint_lost = false;
  };

  struct PendingWrite {
    wal::LogPosition end;
    StoreClient* client;
  };

  Store(Disk& disk, Random& random, const StoreOptions& options)
      : disk_(disk), random_(random), options_(options) {}

  wal::LogOptions make_log_options() const;
  Task<Status> recover_groups();
  Task<Status> load_checkpoint();
  Task<Status> load_group(GroupRecord& group, const proto::LogPrefix& prefix,
                          const wal::Blob& state_blob, const wal::Blob& entry_blob);
  Task<Status> repair_disk();
  Task<> run_store(std::function<Task<>()> wait_until_replicated);
  Status replay_record(ByteSpan record);
  void report_durable_writes();
  void schedule_checkpoint();
  Task<> run_checkpoints();
  Task<Status> write_checkpoint(bool rewrites_all_blobs);

  Disk& disk_;
  Random& random_;
  StoreOptions options_;
  std::unique_ptr<wal::Log> log_;  // Null while the disk is so damaged that it must be formatted.
  std::optional<Error> damage_;
  Future<Error> failure_;
  std::map<GroupId, GroupRecord> groups_;
  std::deque<PendingWrite> pending_writes_;
  GroupId last_writing_group_ = 0;
  uint64_t consecutive_write_count_ = 0;  // Of that group.
  wal::LogPosition next_checkpoint_position_ = 0;
  bool is_checkpoint_requested_ = false;
  FormatVersion requested_format_version_ = kFormatVersion1;
  std::string revocations_;
  std::string durable_revocations_;
  Callback report_durable_writes_{[this] { report_durable_writes(); }};
  WaitQueue checkpoint_requested_;
  TaskScope tasks_;
};

}  // namespace caldera::raft
