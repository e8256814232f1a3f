#include "simulation/report.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/log.h"

namespace caldera::simulation {

Report::Report(Simulator& simulator) : simulator_(simulator) {
  simulator_.set_log_observer(std::bind_front(&Report::count_log_message, this));
}

void Report::increment_counter(std::string_view name) {
  auto position = counters_.find(name);
  if (position == counters_.end()) {
    position = counters_.emplace(name, 0).first;
  }
  ++position->second;
}

void Report::count_log_message(std::string_view message) {
  if (!is_logging_) {
    std::string name = fmt::format("log.{}", message.substr(0, message.find(':')));
    std::ranges::replace(name, ' ', '_');
    increment_counter(name);
  }
}

void Report::add_event(std::string_view message) {
  is_logging_ = true;
  log_info(message);
  is_logging_ = false;
  const int64_t time = simulator_.get_time().time_since_epoch().count();
  trace_checksum_ = compute_checksum(get_record_bytes(time), trace_checksum_);
  trace_checksum_ = compute_checksum(to_bytes(message), trace_checksum_);
}

void Report::add_violation(std::string_view message) {
  if (!violation_) {
    record_event("violation: {}", message);
    const std::chrono::duration<double> time = simulator_.get_time().time_since_epoch();
    violation_ = fmt::format("at {:.6f} s: {}", time.count(), message);
  }
}

}  // namespace caldera::simulation
