// Operations of the cluster group while fewer than 4 storage hosts are up.
#include <ranges>

#include "cluster/grown_cluster_fixture.h"
#include "management/requests.h"
#include "management/schedules.h"
#include "management/volume_groups.h"
#include "metadata/recovery/witnesses.h"

namespace caldera::management {
namespace {

// The volumes kVolume and "remote" form a group that spans two shards.
class UnwitnessedOperationsTest : public GrownClusterFixture,
                                  public testing::WithParamInterface<FormatVersion> {
 protected:
  void start_storage_outage() {
    initial_format_version = GetParam();
    start_cluster_with_remote_shard();
    execute(set_volume_group, {"group", {kVolume, "remote"}});
    request_prefix = execute(reserve_request_id);
    for (simulation::Node* node :
         cluster->get_nodes(NodeRole::kStorage) | std::views::drop(kMaxSilentWitnessCount)) {
      node->process.crash();
    }
    run_for(10s);
  }

  // All calls send the same request identifiers, as the retries of an API request do.
  template <typename... Parameters>
  Status run_attempt(Task<Status> (*operation)(Context, Parameters...),
                     std::type_identity_t<Parameters>... arguments) {
    Attempt attempt{.request_id_prefix = request_prefix,
                    .is_repeated = std::exchange(has_attempt, true)};
    Context context = cluster->make_context();
    context.deadline = cluster->get_client().get_clock().get_time() + 15s;
    context.attempt = &attempt;
    return run(operation(context, std::move(arguments)...));
  }

  Status attempt_rename() { return run_attempt(rename_volume, "remote", "renamed"); }
  Status attempt_snapshot() {
    return run_attempt(create_atomic_snapshots, {{kVolume, "backup"}, {"remote", "backup"}});
  }

  std::string request_prefix;
  bool has_attempt = false;
};

TEST_P(UnwitnessedOperationsTest, ARenameUnlocksItsNamesBeforeItIsAcknowledged) {
  start_storage_outage();
  ASSERT_TRUE(has_error(attempt_rename(), ErrorCode::kUnavailable));
  ASSERT_TRUE(run(detach_volumes(cluster->make_context(), {"renamed"})));
  execute(delete_volumes, {"renamed"});
  EXPECT_TRUE(has_error(attempt_rename(), ErrorCode::kUnavailable));
  restart_nodes(NodeRole::kStorage);
  EXPECT_TRUE(attempt_rename());
}

TEST_P(UnwitnessedOperationsTest, NoLeaderAcknowledgesAFinishedSnapshotWithoutWitnesses) {
  start_storage_outage();
  ASSERT_TRUE(has_error(attempt_snapshot(), ErrorCode::kUnavailable));
  for (const size_t index : {0, 1, 2, 3, 4, 5}) {
    apply_to_nodes({index}, &Process::crash);
    run_for(3s);
    apply_to_nodes({index}, &Process::restart);
    ASSERT_TRUE(run(detach_volumes(cluster->make_context(), {"remote"})));
    EXPECT_TRUE(has_error(attempt_snapshot(), ErrorCode::kUnavailable));
  }
  restart_nodes(NodeRole::kStorage);
  EXPECT_TRUE(attempt_snapshot());
}

TEST_P(UnwitnessedOperationsTest, ASnapshotThatItsShardHasLostIsNotAcknowledged) {
  start_storage_outage();
  const Images old_images = save_images();
  ASSERT_TRUE(has_error(attempt_snapshot(), ErrorCode::kUnavailable));
  // The running storage nodes have stored the lost position, and stay down.
  const auto storage_nodes = cluster->get_nodes(NodeRole::kStorage);
  for (simulation::Node* node : storage_nodes | std::views::take(kMaxSilentWitnessCount)) {
    node->process.crash();
  }
  replace_metadata_disks({3, 4, 5}, old_images);
  for (simulation::Node* node : storage_nodes | std::views::drop(kMaxSilentWitnessCount)) {
    node->process.restart();
  }
  ASSERT_THAT(execute(list_snapshots, "remote"), testing::IsEmpty());
  EXPECT_TRUE(has_error(attempt_snapshot(), kRequestExpired));
}

TEST_P(UnwitnessedOperationsTest, ARunExpiresSnapshotsAndThenWaitsForWitnesses) {
  start_storage_outage();
  create_volume("single");
  execute(set_schedule, {.name = "frequent", .interval_seconds = 60, .keep_count = 2});
  while (!execute(list_schedules).at(0).last_run_time) {
    run_for(1s);
  }
  run_for(4min + 10s);
  for (const char* volume : {kVolume, "remote", "single"}) {
    EXPECT_THAT(execute(list_snapshots, volume), testing::SizeIs(2)) << volume;
  }
  EXPECT_TRUE(execute(list_schedules).at(0).is_running);
  EXPECT_EQ(execute(list_schedules).at(0).skipped_volume_count, 0);
  restart_nodes(NodeRole::kStorage);
  run_for(20s);
  EXPECT_FALSE(execute(list_schedules).at(0).is_running);
}

INSTANTIATE_TEST_SUITE_P(Formats, UnwitnessedOperationsTest,
                         testing::Values(kFormatVersion2, kFormatVersion3));

}  // namespace
}  // namespace caldera::management
