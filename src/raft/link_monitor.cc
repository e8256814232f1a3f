#include "raft/link_monitor.h"

#include "base/counters.h"
#include "base/log.h"
#include "raft/link_measurement.h"
#include "raft/methods.h"

namespace caldera::raft {
namespace {

constexpr Duration kCheckInterval = 200ms;
constexpr Duration kRecoveryCheckInterval = 2s;
constexpr Duration kPauseProbeInterval = 5ms;

// A link counts as active, late or lossy for this long after such a message.
constexpr Duration kEvidenceDuration = 1500ms;

// The initial thresholds. One lost packet on a link is a symptom too.
constexpr Duration kMaxMeanRoundTrip = 3ms;
constexpr Duration kMaxRoundTrip = 18ms;
constexpr Duration kMaxTimerDelay = 10ms;
constexpr int64_t kMaxTolerance = 1024;

constexpr Duration kDelayInterval = 5s;
constexpr int kDelayIntervalsPerToleranceHalving = 6;

// One long pause does not make a node starved.
constexpr Duration kMaxCountedPause = 100ms;
constexpr uint32_t kStarvedWaitPercent = 70;

// Such a node may never be idle during a measurement. Each of its pings then spans the iteration
// that sends it, the one in which the reply arrives, and the one that reads it.
constexpr uint32_t kSaturatedBusyPercent = 70;
constexpr int kLoopIterationsPerPing = 3;

// If all nodes lack CPU, the pauses follow the leadership. This limits how often that moves.
constexpr Duration kMinIntervalBetweenStarvedNodes = 20s;

// A peer whose links have a higher weighted round trip has a fault too.
constexpr Duration kMaxReferenceRoundTrip = 100ms;

const Counter kComparisons("raft_link_comparisons");

bool has_much_worse_links(const proto::LinkMeasurement& own, const proto::LinkMeasurement& other) {
  const Duration own_pause = own.longest_pause_us() * 1us;
  // A paused peer delays the pings of this node, but need not see that in its own.
  const Duration longest_pause = std::max<Duration>(own_pause, other.longest_pause_us() * 1us);
  // The more a node waits for a CPU, the more of a pause even its fastest ping includes.
  const Duration included_pause = own.busy_percent() >= kSaturatedBusyPercent
                                      ? kLoopIterationsPerPing * own_pause
                                      : own_pause * own.cpu_wait_percent() / 100;
  return own.min_round_trip_us() > 2 * other.min_round_trip_us() + (2ms + included_pause) / 1us ||
         own.weighted_round_trip_us() > 4 * other.weighted_round_trip_us() +
                                            (25ms + std::max(longest_pause, included_pause)) / 1us;
}

}  // namespace

LinkMonitor::LinkMonitor(rpc::Client& rpc, Random& random, const HostOptions& options)
    : rpc_(rpc),
      random_(random),
      address_(format_address(options.address)),
      max_delay_(options.replica.election_timeout),
      get_cpu_time_(options.get_cpu_time) {
  tasks_.spawn(monitor_links());
  tasks_.spawn(age_measurements());
}

LinkMonitor::MonitoredLink& LinkMonitor::add_link(const std::string& name, const Address& address) {
  MonitoredLink& link = links_[name];
  link.address = address;
  return link;
}

LinkHeader LinkMonitor::make_header(MonitoredLink& link, Instant now) const {
  LinkHeader header{.scheduling_delay_us = static_cast<uint32_t>(get_scheduling_delay() / 1us),
                    .is_slow = is_slow_,
                    .address_size = static_cast<uint16_t>(address_.size())};
  link.record_send(header, now);
  return header;
}

LinkConditions LinkMonitor::record_header(MonitoredLink& link, const LinkHeader& header,
                                          Instant now) const {
  const Duration round_trip = link.record_receipt(header, max_delay_, now);
  LinkConditions conditions = link.get_conditions(now);
  conditions.scheduling_delay = std::max(conditions.scheduling_delay, get_scheduling_delay());
  if (conditions.round_trip > tolerances_[kLateMessages] * kMaxMeanRoundTrip ||
      round_trip > tolerances_[kLateMessages] * kMaxRoundTrip + conditions.scheduling_delay) {
    link.late_time = now;
  }
  if (link.is_peer_slow()) {
    link.slow_time = now;
  }
  return conditions;
}

void LinkMonitor::record_scheduling_delay(Duration delay) {
  if (delay < max_delay_) {
    scheduling_delays_[0] = std::max(scheduling_delays_[0], delay);
  } else {
    long_pause_time_ = get_cached_time();
  }
}

bool LinkMonitor::is_slow(const std::string& address) const {
  const auto link = links_.find(address);
  return address == address_ ? is_slow_ : link != links_.end() && link->second.is_peer_slow();
}

Task<Duration> LinkMonitor::sleep_and_measure_delay(Duration duration) {
  const Instant wake_time = get_time() + duration;
  co_await sleep_until(wake_time);
  const Duration delay = get_time() - wake_time;
  record_scheduling_delay(delay);
  co_return delay;
}

Task<proto::LinkMeasurement> LinkMonitor::measure_pauses(Duration duration) {
  const Instant start_time = get_time();
  const Duration start_cpu_time = get_cpu_time_();
  Duration longest_pause{};
  Duration total_delay{};
  while (get_time() < start_time + duration) {
    const Duration delay = co_await sleep_and_measure_delay(kPauseProbeInterval);
    longest_pause = std::max(longest_pause, delay + kPauseProbeInterval);
    total_delay += std::min(delay, kMaxCountedPause);
  }
  const Duration cpu_duration = get_cpu_time_() - start_cpu_time;
  const Duration busy_duration = std::max(total_delay, cpu_duration);
  // A pause just before may have delayed the request for this measurement.
  const Duration recent_pause =
      long_pause_time_ > start_time - kEvidenceDuration ? max_delay_ : get_scheduling_delay();
  proto::LinkMeasurement result;
  result.set_longest_pause_us(std::max(longest_pause, recent_pause) / 1us);
  result.set_cpu_wait_percent(100 * (busy_duration - cpu_duration) / (get_time() - start_time));
  result.set_busy_percent(100 * busy_duration / (get_time() - start_time));
  co_return result;
}

Task<Result<proto::LinkMeasurement>> LinkMonitor::measure_node(proto::MeasureLinksRequest request) {
  std::optional<proto::LinkMeasurement> pauses;
  TaskScope probe;
  probe.spawn(store_result(measure_pauses(kLinkMeasurementDuration * 9 / 8), pauses));
  CO_ASSIGN_OR_RETURN(auto result, co_await measure_links(rpc_, std::move(request)));
  co_await probe.join();
  result.MergeFrom(pauses.value());
  co_return result;
}

// On a busy link, TCP repairs a loss sooner than a loaded machine schedules a process.
void LinkMonitor::check_for_losses(MonitoredLink& link) {
  link.set_lost_packet_count(rpc_.count_lost_packets(link.address, rpc::Lane::kForeground));
  const uint64_t count = link.count_lost_packets();
  link.known_lost_packet_count = std::min(link.known_lost_packet_count, count);  // After a restart.
  if (count >= link.known_lost_packet_count + tolerances_[kLostPackets]) {
    link.known_lost_packet_count = count;
    link.loss_time = get_time();
  }
}

std::vector<std::string> LinkMonitor::list_active_peers() const {
  std::vector<std::string> peers;
  for (const auto& [address, link] : links_) {
    // A slow node hears only from leaders.
    if (!link.is_peer_slow() &&
        (is_slow_ || link.get_receipt_time() > get_cached_time() - kEvidenceDuration)) {
      peers.push_back(address);
    }
  }
  return peers;
}

bool LinkMonitor::has_recent_slow_peer() const {
  return std::ranges::any_of(links_, [](const auto& link) {
    return link.second.slow_time > get_cached_time() - kMinIntervalBetweenStarvedNodes;
  });
}

Task<> LinkMonitor::monitor_links() {
  while (true) {
    // A fixed interval could coincide with the period of a CPU quota.
    const Duration interval = is_slow_ ? kRecoveryCheckInterval : kCheckInterval;
    const Duration delay =
        co_await sleep_and_measure_delay(random_.draw_duration(interval, interval * 3 / 2));
    const std::vector<std::string> peers = list_active_peers();
    for (const std::string& peer : peers) {
      check_for_losses(links_.at(peer));
    }
    const auto affects_most_links = [&](Instant MonitoredLink::* time) {
      const Instant start_time = std::max(comparison_time_, get_cached_time() - kEvidenceDuration);
      const size_t count = std::ranges::count_if(
          peers, [&](const std::string& peer) { return links_.at(peer).*time > start_time; });
      return count >= std::max<size_t>(2, peers.size() / 2);
    };
    if (is_slow_ || affects_most_links(&MonitoredLink::late_time)) {
      co_await compare_with_peer(peers, kLateMessages);
    } else if (affects_most_links(&MonitoredLink::loss_time)) {
      co_await compare_with_peer(peers, kLostPackets);
    } else if (delay > tolerances_[kPauses] * kMaxTimerDelay &&
               (co_await measure_pauses(kCheckInterval)).cpu_wait_percent() >=
                   kStarvedWaitPercent) {
      co_await compare_with_peer(peers, kPauses);
    }
  }
}

Task<> LinkMonitor::compare_with_peer(std::vector<std::string> peers, Symptom symptom) {
  if (peers.empty()) {
    is_slow_ = false;
    co_return;
  }
  kComparisons.add();
  std::ranges::rotate(peers, peers.begin() + random_.draw_below(peers.size()));
  proto::MeasureLinksRequest request;
  request.mutable_addresses()->Add(peers.begin(), peers.end());
  std::optional<Result<proto::LinkMeasurement>> own;
  TaskScope measurement;
  measurement.spawn(store_result(measure_node(request), own));
  request.set_addresses(0, address_);
  const auto other =
      co_await rpc_.call(links_.at(peers.front()).address, kMeasureLinks, request, {},
                         {.timeout = 3 * kLinkMeasurementDuration, .lane = rpc::Lane::kBulk});
  co_await measurement.join();
  comparison_time_ = get_time();
  if (!other || !own.value()) {
    co_return;
  }
  const proto::LinkMeasurement& result = **own;
  const bool is_starved = result.cpu_wait_percent() >= kStarvedWaitPercent &&
                          other->body.cpu_wait_percent() < kStarvedWaitPercent / 3 &&
                          (is_slow_ || !has_recent_slow_peer());
  // The measurements start at different times, so one of them may miss a fault of most nodes.
  const bool is_comparable =
      std::max(result.longest_pause_us(), other->body.longest_pause_us()) * 1us < max_delay_ &&
      other->body.weighted_round_trip_us() * 1us < kMaxReferenceRoundTrip;
  const bool is_slow =
      is_starved || ((is_slow_ || is_comparable) && has_much_worse_links(result, other->body));
  if (std::exchange(is_slow_, is_slow) != is_slow) {
    log_warning("raft_node_speed_changed",
                {{"is_slow", is_slow},
                 {"cpu_wait_percent", result.cpu_wait_percent()},
                 {"busy_percent", result.busy_percent()},
                 {"min_round_trip_us", result.min_round_trip_us()},
                 {"weighted_round_trip_us", result.weighted_round_trip_us()},
                 {"peer", peers.front()},
                 {"peer_min_round_trip_us", other->body.min_round_trip_us()},
                 {"peer_weighted_round_trip_us", other->body.weighted_round_trip_us()}});
  } else if (!is_slow) {
    const int64_t min_tolerance =
        symptom == kLateMessages ? result.min_round_trip_us() * 1us / kMaxMeanRoundTrip : 0;
    tolerances_[symptom] =
        std::min(2 * std::max(tolerances_[symptom], min_tolerance), kMaxTolerance);
  }
}

Task<> LinkMonitor::age_measurements() {
  while (true) {
    for (int count = 0; count < kDelayIntervalsPerToleranceHalving; ++count) {
      co_await sleep_for(kDelayInterval);
      scheduling_delays_ = {Duration(), scheduling_delays_[0]};
    }
    for (int64_t& tolerance : tolerances_) {
      tolerance = (tolerance + 1) / 2;
    }
  }
}

}  // namespace caldera::raft
