#include "base/counters.h"
#include "cluster/fault_fixture.h"
#include "management/metadata_groups.h"

namespace caldera {
namespace {

using ManyShardsTest = FaultFixture;

TEST_F(ManyShardsTest, NewShardsShareTheirQueriesAndServeOnceTheyHaveConverged) {
  constexpr uint32_t kShardCount = 64;
  start_cluster();
  const uint64_t initial_count = read_counters()["history_queries"];

  ASSERT_TRUE(run(management::add_shards(cluster->make_context(), kShardCount)));
  ASSERT_TRUE(run(management::wait_until_groups_converged(cluster->make_context())));

  for (const auto& state :
       run(cluster->make_context().cluster.get_history_survey().load_states())) {
    EXPECT_EQ(state, proto::HistoryStatus::STATE_CURRENT);
  }
  // One round for each new shard would be over 4,000 queries.
  EXPECT_LT(read_counters()["history_queries"] - initial_count, kShardCount * kShardCount / 2);
}

}  // namespace
}  // namespace caldera
