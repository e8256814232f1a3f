#include "management/schedules.h"

#include <fmt/chrono.h>
#include <gtest/gtest-spi.h>

#include "management/attachments.h"
#include "management/snapshots.h"
#include "management/status.h"
#include "management/trash.h"
#include "management/volumes.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using testing::SizeIs;

class SchedulesTest : public ClusterFixture {
 protected:
  // The volumes alternate between the shards.
  void SetUp() override {
    start_cluster(0, 1);
    ASSERT_THAT(run(create_volumes, {"db0", "db1", "web"}, kGiB), is_success());
  }

  std::vector<std::string> list_names(const std::string& volume) {
    std::vector<std::string> names;
    for (const SnapshotInfo& snapshot : run(list_snapshots, volume).value()) {
      names.push_back(snapshot.name);
    }
    return names;
  }

  ScheduleInfo get_schedule() { return run(list_schedules).value().at(0); }

  // Runs the simulation until `delay` after the next run is due on the leader's clock.
  void run_until_due(Duration delay) {
    const WallTime due_time = get_schedule().next_run_time;
    simulator.run_for(due_time - find_leader(ShardId()).get_clock().get_wall_time() + delay);
  }

  void shift_wall_clocks(Duration shift) {
    for (const std::string& name : make_names("metadata-", kMetadataNodeCount)) {
      get_process(name).get_clock().shift_wall_time(shift);
    }
  }
};

TEST_F(SchedulesTest, RunsOnceWhicheverLeaderCrashesDuringIt) {
  ASSERT_THAT(run(set_schedule, {.name = "s", .interval_seconds = 20, .keep_count = 1000}),
              is_success());
  size_t run_count = 0;
  for (Duration delay = 0s; delay < 12ms && !HasFailure(); delay += 500us) {
    for (const ShardId group : {ShardId(), ShardId(1)}) {
      Process& leader = find_leader(group);
      run_until_due(delay);
      leader.crash();
      simulator.run_for(4s);
      leader.restart();
      wait_until_nodes_up();
      EXPECT_THAT(list_names("db0"), SizeIs(++run_count));
      EXPECT_EQ(list_names("db1"), list_names("db0"));
      EXPECT_FALSE(get_schedule().is_running);
    }
  }
}

TEST_F(SchedulesTest, RetentionSparesOtherAndAttachedSnapshots) {
  const std::string manual = "s-20000101T000000Z";
  ASSERT_THAT(run(create_snapshots, {{"db0", manual}}), is_success());
  ASSERT_THAT(run(set_schedule,
                  {.name = "s", .interval_seconds = 10, .keep_count = 2, .volume_prefix = "db"}),
              is_success());
  run_until_due(1s);
  const std::string attached = list_names("db0").at(1);
  ASSERT_THAT(run(attach_snapshots, {{"db0", attached}}, {}), is_success());
  simulator.run_for(50s);
  const std::vector<std::string> newest = list_names("db1");
  ASSERT_THAT(newest, SizeIs(2));
  EXPECT_THAT(list_names("db0"), testing::ElementsAre(manual, attached, newest[0], newest[1]));
  EXPECT_THAT(list_names("web"), SizeIs(0));

  ASSERT_THAT(run(detach_snapshots, {{"db0", attached}}), is_success());
  ASSERT_THAT(run(set_schedule, {.name = "s", .keep_count = 1, .volume_prefix = ""}), is_success());
  run_until_due(1s);
  ASSERT_THAT(run(delete_schedule, "s"), is_success());
  const std::string last = list_names("web").at(0);
  simulator.run_for(30s);
  EXPECT_THAT(list_names("db0"), testing::ElementsAre(manual, last));
}

