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
};

struct VolumeLoad {
  struct Requests {
    double per_second = 0;
    double bytes_per_second = 0;
    Duration mean_duration{};
  };

  std::string name;
  std::string gateway;
  Requests reads;
  Requests writes;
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
  std::vector<VolumeLoad> volumes;  // Most requests first. Idle volumes are omitted.
  std::vector<NodeLatency> nodes;   // Highest mean latency first. Idle nodes are omitted.
  std::vector<std::string> unresponsive_nodes;  // Down, restarted, or late with their counters.
  std::map<std::pair<NodeRole, std::string>, StageLatency> stages;  // Over all nodes of a role.
  // The bytes that storage nodes wrote for each byte of the clients, if these wrote any.
  std::optional<double> write_amplification;
};

// Takes `options.interval_seconds`. Fails with kInvalidArgument or kUnavailable.
Task<Result<ActivityReport>> measure_activity(Context context, ActivityOptions options);

}  // namespace caldera::management
