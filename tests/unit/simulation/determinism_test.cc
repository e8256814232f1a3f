#include <gtest/gtest.h>

#include "simulation/run.h"

namespace caldera::simulation {
namespace {

// The second run has another heap layout, which exposes any order that depends on addresses.
TEST(DeterminismTest, ASeedHasOneTrace) {
  uint32_t previous_checksum = 0;
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const RunResult first = run_seed(seed);
    const RunResult second = run_seed(seed);
    EXPECT_EQ(first.trace_checksum, second.trace_checksum) << "seed " << seed;
    EXPECT_EQ(first.counters, second.counters) << "seed " << seed;
    EXPECT_NE(first.trace_checksum, std::exchange(previous_checksum, first.trace_checksum));
  }
}

}  // namespace
}  // namespace caldera::simulation
