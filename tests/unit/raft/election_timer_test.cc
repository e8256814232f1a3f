#include "raft/election_timer.h"

#include <gtest/gtest.h>

#include "support/seeded_random.h"

namespace caldera::raft {
namespace {

TEST(ElectionTimerTest, OneWayLinkOfALazyFollowerIsSilentAsSoonAsAPausedLeader) {
  const ReplicaOptions options;
  SeededRandom random(1);
  const Instant failure_time(1s);
  ElectionTimer timer(options, random, failure_time);

  // The first batch still acknowledges a message from before `failure_time`.
  timer.record_leader_contact({}, 0s, failure_time + 50ms);
  timer.record_leader_contact({.one_way_duration = 50ms}, 0s, failure_time + 100ms);
  EXPECT_FALSE(timer.is_leader_silent(failure_time + 149ms));
  EXPECT_TRUE(timer.is_leader_silent(failure_time + 150ms));

  timer.record_leader_contact({}, 0s, failure_time + 150ms);
  EXPECT_FALSE(timer.is_leader_silent(failure_time + 299ms));
}

}  // namespace
}  // namespace caldera::raft
