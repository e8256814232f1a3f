#include "raft/link.h"

#include <algorithm>

#include "base/units.h"

namespace caldera::raft {
namespace {

constexpr int kSmoothingFactor = 8;

// The rates of two clocks differ by less than one part in this many.
constexpr int kClockRateTolerance = 10;

}  // namespace

void Link::record_send(LinkHeader& header, Instant now) {
  header.send_time_ns = now.time_since_epoch().count();
  header.lost_packet_count = lost_packet_count_;
  if (const auto send_time_ns = std::exchange(echoed_send_time_ns_, std::nullopt)) {
    const Duration hold_duration = now - echoed_receipt_time_;
    header.echo_time_ns =
        *send_time_ns + (hold_duration + hold_duration / kClockRateTolerance).count();
    header.has_echo = 1;
  }
  unacknowledged_time_ = unacknowledged_time_.value_or(now);
}

Duration Link::record_receipt(const LinkHeader& header, Duration max_round_trip, Instant now) {
  last_header_ = header;
  receipt_time_ = now;
  if (!echoed_send_time_ns_) {
    echoed_send_time_ns_ = header.send_time_ns;
    echoed_receipt_time_ = now;
  }
  if (header.has_echo == 0) {
    return {};
  }
  unacknowledged_time_.reset();
  const Duration sample = std::clamp<Duration>(
      Duration(now.time_since_epoch().count() - header.echo_time_ns), 0s, max_round_trip);
  round_trip_ += (sample - round_trip_) / kSmoothingFactor;
  return sample;
}

void Link::set_lost_packet_count(uint32_t count) {
  lost_packet_count_ +=
      subtract_saturating(count, std::exchange(connection_lost_packet_count_, count));
}

LinkConditions Link::get_conditions(Instant now) const {
  return {.round_trip = round_trip_,
          .scheduling_delay = last_header_.scheduling_delay_us * 1us,
          .one_way_duration = now - unacknowledged_time_.value_or(now)};
}

}  // namespace caldera::raft
