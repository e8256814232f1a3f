// Loads the groups from the disk, and repairs a damaged one.
#include "base/log.h"
#include "raft/blob_io.h"
#include "raft/store.h"
#include "raft/write_record.h"

namespace caldera::raft {
namespace {

constexpr GroupId kClusterGroup = 0;
constexpr size_t kBlobsPerGroup = 2;

// Returns the checkpoint that replaces a damaged log. Its `was_damaged` keeps the cluster group
// from forming again, and the cluster group records which shards have formed.
wal::Checkpoint make_damage_checkpoint() {
  proto::CheckpointHeader header;
  header.set_version(kFormatVersion);
  proto::CheckpointHeader::Group& description = *header.add_groups();
  description.set_id(kClusterGroup);
  description.mutable_hard_state()->set_was_damaged(true);
  return {.header = header.SerializeAsString(), .blobs = std::vector<wal::Blob>(kBlobsPerGroup)};
}

// A leader proposes commands only after the first entry of its term has committed. Release 0.1.0
// stored no commit index, so this lower bound is what keeps another history from replacing `log`.
uint64_t infer_commit_index(const Log& log) {
  uint64_t index = log.get_last_index();
  while (index > log.get_prefix_index() && log.get_entry(index).get_type() != EntryType::kCommand) {
    --index;
  }
  while (index > log.get_prefix_index() && log.get_term(index - 1) == log.get_term(index)) {
    --index;
  }
  return index;
}

}  // namespace

Task<Result<std::unique_ptr<Store>>> Store::open(Disk& disk, Random& random, StoreOptions options,
                                                 std::function<Task<>()> wait_until_replicated) {
  std::unique_ptr<Store> store(new Store(disk, random, options));
  auto log = co_await wal::Log::open(disk, random, store->make_log_options());
  if (has_error(log, ErrorCode::kCorrupt)) {
    store->damage_ = log.error();
  } else {
    CO_ASSIGN_OR_RETURN(store->log_, std::move(log));
    store->requested_format_version_ = store->get_format_version();
    CO_RETURN_IF_ERROR(co_await store->recover_groups());
  }
  if (store->damage_) {
    if (!wait_until_replicated) {
      co_return std::unexpected(*store->damage_);
    }
    store->get_stored_group(kClusterGroup).state.hard_state.set_was_damaged(true);
  }
  store->tasks_.spawn(store->run_store(std::move(wait_until_replicated)));
  co_return store;
}

wal::LogOptions Store::make_log_options() const {
  return {.owner = wal::Owner::kMetadataServer,
          .zone_size = options_.log_zone_size,
          .growth_reserve = options_.disk_growth_reserve};
}

Task<Status> Store::recover_groups() {
  CO_RETURN_IF_ERROR(co_await load_checkpoint());
  const Result<wal::ReplayOutcome> outcome = co_await log_->replay(
      [this](wal::LogPosition, ByteSpan record) { return replay_record(record); });
  if (has_error(outcome, ErrorCode::kCorrupt)) {
    damage_ = outcome.error();
    for (auto& [id, group] : groups_) {
      group = {.stored = {.state = {.hard_state = group.stored.state.hard_state}}};
    }
    log_.reset();
    co_return Status();
  }
  CO_RETURN_IF_ERROR(outcome);
  for (auto& [id, group] : groups_) {
    DurableState& state = group.stored.state;
    state.commit_index = std::max(state.commit_index, infer_commit_index(state.log));
  }
  if (*outcome == wal::ReplayOutcome::kDamaged) {
    damage_ = Error{ErrorCode::kCorrupt, "durable records of the Raft log are lost"};
  }
  co_return Status();
}

Task<Status> Store::load_checkpoint() {
  const wal::Checkpoint& checkpoint = log_->get_checkpoint();
  schedule_checkpoint();
  if (checkpoint.header.empty()) {
    co_return Status();
  }
  proto::CheckpointHeader header;
  const bool is_parsed = header.ParseFromString(checkpoint.header);
  CO_RETURN_IF_ERROR(is_parsed ? check_format_version(header.version()) : Status());
  if (!is_parsed || checkpoint.blobs.size() != kBlobsPerGroup * header.groups_size()) {
    co_return make_error(ErrorCode::kCorrupt, "the Raft checkpoint is malformed: blob_count={}",
                         checkpoint.blobs.size());
  }
  durable_revocations_ = revocations_ = header.revocations();
  auto blobs = checkpoint.blobs.begin();
  for (const proto::CheckpointHeader::Group& description : header.groups()) {
    GroupRecord& group = groups_[description.id()];
    const Status status = co_await load_group(group, description.prefix(), blobs[0], blobs[1]);
    if (has_error(status, ErrorCode::kCorrupt)) {
      damage_ = status.error();
      group = {.is_checkpoint_lost = true};
    } else {
      CO_RETURN_IF_ERROR(status);
      group.stored.state.commit_index = description.commit_index();
    }
    group.stored.state.hard_state = description.hard_state();
    blobs += kBlobsPerGroup;
  }
  co_return Status();
}

Task<Status> Store::load_group(GroupRecord& group, const proto::LogPrefix& prefix,
                               const wal::Blob& state_blob, const wal::Blob& entry_blob) {
  group.state_blob = state_blob;
  group.state_index = prefix.index();
  group.stored.state.log = Log(prefix);
  CO_ASSIGN_OR_RETURN(group.stored.pieces, co_await read_blob(log_->get_space(), state_blob));
  CO_ASSIGN_OR_RETURN(const auto pieces, co_await read_blob(log_->get_space(), entry_blob));
  for (const std::string& piece : pieces) {
    CO_ASSIGN_OR_RETURN(std::vector<Entry> entries, Entry::parse_all(to_bytes(piece)));
    for (Entry& entry : entries) {
      group.stored.state.log.append(std::move(entry));
    }
  }
  co_return Status();
}

Status Store::replay_record(ByteSpan record) {
  ASSIGN_OR_RETURN(const GroupWrite parsed, parse_write_record(record));
  GroupRecord& group = groups_[parsed.group];
  if (group.is_checkpoint_lost) {
    group.stored.state.hard_state = parsed.write.hard_state;
    return {};
  }
  return apply_write(parsed.write, group.stored.state);
}

Task<> Store::run_store(std::function<Task<>()> wait_until_replicated) {
  if (damage_) {
    log_error("raft_log_damaged", {{"action", "wait_for_other_replicas"}, {"error", *damage_}});
    co_await wait_until_replicated();
    if (Status status = co_await repair_disk(); !status) {
      failure_.set_value(std::move(status).error());
      co_return;
    }
  }
  tasks_.spawn(run_checkpoints());
  failure_.set_value(co_await log_->wait_for_failure());
}

// Stores what was readable. The replicas then catch up like those of an old disk.
Task<Status> Store::repair_disk() {
  log_warning("raft_log_repairing", {{"needs_format", log_ == nullptr}});
  if (!log_) {
    CO_ASSIGN_OR_RETURN(log_, co_await wal::Log::format(disk_, random_, make_log_options(),
                                                        make_damage_checkpoint()));
    CO_RETURN_IF_ERROR(co_await log_->replay([](wal::LogPosition, ByteSpan) { return Status(); }));
  }
  CO_RETURN_IF_ERROR(co_await write_checkpoint(log_->needs_checkpoint()));
  damage_.reset();
  co_return Status();
}

}  // namespace caldera::raft
