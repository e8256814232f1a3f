#include "gateway/rate_limiter.h"

#include "cluster/gateway_fixture.h"
#include "management/volumes.h"

namespace caldera {
namespace {

proto::VolumeLimits make_limits(uint32_t iops, uint64_t bytes_per_second, uint32_t burst_seconds) {
  proto::VolumeLimits limits;
  limits.set_iops(iops);
  limits.set_bytes_per_second(bytes_per_second);
  limits.set_burst_seconds(burst_seconds);
  return limits;
}

TEST(RateLimiterTest, AdmitsOneBurstAndThenSpacesRequests) {
  RateLimiter limiter;
  limiter.set_limits(make_limits(10, 0, 2));
  for (const Instant now : {Instant(1h), Instant(2h)}) {
    for (int index = 0; index <= 20; ++index) {
      EXPECT_EQ(limiter.admit_request(kMiB, now), 0s);
    }
    EXPECT_EQ(limiter.admit_request(kMiB, now), 100ms);
    EXPECT_EQ(limiter.admit_request(kMiB, now), 200ms);
  }
}

TEST(RateLimiterTest, ChargesALargeRequestToTheNextOneUntilTheLimitChanges) {
  RateLimiter limiter;
  const Instant now(1h);
  limiter.set_limits(make_limits(1000, kMiB, 1));
  EXPECT_EQ(limiter.admit_request(32 * kMiB, now), 0s);
  limiter.set_limits(make_limits(1000, kMiB, 1));
  EXPECT_EQ(limiter.admit_request(0, now), 31s);
  limiter.set_limits(make_limits(1000, 2 * kMiB, 1));
  EXPECT_EQ(limiter.admit_request(0, now), 0s);
}

class VolumeLimitTest : public GatewayFixture {
 protected:
  // Returns the virtual time that 100 writes take, divided between two connections.
  Duration measure_writes(nbd::Client& first, nbd::Client& second) {
    const Instant start_time = cluster->get_simulator().get_time();
    std::vector<const Reply*> replies;
    replies.reserve(100);
    for (uint64_t block = 0; block < 100; ++block) {
      replies.push_back(&start_request(block % 2 == 0 ? first : second, nbd::Command::kWrite,
                                       block * kBlockSize, kBlockSize, 'a'));
    }
    for (const Reply* reply : replies) {
      EXPECT_TRUE(wait_for_reply(*reply));
    }
    return cluster->get_simulator().get_time() - start_time;
  }

  void set_limits(management::LimitChange limits) {
    ASSERT_TRUE(run(management::set_volume_limits(cluster->make_context(), kVolume, limits)));
    run_for(1s);
  }
};

TEST_F(VolumeLimitTest, AppliesToAllOpenConnectionsTogether) {
  start_cluster({}, true);
  nbd::Client& first = connect(volume_uri);
  nbd::Client& second = connect(volume_uri);
  set_limits({.iops = 10, .burst_seconds = 2});
  const Duration limited = measure_writes(first, second);
  EXPECT_GT(limited, 7500ms);
  EXPECT_LT(limited, 8500ms);
  set_limits({});
  EXPECT_LT(measure_writes(first, second), 1s);
}

TEST_F(VolumeLimitTest, ChangeAppliesToWaitingRequests) {
  start_cluster({}, true);
  std::vector<nbd::Client*> clients(40);
  std::ranges::generate(clients, [&] { return &connect(volume_uri); });
  // Returns the reads that still wait one second after the limit has changed from 1 IOPS.
  const auto count_waiting_reads = [&](management::LimitChange change) {
    set_limits({.iops = 1});
    std::vector<const Reply*> replies(clients.size());
    std::ranges::transform(clients, replies.begin(), [&](nbd::Client* client) {
      return &start_request(*client, nbd::Command::kRead, 0, kBlockSize);
    });
    run_for(100ms);
    set_limits(change);
    const auto count = std::ranges::count(replies, false, &Reply::has_value);
    run_for(1min);
    return count;
  };
  EXPECT_EQ(count_waiting_reads({}), 0);
  EXPECT_EQ(count_waiting_reads({.iops = 1000}), 0);
  EXPECT_NEAR(count_waiting_reads({.iops = 10}), 17, 2);  // After a burst of 10, and 10 more.
}

}  // namespace
}  // namespace caldera
