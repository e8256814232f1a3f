#include "raft/hosted_group.h"

#include "base/duration_histogram.h"
#include "base/log.h"

namespace caldera::raft {
namespace {

// The limits for one loop iteration, so that a backlog does not stall the loop.
constexpr uint64_t kMaxApplyBytes = 128 * kKiB;
constexpr uint64_t kMaxApplyCount = 1024;

// The longest time for which a request waits because the leader awaits a whole quorum at once.
constexpr Duration kMaxWakeupDelay = 1ms;

// Proposals fail during a transfer, so one that times out is not repeated at once.
constexpr int kElectionTimeoutsPerRelocation = 4;

const StageHistogram kCommitStage("raft_commit");

}  // namespace

HostedGroup::HostedGroup(const HostContext& context, GroupId id, StateMachine& state_machine,
                         const std::vector<std::string>& initial_members, DurableState state,
                         std::vector<std::string> initial_pieces)
    : context_(context),
      id_(id),
      state_machine_(state_machine),
      replica_(context.options, context.address, initial_members, std::move(state), context.random,
               get_time()),
      applied_index_(replica_.get_state().log.get_prefix_index()),
      receiver_(state_machine),
      initial_pieces_(std::move(initial_pieces)),
      process_output_([this] { process_output(); }),
      apply_entries_([this] {
        apply_entries();
        process_output_.schedule_last();
      }),
      timer_([this] { process_output_.schedule_last(); }) {
  apply_entries_.set_background(true);
  replica_.set_disk_damaged(context_.store.get_damage().has_value());
  replica_.set_inactive(is_inactive(), get_time());
  context_.store.attach_client(id_, *this);
  context_.transport.attach_client(id_, *this);
  process_output_.schedule_last();
}

HostedGroup::~HostedGroup() {
  context_.transport.detach_client(id_);
  context_.store.stop();
}

bool HostedGroup::prepare_to_store(std::string_view command) {
  const FormatVersion version = state_machine_.get_command_version(command);
  context_.store.raise_format_version(version);
  return version <= context_.store.get_format_version();
}

// The leader sends a dropped message's entries again.
void HostedGroup::deliver_message(const Message& message) {
  const bool is_storable = std::ranges::all_of(message.entries, [this](const Entry& entry) {
    return entry.get_type() != EntryType::kCommand || prepare_to_store(entry.get_data());
  });
  if (!is_suspended_ && is_storable && admit_generation(message) && admit_history(message)) {
    const std::string& conflict = replica_.get_state().conflict;
    const bool was_halted = !conflict.empty();
    const bool was_empty = replica_.get_state().log.empty();
    replica_.receive_message(message, get_cached_time());
    if (!message.entries.empty()) {
      has_established_log_ |=
          was_empty && !replica_.get_state().log.empty() && message.header.is_provisional == 0;
    }
    if (!was_halted && !conflict.empty()) {
      log_error("raft_group_halted", {{"group", id_}, {"conflict", conflict}});
    }
    update_leadership();
    process_output_.schedule_last();
  }
}

void HostedGroup::report_unreachable(const std::string& address) {
  replica_.report_unreachable(address, get_time());
  process_output_.schedule_last();
}

void HostedGroup::complete_write() {
  ++durable_write_count_;
  replica_.complete_write(get_cached_time());
  process_output_.schedule_last();
}

void HostedGroup::process_output() {
  if (is_suspended_) {
    return;
  }
  const Instant now = get_time();
  if (now > leader_deadline_) {
    context_.transport.get_link_monitor().record_scheduling_delay(now - leader_deadline_);
  }
  const bool is_deferred = now < output_time_;
  const bool has_new_write = !is_deferred && send_output(now);
  const Instant deadline = std::min(schedule_application(has_new_write, now),
                                    is_deferred ? output_time_ : replica_.get_deadline());
  timer_.schedule_at(deadline);
  context_.store.raise_format_version(state_machine_.get_format_version());
  update_leadership();
  replica_.set_confirmed_index(state_machine_.get_confirmed_index());
  if (state_machine_.get_format_version() >= kFormatVersion5) {
    replica_.enable_term_ranges();
  }
  replica_.discard_entries(applied_index_, !transfer_targets_.empty(), now);
  leader_deadline_ = Instant::max();
  if (Leadership* const leadership = replica_.get_leadership()) {
    leader_deadline_ = deadline;
    start_checkpoint_transfers(*leadership, now);
    coalesce_acknowledgements(*leadership, now);
    leave_slow_node(*leadership, now);
    monitor_silent_members(*leadership, now);
  }
  output_processed_.notify_all();
}

bool HostedGroup::send_output(Instant now) {
  replica_.set_disk_damaged(context_.store.get_damage().has_value());
  if (replica_.get_state().hard_state.has_predecessor() &&
      (count_voters(get_configuration()) > 1 || !state_machine_.is_provisional())) {
    replica_.forget_predecessor();
  }
  replica_.set_inactive(is_inactive(), now);
  Output output = replica_.take_output(now);
  for (Message& message : output.messages) {
    message.header.generation = get_own_generation();
    message.header.is_provisional = is_provisional_formation();
    message.header.rollback_cause = get_rollback_cause();
    if (may_announce_generation(message.peer, now)) {
      context_.transport.send_message(id_, message);
    }
  }
  if (output.write) {
    ++started_write_count_;
    context_.store.append_write(id_, *output.write);
  }
  return output.write.has_value();
}

// A leader applies entries at once. A follower applies them in batches, and after its reply, so no
// commit waits for that. Returns when to call this again.
Instant HostedGroup::schedule_application(bool has_new_write, Instant now) {
  const uint64_t commit_index = replica_.get_state().commit_index;
  if (replica_.get_leadership() != nullptr) {
    apply_entries();
    return applied_index_ < commit_index ? now : Instant::max();
  }
  if (applied_index_ == commit_index || apply_entries_.is_pending()) {
    return Instant::max();
  }
  const Instant overdue_time = application_time_ + context_.options.lazy_replication_interval;
  if (now < (has_new_write ? overdue_time : application_time_)) {
    return overdue_time;
  }
  apply_entries_.schedule_last();
  return Instant::max();
}

void HostedGroup::apply_entries() {
  if (is_suspended_) {
    return;
  }
  const ReplicaState& state = replica_.get_state();
  CALDERA_ASSERT(state.log.get_prefix_index() <= applied_index_ &&
                 applied_index_ <= state.commit_index);
  const uint64_t last_index = std::min(state.commit_index, applied_index_ + kMaxApplyCount);
  for (uint64_t byte_count = 0; applied_index_ < last_index && byte_count < kMaxApplyBytes;) {
    const Entry& entry = state.log.get_entry(++applied_index_);
    byte_count += entry.get_data().size();
    if (entry.get_type() == EntryType::kCommand) {
      last_command_term_ = entry.get_term();
      std::string result = state_machine_.apply(applied_index_, entry.get_data());
      if (!proposals_.empty() && proposals_.front().index == applied_index_) {
        CALDERA_ASSERT(entry.get_term() == announced_leader_term_);
        kCommitStage.add(get_cached_time() - proposals_.front().start_time);
        finish_proposal(std::move(result));
      }
    }
  }
  if (applied_index_ == state.commit_index) {
    application_time_ = get_cached_time() + context_.options.lazy_replication_interval;
  }
}

void HostedGroup::finish_proposal(Result<std::string> result) {
  proposals_.front().handler(std::move(result));
  proposals_.pop_front();
}

// The commit needs all of these events, so one wakeup for them costs it no time. It would delay the
// other groups of this process.
void HostedGroup::coalesce_acknowledgements(const Leadership& leadership, Instant now) const {
  if (const unsigned count = leadership.count_awaited_acknowledgements(now);
      count > 1 && context_.store.is_only_active_group(id_)) {
    Scheduler::get_current().coalesce_next_wakeup({count, kMaxWakeupDelay});
  }
}

void HostedGroup::leave_slow_node(Leadership& leadership, Instant now) {
  const LinkMonitor& links = context_.transport.get_link_monitor();
  if (!links.is_slow() || now < relocation_time_ || !is_leader()) {
    return;
  }
  // Each group starts at another follower, so that no node gets all of them.
  const std::vector<FollowerProgress>& followers = leadership.get_followers();
  for (size_t index = 0; index < followers.size(); ++index) {
    const std::string& target =
        followers[(id_ + get_term() + index) % followers.size()].member.address();
    if (!links.is_slow(target) && leadership.start_transfer(target, now)) {
      relocation_time_ = now + kElectionTimeoutsPerRelocation * context_.options.election_timeout;
      process_output_.schedule_last();
      return;
    }
  }
}

// Runs after each message, before another leader can overwrite the entry of a waiting proposal.
void HostedGroup::update_leadership() {
  const uint64_t leader_term = is_leader() ? get_term() : 0;
  if (replica_.get_leadership() == nullptr) {
    transfers_.cancel_all();
    silence_probes_.cancel_all();
    transfer_targets_.clear();
  }
  if (std::exchange(announced_leader_term_, leader_term) == leader_term) {
    return;
  }
  log_info("raft_leadership_changed",
           {{"group", id_}, {"term", get_term()}, {"is_leader", is_leader()}});
  while (!proposals_.empty()) {
    finish_proposal(std::unexpected(make_unknown_outcome_error()));
  }
  leadership_changed_.notify_all();
  output_processed_.notify_all();
}

void HostedGroup::start_checkpoint_transfers(const Leadership& leadership, Instant now) {
  const ReplicaState& state = replica_.get_state();
  for (const FollowerProgress& follower : leadership.get_followers()) {
    if (follower.needs_checkpoint(state.log) && follower.is_reachable(state, now) &&
        transfer_targets_.insert(follower.member.address()).second) {
      transfers_.spawn(transfer_checkpoint(follower.member.address()));
    }
  }
}

Task<> HostedGroup::transfer_checkpoint(std::string address) {
  log_info("raft_checkpoint_sending",
           {{"group", id_}, {"follower", address}, {"index", applied_index_}});
  proto::CheckpointPiece identity;
  identity.set_group(id_);
  identity.set_term(get_term());
  identity.set_transfer_id(context_.random());
  const Status status = co_await send_checkpoint(
      context_.transport, address, std::move(identity), state_machine_.capture_checkpoint(),
      replica_.get_state().log.get_prefix(applied_index_));
  if (!status) {
    log_warning("raft_checkpoint_not_sent",
                {{"group", id_}, {"follower", address}, {"error", status.error()}});
  }
  // The follower reports its new position in response to a heartbeat.
  co_await sleep_for(context_.options.election_timeout);
  transfer_targets_.erase(address);
}

Task<Status> HostedGroup::receive_checkpoint_piece(proto::CheckpointPiece piece) {
  if (piece.term() != get_term() || is_installing()) {
    co_return make_error(ErrorCode::kConflict,
                         "group {} refuses a checkpoint: sender_term={} term={} is_installing={}",
                         id_, piece.term(), get_term(), is_installing());
  }
  CO_ASSIGN_OR_RETURN(received_checkpoint_, receiver_.add_piece(piece));
  if (!received_checkpoint_) {
    co_return Status();
  }
  installation_ = {};
  context_.store.request_checkpoint();
  co_return co_await installation_.wait();
}

void HostedGroup::install_checkpoint(ReceivedCheckpoint checkpoint) {
  if (!replica_.install_checkpoint(checkpoint.term, checkpoint.prefix)) {
    installation_.set_value({});
    process_output_.schedule_last();
    return;
  }
  is_suspended_ = true;
  applied_index_ = checkpoint.prefix.index();
  if (Status status = checkpoint.restorer->finish(); !status) {
    context_.store.fail(std::move(status).error());
  }
  context_.store.raise_format_version(state_machine_.get_format_version());
}

GroupCapture HostedGroup::capture_group() {
  if (generation_start_) {
    install_generation(*std::exchange(generation_start_, std::nullopt));
  } else if (received_checkpoint_) {
    install_checkpoint(*std::exchange(received_checkpoint_, std::nullopt));
  } else {
    discard_requested_state();
  }
  removal_proof_.reset();
  const ReplicaState& state = replica_.get_state();
  return {.hard_state = state.hard_state,
          .commit_index = state.commit_index,
          .prefix = state.log.get_prefix(applied_index_),
          .entries = state.log.get_entries(applied_index_ + 1),
          .state = state_machine_.capture_checkpoint()};
}

void HostedGroup::complete_checkpoint() {
  if (std::exchange(is_suspended_, false)) {
    log_info("raft_checkpoint_installed", {{"group", id_}, {"index", applied_index_}});
    installation_.set_value({});
  }
  process_output_.schedule_last();
}

}  // namespace caldera::raft
