#include "gateway/pacer.h"

namespace caldera {
namespace {

constexpr double kMeanWeight = 1.0 / 16;

// Ticks stop while requests wait through a fault.
constexpr uint32_t kMaxIdleTickCount = 32;

Instant get_next_multiple(Instant time, Duration interval) {
  return time - time.time_since_epoch() % interval + interval;
}

}  // namespace

void Pacer::begin_request() {
  ++tick_arrival_count_;
  if (++request_count_ >= options_.min_request_count && !tick_.is_pending()) {
    mean_request_count_ = request_count_;
    tick_.schedule_at(get_next_multiple(get_time(), options_.tick_interval));
  }
}

void Pacer::handle_tick() {
  const Instant now = get_time();
  const bool has_arrivals = std::exchange(tick_arrival_count_, 0) > 0;
  mean_request_count_ += (request_count_ - mean_request_count_) * kMeanWeight;
  idle_tick_count_ = has_arrivals ? 0 : idle_tick_count_ + 1;
  if (mean_request_count_ < options_.min_request_count * 3 / 4 ||
      idle_tick_count_ > kMaxIdleTickCount) {
    gate_.open();
    return;
  }
  gate_.close();
  if (now >= release_time_ || !has_arrivals) {
    gate_.release();
    release_time_ = get_next_multiple(now, options_.batch_interval);
  }
  const Instant next_tick_time = get_next_multiple(now, options_.tick_interval);
  tick_.schedule_at(next_tick_time);
  Scheduler::get_current().defer_input_until(next_tick_time);
}

}  // namespace caldera