TEST_F(SchedulesTest, ClockThatJumpsAheadAndBackCausesOneExtraRun) {
  ASSERT_THAT(run(set_schedule, {.name = "nightly", .keep_count = 7}), is_success());
  const WallTime midnight = get_schedule().next_run_time;
  EXPECT_EQ(midnight.time_since_epoch() % 24h, 0s);
  for (const Duration shift : {Duration(2400h), Duration(-2400h)}) {
    shift_wall_clocks(shift);
    simulator.run_for(5s);
    EXPECT_THAT(list_names("web"), SizeIs(1));
  }
  EXPECT_EQ(get_schedule().next_run_time, midnight);
}

TEST_F(SchedulesTest, WrongClockOfTheLeaderStartsNoRunAndExpiresNothing) {
  ASSERT_THAT(run(set_schedule, {.name = "s", .interval_seconds = 100, .keep_count = 1}),
              is_success());
  run_until_due(2s);
  const std::vector<std::string> names = list_names("web");
  ASSERT_THAT(names, SizeIs(1));
  for (const Duration shift : {Duration(744h), Duration(-1488h), Duration(744h), Duration(-744h)}) {
    find_leader(ShardId()).get_clock().shift_wall_time(shift);
    simulator.run_for(5s);
    EXPECT_EQ(list_names("web"), names);
  }
  simulator.run_for(100s);
  EXPECT_THAT(list_names("web"), testing::ElementsAre(testing::Gt(names.front())));
}

// A known issue: a schedule follows the median of the metadata nodes' wall clocks.
TEST_F(SchedulesTest, WrongClocksOfAllNodesExpireNothing) {
  ASSERT_THAT(run(set_schedule, {.name = "s", .interval_seconds = 100, .keep_count = 1}),
              is_success());
  run_until_due(2s);
  const std::vector<std::string> expected_names = list_names("web");
  ASSERT_THAT(expected_names, SizeIs(1));

  shift_wall_clocks(744h);
  simulator.run_for(5s);

  const std::vector<std::string> names = list_names("web");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(names, expected_names), "expected_names");
}

TEST_F(SchedulesTest, WrongClockOfTheLeaderDoesNotShortenTheTimeInTheTrash) {
  auto& clock = find_leader(ShardId()).get_clock();
  ASSERT_THAT(run(move_to_trash, {"db0"}, 60), is_success());
  clock.shift_wall_time(-744h);
  ASSERT_THAT(run(move_to_trash, {"db1"}, 60), is_success());
  clock.shift_wall_time(1488h);
  simulator.run_for(55s);
  EXPECT_THAT(run(list_trash).value(), SizeIs(2));
  simulator.run_for(15s);
  EXPECT_THAT(run(list_trash).value(), SizeIs(0));
}

TEST_F(SchedulesTest, OmittedSettingsAndLimitsStay) {
  ASSERT_THAT(run(set_schedule, {"s", 3600, 60, 7, "db"}), is_success());
  ASSERT_THAT(run(set_schedule, {.name = "s", .keep_count = 3}), is_success());
  EXPECT_THAT(static_cast<Schedule>(get_schedule()),
              testing::FieldsAre("s", 3600, 60, 3, "db", "", 0, 0));

  ASSERT_THAT(run(set_volume_limits, "web", {100, kMiB, 5}), is_success());
  ASSERT_THAT(run(set_volume_limits, "web", {.iops = 200}), is_success());
  EXPECT_THAT(run(get_volume_info, "web")->limits, testing::FieldsAre(200, kMiB, 5));
  ASSERT_THAT(run(set_volume_limits, "web", {}), is_success());
  EXPECT_THAT(run(get_volume_info, "web")->limits, testing::FieldsAre(0, 0, 1));
}

TEST_F(SchedulesTest, ConcurrentChangesOfDifferentSettingsAllApply) {
  ASSERT_THAT(run(set_schedule, {"s", 3600, 60, 7, "db"}), is_success());
  std::vector<Task<Status>> changes;
  changes.push_back(set_schedule(make_context(), {.name = "s", .keep_count = 30}));
  changes.push_back(set_schedule(make_context(), {.name = "s", .volume_prefix = "web"}));
  changes.push_back(set_volume_limits(make_context(), "web", {.iops = 200}));
  changes.push_back(set_volume_limits(make_context(), "web", {.bytes_per_second = kMiB}));
  ASSERT_THAT(get_client_process().run(run_all(std::move(changes))), is_success());
  EXPECT_THAT(static_cast<Schedule>(get_schedule()),
              testing::FieldsAre("s", 3600, 60, 30, "web", "", 0, 0));
  EXPECT_THAT(run(get_volume_info, "web")->limits, testing::FieldsAre(200, kMiB, 1));
}

