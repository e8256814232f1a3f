#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "runtime/network.h"
#include "runtime/wait.h"
#include "support/event_queue.h"
#include "support/seeded_random.h"
#include "support/simulated_connection.h"

namespace caldera {

class SimulatedListener;

struct SimulatedNetworkOptions {
  Duration min_latency = 20us;  // One way.
  Duration max_latency = 200us;
  size_t window_size = 256 * kKiB;  // The limit on bytes that are sent and not yet read.
  double split_probability = 0.1;   // Of a transmission arriving in two parts.
};

// The links between simulated hosts, which are identified by name, and their faults. Traffic on a
// blocked link stalls, and arrives in order once the link is unblocked.
class SimulatedLinks {
 public:
  using HostList = std::vector<std::string>;
  using OutputFilter =
      std::function<void(const std::shared_ptr<SimulatedConnection>&, size_t side, Buffer bytes)>;

  SimulatedLinks(EventQueue& events, uint64_t seed, SimulatedNetworkOptions options)
      : events_(events), random_(seed), options_(options) {}

  // Blocks one direction.
  void block_link(const std::string& source, const std::string& destination);
  void unblock_link(const std::string& source, const std::string& destination);

  // Blocks both directions between each host in `left` and each host in `right`.
  void partition(const HostList& left, const HostList& right);

  // Blocks both directions between `host` and every other host.
  void isolate_host(const std::string& host) { isolated_hosts_.insert(host); }
  void reconnect_host(const std::string& host);

  // Unblocks all links, and removes all delays and losses.
  void heal();

  // Adds `delay` to one direction of a link, or to all traffic that `host` sends.
  void set_link_delay(const std::string& source, const std::string& destination, Duration delay);
  void set_host_delay(const std::string& host, Duration delay) { host_delays_[host] = delay; }

  // Loses each packet that `host` sends with `probability`. TCP repeats it after a timeout.
  void set_host_loss(const std::string& host, double probability) {
    host_loss_probabilities_[host] = probability;
  }

  // Fails the connections of `host` (with `peer`, unless it is empty) at both ends, and discards
  // their undelivered data.
  void reset_connections(const std::string& host, const std::string& peer = {});

  // A host without power neither receives nor answers, and its streams close without notice.
  void set_powered(const std::string& host, bool is_powered);

  // Unless `filter` is empty, it receives the output of every stream instead of the connection.
  void set_output_filter(OutputFilter filter) { output_filter_ = std::move(filter); }

  uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  friend class SimulatedConnection;
  friend class SimulatedListener;
  friend class SimulatedNetwork;
  using Link = std::pair<std::string, std::string>;

  bool is_blocked(const std::string& source, const std::string& destination) const;
  Duration draw_latency(const std::string& source, const std::string& destination);
  void resume_traffic();

  EventQueue& events_;
  SeededRandom random_;
  SimulatedNetworkOptions options_;
  std::set<Link> blocked_links_;
  std::set<std::string> isolated_hosts_;
  std::set<std::string> unpowered_hosts_;
  std::map<Link, Duration> link_delays_;
  std::map<std::string, Duration> host_delays_;
  std::map<std::string, double> host_loss_probabilities_;
  std::map<Address, SimulatedListener*> listeners_;
  IntrusiveList<SimulatedConnection> connections_;
  WaitQueue link_unblocked_;
  OutputFilter output_filter_;
  uint64_t sent_bytes_ = 0;
};

}  // namespace caldera
