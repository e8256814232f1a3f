// A volume group is never split, and each selected volume gets its snapshot or is reported.
#include "management/metadata_groups.h"
#include "management/schedules.h"
#include "management/snapshots.h"
#include "management/status.h"
#include "management/trash.h"
#include "management/volume_groups.h"
#include "unit/management/keyed_attempts.h"

namespace caldera::management {
namespace {

using testing::IsEmpty;

class GroupSnapshotsTest : public KeyedAttemptsFixture {
 protected:
  static constexpr int kGroupCount = 400;

  // Group gI has aI and bI, which are in different shards. The last one by name is g99.
  void create_spanning_groups() {
    ASSERT_THAT(run(create_volumes, {"left", "right"}, kGiB), is_success());
    const auto left_names = make_names("a", kGroupCount);
    const auto right_names = make_names("b", kGroupCount);
    ASSERT_THAT(run(create_volumes_in_shard, left_names, kGiB, {.neighbor = "left"}), is_success());
    ASSERT_THAT(run(create_volumes_in_shard, right_names, kGiB, {.neighbor = "right"}),
                is_success());
    for (int index = 0; index < kGroupCount; ++index) {
      ASSERT_THAT(run(set_volume_group,
                      {fmt::format("g{}", index), {left_names[index], right_names[index]}}),
                  is_success());
    }
  }

  void start_schedule(uint32_t interval_seconds) {
    ASSERT_THAT(
        run(set_schedule, {.name = "s", .interval_seconds = interval_seconds, .keep_count = 2}),
        is_success());
  }

  ScheduleInfo get_schedule() { return run(list_schedules).value().at(0); }

  uint64_t get_max_skipped_count(Duration duration) {
    uint64_t skipped_count = 0;
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 100ms) {
      simulator.run_for(100ms);
      skipped_count = std::max(skipped_count, get_schedule().skipped_volume_count);
    }
    return skipped_count;
  }

  // Returns when the volumes outside the groups have their snapshot, and the last group has none.
  void wait_for_partial_set() {
    while (get_statistics(ShardId(1)).snapshot_count() == 0 ||
           get_statistics(ShardId(2)).snapshot_count() == 0) {
    }
    ASSERT_THAT(run(list_snapshots, "a99").value(), IsEmpty());
  }

  void begin_run() {
    create_spanning_groups();
    start_schedule(60);
    const WallTime due_time = get_schedule().next_run_time;
    simulator.run_for(due_time - find_leader(ShardId()).get_clock().get_wall_time() - 2s);
    wait_for_partial_set();
  }

  void expect_complete_run() {
    simulator.run_for(20s);
    EXPECT_FALSE(get_schedule().is_running);
    EXPECT_EQ(get_schedule().skipped_volume_count, 0);
    EXPECT_THAT(list_volumes_without_snapshot(), IsEmpty());
  }

  std::vector<std::string> list_volumes_without_snapshot() {
    std::vector<std::string> names;
    for (const VolumeInfo& volume : run(list_volumes).value()) {
      if (volume.snapshot_count == 0) {
        names.push_back(volume.name);
      }
    }
    return names;
  }

