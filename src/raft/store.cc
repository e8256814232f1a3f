#include "raft/store.h"

#include "base/log.h"
#include "raft/blob_io.h"
#include "raft/write_record.h"

namespace caldera::raft {
namespace {

constexpr GroupId kClusterGroup = 0;
constexpr size_t kBlobsPerGroup = 2;

// Presents entries as the pieces of a blob.
class EntrySource final : public Checkpoint {
 public:
  explicit EntrySource(std::span<const Entry> entries) : entries_(entries) {}

  std::optional<std::string> read_piece() override {
    constexpr size_t kPieceSize = 256 * kKiB;
    std::string piece;
    for (; !entries_.empty() && piece.size() < kPieceSize; entries_ = entries_.subspan(1)) {
      piece += to_string_view(entries_.front().get_encoded().get_bytes());
    }
    return piece.empty() ? std::nullopt : std::optional(std::move(piece));
  }

 private:
  std::span<const Entry> entries_;
};

GroupCapture capture_stored_group(const DurableState& state) {
  const uint64_t prefix_index = state.log.get_prefix_index();
  return {.hard_state = state.hard_state,
          .prefix = state.log.get_prefix(prefix_index),
          .entries = state.log.get_entries(prefix_index + 1)};
}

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

}  // namespace

Task<Result<std::unique_ptr<Store>>> Store::open(Disk& disk, Random& random, StoreOptions options,
                                                 std::function<Task<>()> wait_until_replicated) {
  const wal::LogOptions log_options{.owner = wal::Owner::kMetadataServer,
                                    .zone_size = options.log_zone_size,
                                    .growth_reserve = options.disk_growth_reserve};
  auto recovered =
      co_await recover(co_await wal::Log::open(disk, random, log_options), random, options);
  if (has_error(recovered, ErrorCode::kCorrupt) && wait_until_replicated) {
    log_error("raft_log_damaged: action=wait_for_other_replicas error={}", recovered.error());
    co_await wait_until_replicated();
    log_warning("raft_log_formatted: action=rejoin_as_empty");
    recovered = co_await recover(
        co_await wal::Log::format(disk, random, log_options, make_damage_checkpoint()), random,
        options);
  }
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Store> store, std::move(recovered));
  store->tasks_.spawn(store->report_durable_writes());
  store->tasks_.spawn(store->run_checkpoints());
  co_return store;
}

Task<Result<std::unique_ptr<Store>>> Store::recover(Result<std::unique_ptr<wal::Log>> log,
                                                    Random& random, StoreOptions options) {
  CO_ASSIGN_OR_RETURN(std::unique_ptr<wal::Log> opened_log, std::move(log));
  std::unique_ptr<Store> store(new Store(std::move(opened_log), random, options));
  CO_RETURN_IF_ERROR(co_await store->load_checkpoint());
  CO_ASSIGN_OR_RETURN(const wal::ReplayOutcome outcome,
                      co_await store->log_->replay([&](wal::LogPosition, ByteSpan record) {
                        return store->replay_record(record);
                      }));
  if (outcome == wal::ReplayOutcome::kDamaged) {
    co_return make_error(ErrorCode::kCorrupt, "durable records of the Raft log are lost");
  }
  co_return store;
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
  auto blob = checkpoint.blobs.begin();
  for (const proto::CheckpointHeader::Group& description : header.groups()) {
    GroupRecord& group = groups_[description.id()];
    group.state_blob = *blob++;
    group.state_index = description.prefix().index();
    group.stored.state = {description.hard_state(), Log(description.prefix())};
    CO_ASSIGN_OR_RETURN(group.stored.pieces,
                        co_await read_blob(log_->get_space(), group.state_blob));
    CO_ASSIGN_OR_RETURN(const auto pieces, co_await read_blob(log_->get_space(), *blob++));
    for (const std::string& piece : pieces) {
      CO_ASSIGN_OR_RETURN(std::vector<Entry> entries, Entry::parse_all(to_bytes(piece)));
      for (Entry& entry : entries) {
        group.stored.state.log.append(std::move(entry));
      }
    }
  }
  co_return Status();
}

Status Store::replay_record(ByteSpan record) {
  ASSIGN_OR_RETURN(const GroupWrite parsed, parse_write_record(record));
  return apply_write(parsed.write, groups_[parsed.group].stored.state);
}

