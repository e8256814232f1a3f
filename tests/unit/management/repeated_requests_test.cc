// A repeated or late request applies at most once, and never to a later object of the same name.
#include "management/attachments.h"
#include "management/requests.h"
#include "management/schedules.h"
#include "management/snapshots.h"
#include "management/trash.h"
#include "management/volume_changes.h"
#include "management/volume_groups.h"
#include "metadata/cluster/volume_directory.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/trash_name.h"
#include "unit/management/keyed_attempts.h"

namespace caldera::management {
namespace {

using testing::Not;
using testing::SizeIs;

constexpr size_t kCachedResponseCount = 4096;

Task<Status> rename_absent_volume(Context context) {
  proto::ChangeVolumesRequest request;
  request.set_request_id(generate_request_id(context));
  request.add_names("absent");
  request.mutable_rename()->set_new_name("other");
  std::ignore = co_await call_cluster_group(context, methods::kChangeVolumes, request);
  co_return Status();
}

class RepeatedRequestsTest : public KeyedAttemptsFixture {
 protected:
  void SetUp() override {
    KeyedAttemptsFixture::SetUp();
    ASSERT_THAT(run(create_volumes, {"left", "right"}, kGiB), is_success());
    create_vm("left");
  }

  // A rollback to "initial" is visible, because it shrinks the volume.
  void create_vm(const std::string& neighbor) {
    ASSERT_THAT(run(create_volumes_in_shard, {"vm"}, kGiB, {.neighbor = neighbor}), is_success());
    ASSERT_THAT(run(create_snapshots, {initial}), is_success());
    ASSERT_THAT(run(resize_volume, "vm", 2 * kGiB), is_success());
  }

  void replace_vm(const std::string& neighbor) {
    ASSERT_THAT(run(delete_volumes, {"vm"}), is_success());
    create_vm(neighbor);
  }

  VolumeInfo get_vm() { return run(get_volume_info, "vm").value_or(VolumeInfo()); }

  void repeat_operation(size_t count, const StatusOperation& operation) {
    constexpr size_t kConcurrentCount = 512;
    for (size_t started_count = 0; started_count <= count; started_count += kConcurrentCount) {
      std::vector<Task<Status>> tasks;
      std::generate_n(std::back_inserter(tasks), kConcurrentCount,
                      [&] { return operation(make_context()); });
      ASSERT_THAT(get_client_process().run(run_all(std::move(tasks))), is_success());
    }
  }

