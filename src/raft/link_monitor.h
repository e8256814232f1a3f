#pragma once

#include <array>
#include <map>

#include "raft/host.h"
#include "raft/link.h"
#include "rpc/client.h"
#include "runtime/task_scope.h"

namespace caldera::raft {

// Measures the scheduling delays of this node, and decides whether it is slow: its network has a
// high latency or loses packets, or it rarely gets a CPU.
//
// Each symptom may also mean that the whole cluster is slow or busy. So this node and a peer then
// measure their links at the same time, and this node is slow only if its result is much worse. A
// slow node leads no group, and repeats the comparison until it has recovered.
class LinkMonitor {
 public:
  struct MonitoredLink : Link {
    Address address;
    Instant late_time = Instant::min();    // Of the last late message.
    Instant loss_time = Instant::min();    // Of the last lost packet.
    Instant slow_time = Instant::min();    // When the peer was last slow.
    uint64_t known_lost_packet_count = 0;  // At `loss_time`.
  };

  LinkMonitor(rpc::Client& rpc, Random& random, const HostOptions& options);

  // The result is valid for the lifetime of this object.
  MonitoredLink& add_link(const std::string& name, const Address& address);

  LinkHeader make_header(MonitoredLink& link, Instant now) const;
  LinkConditions record_header(MonitoredLink& link, const LinkHeader& header, Instant now) const;

  // Records that a timer has fired late.
  void record_scheduling_delay(Duration delay);

  // The handler of kMeasureLinks.
  Task<Result<proto::LinkMeasurement>> measure_node(proto::MeasureLinksRequest request);

  bool is_slow() const { return is_slow_; }
  bool is_slow(const std::string& address) const;

 private:
  enum Symptom { kLateMessages, kLostPackets, kPauses };

  Duration get_scheduling_delay() const { return std::ranges::max(scheduling_delays_); }
  Task<Duration> sleep_and_measure_delay(Duration duration);
  Task<proto::LinkMeasurement> measure_pauses(Duration duration);
  void check_for_losses(MonitoredLink& link);
  std::vector<std::string> list_active_peers() const;
  bool has_recent_slow_peer() const;
  Task<> monitor_links();
  Task<> compare_with_peer(std::vector<std::string> peers, Symptom symptom);
  Task<> age_measurements();

  rpc::Client& rpc_;
  Random& random_;
  std::string address_;
  Duration max_delay_;  // A longer one is a fault, and says nothing about the load.
  Duration (*get_cpu_time_)();
  std::map<std::string, MonitoredLink> links_;
  std::array<Duration, 2> scheduling_delays_{};  // The maxima of this interval and the last one.
  Instant long_pause_time_ = Instant::min();     // The end of the last delay above `max_delay_`.
  // These multiply the threshold of each Symptom. A comparison that finds no fault raises one.
  std::array<int64_t, 3> tolerances_{1, 1, 1};
  Instant comparison_time_ = Instant::min();
  bool is_slow_ = false;
  TaskScope tasks_;
};

}  // namespace caldera::raft
