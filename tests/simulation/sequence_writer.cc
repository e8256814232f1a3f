#include "simulation/sequence_writer.h"

#include "management/attachments.h"
#include "management/volumes.h"
#include "raft/methods.h"
#include "simulation/nbd_requests.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {
namespace {

constexpr const char* kVolumeName = "sequence";
constexpr uint32_t kBlockCount = 4;
constexpr CellRange kAllCells{0, kBlockCount* kCellsPerBlock};
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kReportTimeout = 100ms;

CellRange get_written_range(WriteId value) {
  const uint32_t begin = value % kBlockCount * kCellsPerBlock;
  return {begin, begin + kCellsPerBlock};
}

CellValues make_expected_content(WriteId last_value) {
  CellValues content(kAllCells.end, kZeros);
  for (WriteId value = 1; value <= last_value; ++value) {
    std::fill_n(content.begin() + get_written_range(value).begin, kCellsPerBlock, value);
  }
  return content;
}

}  // namespace

Task<Status> SequenceWriter::create_volume() {
  const management::Context context = context_.cluster.make_context();
  CO_RETURN_IF_ERROR(co_await create_volumes(context, {kVolumeName}, kAllCells.get_length()));
  CO_ASSIGN_OR_RETURN(const auto volume, co_await get_volume_info(context, kVolumeName));
  shard_ = volume.shard;
  co_return co_await attach_volume();
}

void SequenceWriter::start() {
  Cluster& cluster = context_.cluster;
  cluster.get_monitor().set_edit_observer([this, &cluster](const std::string& host) {
    EventQueue& events = cluster.get_simulator().get_events();
    events.schedule_at(events.get_time(),
                       [this, &cluster, host] { cluster.get_client().spawn(record_edit(host)); });
  });
  tasks_.spawn(write_until_stopped());
}

Task<Status> SequenceWriter::stop() {
  is_stopping_ = true;
  co_await tasks_.join();
  context_.cluster.get_monitor().set_edit_observer({});
  co_return Status();
}

Task<Status> SequenceWriter::delete_volume() {
  const management::Context context = context_.cluster.make_context();
  CO_RETURN_IF_ERROR(co_await detach_volumes(context, {kVolumeName}));
  co_return co_await delete_volumes(context, {kVolumeName});
}

Task<> SequenceWriter::write_until_stopped() {
  while (true) {
    Status status = co_await use_connection();
    if (status || (is_stopping_ && context_.cluster.get_ledger().has_lost_rows())) {
      co_return;
    }
    const bool has_lost_write = get_min_expected_value() < acknowledged_value_;
    if (has_error(status, ErrorCode::kIo) && (has_lost_write || has_lost_edit())) {
      // The lost changes had made the earlier blocks garbage.
      context_.report.increment_counter(has_lost_write ? "client.write_given_up"
                                                       : "client.edit_given_up");
      co_return;
    }
    const bool is_revoked =
        has_error(status, ErrorCode::kPermissionDenied) || has_error(status, ErrorCode::kNotFound);
    if (is_revoked && attached_recovery_count_ < context_.cluster.get_forced_quorums().size()) {
      status = co_await attach_volume();
    } else if (has_error(status, ErrorCode::kUnavailable) ||
               context_.is_explained_read_error(status) ||
               (has_error(status, ErrorCode::kNoSpace) && context_.options.may_run_out_of_space)) {
      status = {};
    }
    if (!context_.report.expect_success(status, kVolumeName)) {
      co_return;
    }
    co_await sleep_for(kRetryDelay);
  }
}

Task<Status> SequenceWriter::attach_volume() {
  Cluster& cluster = context_.cluster;
  while (!std::ranges::all_of(cluster.get_forced_quorums(), &ForcedQuorum::is_finished)) {
    co_await sleep_for(kRetryDelay);
  }
  attached_recovery_count_ = cluster.get_forced_quorums().size();
  const management::AttachOptions options{cluster.get_node(NodeRole::kGateway, 0).get_name(), true};
  CO_ASSIGN_OR_RETURN(const auto attachments,
                      co_await attach_volumes(cluster.make_context(), {kVolumeName}, options));
  CO_ASSIGN_OR_RETURN(uri_, nbd::parse_uri(attachments.front().uri));
  co_return Status();
}