TEST_F(SchedulesTest, ConcurrentSchedulesCannotShareARepository) {
  std::vector<Task<Status>> changes;
  for (const char* const name : {"hourly", "weekly"}) {
    changes.push_back(set_schedule(make_context(), {.name = name,
                                                    .keep_count = 1,
                                                    .repository = "s3://backups/site",
                                                    .backup_keep_count = 2}));
  }
  EXPECT_THAT(get_client_process().run(wait_for_all(std::move(changes))),
              testing::UnorderedElementsAre(is_success(),
                                            is_error(ErrorCode::kInvalidArgument, "already uses")));
}

TEST_F(SchedulesTest, RunWhoseNameExistsIsReported) {
  ASSERT_THAT(run(set_schedule, {.name = "s", .interval_seconds = 60, .keep_count = 9}),
              is_success());
  run_until_due(1s);
  const std::time_t due_time = get_schedule().next_run_time.time_since_epoch() / 1s;
  const std::string name = fmt::format("s-{:%Y%m%dT%H%M%SZ}", fmt::gmtime(due_time));
  ASSERT_THAT(run(create_snapshots, {{"db0", name}, {"db1", name}}), is_success());
  const auto has_warning = testing::Contains(testing::HasSubstr("no snapshot of 2 volumes"));
  run_until_due(2s);
  EXPECT_EQ(get_schedule().skipped_volume_count, 2);
  EXPECT_THAT(run(get_status).warnings, has_warning);
  run_until_due(2s);
  EXPECT_THAT(run(get_status).warnings, testing::Not(has_warning));
}

TEST_F(SchedulesTest, InvalidScheduleIsRefused) {
  EXPECT_THAT(run(set_schedule, {.name = "s"}), is_error(ErrorCode::kInvalidArgument, "required"));
  EXPECT_THAT(run(set_schedule, {.name = "s", .keep_count = 0}),
              is_error(ErrorCode::kInvalidArgument, "keep is 0"));
  EXPECT_THAT(run(set_schedule, {.name = "a@b", .keep_count = 1}),
              is_error(ErrorCode::kInvalidArgument, "a@b"));
  EXPECT_THAT(run(set_schedule, {.name = "s", .offset_seconds = 86'400, .keep_count = 1}),
              is_error(ErrorCode::kInvalidArgument, "offset"));
  EXPECT_THAT(run(delete_schedule, "s"), is_error(ErrorCode::kNotFound, "'s'"));
}

TEST_F(SchedulesTest, SnapshotOfAllVolumesIsResumedAndDeleted) {
  ASSERT_THAT(run(create_snapshots, {{"db1", "s"}}), is_success());
  EXPECT_THAT(run(create_snapshot_of_all_volumes, "s"),
              is_error(ErrorCode::kAlreadyExists, "resume"));
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(run(resume_snapshot_of_all_volumes, "s").value(), 3);
  }
  ASSERT_THAT(run(attach_snapshots, {{"web", "s"}}, {}), is_success());
  EXPECT_THAT(run(delete_snapshot_of_all_volumes, "s"), is_error(ErrorCode::kConflict, "web@s"));
  ASSERT_THAT(run(detach_snapshots, {{"web", "s"}}), is_success());
  EXPECT_EQ(run(delete_snapshot_of_all_volumes, "s").value(), 3);
  EXPECT_THAT(run(delete_snapshot_of_all_volumes, "s"), is_error(ErrorCode::kNotFound, "'s'"));
}

}  // namespace
}  // namespace caldera::management
