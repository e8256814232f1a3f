#include "metadata/cluster/liveness.h"

#include <algorithm>
#include <utility>

namespace caldera {
namespace {

constexpr uint32_t kUndampedOutageCount = 2;

}  // namespace

void Liveness::record_heartbeat(const ClusterOptions& options) {
  if (!is_up_) {
    const uint32_t step_count =
        std::max(recent_outage_count_, kUndampedOutageCount) - kUndampedOutageCount;
    flap_delay_ = std::min(options.flap_delay_step * step_count, options.max_flap_delay);
    uptime_ = {};
  }
  is_up_ = true;
  is_confirmed_ = true;
  silence_ = {};
}

void Liveness::advance_time(const ClusterOptions& options, Duration timeout) {
  if (!is_up_) {
    return;
  }
  silence_ += options.liveness_interval;
  uptime_ += options.liveness_interval;
  if (silence_ > timeout) {
    record_outage(options);
  }
}

void Liveness::record_outage(const ClusterOptions& options) {
  if (std::exchange(is_up_, false)) {
    is_confirmed_ = true;
    recent_outage_count_ = uptime_ < options.flap_window ? recent_outage_count_ + 1 : 1;
  }
}

}  // namespace caldera
