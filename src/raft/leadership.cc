#include "raft/leadership.h"

#include <boost/container/small_vector.hpp>
#include <tuple>

#include "raft/state_machine.h"

namespace caldera::raft {
namespace {

constexpr size_t kTypicalMemberCount = 8;

// A commit is late after this multiple of the mean commit latency.
constexpr int kLateCommitFactor = 3;
constexpr int kLatencySmoothingFactor = 16;

// Longer than the interval between the renewals of a gateway's lease.
constexpr Duration kIdleDelay = 3s;

// Rounding makes the groups of one process send at the same instants, and so share messages.
Instant get_next_multiple(Instant time, Duration interval) {
  return time - time.time_since_epoch() % interval + interval;
}

}  // namespace

Leadership::Leadership(ReplicaState& state, const Election& election, Election::Outcome outcome,
                       Duration vote_duration, Instant now)
    : state_(state),
      first_index_(state.log.get_last_index() + 1),
      is_self_trusted_(!state.is_recovering || outcome != Election::Outcome::kWon),
      counts_replacements_(outcome == Election::Outcome::kWonWithReplacements),
      quorum_time_(now),
      advance_time_(now),
      activity_time_(now) {
  CALDERA_ASSERT(state_.log.get_last_term() < state_.hard_state.term() && !state_.is_disk_damaged &&
                 state_.conflict.empty());
  // A vote takes at least one disk write. A response may also wait for the write in progress.
  if (vote_duration >= state_.options.election_timeout / 2) {
    slow_disk_extension_ = std::min(2 * vote_duration, state_.options.vacancy_timeout);
  }
  if (outcome == Election::Outcome::kWon) {
    predecessor_term_ = state_.log.get_last_term();
  }
  if (state_.log.empty()) {
    proto::Configuration configuration = election.get_configuration();
    for (proto::Member& member : *configuration.mutable_members()) {
      member.set_replica_id(election.find_granted_vote(member)->replica_id);
    }
    append_configuration(configuration);
  } else {
    append_entry(EntryType::kNoOp, outcome == Election::Outcome::kWon
                                       ? std::string()
                                       : election.make_record().SerializeAsString());
    adopt_configuration();
  }
  for (FollowerProgress& follower : followers_) {
    const Election::Vote* vote = election.find_granted_vote(follower.member);
    if (vote != nullptr && outcome != Election::Outcome::kWon &&
        (is_voter(follower.member) || counts_replacements_)) {
      follower.replica_id = vote->replica_id;
      follower.boot_nonce = vote->boot_nonce;
      follower.is_trusted = true;
      follower.admission_index = first_index_;
    } else if (election.is_declared_lost(follower.member.replica_id())) {
      follower.is_declared_lost = true;
      follower.silence_duration = state_.options.vacancy_timeout;
    }
  }
}

const FollowerProgress* Leadership::find_follower(std::string_view address) const {
  const auto follower = std::ranges::find_if(
      followers_, [&](const FollowerProgress& other) { return other.member.address() == address; });
  return follower == followers_.end() ? nullptr : &*follower;
}

uint64_t Leadership::append_entry(EntryType type, std::string_view data) {
  state_.log.append(Entry(state_.hard_state.term(), type, data));
  return state_.log.get_last_index();
}

Result<uint64_t> Leadership::propose(std::string_view command) {
  RETURN_IF_ERROR(check_not_transferring());
  if (command.size() > kMaxCommandSize) {
    return make_error(ErrorCode::kInvalidArgument, "command size {} exceeds the limit {}",
                      command.size(), kMaxCommandSize);
  }
  if (counts_replacements_) {
    return make_error(ErrorCode::kOverloaded, "the group is replacing its lost voters");
  }
  const uint64_t uncommitted_bytes = state_.log.get_bytes_after(state_.commit_index);
  if (uncommitted_bytes >= state_.options.max_uncommitted_bytes) {
    return make_error(ErrorCode::kOverloaded, "replication is behind: uncommitted_bytes={}",
                      uncommitted_bytes);
  }
  return append_entry(EntryType::kCommand, command);
}

uint64_t Leadership::request_read_round() {
  is_read_round_requested_ = true;
  return read_round_ + 1;
}

void Leadership::handle_response(const Message& message, Instant now) {
  const auto follower = std::ranges::find_if(followers_, [&](const FollowerProgress& other) {
    return other.member.address() == message.peer;
  });
  if (follower == followers_.end()) {
    return;
  }
  const auto& response = std::get<AppendResponse>(message.body);
  if (message.header.boot_nonce != follower->boot_nonce) {
    // Only a later boot can answer a request that names the known one.
    if (response.follower_nonce != follower->boot_nonce) {
      return;
    }
    adopt_boot(*follower, message.header);
  }
  follower->has_finished_recovery |= !message.header.is_recovering;
  follower->response_time = now;
  follower->silence_duration = {};
  follower->vacancy_round = 0;
  follower->record_response(response, state_.log);
  update_quorum_state(now);
}

// Forgets what an earlier boot acknowledged, because the disk may have lost it.
void Leadership::adopt_boot(FollowerProgress& follower, const MessageHeader& header) {
  follower = {.member = follower.member,
              .replica_id = header.replica_id,
              .boot_nonce = header.boot_nonce,
              .is_trusted = !header.is_recovering,
              .is_declared_lost = follower.is_declared_lost,
              .next_index = follower.next_index};
  if (header.is_recovering) {
    follower.admission_index = append_entry(EntryType::kNoOp);
  }
}

void Leadership::set_durable_index(uint64_t index, Instant now) {
  durable_index_ = index;
  update_quorum_state(now);
}

template <typename T>
T Leadership::get_quorum_value(T FollowerProgress::* field, T own_value) const {
  boost::container::small_vector<T, kTypicalMemberCount> values;
  if (is_self_trusted_) {
    values.push_back(own_value);
  }
  T lowest_voter_value = own_value;
  for (const FollowerProgress& follower : followers_) {
    if (follower.counts_in_quorum() || (counts_replacements_ && follower.is_trusted &&
                                        follower.member.role() == proto::ROLE_REPLACEMENT)) {
      values.push_back(follower.*field);
    }
    if (counts_replacements_ && is_voter(follower.member) && !follower.is_declared_lost) {
      lowest_voter_value =
          std::min(lowest_voter_value, follower.counts_in_quorum() ? follower.*field : T());
    }
  }
  std::ranges::sort(values, std::greater());
  const T value = values.size() < quorum_size_ ? T() : values[quorum_size_ - 1];
  return counts_replacements_ ? std::min(value, lowest_voter_value) : value;
}

// An entry of an earlier term commits only together with one of this term. No entry commits before
// the configuration whose quorum is counted: a voter that lacks its promotion cannot be a
// candidate, so a recovery election would ignore the entries that it holds.
uint64_t Leadership::get_min_commit_index() const {
  return std::max(first_index_, state_.log.get_configuration_index());
}

void Leadership::update_quorum_state(Instant now) {
  if (counts_replacements_) {
    for (FollowerProgress& follower : followers_) {
      follower.is_declared_lost &= !follower.counts_in_quorum();
    }
    const size_t count = std::ranges::count_if(followers_, &FollowerProgress::counts_in_quorum);
    counts_replacements_ = count + 1 < quorum_size_;
  }
  quorum_time_ = std::max(quorum_time_, get_quorum_value(&FollowerProgress::response_time, now));
  const uint64_t index = get_quorum_value(&FollowerProgress::match_index, durable_index_);
  const uint64_t round = get_quorum_value(&FollowerProgress::confirmed_read_round, read_round_);
  const bool has_new_commit = index > state_.commit_index && index >= get_min_commit_index();
  if (has_new_commit) {
    CALDERA_ASSERT(state_.log.has_entry(index, state_.hard_state.term()));
    state_.commit_index = index;
    is_self_trusted_ = true;
  }
  if (has_new_commit || round > confirmed_read_round_) {
    confirmed_read_round_ = std::max(confirmed_read_round_, round);
    // A read round may overtake an entry that waits for a slow disk.
    if (stall_start_ && (has_new_commit || state_.commit_index == state_.log.get_last_index())) {
      // The limit keeps one stall from delaying the reaction to the next.
      const Duration latency = std::min(now - *stall_start_, get_eager_timeout());
      if (has_new_commit) {
        mean_commit_latency_ += (latency - mean_commit_latency_) / kLatencySmoothingFactor;
        // An entry that was pending at the previous commit has waited since before `stall_start_`.
        if (index > last_index_at_commit_ &&
            now - *stall_start_ < state_.options.heartbeat_interval) {
          slow_disk_extension_ = {};
        }
        last_index_at_commit_ = state_.log.get_last_index();
      }
      stall_start_.reset();
    }
    select_eager_followers();
  }
  for (FollowerProgress& follower : followers_) {
    if (follower.admission_index != 0 && follower.is_admitted(state_)) {
      follower.admission_index = 0;
      follower.is_trusted = true;
      follower.is_send_due = true;
    }
  }
}

// Marks the followers of the fastest quorum, which includes the leader unless its disk is late.
void Leadership::select_eager_followers() {
  boost::container::small_vector<FollowerProgress*, kTypicalMemberCount> ranking;
  for (FollowerProgress& follower : followers_) {
    ranking.push_back(&follower);
  }
  std::ranges::sort(ranking, std::greater(), [&](const FollowerProgress* follower) {
    return std::tuple(
        follower->counts_in_quorum(), std::min(follower->match_index, state_.commit_index),
        std::min(follower->confirmed_read_round, confirmed_read_round_), follower->is_eager);
  });
  const bool is_self_in_quorum = durable_index_ >= state_.commit_index;
  const size_t eager_count = quorum_size_ - (is_self_in_quorum ? 1 : 0);
  for (size_t rank = 0; rank < ranking.size(); ++rank) {
    ranking[rank]->is_eager = rank < eager_count;
  }
}

Duration Leadership::get_eager_timeout() const {
  return std::max(state_.options.eager_replication_timeout,
                  kLateCommitFactor * mean_commit_latency_);
}

Instant Leadership::get_send_time(const FollowerProgress& follower) const {
  const ReplicaOptions& options = state_.options;
  const bool has_entries = follower.can_send_entries(state_);
  const bool has_read_round =
      follower.sent_read_round < read_round_ && confirmed_read_round_ < read_round_;
  Instant send_time = get_next_multiple(follower.send_time, state_.get_heartbeat_interval());
  if (!has_entries && !has_read_round) {
    return follower.is_send_due ? Instant() : send_time;
  }
  const bool is_transfer_target = transfer_ && transfer_->target == follower.member.address();
  if (follower.is_send_due || follower.is_eager || is_transfer_target ||
      options.lazy_replication_interval == 0s ||
      (has_entries &&
       state_.log.get_bytes_after(follower.next_index - 1) >= options.max_append_bytes)) {
    return {};
  }
  if (has_entries) {
    send_time = std::min(send_time,
                         get_next_multiple(follower.send_time, options.lazy_replication_interval));
  }
  return stall_start_ ? std::min(send_time, *stall_start_ + get_eager_timeout()) : send_time;
}

void Leadership::advance_replication(Instant now, std::vector<Message>& messages) {
  // No follower can answer a leader that is paused.
  const Duration interval = now - std::exchange(advance_time_, now);
  if (interval > state_.get_heartbeat_interval()) {
    quorum_time_ = std::min(now, quorum_time_ + interval - state_.get_heartbeat_interval());
  }
  for (FollowerProgress& follower : followers_) {
    if (follower.silence_duration >= state_.options.vacancy_timeout &&
        follower.vacancy_round == 0) {
      follower.vacancy_round = request_read_round();
    }
  }
  read_round_ += std::exchange(is_read_round_requested_, false) ? 1 : 0;
  update_quorum_state(now);
  maintain_members(now);
  advance_transfer(now, messages);
  if (!stall_start_ &&
      (state_.commit_index < state_.log.get_last_index() || confirmed_read_round_ < read_round_)) {
    stall_start_ = now;
  }
  const auto is_reachable = [&](const FollowerProgress& follower) {
    return follower.is_reachable(state_, now);
  };
  if (stall_start_ || !std::ranges::all_of(followers_, is_reachable)) {
    activity_time_ = now;
  }
  state_.is_idle = now - activity_time_ >= kIdleDelay;
  for (FollowerProgress& follower : followers_) {
    while (get_send_time(follower) <= now) {
      messages.push_back(follower.take_append(state_, get_replicated_index(), read_round_, now));
    }
  }
}

Instant Leadership::get_deadline() const {
  Instant deadline = get_quorum_deadline();
  for (const FollowerProgress& follower : followers_) {
    deadline = std::min(deadline, get_send_time(follower));
  }
  return deadline;
}

unsigned Leadership::count_awaited_acknowledgements(Instant now) const {
  if (!stall_start_ || now >= *stall_start_ + get_eager_timeout() ||
      state_.commit_index == state_.log.get_last_index()) {
    return 0;
  }
  return (durable_index_ <= state_.commit_index ? 1 : 0) +
         std::ranges::count_if(followers_, [&](const FollowerProgress& follower) {
           return follower.is_eager && follower.match_index <= state_.commit_index;
         });
}

uint64_t Leadership::get_replicated_index() const {
  uint64_t index = state_.commit_index;
  for (const FollowerProgress& follower : followers_) {
    index = std::min(index, follower.match_index);
  }
  return index;
}

}  // namespace caldera::raft
