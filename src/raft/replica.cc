#include "raft/replica.h"

#include <iterator>

#include "raft/state_machine.h"

namespace caldera::raft {
namespace {

// A follower that is catching up needs every entry since its checkpoint was captured.
constexpr uint64_t kCatchUpRetentionFactor = 8;

// While the disk is stalled, further replies are dropped.
constexpr size_t kMaxMessagesPerWrite = 4096;

// After this long without a write, a higher commit index gets a record of its own.
constexpr Duration kIdleCommitIndexDelay = 100ms;

uint64_t draw_identifier(Random& random) {
  uint64_t identifier = 0;
  while (identifier == 0) {
    random.generate_secret(std::as_writable_bytes(std::span(&identifier, 1)));
  }
  return identifier;
}

void move_messages(std::vector<Message>& source, std::vector<Message>& destination) {
  std::ranges::move(source, std::back_inserter(destination));
  source.clear();
}

}  // namespace

Replica::Replica(const ReplicaOptions& options, std::string address,
                 const std::vector<std::string>& initial_members, DurableState durable_state,
                 Random& random, Instant now)
    : state_{.options = options,
             .address = std::move(address),
             .boot_nonce = draw_identifier(random),
             .hard_state = std::move(durable_state.hard_state),
             .log = std::move(durable_state.log)},
      random_(random),
      election_timer_(state_.options, random, now),
      written_index_(state_.log.get_last_index()) {
  state_.commit_index = std::max(state_.log.get_prefix_index(), durable_state.commit_index);
  written_commit_index_ = state_.commit_index;
  CALDERA_ASSERT(state_.commit_index <= state_.log.get_last_index());
  if (state_.hard_state.replica_id() == 0) {
    state_.hard_state.set_replica_id(draw_identifier(random));
    needs_write_ = true;
  }
  set_initial_members(initial_members);
}

void Replica::set_initial_members(const std::vector<std::string>& addresses) {
  initial_configuration_.Clear();
  for (const std::string& address : addresses) {
    *initial_configuration_.add_members() = make_member(address, 0, proto::ROLE_VOTER);
  }
}

void Replica::set_inactive(bool is_inactive, Instant now) {
  is_inactive_ = is_inactive;
  if (is_inactive && (leadership_ || phase_ != Phase::kNone)) {
    become_follower(now);
  }
}

void Replica::reserve_generation(uint32_t generation) {
  state_.hard_state.set_reserved_generation(generation);
  needs_write_ = true;
}

void Replica::raise_min_target_version(uint64_t version) {
  if (version > state_.hard_state.min_target_version()) {
    state_.hard_state.set_min_target_version(version);
    needs_write_ = true;
  }
}

void Replica::forget_predecessor() {
  state_.hard_state.clear_predecessor();
  needs_write_ = true;
}

void Replica::clear_position_limit() {
  state_.hard_state.mutable_predecessor()->clear_position_limit();
  needs_write_ = true;
}

void Replica::receive_message(const Message& message, Instant now) {
  if (message.header.rollback_cause != kNoRollback && state_.is_recovering) {
    return;  // This disk may be the current one, which the sender would overwrite.
  }
  if (message.has_body<Conflict>()) {
    if (state_.conflict.empty() && !message.entries.empty()) {
      halt_replica(std::string(message.entries.front().get_data()), message.peer, now);
    }
    return;
  }
  if (!state_.conflict.empty()) {
    send_conflict(message.peer);
    return;
  }
  if (message.header.term < state_.hard_state.term()) {
    if (message.has_body<AppendRequest, VoteRequest>()) {
      deferred_messages_.push_back(state_.make_message(message.peer, StaleTerm()));
      deferred_messages_.back().forwarder = message.forwarder;
    }
    return;
  }
  if (message.header.term > state_.hard_state.term()) {
    set_term(message.header.term);
    become_follower(now);
  }
  if (std::string conflict = find_conflict(message); !conflict.empty()) {
    halt_replica(std::move(conflict), message.peer, now);
  } else if (message.has_body<AppendRequest>() && !leadership_ && !state_.is_disk_damaged) {
    handle_append(message, now);
  } else if (message.has_body<AppendResponse>() && leadership_) {
    leadership_->handle_response(message, now);
  } else if (message.has_body<VoteRequest>()) {
    handle_vote_request(message, now);
  } else if (message.has_body<VoteResponse>()) {
    handle_vote_response(message, now);
  } else if (message.has_body<TimeoutNow>() && !leadership_) {
    start_round(Phase::kVote, now);
  }
}

void Replica::set_term(uint64_t term) {
  CALDERA_ASSERT(term > state_.hard_state.term());
  const bool has_entry = state_.log.get_last_term() == state_.hard_state.term();
  empty_term_count_ = has_entry ? 1 : empty_term_count_ + 1;
  state_.hard_state.set_term(term);
  state_.hard_state.clear_voted_for();
  needs_write_ = true;
}

void Replica::become_follower(Instant now) {
  if (leadership_) {
    leadership_.reset();
    election_timer_.restart(now);
  }
  phase_ = Phase::kNone;
  leader_address_.clear();
}

void Replica::handle_append(const Message& message, Instant now) {
  phase_ = Phase::kNone;
  election_.reset();
  leader_address_ = message.peer;
  state_.rollback_cause = message.header.rollback_cause;
  const auto& request = std::get<AppendRequest>(message.body);
  state_.is_idle = request.is_idle;
  election_timer_.record_leader_contact(message.link, state_.get_idle_extension(), now);

  const bool is_accepted = request.previous_index <= state_.commit_index ||
                           state_.log.has_entry(request.previous_index, request.previous_term);
  const uint64_t match_index = is_accepted ? store_entries(request.previous_index, message.entries)
                                           : get_match_hint(request.previous_index);
  if (is_accepted) {
    state_.commit_index =
        std::max(state_.commit_index, std::min(request.commit_index, match_index));
    replicated_index_ = request.replicated_index;
    if (request.is_admitted && request.follower_nonce == state_.boot_nonce) {
      finish_recovery();
    }
  }
  AppendResponse response{.is_accepted = is_accepted,
                          .match_index = match_index,
                          .previous_index = request.previous_index,
                          .read_round = request.read_round,
                          .follower_nonce = request.follower_nonce};
  if (message.entries.empty() || request.follower_nonce != state_.boot_nonce) {
    response.commit_index = state_.commit_index;
    response.commit_term = state_.log.get_term(state_.commit_index);
  }
  deferred_messages_.push_back(state_.make_message(message.peer, response));
  confirm_read_round(message, now);
}

// A read round needs no disk write, so it gets its own response if that of `message` waits for one.
// The leader ignores a rejection at index 0, apart from its round. It knows the boot nonce only
// from a response in its term, which is therefore durable.
void Replica::confirm_read_round(const Message& message, Instant now) {
  const auto& request = std::get<AppendRequest>(message.body);
  const bool is_new_round = std::exchange(read_round_, request.read_round) != request.read_round;
  // A follower with a hung disk must fall silent.
  const bool awaits_recent_write =
      pending_writes_.empty()
          ? written_index_ < state_.log.get_last_index()
          : now - pending_writes_.front().start_time < state_.options.heartbeat_interval;
  if (is_new_round && awaits_recent_write && request.follower_nonce == state_.boot_nonce) {
    ready_messages_.push_back(state_.make_message(
        message.peer, AppendResponse{.read_round = request.read_round,
                                     .follower_nonce = request.follower_nonce}));
  }
}

// Returns the highest index that is known to match the leader's log. Committed entries do, or else
// find_conflict() halts this replica or the leader.
uint64_t Replica::store_entries(uint64_t previous_index, const std::vector<Entry>& entries) {
  uint64_t index = previous_index;
  for (const Entry& entry : entries) {
    ++index;
    if (index > state_.commit_index && !state_.log.has_entry(index, entry.get_term())) {
      state_.log.truncate_after(index - 1);
      CALDERA_ASSERT(entry.get_term() >= state_.log.get_last_term() &&
                     entry.get_term() <= state_.hard_state.term());
      state_.log.append(entry);
      written_index_ = std::min(written_index_, index - 1);
    }
  }
  return std::max(index, state_.commit_index);
}

// Skips the whole conflicting term, so that the leader needs one probe for each term.
uint64_t Replica::get_match_hint(uint64_t previous_index) const {
  const Log& log = state_.log;
  if (previous_index > log.get_last_index()) {
    return log.get_last_index();
  }
  uint64_t index = previous_index;
  while (index > state_.commit_index && log.get_term(index) == log.get_term(previous_index)) {
    --index;
  }
  return index;
}

void Replica::finish_recovery() {
  if (std::exchange(state_.is_recovering, false)) {
    recovery_index_ = state_.commit_index;
  }
}

bool Replica::install_checkpoint(uint64_t term, const proto::LogPrefix& prefix) {
  if (term != state_.hard_state.term() || leadership_ || prefix.index() <= state_.commit_index ||
      !state_.conflict.empty()) {
    return false;
  }
  state_.commit_index = prefix.index();
  if (state_.log.has_entry(prefix.index(), prefix.term())) {
    return false;  // Later entries may have been acknowledged, so the log must stay.
  }
  state_.log = Log(prefix);
  written_index_ = prefix.index();
  forget_predecessor();
  return true;
}

void Replica::discard_state(uint64_t removal_version) {
  CALDERA_ASSERT(!leadership_ && state_.conflict.empty());
  state_.boot_nonce = draw_identifier(random_);
  state_.hard_state.set_replica_id(draw_identifier(random_));
  state_.hard_state.set_was_damaged(true);
  state_.hard_state.set_was_discarded(true);
  state_.hard_state.clear_predecessor();
  state_.hard_state.clear_min_target_version();
  state_.hard_state.set_removal_version(removal_version);
  state_.log = Log();
  state_.commit_index = written_index_ = replicated_index_ = 0;
  state_.is_recovering = true;
  state_.rollback_cause = kNoRollback;
  leader_address_.clear();
  phase_ = Phase::kNone;
  election_.reset();
}

void Replica::abandon_history(bool may_form_group) {
  accept_new_generation();
  discard_state(0);
  state_.hard_state.set_was_damaged(!may_form_group);
  state_.hard_state.clear_term();
  state_.hard_state.clear_voted_for();
  // These would be sent as messages of the next history.
  deferred_messages_.clear();
  ready_messages_.clear();
  for (PendingWrite& write : pending_writes_) {
    write.messages.clear();
  }
}

void Replica::start_generation(uint64_t first_index, proto::Predecessor predecessor, Instant now) {
  become_follower(now);
  if (empty_term_count_ > 1) {
    election_timer_.restart(now);  // Ends the backoff of the earlier generation's elections.
  }
  abandon_history(false);
  state_.hard_state.clear_was_discarded();
  *state_.hard_state.mutable_predecessor() = std::move(predecessor);
  set_term(first_index);
  proto::LogPrefix prefix;
  prefix.set_index(first_index);
  prefix.set_term(first_index);
  prefix.mutable_configuration()->set_target_version(first_index);
  *prefix.mutable_configuration()->add_members() =
      make_member(state_.address, state_.hard_state.replica_id(), proto::ROLE_VOTER);
  state_.log = Log(prefix);
  state_.commit_index = written_index_ = first_index;
}

void Replica::discard_entries(uint64_t applied_index, bool is_sending_checkpoint, Instant now) {
  Log& log = state_.log;
  uint64_t retained_bytes_limit = state_.options.max_retained_bytes;
  if (leadership_) {
    replicated_index_ = leadership_->get_replicated_index();
    if (is_sending_checkpoint ||
        std::ranges::any_of(leadership_->get_followers(), [&](const FollowerProgress& follower) {
          return follower.match_index <= log.get_prefix_index() + 1 &&
                 follower.is_reachable(state_, now);
        })) {
      retained_bytes_limit *= kCatchUpRetentionFactor;
    }
  }
  const uint64_t last_index = std::min(applied_index, written_index_);
  while (log.get_prefix_index() < last_index &&
         (log.get_prefix_index() < replicated_index_ ||
          log.get_bytes_after(0) - log.get_bytes_after(last_index) > retained_bytes_limit)) {
    log.discard_first_entry();
  }
}

void Replica::complete_write(Instant now) {
  CALDERA_ASSERT(!pending_writes_.empty());
  PendingWrite write = std::move(pending_writes_.front());
  pending_writes_.pop_front();
  pending_write_bytes_ -= write.byte_count;
  if (leadership_ && write.term == state_.hard_state.term()) {
    CALDERA_ASSERT(write.last_index <= state_.log.get_last_index());
    leadership_->set_durable_index(write.last_index, now);
  }
  election_timer_.extend_round(now);
  for (Message& message : write.messages) {
    if (message.peer == state_.address) {
      receive_message(message, now);  // A candidate's own vote.
    } else {
      ready_messages_.push_back(std::move(message));
    }
  }
}

// Only the stored commit index keeps a forked history from replacing entries after a restart. An
// idle group has no further entry whose record would store it.
std::optional<Write> Replica::take_write(Instant now) {
  const uint64_t last_index = state_.log.get_last_index();
  needs_write_ |=
      written_commit_index_ < state_.commit_index && now - write_time_ >= kIdleCommitIndexDelay;
  if (!std::exchange(needs_write_, false) && written_index_ == last_index) {
    return std::nullopt;
  }
  written_commit_index_ = state_.commit_index;
  write_time_ = now;
  const uint64_t first_index = std::exchange(written_index_, last_index) + 1;
  pending_writes_.push_back({.term = state_.hard_state.term(),
                             .first_index = first_index,
                             .last_index = last_index,
                             .byte_count = state_.log.get_bytes_after(first_index - 1),
                             .start_time = now});
  pending_write_bytes_ += pending_writes_.back().byte_count;
  return Write{state_.hard_state, first_index, state_.log.get_entries(first_index),
               state_.commit_index};
}

// Followers can commit without the leader's disk, so nothing else bounds its write queue, or shows
// that the group has one working voter less.
bool Replica::is_disk_stalled(Instant now) const {
  constexpr Duration kMaxWriteDuration = 10s;
  const bool is_behind = !pending_writes_.empty() &&
                         pending_writes_.front().first_index <= state_.commit_index &&
                         now - pending_writes_.front().start_time > kMaxWriteDuration;
  return is_behind ||
         pending_write_bytes_ > 2 * state_.options.max_uncommitted_bytes + 2 * kMaxCommandSize;
}

Output Replica::take_output(Instant now) {
  CALDERA_ASSERT(state_.log.get_prefix_index() <= state_.commit_index &&
                 state_.commit_index <= state_.log.get_last_index());
  if (leadership_) {
    leadership_->advance_replication(now, ready_messages_);
    if (leadership_->has_committed_entry()) {
      finish_recovery();
    }
    if (leadership_->has_lost_quorum(now) || is_disk_stalled(now)) {
      become_follower(now);
    }
  } else {
    if (!pending_writes_.empty()) {
      election_timer_.extend_round(now);
    }
    if (election_timer_.check_expiry(now)) {
      state_.conflict.empty() ? start_round(Phase::kPreVote, now) : broadcast_conflict(now);
    }
  }
  Output output{.write = take_write(now)};
  if (pending_writes_.empty()) {
    move_messages(deferred_messages_, ready_messages_);
  } else if (pending_writes_.back().messages.size() < kMaxMessagesPerWrite) {
    move_messages(deferred_messages_, pending_writes_.back().messages);
  }
  deferred_messages_.clear();
  output.messages.swap(ready_messages_);
  return output;
}

Instant Replica::get_deadline() const {
  return leadership_ ? leadership_->get_deadline() : election_timer_.get_deadline();
}

}  // namespace caldera::raft
