#include "raft/link_measurement.h"

#include <algorithm>

#include "rpc/builtin_methods.h"
#include "runtime/task_scope.h"

namespace caldera::raft {
namespace {

constexpr Duration kPingInterval = 4ms;
constexpr Duration kPingTimeout = 300ms;

struct Measurements {
  std::vector<uint64_t> min_round_trips_us;
  std::vector<uint64_t> weighted_round_trips_us;
};

Task<> measure_link(rpc::Client& rpc, Address address, Measurements& measurements) {
  const auto send_ping = [&] {
    return rpc.call(address, rpc::kPing, rpc::proto::Ping::default_instance(), {},
                    {.timeout = kPingTimeout, .lane = rpc::Lane::kControl});
  };
  std::ignore = co_await send_ping();  // Opens the connection.
  uint64_t minimum = UINT64_MAX;
  uint64_t sum = 0;
  uint64_t sum_of_squares = 0;
  for (const Instant end_time = get_time() + kLinkMeasurementDuration; get_time() < end_time;) {
    const Instant start_time = get_time();
    if (const auto reply = co_await send_ping(); !reply && !has_error(reply, ErrorCode::kTimeout)) {
      co_return;
    }
    const uint64_t round_trip = std::min(get_time() - start_time, kPingTimeout) / 1us + 1;
    minimum = std::min(minimum, round_trip);
    sum += round_trip;
    sum_of_squares += round_trip * round_trip;
    co_await sleep_until(start_time + kPingInterval);
  }
  if (sum != 0) {
    measurements.min_round_trips_us.push_back(minimum);
    measurements.weighted_round_trips_us.push_back(sum_of_squares / sum);
  }
}

uint64_t get_lower_median(std::vector<uint64_t> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

}  // namespace

Task<Result<proto::LinkMeasurement>> measure_links(rpc::Client& rpc,
                                                   proto::MeasureLinksRequest request) {
  Measurements measurements;
  TaskScope links;
  for (const std::string& text : request.addresses() | std::views::take(kMaxMeasuredLinkCount)) {
    CO_ASSIGN_OR_RETURN(Address address, parse_address(text));
    links.spawn(measure_link(rpc, std::move(address), measurements));
  }
  co_await links.join();
  if (measurements.min_round_trips_us.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "none of {} nodes answered a ping",
                         request.addresses_size());
  }
  proto::LinkMeasurement result;
  result.set_min_round_trip_us(get_lower_median(measurements.min_round_trips_us));
  result.set_weighted_round_trip_us(get_lower_median(measurements.weighted_round_trips_us));
  co_return result;
}

}  // namespace caldera::raft