std::vector<GroupId> Store::list_stored_groups() const {
  std::vector<GroupId> ids;
  for (const auto& [id, group] : groups_) {
    if (!group.stored.state.log.empty()) {
      ids.push_back(id);
    }
  }
  return ids;
}

void Store::append_write(GroupId id, const Write& write) {
  const std::string header = encode_write_header(id, write);
  boost::container::small_vector<ByteSpan, 8> parts{to_bytes(header)};
  for (const Entry& entry : write.entries) {
    parts.push_back(entry.get_encoded().get_bytes());
  }
  if (auto position = log_->append(std::span(parts.data(), parts.size())); !position) {
    fail(std::move(position).error());
    return;
  }
  pending_writes_.push_back({log_->get_end(), groups_.at(id).client});
  write_appended_.notify_all();
  if (log_->get_end() >= next_checkpoint_position_) {
    request_checkpoint();
  }
}

Task<> Store::report_durable_writes() {
  while (true) {
    while (pending_writes_.empty()) {
      co_await write_appended_.wait();
    }
    if (!co_await log_->wait_until_durable(pending_writes_.front().end)) {
      co_return;
    }
    pending_writes_.front().client->complete_write();
    pending_writes_.pop_front();
  }
}

// Replicas have nearly equal logs. Without the random factor they would all write their checkpoints
// at the same time, and every quorum would be slow.
void Store::schedule_checkpoint() {
  const wal::Checkpoint& checkpoint = log_->get_checkpoint();
  uint64_t checkpoint_size = 0;
  for (const wal::Blob& blob : checkpoint.blobs) {
    for (const wal::BlobPart& part : blob) {
      checkpoint_size += part.length;
    }
  }
  const uint64_t interval = std::max(options_.checkpoint_interval_bytes, 2 * checkpoint_size);
  next_checkpoint_position_ =
      checkpoint.replay_position + interval - random_.draw_below(interval / 4 + 1);
}

void Store::request_checkpoint() {
  is_checkpoint_requested_ = true;
  checkpoint_requested_.notify_all();
}

void Store::raise_format_version(FormatVersion version) {
  if (version <= requested_format_version_) {
    return;
  }
  if (Status status = check_format_supported(version, "a replicated command"); !status) {
    fail(std::move(status).error());
    return;
  }
  requested_format_version_ = version;
  request_checkpoint();
}

Task<> Store::run_checkpoints() {
  while (true) {
    while (!std::exchange(is_checkpoint_requested_, false)) {
      co_await checkpoint_requested_.wait();
    }
    if (Status status = co_await write_checkpoint(); !status) {
      fail(std::move(status).error());
      co_return;
    }
  }
}

Task<Status> Store::write_checkpoint() {
  next_checkpoint_position_ = UINT64_MAX;
  wal::Checkpoint checkpoint{.replay_position = log_->start_checkpoint()};
  std::map<GroupId, GroupCapture> captures;
  std::vector<StoreClient*> clients;
  for (const auto& [id, group] : groups_) {
    if (group.client == nullptr) {
      captures[id] = capture_stored_group(group.stored.state);
    } else {
      captures[id] = clients.emplace_back(group.client)->capture_group();
    }
  }

  proto::CheckpointHeader header;
  header.set_version(kFormatVersion);
  for (auto& [id, capture] : captures) {
    proto::CheckpointHeader::Group& description = *header.add_groups();
    description.set_id(id);
    *description.mutable_hard_state() = capture.hard_state;
    *description.mutable_prefix() = capture.prefix;
    GroupRecord& group = groups_.at(id);
    if (capture.prefix.index() != group.state_index) {
      CO_ASSIGN_OR_RETURN(group.state_blob, co_await write_blob(log_->get_space(), *capture.state));
      group.state_index = capture.prefix.index();
    }
    capture.state.reset();
    checkpoint.blobs.push_back(group.state_blob);
    EntrySource entries(capture.entries);
    CO_ASSIGN_OR_RETURN(wal::Blob entry_blob, co_await write_blob(log_->get_space(), entries));
    checkpoint.blobs.push_back(std::move(entry_blob));
  }
  checkpoint.header = header.SerializeAsString();
  checkpoint.format_version = requested_format_version_;
  CO_RETURN_IF_ERROR(co_await log_->commit_checkpoint(std::move(checkpoint)));

  schedule_checkpoint();
  for (StoreClient* client : clients) {
    client->complete_checkpoint();
  }
  co_return Status();
}

}  // namespace caldera::raft
