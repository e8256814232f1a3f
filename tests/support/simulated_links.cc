#include "support/simulated_links.h"

namespace caldera {

void SimulatedLinks::block_link(const std::string& source, const std::string& destination) {
  blocked_links_.emplace(source, destination);
}

void SimulatedLinks::unblock_link(const std::string& source, const std::string& destination) {
  blocked_links_.erase({source, destination});
  resume_traffic();
}

void SimulatedLinks::partition(const HostList& left, const HostList& right) {
  for (const std::string& left_host : left) {
    for (const std::string& right_host : right) {
      block_link(left_host, right_host);
      block_link(right_host, left_host);
    }
  }
}

void SimulatedLinks::reconnect_host(const std::string& host) {
  isolated_hosts_.erase(host);
  resume_traffic();
}

void SimulatedLinks::heal() {
  blocked_links_.clear();
  isolated_hosts_.clear();
  link_delays_.clear();
  host_delays_.clear();
  host_loss_probabilities_.clear();
  resume_traffic();
}

void SimulatedLinks::set_link_delay(const std::string& source, const std::string& destination,
                                    Duration delay) {
  link_delays_[{source, destination}] = delay;
}

void SimulatedLinks::reset_connections(const std::string& host, const std::string& peer) {
  for (SimulatedConnection& connection : connections_) {
    for (const size_t side : {0, 1}) {
      if (connection.get_host(side) == host &&
          (peer.empty() || connection.get_host(1 - side) == peer)) {
        connection.reset();
      }
    }
  }
}

void SimulatedLinks::set_powered(const std::string& host, bool is_powered) {
  if (!is_powered) {
    unpowered_hosts_.insert(host);
  } else if (unpowered_hosts_.erase(host) > 0) {
    resume_traffic();
  }
}

bool SimulatedLinks::is_blocked(const std::string& source, const std::string& destination) const {
  return unpowered_hosts_.contains(destination) ||
         (source != destination &&
          (isolated_hosts_.contains(source) || isolated_hosts_.contains(destination))) ||
         (!blocked_links_.empty() && blocked_links_.contains({source, destination}));
}

Duration SimulatedLinks::draw_latency(const std::string& source, const std::string& destination) {
  Duration latency = random_.draw_duration(options_.min_latency, options_.max_latency);
  if (const auto delay = host_delays_.find(source); delay != host_delays_.end()) {
    latency += delay->second;
  }
  if (!link_delays_.empty() && link_delays_.contains({source, destination})) {
    latency += link_delays_.at({source, destination});
  }
  if (const auto loss = host_loss_probabilities_.find(source);
      loss != host_loss_probabilities_.end()) {
    constexpr Duration kRetransmissionTimeout = 200ms;
    while (random_.draw_bool(loss->second)) {
      latency += kRetransmissionTimeout;
    }
  }
  return latency;
}

void SimulatedLinks::resume_traffic() {
  link_unblocked_.notify_all();
  for (SimulatedConnection& connection : connections_) {
    connection.resume();
  }
}

}  // namespace caldera
