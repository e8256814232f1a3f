#pragma once

#include <fmt/format.h>

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "support/simulator.h"

namespace caldera::simulation {

using CounterMap = std::map<std::string, uint64_t, std::less<>>;

// What one run has observed: its trace, the paths that it reached, and its first violation.
class Report {
 public:
  // Also counts the messages that the nodes log, by their event.
  explicit Report(Simulator& simulator);
  ~Report() { simulator_.set_log_observer({}); }

  // Logs an event, and adds it with its virtual time to the trace checksum.
  template <typename... Args>
  void record_event(fmt::format_string<Args...> format, Args&&... arguments) {
    add_event(format_message(format, fmt::make_format_args(arguments...)));
  }

  template <typename... Args>
  void record_violation(fmt::format_string<Args...> format, Args&&... arguments) {
    add_violation(format_message(format, fmt::make_format_args(arguments...)));
  }

  // Records the error of `result` as a violation. Returns whether there is no error.
  template <typename T>
  bool expect_success(const Result<T>& result, std::string_view operation) {
    if (!result) {
      record_violation("{}: {}", operation, result.error());
    }
    return result.has_value();
  }

  void increment_counter(std::string_view name);

  const std::optional<std::string>& get_violation() const { return violation_; }
  uint32_t get_trace_checksum() const { return trace_checksum_; }
  const CounterMap& get_counters() const { return counters_; }

 private:
  void count_log_message(std::string_view message);
  void add_event(std::string_view message);
  void add_violation(std::string_view message);

  Simulator& simulator_;
  bool is_logging_ = false;
  std::optional<std::string> violation_;
  uint32_t trace_checksum_ = 0;
  CounterMap counters_;
};

}  // namespace caldera::simulation
