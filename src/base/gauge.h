#pragma once

#include <string>
#include <utility>

#include "base/counters.h"

namespace caldera {

// read_counters() reports a gauge under its name with this suffix.
inline constexpr std::string_view kGaugeSuffix = "_gauge";

// A statistic that may rise and fall. The values of existing gauges with equal names are added.
class Gauge {
 public:
  explicit Gauge(std::string name) : counter_(name.append(kGaugeSuffix)) {}
  Gauge(const Gauge&) = delete;
  Gauge& operator=(const Gauge&) = delete;
  ~Gauge() { set_value(0); }

  // The counter adds modulo 2^64.
  void set_value(uint64_t value) { counter_.add(value - std::exchange(value_, value)); }

 private:
  Counter counter_;
  uint64_t value_ = 0;
};

}  // namespace caldera
