// Measures the current load of volumes and the latency of nodes, from two samples of their
// counters.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "management/nodes.h"

namespace caldera::management {

inline constexpr uint32_t kMaxActivitySeconds = 20;

struct ActivityOptions {
  uint32_t interval_seconds = 2;  // 1 to kMaxActivitySeconds.
  uint32_t max_row_count = 10;    // Of volumes, and of nodes.
  bool is_gateways_only = false;  // Suffices for the load, and leaves `nodes` empty.
};

struct Load {
  struct Requests {
    double per_second = 0;
    double bytes_per_second = 0;
    Duration mean_duration{};
    // How long requests have been in flight without a completion; 0 if less than the interval.
    Duration stall_duration{};
  };

  Requests reads;
  Requests writes;
  Requests discards;  // With write-zeroes.
};

struct VolumeLoad : Load {
  std::string name;
  std::string gateway;
};

// The requests that a gateway has completed since its start. Unlike the means of two reports, the
// difference of their totals includes the requests that completed between them.
struct GatewayTotals {
  struct Requests {
    uint64_t count = 0;
    Duration duration_sum{};
  };

  Requests reads;
  Requests writes;
  Requests discards;
};

struct StageLatency {
  double per_second = 0;
  Duration mean{};
  Duration p99{};  // An upper bound, at most twice the true value.
};

// The disk latency of a storage or metadata node.
struct NodeLatency {
  NodeInfo node;
  StageLatency reads;
  StageLatency writes;
};

struct ActivityReport {
  std::optional<Load> total;  // Of the measured gateways. Absent if there is none.
  std::map<std::string, GatewayTotals> gateways;  // By name, at the end of the interval.
  double errors_per_second = 0;                   // The requests of `total` that failed.
  std::vector<std::string> stalled_volumes;       // Those with a `stall_duration`, sorted.
  std::vector<VolumeLoad> volumes;                // Most requests first. Idle volumes are omitted.
  std::vector<NodeLatency> nodes;  // Highest mean latency first. Idle nodes are omitted.
  std::vector<std::string> unresponsive_nodes;  // Down, restarted, or late with their counters.
  std::map<std::pair<NodeRole, std::string>, StageLatency> stages;  // Over all nodes of a role.
  // The bytes that storage nodes wrote for each byte of the clients, if these wrote any.
  std::optional<double> write_amplification;
};

// Takes `options.interval_seconds`. Fails with kInvalidArgument or kUnavailable.
Task<Result<ActivityReport>> measure_activity(Context context, ActivityOptions options);

}  // namespace caldera::management
