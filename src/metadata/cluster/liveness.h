#pragma once

#include "metadata/cluster/cluster_options.h"

namespace caldera {

// Decides from heartbeats whether one node is up. Time passes only in advance_time(), so a leader
// that was paused does not count the pause against its nodes.
class Liveness {
 public:
  // A node that is presumed up counts as up until advance_time() times it out.
  explicit Liveness(bool is_presumed_up) : is_up_(is_presumed_up), is_confirmed_(!is_presumed_up) {}

  void record_heartbeat(const ClusterOptions& options);

  // Counts an outage, unless the node is down already.
  void record_outage(const ClusterOptions& options);

  // Lets one `liveness_interval` pass.
  void advance_time(const ClusterOptions& options, Duration timeout);

  bool is_up() const { return is_up_; }

  // Whether is_up() rests on a heartbeat or a timeout, not on the presumption.
  bool is_confirmed() const { return is_confirmed_; }

  // Whether the node is up, but has only just returned from one of a series of outages.
  bool is_flapping() const { return is_up_ && uptime_ < flap_delay_; }

 private:
  bool is_up_;
  bool is_confirmed_;
  Duration silence_{};
  Duration uptime_{};
  Duration flap_delay_{};
  uint32_t recent_outage_count_ = 0;
};

}  // namespace caldera
