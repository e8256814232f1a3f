#pragma once

#include <map>
#include <memory>

#include "metadata/shard/shard_options.h"
#include "metadata/shard/shard_replica.h"
#include "runtime/task_scope.h"

namespace caldera {

// The timers of one leader term: it expires revoked leases and closes silent sessions, and does
// neither while a read lease may cover them.
//
// A read lease starts before its request arrives. Each request that an earlier leader answered
// arrived before this term began, so every session is treated as renewed at construction.
class LeaseTracker {
 public:
  LeaseTracker(ShardReplica& replica, const ShardOptions& options);

  // Resets the timeout of the open session `session`. Fails with kUnavailable if its closing has
  // been proposed: it must get no further read lease.
  Status record_renewal(SessionId session, const proto::ProcessIdentity& process);

  // Counts a renewal that arrives before the history is confirmed, and returns whether it is the
  // session's first. That one may have been sent before the session's last commit.
  bool record_early_renewal(SessionId session) {
    return ++sessions_[session].early_renewal_count == 1;
  }

  // Whether the holder of an attachment may still send its second early renewal.
  bool awaits_early_renewals();

  // Returns the sessions that other processes with the lock of `process` have renewed in this term.
  std::vector<SessionId> list_predecessors(const proto::ProcessIdentity& process) const;

  // Records a read lease for a request that arrived at `arrival_time`. Its response must list every
  // lease that has been revoked so far.
  void record_lease(SessionId session, Instant arrival_time);

  // Returns when every read lease granted to `session` so far ends.
  Instant get_lease_expiry(SessionId session);

  // The caller keeps the result during a renewal of `session`, and then stores the time in it.
  std::shared_ptr<Instant> track_renewal(SessionId session) {
    return sessions_[session].renewal_end_time;
  }

  // Returns when the owner of `session` counts as failed, if it sends no renewal. This follows the
  // lease's expiry if the shard has delayed a renewal, or if this process has been paused.
  Instant get_takeover_time(SessionId session);

  void record_revocation(SessionId session, LeaseId lease);

  // Whether `lease` has just been revoked, as by a change of limits, and its holder is running.
  bool expects_resume(SessionId session, LeaseId lease);

  // Returns whether a client is still sent to the destination of the move that followed `lease`.
  // The destination has one lease duration from the first call to open the attachment.
  bool try_redirect(LeaseId lease);

  // Returns when the last HolderRequest::reports_storage_isolation for `lease` expires.
  Instant& get_isolation_expiry(LeaseId lease) {
    return isolation_expiries_.try_emplace(lease, Instant::min()).first->second;
  }

 private:
  struct SessionTimers {
    Instant lease_start_time = Instant::min();
    std::shared_ptr<Instant> renewal_end_time = std::make_shared<Instant>(Instant::min());
    // Advances by one maintenance interval at a time, so a pause of this process does not count.
    Duration silent_duration{};
    bool is_closing = false;
    uint64_t early_renewal_count = 0;
    proto::ProcessIdentity process;
  };

  using SessionLease = std::pair<SessionId, LeaseId>;

  void detect_pause();
  Task<> run_expiry_loop();
  Task<> run_timeout_loop();
  std::map<SessionId, proto::shard_log::ExpireLeases> take_expired_leases();

  // Repeats the proposal until it succeeds or this term ends.
  template <typename Request>
  Task<> propose_with_retries(commands::Command<Request, proto::Empty> command, Request request);

  // The timers of this term say nothing about the leases of a later one.
  bool is_term_current() const { return replica_.get_leader_term() == term_; }

  ShardReplica& replica_;
  const ShardOptions& options_;
  uint64_t term_;
  Instant term_start_time_ = get_time();
  Instant next_tick_time_ = Instant::max();  // Of run_timeout_loop().
  Instant pause_end_time_ = Instant::min();
  std::map<SessionId, SessionTimers> sessions_;
  std::multimap<Instant, SessionLease> expiry_times_;
  std::map<LeaseId, Instant> redirect_deadlines_;
  std::map<LeaseId, Instant> resume_deadlines_;
  std::map<LeaseId, Instant> isolation_expiries_;
  WaitQueue lease_revoked_;
  TaskScope tasks_;
};

}  // namespace caldera