  void restart_from_checkpoints() {
    repeat_operation(16'384, rename_absent_volume);  // Exceeds the checkpoint interval.
    for (const Address& address : get_metadata_addresses()) {
      get_process(address.host).restart();
    }
    wait_until_nodes_up();
  }

  void evict_shard_responses() {
    repeat_operation(kCachedResponseCount, bind_arguments(resize_volume, "left", kGiB));
  }

  Context make_command_context(Process& process) {
    auto& client = process.create<ClusterClient>(process.get_runtime(),
                                                 ClusterClientOptions{get_metadata_addresses()});
    return {client, process.get_clock().get_time() + 1h};
  }

  // Runs `operation` in another client, without a key. Once `is_applied` holds, that client loses
  // the response, and retries after `interfere`.
  Status run_with_lost_response(const StatusOperation& operation,
                                const std::function<bool()>& is_applied,
                                const std::function<void()>& interfere) {
    Process& process = simulator.add_process(fmt::format("command-{}", ++command_count_));
    for (const Address& address : get_metadata_addresses()) {
      simulator.get_links().set_link_delay(address.host, process.get_name(), 100ms);
    }
    std::optional<Status> status;
    process.spawn(store_result(operation(make_command_context(process)), status));
    while (!is_applied() && !status) {
      simulator.run_for(10ms);
    }
    simulator.get_links().isolate_host(process.get_name());
    simulator.get_links().reset_connections(process.get_name());
    interfere();
    EXPECT_FALSE(status.has_value());
    simulator.get_links().heal();
    EXPECT_TRUE(simulator.run_until([&] { return status.has_value(); }));
    return status.value();
  }

  // The cluster group's leader sends its step of `operation` to the shard of "vm". That request
  // arrives after a successor has finished the operation, after `interfere`, and after an eviction.
  Status run_with_late_step(const proto::ChangeVolumesRequest& operation,
                            const std::function<void()>& interfere) {
    simulator.run_for(30s);  // The leaders settle on different nodes.
    EXPECT_THAT(run(create_volumes_in_shard, {"connects"}, kGiB, {.neighbor = "vm"}), is_success());
    Process& leader = find_leader(ShardId());
    const std::string shard_leader = find_leader(get_vm().shard).get_name();
    EXPECT_NE(leader.get_name(), shard_leader);
    simulator.get_links().block_link(leader.get_name(), shard_leader);
    const std::vector<std::string> names{"vm"};
    std::optional<Status> status;
    get_client_process().spawn(
        store_result(change_volumes(make_context(), names, operation), status));
    simulator.run_for(15ms);
    leader.pause();
    EXPECT_TRUE(simulator.run_until([&] { return status.has_value(); }));
    interfere();
    evict_shard_responses();
    simulator.get_links().heal();
    simulator.run_for(1s);
    return status.value();
  }

  const SnapshotName initial{"vm", "initial"};
  const StatusOperation roll_back = bind_arguments(roll_back_snapshot, initial);

 private:
  int command_count_ = 0;
};

TEST_F(RepeatedRequestsTest, RetryAfterEvictionFromShardDoesNotRollBackAgain) {
  EXPECT_THAT(run_with_lost_response(
                  roll_back, [&] { return get_vm().size_bytes == kGiB; },
                  [&] {
                    ASSERT_THAT(run(resize_volume, "vm", 3 * kGiB), is_success());
                    evict_shard_responses();
                    restart_from_checkpoints();
                  }),
              is_error(kRequestExpired, "outcome is unknown"));
  EXPECT_EQ(get_vm().size_bytes, 3 * kGiB);
  EXPECT_THAT(run(roll_back_snapshot, initial), is_success());
}

TEST_F(RepeatedRequestsTest, RetryAfterEvictionFromClusterGroupDoesNotCreateAgain) {
  EXPECT_THAT(run_with_lost_response(
                  bind_arguments(create_volumes, {"new"}, kGiB),
                  [&] { return run(get_volume_info, "new").has_value(); },
                  [&] {
                    ASSERT_THAT(run(delete_volumes, {"new"}), is_success());
                    repeat_operation(VolumeDirectory::kMaxOutcomeCount, rename_absent_volume);
                  }),
              is_error(kRequestExpired, "outcome is unknown"));
  EXPECT_THAT(run(get_volume_info, "new"), is_error(ErrorCode::kNotFound, "new"));
}

TEST_F(RepeatedRequestsTest, FormerLeaderDoesNotMoveRestoredVolumeToTrash) {
  proto::ChangeVolumesRequest move;
  move.mutable_rename()->set_trash_seconds(3600);
  const auto restore = [&] {
    ASSERT_THAT(run(restore_from_trash, "vm", std::nullopt), is_success());
  };
  EXPECT_THAT(run_with_late_step(move, restore), is_success());
  EXPECT_THAT(run(get_volume_info, "vm"), is_success());
}

TEST_F(RepeatedRequestsTest, FormerLeaderDoesNotRepeatRefusedDeletion) {
  ASSERT_THAT(run(attach_volumes, {"vm"}, {}), is_success());
  proto::ChangeVolumesRequest deletion;
  deletion.mutable_remove();
  const auto detach = [&] { ASSERT_THAT(run(detach_volumes, {"vm"}), is_success()); };
  EXPECT_THAT(run_with_late_step(deletion, detach), is_error(ErrorCode::kConflict, "attached"));
  EXPECT_THAT(run(get_volume_info, "vm"), is_success());
}

TEST_F(RepeatedRequestsTest, RetriedScheduleAndGroupCommandsKeepLaterChanges) {
  const auto get_keep_count = [&] {
    const auto schedules = run(list_schedules).value();
    return schedules.empty() ? 0 : schedules.front().keep_count;
  };
  const auto keep_100 = [&] {
    ASSERT_THAT(run(set_schedule, {.name = "s", .keep_count = 100}), is_success());
  };
  keep_100();
  for (const StatusOperation& operation :
       {bind_arguments(set_schedule, {.name = "s", .keep_count = 1}),
        bind_arguments(delete_schedule, "s")}) {
    EXPECT_THAT(run_with_lost_response(
                    operation, [&] { return get_keep_count() != 100; }, keep_100),
                is_success());
    ASSERT_EQ(get_keep_count(), 100);
  }
  const auto set_group = [&] { ASSERT_THAT(run(set_volume_group, {"g", {"vm"}}), is_success()); };
  set_group();
  EXPECT_THAT(run_with_lost_response(
                  bind_arguments(delete_volume_group, "g"),
                  [&] { return run(list_volume_groups)->empty(); }, set_group),
              is_success());
  EXPECT_THAT(run(list_volume_groups).value(), SizeIs(1));
}

TEST_F(RepeatedRequestsTest, CommandThatStallsAfterItsLookupKeepsLaterVolume) {
  simulator.run_for(30s);  // The leaders settle on different nodes.
  Process& shard_leader = find_leader(get_vm().shard);
  ASSERT_NE(&shard_leader, &find_leader(ShardId()));
  Process& process = simulator.add_process("command");
  const Context context = make_command_context(process);
  ASSERT_THAT(process.run(get_volume_info(context, "vm")), is_success());  // Finds the leaders.
  shard_leader.pause();
  std::optional<Status> status;
  process.spawn(store_result(delete_volumes(context, {"vm"}), status));
  simulator.run_for(15ms);
  process.pause();
  shard_leader.resume();
  ASSERT_THAT(run(rename_volume, "vm", "old"), is_success());
  create_vm("right");
  process.resume();
  simulator.get_links().heal();
  ASSERT_TRUE(simulator.run_until([&] { return status.has_value(); }));
  EXPECT_THAT(run(get_volume_info, "vm"), is_success());
}

TEST_F(RepeatedRequestsTest, PausedAttemptKeepsLaterGroup) {
  const StatusOperation set_group = bind_arguments(set_volume_group, {"g", {"vm"}});
  const Attempt paused = begin_attempt("key");
  ASSERT_THAT(run(run_with_key, "key", set_group), is_success());
  ASSERT_THAT(run(set_volume_group, {"g", {"vm", "left"}}), is_success());
  EXPECT_THAT(resume_attempt(paused, set_group), is_success());
  EXPECT_THAT(run(list_volume_groups)->at(0).volumes, SizeIs(2));
}

TEST_F(RepeatedRequestsTest, PausedAttemptDoesNotChangeLaterVolume) {
  const Attempt paused = begin_attempt("key");
  replace_vm("right");
  restart_from_checkpoints();
  EXPECT_THAT(resume_attempt(paused, roll_back), is_error(ErrorCode::kNotFound, "vm"));
  EXPECT_EQ(get_vm().size_bytes, 2 * kGiB);
  EXPECT_THAT(resume_attempt(paused, bind_arguments(rename_volume, "vm", "renamed")),
              is_error(ErrorCode::kNotFound, "vm"));
}

TEST_F(RepeatedRequestsTest, PausedAttemptDoesNotUseLaterSnapshot) {
  const Attempt paused = begin_attempt("key");
  ASSERT_THAT(run(delete_snapshots, {initial}), is_success());
  ASSERT_THAT(run(create_atomic_snapshots, {initial, {"right", "initial"}}), is_success());
  ASSERT_THAT(run(create_snapshots, {{"left", "initial"}}), is_success());
  restart_from_checkpoints();
  for (const StatusOperation& operation : {roll_back, bind_arguments(clone_volume, initial, "copy"),
                                           bind_arguments(delete_snapshots, {initial})}) {
    EXPECT_THAT(resume_attempt(paused, operation), is_error(ErrorCode::kNotFound, "initial"));
  }
  std::ignore = resume_attempt(paused, bind_arguments(delete_snapshot_of_all_volumes, "initial"));
  EXPECT_THAT(run(list_snapshots, std::nullopt).value(), SizeIs(3));
}

TEST_F(RepeatedRequestsTest, PausedAttemptDoesNotUndoLaterAttach) {
  const Attempt paused = begin_attempt("key");
  ASSERT_THAT(run(attach_volumes, {"vm"}, {}), is_success());
  for (const StatusOperation& operation :
       {bind_arguments(attach_volumes, {"vm"}, {.is_forced = true}),
        bind_arguments(detach_volumes, {"vm"})}) {
    EXPECT_THAT(resume_attempt(paused, operation), is_error(ErrorCode::kConflict, "later request"));
  }
  ASSERT_THAT(run(detach_volumes, {"vm"}), is_success());
  EXPECT_THAT(resume_attempt(paused, roll_back), is_error(ErrorCode::kConflict, "later request"));
}

TEST_F(RepeatedRequestsTest, PausedAttemptDoesNotDeleteLaterScheduleOrGroup) {
  const Attempt paused = begin_attempt("key");
  ASSERT_THAT(run(set_schedule, {.name = "s", .keep_count = 1}), is_success());
  ASSERT_THAT(run(set_volume_group, {"g", {"vm"}}), is_success());
  EXPECT_THAT(resume_attempt(paused, bind_arguments(delete_schedule, "s")), Not(is_success()));
  EXPECT_THAT(resume_attempt(paused, bind_arguments(delete_volume_group, "g")), Not(is_success()));
  EXPECT_THAT(run(list_schedules).value(), SizeIs(1));
  EXPECT_THAT(run(list_volume_groups).value(), SizeIs(1));
}

TEST_F(RepeatedRequestsTest, PausedAttemptDoesNotApplyAfterItsKeyWasRefused) {
  ASSERT_THAT(run(attach_snapshots, {initial}, {}), is_success());
  const StatusOperation delete_all = bind_arguments(delete_snapshot_of_all_volumes, "initial");
  const StatusOperation set_prefix =
      bind_arguments(set_schedule, {.name = "s", .volume_prefix = "db"});
  const Attempt paused_deletion = begin_attempt("deletion");
  const Attempt paused_setting = begin_attempt("setting");
  ASSERT_THAT(run(run_with_key, "deletion", delete_all),
              is_error(ErrorCode::kConflict, "attached"));
  ASSERT_THAT(run(run_with_key, "setting", set_prefix),
              is_error(ErrorCode::kInvalidArgument, "--keep"));
  ASSERT_THAT(run(detach_snapshots, {initial}), is_success());
  ASSERT_THAT(run(set_schedule, {.name = "s", .keep_count = 1}), is_success());
  EXPECT_THAT(resume_attempt(paused_deletion, delete_all), Not(is_success()));
  EXPECT_THAT(resume_attempt(paused_setting, set_prefix), Not(is_success()));
  EXPECT_EQ(get_vm().snapshot_count, 1);
  EXPECT_EQ(run(list_schedules)->at(0).volume_prefix, "");
}

TEST_F(RepeatedRequestsTest, RepeatedRestoreOfUnknownEntryChangesNothing) {
  ASSERT_THAT(run(move_to_trash, {"vm"}, 3600), is_success());
  const std::string entry = run(list_trash)->at(0).volume.name.substr(kTrashPrefix.size());
  begin_attempt("key");
  EXPECT_THAT(run(run_with_key, "key", bind_arguments(restore_from_trash, entry, std::nullopt)),
              is_error(ErrorCode::kNotFound, entry));
  EXPECT_THAT(run(list_trash).value(), SizeIs(1));
}

TEST_F(RepeatedRequestsTest, ConcurrentCreationsOfScheduleKeepBothSettings) {
  std::vector<Task<Status>> changes;
  changes.push_back(
      set_schedule(make_context(), {.name = "s", .interval_seconds = 3600, .keep_count = 7}));
  changes.push_back(
      set_schedule(make_context(), {.name = "s", .keep_count = 7, .volume_prefix = "db"}));
  ASSERT_THAT(get_client_process().run(run_all(std::move(changes))), is_success());
  EXPECT_THAT(static_cast<Schedule>(run(list_schedules)->at(0)),
              testing::FieldsAre("s", 3600, 0, 7, "db", "", 0, 0));
}

TEST_F(RepeatedRequestsTest, RetryDoesNotMistakeOneGroupForAnother) {
  ASSERT_THAT(run(create_volumes_in_shard, {"log"}, kGiB, {.neighbor = "right"}), is_success());
  ASSERT_THAT(run(set_volume_group, {"a", {"left", "right"}}), is_success());
  ASSERT_THAT(run(set_volume_group, {"b", {"log", "vm"}}), is_success());
  // The first attempt fails after group "a".
  ASSERT_THAT(resume_attempt(begin_attempt("key"),
                             bind_arguments(create_snapshots, {{"left", "s"}, {"right", "s"}})),
              is_success());
  ASSERT_THAT(run(delete_volume_group, "a"), is_success());
  std::ignore = run(
      run_with_key, "key",
      bind_arguments(create_snapshots, {{"left", "s"}, {"right", "s"}, {"log", "s"}, {"vm", "s"}}));
  EXPECT_THAT(run(list_snapshots, "log").value(), SizeIs(1));
}

}  // namespace
}  // namespace caldera::management
