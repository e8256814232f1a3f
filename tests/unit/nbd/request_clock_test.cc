#include "nbd/request_clock.h"

#include <gtest/gtest.h>

#include "support/simulator.h"

namespace caldera::nbd {
namespace {

// Returns the age of a write after 10 bursts of `read_count` reads, each of which takes 200 ms.
Task<Duration> measure_write_age(size_t read_count, Duration burst_gap) {
  RequestClock clock(std::nullopt);
  for (int burst = 0; burst < 10; ++burst) {
    co_await sleep_for(burst_gap);
    for (size_t count = 1; count <= read_count; ++count) {
      clock.record_request(count);
    }
    co_await sleep_for(200ms);
    clock.record_reply();
  }
  clock.record_request(0);
  co_return get_time() - clock.get_earliest_request_time();
}

TEST(RequestClockTest, AWriteIsAsOldAsTheGuestsQueueHasBeenFull) {
  Simulator simulator(1);
  Process& process = simulator.add_process("relay");
  const auto measure_age_ms = [&](size_t read_count, Duration burst_gap) {
    return static_cast<double>(process.run(measure_write_age(read_count, burst_gap)) / 1ms);
  };
  EXPECT_EQ(measure_age_ms(15, 10ms), 0);
  EXPECT_NEAR(measure_age_ms(16, 10ms), 2090, 20);
  EXPECT_NEAR(measure_age_ms(16, 300ms), 200, 20);
}

}  // namespace
}  // namespace caldera::nbd
