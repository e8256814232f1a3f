#include "gateway/volume_activity.h"

#include "unit/gateway/gateway_fixture.h"

namespace caldera {
namespace {

using VolumeActivityTest = GatewayFixture;

Task<> check_stall_durations() {
  RequestStatistics statistics;
  const auto get_stall_duration = [&] {
    return Duration(statistics.to_proto().stall_nanoseconds());
  };
  co_await sleep_for(1s);
  EXPECT_EQ(get_stall_duration(), 0s);
  {
    const Instant start_time = get_time();
    const RequestStatistics::InFlightRequest cancelled_request(statistics);
    co_await sleep_for(1s);
    RequestStatistics::InFlightRequest completed_request(statistics);
    EXPECT_EQ(get_stall_duration(), get_time() - start_time);
    completed_request.record_completion(kBlockSize);
    const Instant completion_time = get_time();
    co_await sleep_for(1s);
    EXPECT_EQ(get_stall_duration(), get_time() - completion_time);
  }
  EXPECT_EQ(get_stall_duration(), 0s);
  EXPECT_EQ(statistics.to_proto().count(), 1);
}

TEST_F(VolumeActivityTest, StallEndsWithACompletionOrTheLastCancellation) {
  start_cluster();
  get_process(NodeRole::kGateway).run(check_stall_durations());
}

}  // namespace
}  // namespace caldera
