// A leader vacates a member that has been silent for the vacancy timeout. That silence is one
// towards the whole group: it continues under the next leader, and ends if only the link to the
// leader is cut. No safety rule depends on it.
#include "raft/hosted_group.h"

namespace caldera::raft {
namespace {

constexpr int kReportsPerVacancyTimeout = 20;

}  // namespace

void HostedGroup::record_silences(proto::SilenceReport report) {
  if (replica_.get_leadership() == nullptr) {
    silences_ = std::move(report);
    silence_report_time_ = get_time();
  }
}

// Each member keeps a tenth of the timeout, in which it can answer this leader or a probe.
void HostedGroup::inherit_silences(Leadership& leadership, Instant now) {
  const ReplicaOptions& options = context_.options;
  if (silence_report_time_ + options.vacancy_timeout / 2 < now) {
    return;
  }
  for (const proto::SilenceReport::Silence& silence : silences_.silences()) {
    const auto duration_ms =
        std::min<uint64_t>(silence.duration_ms(), options.vacancy_timeout / 1ms);
    leadership.set_silence_duration(
        silence.address(),
        std::min<Duration>(static_cast<int64_t>(duration_ms) * 1ms + (now - silence_report_time_),
                           options.vacancy_timeout * 9 / 10));
  }
}

void HostedGroup::monitor_silent_members(Leadership& leadership, Instant now) {
  const ReplicaOptions& options = context_.options;
  if (std::exchange(silence_report_term_, get_term()) != get_term()) {
    inherit_silences(leadership, now);
    silence_report_time_ = Instant::min();
  }
  if (now < silence_report_time_ + options.vacancy_timeout / kReportsPerVacancyTimeout) {
    return;
  }
  silence_report_time_ = now;
  const bool had_silent_member = !silences_.silences().empty();
  silences_.Clear();
  silences_.set_group(id_);
  std::vector<std::string> responsive_members;
  std::vector<proto::Member> probed_members;
  for (const FollowerProgress& follower : leadership.get_followers()) {
    if (follower.is_reachable(replica_.get_state(), now)) {
      responsive_members.push_back(follower.member.address());
    } else if (follower.member.replica_id() != 0 &&
               follower.silence_duration >= options.election_timeout) {
      proto::SilenceReport::Silence& silence = *silences_.add_silences();
      silence.set_address(follower.member.address());
      silence.set_duration_ms(follower.silence_duration / 1ms);
      if (follower.silence_duration >= options.vacancy_timeout / 2) {
        probed_members.push_back(follower.member);
      }
    }
  }
  if (had_silent_member || !silences_.silences().empty()) {
    for (const std::string& address : responsive_members) {
      context_.transport.send_silence_report(address, silences_);
    }
  }
  if (silence_probes_.empty()) {
    for (proto::Member& member : probed_members) {
      silence_probes_.spawn(probe_silent_member(std::move(member), responsive_members));
    }
  }
}

// A member that answers this node too has a stalled disk or replica, and is vacated.
Task<> HostedGroup::probe_silent_member(proto::Member member, std::vector<std::string> forwarders) {
  const Duration timeout = context_.options.election_timeout / 2;
  std::vector<Task<Result<proto::ReplicaReport>>> calls;
  calls.push_back(context_.transport.load_report(member.address(), id_, {}, timeout));
  for (std::string& forwarder : forwarders) {
    calls.push_back(
        context_.transport.load_report(member.address(), id_, std::move(forwarder), timeout));
  }
  const auto reports = co_await wait_for_all(std::move(calls));
  const bool is_link_cut =
      !reports.front() && std::ranges::any_of(reports, [&](const auto& report) {
        return report && report->hard_state().replica_id() == member.replica_id();
      });
  if (Leadership* const leadership = replica_.get_leadership();
      leadership != nullptr && is_link_cut) {
    leadership->set_silence_duration(member.address(), 0s);
  }
}

}  // namespace caldera::raft
