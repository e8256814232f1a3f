#include "raft/store.h"

#include "base/log.h"
#include "raft/blob_io.h"
#include "raft/write_record.h"

namespace caldera::raft {
namespace {

// Only a restart reads the disk. Rewriting all state from memory keeps damage from accumulating
// unnoticed until a power loss exposes it on several replicas at once.
constexpr Duration kMaxRewriteInterval = 24h;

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
          .commit_index = state.commit_index,
          .prefix = state.log.get_prefix(prefix_index),
          .entries = state.log.get_entries(prefix_index + 1)};
}

}  // namespace

std::vector<GroupId> Store::list_stored_groups() const {
  std::vector<GroupId> ids;
  for (const auto& [id, group] : groups_) {
    if (!group.stored.state.log.empty() || group.stored.state.hard_state.term() != 0) {
      ids.push_back(id);
    }
  }
  return ids;
}

void Store::attach_client(GroupId id, StoreClient& client) {
  groups_[id].client = &client;
  if (!damage_ && log_->needs_checkpoint()) {
    request_checkpoint();
  }
}

void Store::append_write(GroupId id, const Write& write) {
  if (damage_) {
    CALDERA_ASSERT(write.entries.empty());
    groups_.at(id).client->complete_write();
    return;
  }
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
  if (!report_durable_writes_.is_pending()) {
    log_->notify_when_durable(report_durable_writes_);
  }
  consecutive_write_count_ =
      std::exchange(last_writing_group_, id) == id ? consecutive_write_count_ + 1 : 1;
  if (log_->get_end() >= next_checkpoint_position_) {
    request_checkpoint();
  }
}

bool Store::is_only_active_group(GroupId id) const {
  constexpr uint64_t kMinWriteCount = 8;
  return id == last_writing_group_ && consecutive_write_count_ >= kMinWriteCount;
}

void Store::report_durable_writes() {
  while (!pending_writes_.empty() && pending_writes_.front().end <= log_->get_durable_end()) {
    pending_writes_.front().client->complete_write();
    pending_writes_.pop_front();
  }
  if (!pending_writes_.empty() && log_->get_status()) {
    log_->notify_when_durable(report_durable_writes_);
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

void Store::store_revocations(std::string revocations) {
  if (revocations != revocations_) {
    revocations_ = std::move(revocations);
    request_checkpoint();
  }
}

Task<> Store::run_checkpoints() {
  const auto draw_rewrite_time = [&] {
    return get_time() + random_.draw_duration(kMaxRewriteInterval / 2, kMaxRewriteInterval);
  };
  for (Instant rewrite_time = draw_rewrite_time();;) {
    while (!std::exchange(is_checkpoint_requested_, false) && get_time() < rewrite_time) {
      co_await checkpoint_requested_.wait_until(rewrite_time);
    }
    const bool rewrites_all_blobs = get_time() >= rewrite_time || log_->needs_checkpoint();
    if (rewrites_all_blobs) {
      rewrite_time = draw_rewrite_time();
    }
    if (Status status = co_await write_checkpoint(rewrites_all_blobs); !status) {
      fail(std::move(status).error());
      co_return;
    }
  }
}

Task<Status> Store::write_checkpoint(bool rewrites_all_blobs) {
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
  header.set_revocations(revocations_);
  for (auto& [id, capture] : captures) {
    proto::CheckpointHeader::Group& description = *header.add_groups();
    description.set_id(id);
    *description.mutable_hard_state() = capture.hard_state;
    *description.mutable_prefix() = capture.prefix;
    description.set_commit_index(capture.commit_index);
    GroupRecord& group = groups_.at(id);
    if (capture.prefix.index() != group.state_index || (rewrites_all_blobs && capture.state)) {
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
  if (std::exchange(durable_revocations_, header.revocations()) != header.revocations()) {
    log_info("raft_revocations_stored");
  }

  schedule_checkpoint();
  is_checkpoint_requested_ |= !rewrites_all_blobs && log_->needs_checkpoint();
  for (StoreClient* client : clients) {
    client->complete_checkpoint();
  }
  co_return Status();
}

}  // namespace caldera::raft
