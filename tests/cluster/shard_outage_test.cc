// The creation of volumes, and the status, while one shard has no quorum.
#include <string>

#include "cluster/grown_cluster_fixture.h"
#include "management/schedules.h"

namespace caldera::management {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

// Shard 2 is the only group on its nodes.
class ShardOutageTest : public GrownClusterFixture {
 protected:
  void SetUp() override {
    start_small_cluster();
    add_shard(2, kShardNodes);
    add_shard(3, {0, 1, 2});
  }

  void stop_second_shard() { apply_to_nodes(kShardNodes, &Process::crash); }

  ShardId get_shard(const std::string& name) { return execute(get_volume_info, name).shard; }

  const Indexes kShardNodes{3, 4, 5};
};

TEST_F(ShardOutageTest, NewVolumesGoToAnAvailableShard) {
  create_snapshot("base");
  stop_second_shard();
  ASSERT_NO_FATAL_FAILURE(create_volume("created"));
  EXPECT_EQ(get_shard("created"), ShardId(3));
  ASSERT_NO_FATAL_FAILURE(create_clone("base", "clone"));
  EXPECT_NE(get_shard("clone"), ShardId(2));

  apply_to_nodes(kShardNodes, &Process::restart);
  run_for(10s);
  create_volume("later");
  EXPECT_EQ(get_shard("later"), ShardId(2));
}

TEST_F(ShardOutageTest, StatusWarnsThatTheBackupsAreUnknown) {
  const auto has_warning = Contains(HasSubstr("The state of the backups is unknown"));
  execute(set_schedule, {.name = "daily", .keep_count = 1});
  stop_second_shard();
  EXPECT_THAT(get_status().warnings, Not(has_warning));
  execute(set_schedule,
          {.name = "daily", .repository = "s3://bucket/prefix", .backup_keep_count = 1});
  EXPECT_THAT(get_status().warnings, has_warning);

  apply_to_nodes(kShardNodes, &Process::restart);
  run_for(10s);
  EXPECT_THAT(get_status().warnings, Not(has_warning));
}

TEST_F(ShardOutageTest, StatusNamesItsTimeoutAsTheCauseOfUnknownBackups) {
  stop_second_shard();
  Context context = cluster->make_context();
  cluster->get_client().execute([&] { context.deadline = get_time() + 2s; });
  context.query_timeout = 2s;
  EXPECT_THAT(run(management::get_status(context)).warnings,
              Contains(HasSubstr("is unknown (the timeout expired before the query)")));
}

}  // namespace
}  // namespace caldera::management
