#include "raft/election_timer.h"

#include "runtime/backoff.h"

namespace caldera::raft {
namespace {

// A heartbeat may be late by this multiple of the measured delays.
constexpr int kDelayFactor = 3;

constexpr int kCandidatesPerRound = 8;

// The limit of a round grows by one election timeout with each of the first terms without a winner.
// It then doubles, because a recovery election needs the vote of the slowest disk too.
constexpr uint64_t kLinearBackoffTermCount = 4;
constexpr uint64_t kMaxBackoffDoublingCount = 4;

}  // namespace

ElectionTimer::ElectionTimer(const ReplicaOptions& options, Random& random, Instant now)
    : options_(options),
      random_(random),
      deadline_(now + random.draw_duration(0s, options.heartbeat_interval)),
      jitter_(random.draw_duration(0s, options.election_timeout / 2)) {}

// A client has waited for over a heartbeat interval before any election, which covers shorter
// delays.
Duration ElectionTimer::get_margin() const {
  const Duration delay = link_ ? link_->round_trip + link_->scheduling_delay : 0s;
  return extension_ + std::clamp<Duration>(kDelayFactor * delay - options_.heartbeat_interval, 0s,
                                           2 * options_.election_timeout);
}

Instant ElectionTimer::get_silence_time() const {
  return contact_time_ + options_.heartbeat_interval * 3 / 2 + get_margin();
}

// The fixed part covers the disk writes of the other replicas.
Duration ElectionTimer::get_round_timeout() const {
  return link_ ? std::min(options_.heartbeat_interval / 4 + link_->scheduling_delay +
                              kDelayFactor * link_->round_trip,
                          options_.election_timeout)
               : options_.heartbeat_interval;
}

bool ElectionTimer::check_expiry(Instant now) {
  // The leader may have been paused too, with the whole machine.
  if (is_following_ && now - deadline_ > options_.election_timeout / 32 &&
      !std::exchange(was_postponed_, true)) {
    deadline_ = now + options_.heartbeat_interval;
    suspicion_time_.reset();
  }
  return now >= deadline_;
}

void ElectionTimer::record_leader_contact(const LinkConditions& link, Duration extension,
                                          Instant now) {
  link_ = link;
  extension_ = extension;
  contact_time_ = std::max(contact_time_, now - link.one_way_duration);
  // The link failed before the first unacknowledged message. A follower outside the fastest quorum
  // sends that one about half an interval later.
  if (link.one_way_duration >
      options_.heartbeat_interval / 4 + kDelayFactor * (link.round_trip + link.scheduling_delay)) {
    contact_time_ = now - link.one_way_duration - options_.heartbeat_interval / 2;
  }
  deadline_ = now + options_.election_timeout + jitter_ + get_margin();
  is_following_ = true;
  was_postponed_ = false;
  round_count_ = 0;
  if (suspicion_time_ <= std::max(contact_time_, now - options_.election_timeout)) {
    suspicion_time_.reset();
  }
  apply_suspicion();
}

void ElectionTimer::suspect_leader(Instant now) {
  if (is_following_ && !suspicion_time_) {
    suspicion_time_ = now;
    apply_suspicion();
  }
}

// The leader of an idle group may have been delayed only since its heartbeat was due.
void ElectionTimer::apply_suspicion() {
  if (suspicion_time_) {
    const Instant answer_time = *suspicion_time_ + options_.heartbeat_interval * 3 / 4;
    deadline_ = std::min(deadline_, std::max(get_silence_time(), answer_time + get_margin()));
  }
}

void ElectionTimer::record_disconnection(size_t rank, Instant now) {
  contact_time_ = Instant::min();
  deadline_ = now + get_round_timeout() * static_cast<int>(rank + 1) / kCandidatesPerRound;
}

void ElectionTimer::record_other_candidate(bool can_win, Instant now) {
  if (!is_following_) {
    return;
  }
  const Duration jitter = random_.draw_duration(0s, get_round_timeout() / kCandidatesPerRound);
  deadline_ = std::min(deadline_, std::max(get_silence_time(), now) + jitter);
  if (can_win) {
    is_following_ = false;
    extend_round(now);
  }
}

void ElectionTimer::restart(Instant now) {
  is_following_ = false;
  jitter_ = random_.draw_duration(0s, options_.election_timeout / 2);
  deadline_ = now + options_.election_timeout + jitter_;
}

void ElectionTimer::wait_for_pre_votes(Instant now) {
  const Backoff backoff{get_round_timeout(),
                        std::max(get_round_timeout(), options_.heartbeat_interval)};
  const Duration timeout = backoff.get_delay(++round_count_);
  deadline_ = now + random_.draw_duration(timeout, 2 * timeout);
}

// Each term without a winner quadruples the timeout, so that an election also ends on slow disks.
void ElectionTimer::wait_for_result(uint64_t empty_term_count, Instant now) {
  const uint64_t doubling_count = std::clamp(empty_term_count, kLinearBackoffTermCount,
                                             kLinearBackoffTermCount + kMaxBackoffDoublingCount) -
                                  kLinearBackoffTermCount;
  const auto count = static_cast<int>(
      std::clamp<uint64_t>(empty_term_count, 1, kLinearBackoffTermCount) << doubling_count);
  const Backoff backoff{link_ ? get_round_timeout() : options_.election_timeout,
                        options_.election_timeout * count};
  const Duration timeout = backoff.get_delay(2 * std::max<uint64_t>(empty_term_count, 1) - 1);
  is_following_ = false;
  deadline_ = now + random_.draw_duration(timeout, timeout * 3 / 2);
}

void ElectionTimer::extend_round(Instant now) {
  if (!is_following_ && link_) {
    deadline_ = std::max(deadline_, now + get_round_timeout());
  }
}

}  // namespace caldera::raft
