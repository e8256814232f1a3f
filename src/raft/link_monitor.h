#pragma once

#include <array>
#include <map>

#include "raft/link.h"
#include "rpc/client.h"
#include "runtime/task_scope.h"

namespace caldera::raft {

// Measures the scheduling delays of this node, and decides whether its network is slow or lossy.
//
// Late or lost messages on most links may also mean that the whole network is slow or busy. So this
// node and a peer then measure their links at the same time, and this node is slow only if its
// result is much worse. A slow node leads no group, and repeats the comparison until it has
// recovered.
class LinkMonitor {
 public:
  struct MonitoredLink : Link {
    Address address;
    Instant late_time = Instant::min();    // Of the last late or lost message.
    uint64_t known_lost_packet_count = 0;  // These no longer count as evidence.
  };

  // A delay of `max_delay` or more is a fault, and says nothing about the load or the network.
  LinkMonitor(rpc::Client& rpc, Random& random, std::string address, Duration max_delay);

  // The result is valid for the lifetime of this object.
  MonitoredLink& add_link(const std::string& name, const Address& address);

  LinkHeader make_header(MonitoredLink& link, Instant now) const;
  LinkConditions record_header(MonitoredLink& link, const LinkHeader& header, Instant now) const;

  // Records that a timer has fired late.
  void record_scheduling_delay(Duration delay);

  bool is_slow() const { return is_slow_; }
  bool is_slow(const std::string& address) const;

 private:
  Duration get_scheduling_delay() const { return std::ranges::max(scheduling_delays_); }
  Task<> monitor_links();
  Task<> age_measurements();
  bool check_for_losses(MonitoredLink& link);
  std::vector<std::string> list_active_peers() const;
  Task<> compare_with_peer(std::vector<std::string> peers, bool has_losses);
  Task<> measure_longest_pause(Duration& longest_pause);

  rpc::Client& rpc_;
  Random& random_;
  std::string address_;
  Duration max_delay_;
  std::map<std::string, MonitoredLink> links_;
  std::array<Duration, 2> scheduling_delays_{};  // The maxima of this interval and the last one.
  // Each comparison that finds no fault raises one of these.
  Duration tolerated_round_trip_;
  uint64_t tolerated_lost_packet_count_ = 0;
  bool is_slow_ = false;
  TaskScope tasks_;
};

}  // namespace caldera::raft
