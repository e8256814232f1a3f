// The candidate and voter roles. A pre-vote round asks, within the current term, whether the
// voters would elect the candidate, so a replica that cannot win never disturbs a leader.
#include <tuple>

#include "raft/replica.h"

namespace caldera::raft {
namespace {

// A recovery election raises the term by a random number up to this one. Old copies of all disks
// would otherwise repeat the terms of the current ones, and hide the conflict between them.
constexpr uint64_t kMaxRecoveryTermIncrement = 1 << 16;

}  // namespace

bool Replica::has_live_leader(Instant now) const {
  return leadership_ || (!leader_address_.empty() && !election_timer_.is_leader_silent(now));
}

void Replica::report_unreachable(const std::string& address, Instant now) {
  if (leadership_ || address != leader_address_) {
    return;
  }
  leader_address_.clear();
  const auto& members = state_.log.get_configuration().members();
  const auto rank =
      std::ranges::find(members, state_.address, &proto::Member::address) - members.begin();
  election_timer_.record_disconnection(rank, now);
}

void Replica::declare_lost(uint64_t replica_id) {
  if (election_) {
    election_->declare_lost(replica_id);
  }
}

// Returns the members whose votes this replica needs, or nullptr if it may not be a candidate.
const proto::Configuration* Replica::find_voting_configuration() const {
  if (state_.is_disk_damaged) {
    return nullptr;
  }
  if (state_.log.empty()) {
    const auto& members = initial_configuration_.members();
    const bool is_first_member = !members.empty() && members[0].address() == state_.address;
    return is_first_member && !state_.hard_state.was_damaged() ? &initial_configuration_ : nullptr;
  }
  const proto::Configuration& configuration = state_.log.get_configuration();
  const proto::Member* member = find_member(configuration, state_.address);
  return member != nullptr && is_voter(*member) &&
                 member->replica_id() == state_.hard_state.replica_id()
             ? &configuration
             : nullptr;
}

// Returns the index of the entry that a candidate's log must be at least as new as. No commit has
// counted a replica since a configuration in which it is no voter, so it ignores its uncommitted
// entries after that one. They would make it refuse every candidate while it cannot be one.
uint64_t Replica::get_vote_comparison_index() const {
  return find_voting_configuration() != nullptr
             ? state_.log.get_last_index()
             : std::max(state_.log.get_configuration_index(), state_.commit_index);
}

void Replica::start_round(Phase phase, Instant now, uint64_t term_increment) {
  leader_address_.clear();
  election_timer_.restart(now);
  const proto::Configuration* configuration = find_voting_configuration();
  if (configuration == nullptr || is_inactive_) {
    return;
  }
  phase_ = phase;
  if (phase == Phase::kVote) {
    set_term(state_.hard_state.term() + term_increment);
    vote_start_time_ = now;
  } else {
    election_timer_.wait_for_pre_votes(now);
  }
  if (!election_) {
    election_.emplace();
  }
  election_->record_silent_members(state_.address);
  election_->start_round(*configuration, list_recovery_members(state_.log));

  const Message message = state_.make_message(
      state_.address, VoteRequest{.last_index = state_.log.get_last_index(),
                                  .last_term = state_.log.get_last_term(),
                                  .target_version = configuration->target_version(),
                                  .is_pre_vote = phase == Phase::kPreVote});
  for (const std::string& address : election_->list_addresses()) {
    if (address != state_.address) {
      Message& request = deferred_messages_.emplace_back(message);
      request.peer = address;
      request.forwarder = election_->select_forwarder(address);
    }
  }
  handle_vote_request(message, now);
}

void Replica::handle_vote_request(const Message& message, Instant now) {
  const auto& request = std::get<VoteRequest>(message.body);
  const uint64_t candidate_nonce = message.header.boot_nonce;
  const uint64_t voted_for = state_.hard_state.voted_for();
  const auto candidate_rank = std::tuple(request.last_term, request.last_index, candidate_nonce);
  const auto get_rank = [this](uint64_t index, uint64_t nonce = 0) {
    return std::tuple(state_.log.get_term(index), index, nonce);
  };
  const uint64_t comparison_index = get_vote_comparison_index();
  if (phase_ == Phase::kPreVote && candidate_rank > get_rank(comparison_index, state_.boot_nonce)) {
    phase_ = Phase::kNone;  // Yielding this round avoids a split vote.
  }
  // Old disks and removed members could otherwise revive a configuration that this replica has
  // left.
  const uint64_t removal_version = state_.hard_state.removal_version();
  const bool is_outdated = removal_version != 0 && request.target_version <= removal_version;
  const bool is_log_current = !is_outdated && candidate_rank >= get_rank(comparison_index) &&
                              (request.last_index > 0 || !state_.hard_state.was_damaged());
  const bool is_granted =
      is_log_current && (request.is_pre_vote ? !has_live_leader(now)
                                             : voted_for == 0 || voted_for == candidate_nonce);
  if (is_granted && !request.is_pre_vote) {
    state_.hard_state.set_voted_for(candidate_nonce);
    needs_write_ = true;
    election_timer_.wait_for_result(empty_term_count_, now);
  } else if (request.is_pre_vote && !leadership_) {
    election_timer_.record_other_candidate(is_log_current, now);
  }
  // Waiting for uncommitted entries of a replica that cannot be elected would never end.
  const bool lacks_committed_entry =
      candidate_rank <
      get_rank(std::max(state_.commit_index, state_.log.get_previous_configuration_index()));
  const bool is_log_covered =
      !state_.log.empty() && candidate_rank >= get_rank(state_.log.get_last_index());
  Message reply = state_.make_message(
      message.peer,
      VoteResponse{.candidate_nonce = candidate_nonce,
                   .is_pre_vote = request.is_pre_vote != 0,
                   .is_granted = is_granted,
                   .blocks_recovery = is_outdated || lacks_committed_entry ||
                                      (!is_granted && find_voting_configuration() != nullptr),
                   .is_disk_damaged = state_.is_disk_damaged,
                   .is_log_covered = is_log_covered,
                   .is_covered_voter =
                       is_log_covered && find_voting_configuration() != nullptr &&
                       has_replica(state_.log.get_configuration(), message.header.replica_id)});
  reply.forwarder = message.forwarder;
  if (request.is_pre_vote && message.peer == state_.address) {
    handle_vote_response(reply, now);
  } else {
    deferred_messages_.push_back(std::move(reply));
  }
}

void Replica::handle_vote_response(const Message& message, Instant now) {
  const auto& response = std::get<VoteResponse>(message.body);
  if (phase_ != (response.is_pre_vote ? Phase::kPreVote : Phase::kVote) ||
      response.candidate_nonce != state_.boot_nonce) {
    return;
  }
  const Election::Outcome outcome =
      election_->add_vote(message.peer, {.replica_id = message.header.replica_id,
                                         .boot_nonce = message.header.boot_nonce,
                                         .is_recovering = message.header.is_recovering != 0,
                                         .is_forwarded = !message.forwarder.empty(),
                                         .response = response});
  if (outcome == Election::Outcome::kUndecided) {
    return;
  }
  if (phase_ == Phase::kPreVote) {
    const bool is_recovery = outcome != Election::Outcome::kWon;
    start_round(Phase::kVote, now,
                1 + (is_recovery ? random_.draw_below(kMaxRecoveryTermIncrement) : 0));
    return;
  }
  leadership_.emplace(state_, *election_, outcome, now - vote_start_time_, now);
  leader_address_ = state_.address;
  phase_ = Phase::kNone;
  election_.reset();
}

}  // namespace caldera::raft
