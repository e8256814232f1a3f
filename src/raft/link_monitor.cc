#include "raft/link_monitor.h"

#include "base/counters.h"
#include "base/log.h"
#include "raft/link_measurement.h"
#include "raft/methods.h"

namespace caldera::raft {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kRecoveryCheckInterval = 3s;

// A link counts as active, or as late, for this long after a message.
constexpr Duration kEvidenceDuration = 1500ms;

// The limit for the mean. A single round trip may take kOutlierFactor times as long.
constexpr Duration kMinToleratedRoundTrip = 3ms;
constexpr int kOutlierFactor = 6;

constexpr Duration kDelayInterval = 5s;
constexpr int kDelayIntervalsPerToleranceHalving = 6;

constexpr Duration kPauseProbeInterval = 5ms;

const Counter kComparisons("raft_link_comparisons");

bool is_much_worse(const proto::LinkMeasurement& own, const proto::LinkMeasurement& other,
                   Duration own_pause) {
  return own.min_round_trip_us() > 2 * other.min_round_trip_us() + 2ms / 1us ||
         own.weighted_round_trip_us() >
             4 * other.weighted_round_trip_us() + (25ms + own_pause) / 1us;
}

}  // namespace

LinkMonitor::LinkMonitor(rpc::Client& rpc, Random& random, std::string address, Duration max_delay)
    : rpc_(rpc),
      random_(random),
      address_(std::move(address)),
      max_delay_(max_delay),
      tolerated_round_trip_(kMinToleratedRoundTrip) {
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
  if (conditions.round_trip > tolerated_round_trip_ ||
      round_trip > kOutlierFactor * tolerated_round_trip_ + conditions.scheduling_delay) {
    link.late_time = now;
  }
  return conditions;
}

void LinkMonitor::record_scheduling_delay(Duration delay) {
  if (delay < max_delay_) {
    scheduling_delays_[0] = std::max(scheduling_delays_[0], delay);
  }
}

bool LinkMonitor::is_slow(const std::string& address) const {
  const auto link = links_.find(address);
  return address == address_ ? is_slow_ : link != links_.end() && link->second.is_peer_slow();
}

Task<> LinkMonitor::monitor_links() {
  for (Instant comparison_time = Instant::min();;) {
    const Instant check_time = get_time() + (is_slow_ ? kRecoveryCheckInterval : kCheckInterval);
    co_await sleep_until(check_time);
    record_scheduling_delay(get_time() - check_time);
    std::vector<std::string> peers = list_active_peers();
    bool has_losses = false;
    for (const std::string& peer : peers) {
      has_losses |= check_for_losses(links_.at(peer));
    }
    const size_t late_count = std::ranges::count_if(peers, [&](const std::string& peer) {
      return links_.at(peer).late_time > std::max(comparison_time, check_time - kEvidenceDuration);
    });
    if (is_slow_ || late_count >= std::max<size_t>(2, peers.size() / 2)) {
      co_await compare_with_peer(std::move(peers), has_losses);
      comparison_time = get_time();
    }
  }
}

// On a busy link, TCP repairs a loss sooner than a loaded machine schedules a process.
bool LinkMonitor::check_for_losses(MonitoredLink& link) {
  link.set_lost_packet_count(rpc_.count_lost_packets(link.address, rpc::Lane::kForeground));
  const uint64_t count = link.count_lost_packets();
  if (count <= link.known_lost_packet_count + tolerated_lost_packet_count_) {
    link.known_lost_packet_count = std::min(link.known_lost_packet_count, count);
    return false;
  }
  link.known_lost_packet_count = count;
  link.late_time = get_time();
  return true;
}

Task<> LinkMonitor::age_measurements() {
  while (true) {
    for (int count = 0; count < kDelayIntervalsPerToleranceHalving; ++count) {
      co_await sleep_for(kDelayInterval);
      scheduling_delays_ = {Duration(), scheduling_delays_[0]};
    }
    tolerated_round_trip_ = std::max(tolerated_round_trip_ / 2, kMinToleratedRoundTrip);
    tolerated_lost_packet_count_ /= 2;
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

Task<> LinkMonitor::compare_with_peer(std::vector<std::string> peers, bool has_losses) {
  if (peers.empty()) {
    is_slow_ = false;
    co_return;
  }
  kComparisons.add();
  std::ranges::rotate(peers, peers.begin() + random_.draw_below(peers.size()));
  proto::MeasureLinksRequest request;
  request.mutable_addresses()->Add(peers.begin(), peers.end());
  Duration longest_pause = get_scheduling_delay();
  std::optional<Result<proto::LinkMeasurement>> own;
  TaskScope measurement;
  measurement.spawn(store_result(measure_links(rpc_, request), own));
  TaskScope pause_probe;
  pause_probe.spawn(measure_longest_pause(longest_pause));
  request.set_addresses(0, address_);
  const auto other =
      co_await rpc_.call(links_.at(peers.front()).address, kMeasureLinks, request, {},
                         {.timeout = 3 * kLinkMeasurementDuration, .lane = rpc::Lane::kBulk});
  co_await measurement.join();
  if (!other || !own.value()) {
    co_return;
  }
  const proto::LinkMeasurement& result = **own;
  const bool is_slow = is_much_worse(result, other->body, longest_pause);
  if (std::exchange(is_slow_, is_slow) != is_slow) {
    log_warning("raft_network_changed",
                {{"is_slow", is_slow},
                 {"min_round_trip_us", result.min_round_trip_us()},
                 {"weighted_round_trip_us", result.weighted_round_trip_us()},
                 {"peer", peers.front()},
                 {"peer_min_round_trip_us", other->body.min_round_trip_us()},
                 {"peer_weighted_round_trip_us", other->body.weighted_round_trip_us()}});
  } else if (!is_slow && has_losses) {
    tolerated_lost_packet_count_ = 2 * tolerated_lost_packet_count_ + 1;
  } else if (!is_slow) {
    tolerated_round_trip_ =
        2 * std::max<Duration>(tolerated_round_trip_, result.min_round_trip_us() * 1us);
  }
}

Task<> LinkMonitor::measure_longest_pause(Duration& longest_pause) {
  while (true) {
    const Instant start_time = get_time();
    co_await sleep_for(kPauseProbeInterval);
    longest_pause = std::max(longest_pause, get_time() - start_time);
    record_scheduling_delay(get_time() - start_time - kPauseProbeInterval);
  }
}

}  // namespace caldera::raft
