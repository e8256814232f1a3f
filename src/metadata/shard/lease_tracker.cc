#include "metadata/shard/lease_tracker.h"

#include <algorithm>

#include "base/log.h"

namespace caldera {
namespace {

constexpr Duration kResumeTimeout = 2s;

}  // namespace

LeaseTracker::LeaseTracker(ShardReplica& replica, const ShardOptions& options)
    : replica_(replica), options_(options), term_(replica.get_leader_term()) {
  for (const auto& [id, session] : replica_.get_state().sessions) {
    for (const auto& [lease, revoked] : session->revoked_leases) {
      record_revocation(id, lease);
    }
  }
  tasks_.spawn(run_expiry_loop());
  tasks_.spawn(run_timeout_loop());
}

Status LeaseTracker::record_renewal(SessionId session, const proto::ProcessIdentity& process) {
  SessionTimers& timers = sessions_[session];
  if (timers.is_closing) {
    return make_error(ErrorCode::kUnavailable, "session {} is being closed", session);
  }
  timers.silent_duration = {};
  timers.process = process;
  return {};
}

bool LeaseTracker::awaits_early_renewals() {
  return get_time() < term_start_time_ + options_.lease_duration &&
         std::ranges::any_of(
             replica_.get_state().current_leases,
             [&](const auto& lease) { return sessions_[lease.first].early_renewal_count < 2; });
}

std::vector<SessionId> LeaseTracker::list_predecessors(
    const proto::ProcessIdentity& process) const {
  std::vector<SessionId> predecessors;
  for (const auto& [id, timers] : sessions_) {
    if (!process.lock_id().empty() && timers.process.lock_id() == process.lock_id() &&
        timers.process.nonce() != process.nonce()) {
      predecessors.push_back(id);
    }
  }
  return predecessors;
}

void LeaseTracker::record_lease(SessionId session, Instant arrival_time) {
  Instant& start_time = sessions_[session].lease_start_time;
  start_time = std::max(start_time, arrival_time);
}

Instant LeaseTracker::get_lease_expiry(SessionId session) {
  return std::max(term_start_time_, sessions_[session].lease_start_time) + options_.lease_duration;
}

Instant LeaseTracker::get_takeover_time(SessionId session) {
  detect_pause();
  const std::shared_ptr<Instant>& end_time = sessions_[session].renewal_end_time;
  const bool is_renewing = end_time.use_count() > 1;
  const Instant silence_start_time =
      is_renewing ? get_time() : std::max(*end_time, pause_end_time_);
  return std::max(get_lease_expiry(session), silence_start_time + options_.lease_duration / 2);
}

// A pause that outlasts a lease delays a tick by more than `renewal_delay`.
void LeaseTracker::detect_pause() {
  if (get_time() - options_.renewal_delay > next_tick_time_) {
    pause_end_time_ = get_time();
  }
}

bool LeaseTracker::expects_resume(SessionId session, LeaseId lease) {
  const auto position = resume_deadlines_.find(lease);
  return position != resume_deadlines_.end() &&
         get_time() < std::min(position->second, get_takeover_time(session));
}

void LeaseTracker::record_revocation(SessionId session, LeaseId lease) {
  resume_deadlines_[lease] = get_time() + kResumeTimeout;
  expiry_times_.emplace(get_lease_expiry(session), SessionLease(session, lease));
  lease_revoked_.notify_all();
}

bool LeaseTracker::try_redirect(LeaseId lease) {
  const Instant now = get_time();
  return now < redirect_deadlines_.try_emplace(lease, now + options_.lease_duration).first->second;
}

Task<> LeaseTracker::run_expiry_loop() {
  while (is_term_current()) {
    for (auto& [session, request] : take_expired_leases()) {
      request.set_session(session.value);
      tasks_.spawn(propose_with_retries(commands::kExpireLeases, std::move(request)));
    }
    co_await lease_revoked_.wait_until(expiry_times_.empty() ? Instant::max()
                                                             : expiry_times_.begin()->first);
  }
}

std::map<SessionId, proto::shard_log::ExpireLeases> LeaseTracker::take_expired_leases() {
  std::map<SessionId, proto::shard_log::ExpireLeases> requests;
  const Instant now = get_time();
  while (!expiry_times_.empty() && expiry_times_.begin()->first <= now) {
    const auto [id, lease] = expiry_times_.extract(expiry_times_.begin()).mapped();
    const SessionState* const session = replica_.get_state().sessions.find(id);
    if (session != nullptr && session->revoked_leases.contains(lease)) {
      *requests[id].add_leases() = to_proto(lease);
    }
  }
  return requests;
}

Task<> LeaseTracker::run_timeout_loop() {
  // A renewal may arrive just before a tick, so the first interval does not count.
  const Duration timeout =
      std::max(options_.session_timeout, options_.lease_duration) + options_.maintenance_interval;
  while (true) {
    next_tick_time_ = get_time() + options_.maintenance_interval;
    co_await sleep_until(next_tick_time_);
    detect_pause();
    const auto is_expired = [](const auto& entry) { return entry.second <= get_time(); };
    std::erase_if(resume_deadlines_, is_expired);
    std::erase_if(isolation_expiries_, is_expired);
    const ShardState& state = replica_.get_state();
    std::erase_if(sessions_,
                  [&](const auto& entry) { return !state.sessions.contains(entry.first); });
    std::erase_if(redirect_deadlines_, [&](const auto& entry) {
      const AttachmentState* const attachment = state.attachments.find(entry.first.attachment);
      return attachment == nullptr || attachment->epoch != entry.first.epoch;
    });
    std::vector<SessionId> silent_sessions;
    for (const auto& [id, session] : state.sessions) {
      SessionTimers& timers = sessions_[id];
      timers.silent_duration += options_.maintenance_interval;
      if (timers.silent_duration >= timeout && !state.may_lack_commits() &&
          !std::exchange(timers.is_closing, true)) {
        log_info("closing silent session",
                 {{"shard", state.shard}, {"session", id}, {"owner", session->owner}});
        silent_sessions.push_back(id);
      }
    }
    for (const SessionId id : silent_sessions) {
      proto::CloseSessionRequest request;
      request.set_session(id.value);
      tasks_.spawn(propose_with_retries(commands::kCloseSession, request));
    }
  }
}

template <typename Request>
Task<> LeaseTracker::propose_with_retries(commands::Command<Request, proto::Empty> command,
                                          Request request) {
  while (is_term_current() && !co_await replica_.propose(command, request)) {
    co_await sleep_for(options_.maintenance_interval);
  }
}

}  // namespace caldera
