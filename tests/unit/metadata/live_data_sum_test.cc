#include "metadata/cluster/live_data_sum.h"

#include <gtest/gtest.h>

namespace caldera {
namespace {

using Results = std::vector<Result<proto::ShardStatistics>>;

Result<proto::ShardStatistics> make_answer(uint64_t stored_bytes, uint64_t dead_bytes) {
  proto::ShardStatistics statistics;
  statistics.set_stored_bytes(stored_bytes);
  statistics.set_dead_bytes(dead_bytes);
  return statistics;
}

Result<proto::ShardStatistics> make_timeout() {
  return make_error(ErrorCode::kUnavailable, "the shard has no leader");
}

TEST(LiveDataSumTest, SilentShardCountsWithItsLastAnswer) {
  LiveDataSum sum;
  EXPECT_EQ(sum.record_round(Results{make_answer(30, 10), make_answer(50, 40)}, 90), 30);
  EXPECT_EQ(sum.record_round(Results{make_answer(40, 15), make_timeout()}, 100), 35);
  // The third shard is new.
  EXPECT_EQ(sum.record_round(Results{make_answer(40, 15), make_timeout(), make_timeout()}, 100),
            35);
}

TEST(LiveDataSumTest, ShardWithoutAnAnswerCountsWithTheUnexplainedUsedBytes) {
  LiveDataSum sum;
  EXPECT_EQ(sum.record_round(Results{make_timeout(), make_timeout()}, 90), std::nullopt);
  EXPECT_EQ(sum.record_round(Results{make_answer(70, 50), make_timeout()}, 90), 40);
}

TEST(LiveDataSumTest, InheritedSumBoundsOnlyTheShardsWithoutAnAnswer) {
  LiveDataSum sum(30);
  EXPECT_EQ(sum.record_round(Results{make_answer(30, 10), make_timeout()}, 90), 30);
  EXPECT_EQ(sum.record_round(Results{make_answer(40, 10), make_timeout()}, 100), 40);
  EXPECT_EQ(sum.record_round(Results{make_answer(40, 10), make_answer(60, 0)}, 100), 90);
}

}  // namespace
}  // namespace caldera