  void delay_metadata_nodes(Duration delay) {
    for (const Address& address : get_metadata_addresses()) {
      simulator.get_links().set_host_delay(address.host, delay);
    }
  }
};

// Stands for a guest that writes "log" before "data", so "data" is never ahead.
Task<> grow_in_turn(Context context) {
  for (uint64_t size_bytes = 2 * kGiB;; size_bytes += kMiB) {
    EXPECT_THAT(co_await resize_volume(context, "log", size_bytes), is_success());
    EXPECT_THAT(co_await resize_volume(context, "data", size_bytes), is_success());
  }
}

TEST_F(GroupSnapshotsTest, GroupInOneShardIsNotSplitBetweenBatches) {
  ASSERT_THAT(run(create_volumes, {"log"}, kGiB), is_success());
  std::vector<std::string> volumes = make_names("other", 100);
  volumes.emplace_back("data");
  ASSERT_THAT(run(create_volumes_in_shard, volumes, kGiB, {.neighbor = "log"}), is_success());
  ASSERT_THAT(run(set_volume_group, {"vm", {"log", "data"}}), is_success());
  std::vector<SnapshotName> names{{"log", "s"}};
  for (int index = 0; index < 20'000; ++index) {
    names.push_back({volumes[index % 100], fmt::format("s{}", index)});
  }
  names.push_back({"data", "s"});
  get_client_process().spawn(grow_in_turn(make_context()));
  ASSERT_THAT(run(create_snapshots, names), is_success());
  EXPECT_GE(run(list_snapshots, "log")->at(0).size_bytes,
            run(list_snapshots, "data")->at(0).size_bytes);
  EXPECT_EQ(run(list_snapshots, std::nullopt)->size(), names.size());
}

TEST_F(GroupSnapshotsTest, RunTakesRemainingAndRenamedMembers) {
  begin_run();
  std::vector<Task<Status>> changes;
  changes.push_back(delete_volumes(make_context(), {"b99"}));
  changes.push_back(move_to_trash(make_context(), {"a98"}, 3600));
  changes.push_back(rename_volume(make_context(), "b97", "renamed"));
  ASSERT_THAT(get_client_process().run(run_all(std::move(changes))), is_success());
  expect_complete_run();
}

TEST_F(GroupSnapshotsTest, NextLeaderTakesVolumesOfDeletedGroup) {
  begin_run();
  ASSERT_THAT(run(delete_volume_group, "g99"), is_success());
  find_leader(ShardId()).crash();
  expect_complete_run();
}

TEST_F(GroupSnapshotsTest, RetryTakesVolumesOfDeletedGroups) {
  create_spanning_groups();
  const StatusOperation snapshot_all = bind_arguments(create_snapshot_of_all_volumes, "s");
  std::optional<Status> lost_status;
  get_client_process().spawn(
      store_result(run_with_key(make_context(), "key", snapshot_all), lost_status));
  wait_for_partial_set();
  get_client_process().restart();
  ASSERT_THAT(run(delete_volume_group, "g0"), is_success());
  ASSERT_THAT(run(delete_volume_group, "g99"), is_success());
  EXPECT_THAT(run(run_with_key, "key", snapshot_all), is_success());
  EXPECT_THAT(list_volumes_without_snapshot(), IsEmpty());
}

TEST_F(GroupSnapshotsTest, NextLeaderDoesNotReportNewGroupAsSkipped) {
  begin_run();
  ASSERT_THAT(run(set_volume_group, {"new", {"left", "right"}}), is_success());
  find_leader(ShardId()).crash();
  expect_complete_run();
}

TEST_F(GroupSnapshotsTest, RetryCountsVolumesOfNewGroupOnce) {
  ASSERT_THAT(run(create_volumes, {"left", "right"}, kGiB), is_success());
  ASSERT_THAT(
      resume_attempt(begin_attempt("key"), bind_arguments(create_snapshot_of_all_volumes, "s")),
      is_success());
  ASSERT_THAT(run(set_volume_group, {"new", {"left", "right"}}), is_success());
  Attempt retry = begin_attempt("key");
  Context context = make_context();
  context.attempt = &retry;
  EXPECT_EQ(get_client_process().run(create_snapshot_of_all_volumes(context, "s")).value_or(0), 2);
}

TEST_F(GroupSnapshotsTest, RunThatOutlastsItsIntervalReachesEveryGroup) {
  create_spanning_groups();
  delay_metadata_nodes(12ms);
  start_schedule(1);
  simulator.run_for(10s);
  EXPECT_THAT(list_volumes_without_snapshot(), IsEmpty());
}

TEST_F(GroupSnapshotsTest, SupersededRunReportsVolumesOfUnreachableShard) {
  // The third shard is on these nodes alone, so no replica can forward a request to it.
  const std::vector<std::string> node_names = make_names("new-", kMetadataNodeCount);
  for (const std::string& name : node_names) {
    start_metadata_node(name);
  }
  ASSERT_THAT(run(wait_until_ready, node_names), is_success());
  ASSERT_THAT(run(add_shards, kShardCount + 1), is_success());
  ASSERT_THAT(run(wait_until_groups_converged), is_success());
  ASSERT_THAT(run(list_metadata_groups).value().back().nodes,
              testing::UnorderedElementsAreArray(node_names));
  ASSERT_THAT(run(create_volumes, make_names("v", kShardCount + 1), kGiB), is_success());
  start_schedule(1);
  simulator.run_for(30s);
  ASSERT_EQ(get_schedule().skipped_volume_count, 0);

  for (const std::string& name : node_names) {
    simulator.get_links().set_link_delay(name, find_leader(ShardId()).get_name(), 5s);
  }

  EXPECT_EQ(get_max_skipped_count(5s), 1);
}

TEST_F(GroupSnapshotsTest, RunsReachAShardWhoseLeaderAnswersOnlyThroughFollowers) {
  ASSERT_THAT(run(create_volumes, {"left", "right"}, kGiB), is_success());
  start_schedule(1);
  // Over ten seconds, the leaders settle on different nodes.
  simulator.run_for(30s);
  const std::string leader = find_leader(ShardId()).get_name();
  const std::string shard_leader = find_leader(ShardId(1)).get_name();
  ASSERT_NE(leader, shard_leader);
  ASSERT_THAT(run(set_schedule, {.name = "s", .interval_seconds = 1, .keep_count = 100}),
              is_success());
  simulator.get_links().set_link_delay(shard_leader, leader, 5s);

  const uint64_t skipped_count = get_max_skipped_count(5s);

  // The shards are at most one run apart, unless a run has reported the omission.
  const size_t snapshot_count = get_statistics(ShardId(1)).snapshot_count();
  EXPECT_GE(snapshot_count, 5);
  EXPECT_TRUE(skipped_count != 0 ||
              snapshot_count + 1 >= get_statistics(ShardId(2)).snapshot_count());
}

TEST_F(GroupSnapshotsTest, ResumeNamesGroupThatHasGrownAndDoesNotSplitIt) {
  ASSERT_THAT(run(create_volumes, {"left", "right"}, kGiB), is_success());
  for (const std::string neighbor : {"left", "right"}) {
    SCOPED_TRACE(neighbor);
    ASSERT_THAT(run(create_snapshot_of_all_volumes, neighbor), is_success());
    ASSERT_THAT(run(create_volumes_in_shard, {"new", "single"}, kGiB, {.neighbor = neighbor}),
                is_success());
    ASSERT_THAT(run(set_volume_group, {"vm", {"left", "new"}}), is_success());
    const Result<uint64_t> result = run(resume_snapshot_of_all_volumes, neighbor);
    EXPECT_THAT(result, is_error(ErrorCode::kAlreadyExists, "volume group 'vm'"));
    EXPECT_THAT(result, testing::Not(is_error(ErrorCode::kAlreadyExists, "repeat the request")));
    EXPECT_THAT(list_volumes_without_snapshot(), testing::ElementsAre("new"));
    ASSERT_THAT(run(delete_volumes, {"new", "single"}), is_success());
  }
}

}  // namespace
}  // namespace caldera::management