// Succeeds once a read that started after stop() is correct.
Task<Status> SequenceWriter::use_connection() {
  CO_ASSIGN_OR_RETURN(const auto client, co_await connect_with_retries(context_.network, uri_));
  while (!is_stopping_) {
    CO_RETURN_IF_ERROR(co_await verify_content(*client));
    const CellRange range = get_written_range(acknowledged_value_ + 1);
    CO_RETURN_IF_ERROR(co_await client->call(nbd::Command::kWrite, range.get_offset(), kBlockSize,
                                             encode_cells(range, acknowledged_value_ + 1)));
    context_.report.record_event("sequence write ended: value={}", ++acknowledged_value_);
    co_await record_commit();
    co_await sleep_for(draw_log_uniform(context_.random, 20ms, 3s));
  }
  co_return co_await verify_content(*client);
}

Task<Status> SequenceWriter::verify_content(nbd::Client& client) {
  CO_ASSIGN_OR_RETURN(const Buffer data,
                      co_await client.call(nbd::Command::kRead, 0, kAllCells.get_length()));
  CO_ASSIGN_OR_RETURN(const CellValues content, decode_cells(kAllCells, data.get_bytes()));
  const WriteId value = std::ranges::max(content);
  const WriteId min_value = get_min_expected_value();
  if (content != make_expected_content(value) || value < min_value ||
      value > acknowledged_value_ + 1) {
    co_return make_error(ErrorCode::kCorrupt,
                         "the cells hold {}, expected the writes up to one in [{}, {}]",
                         fmt::join(content, ","), min_value, acknowledged_value_ + 1);
  }
  if (value < acknowledged_value_) {
    context_.report.increment_counter("client.write_given_up");
    acknowledged_value_ = value;
    commits_.erase(commits_.upper_bound(value), commits_.end());
  }
  verified_recovery_count_ = attached_recovery_count_;
  co_return Status();
}

Task<> SequenceWriter::record_commit() {
  if (const auto entry =
          co_await load_committed_entry(context_.cluster.get_monitor().get_last_commit_host())) {
    commits_[acknowledged_value_] = *entry;
  }
}

Task<> SequenceWriter::record_edit(std::string leader_host) {
  const size_t recovery_index = context_.cluster.get_forced_quorums().size();
  if (const auto entry = co_await load_committed_entry(std::move(leader_host))) {
    last_edits_[recovery_index] = *entry;
  }
}

// Returns nullopt unless `leader_host` answers, and still leads the shard.
Task<std::optional<SequenceWriter::LogEntryId>> SequenceWriter::load_committed_entry(
    std::string leader_host) {
  Cluster& cluster = context_.cluster;
  const auto host = co_await cluster.make_context().cluster.get_rpc().call(
      cluster.get_node(leader_host).process.get_address(), raft::kGetHostReport, {}, {},
      {.timeout = kReportTimeout});
  for (int index = 0; host && index < host->body.replicas_size(); ++index) {
    const raft::proto::ReplicaReport& replica = host->body.replicas(index);
    if (replica.group() == shard_.value && replica.leader_address() == host->body.address()) {
      co_return LogEntryId{replica.commit_index(), replica.last_term()};
    }
  }
  co_return std::nullopt;
}

// Whether any replica held `entry` before the forced quorum `recovery_index`.
bool SequenceWriter::was_entry_held(size_t recovery_index, LogEntryId entry) const {
  const management::ReplicaSurvey& survey =
      context_.cluster.get_forced_quorums()[recovery_index].survey;
  return std::ranges::any_of(std::views::keys(survey.hosts), [&](const std::string& address) {
    const raft::proto::ReplicaReport* replica = survey.find_replica(address, shard_.value);
    return replica != nullptr && management::holds_entry(*replica, entry.index, entry.term);
  });
}

// An edit after the last write frees its fragments too. Only a forced quorum may give it up, if no
// replica held it and the witnesses have shown that. An edit at an unknown position excuses
// nothing.
bool SequenceWriter::has_lost_edit() const {
  for (size_t index = verified_recovery_count_; index < attached_recovery_count_; ++index) {
    const auto replicas =
        context_.cluster.get_forced_quorums()[index].survey.find_newest_replicas();
    if (last_edits_.contains(index) && !was_entry_held(index, last_edits_.at(index)) &&
        replicas.contains(shard_.value) && replicas.at(shard_.value)->is_rolled_back()) {
      return true;
    }
  }
  return false;
}

// Only a forced quorum may give up a write, and only if no replica held it or a later one.
WriteId SequenceWriter::get_min_expected_value() const {
  WriteId min_value = acknowledged_value_;
  for (size_t index = verified_recovery_count_; index < attached_recovery_count_; ++index) {
    WriteId held_value = kZeros;
    for (const auto& [value, entry] : commits_) {
      if (was_entry_held(index, entry)) {
        held_value = value;
      }
    }
    min_value = std::min(min_value, held_value);
  }
  return min_value;
}

}  // namespace caldera::simulation
