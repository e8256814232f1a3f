// A retry of a key never reports a refusal for a change that applied, and a refusal changes
// nothing.
#include "management/attachments.h"
#include "management/snapshots.h"
#include "management/volume_groups.h"
#include "unit/management/keyed_attempts.h"

namespace caldera::management {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class ReplayedResponsesTest : public KeyedAttemptsFixture {
 protected:
  void SetUp() override {
    KeyedAttemptsFixture::SetUp();
    ASSERT_THAT(run(create_volumes, {"left", "right"}, kGiB), is_success());
  }

  // The server of the first attempt fails between the change and the recording of its response.
  void apply_without_response(const std::string& key, const StatusOperation& operation) {
    ASSERT_THAT(resume_attempt(begin_attempt(key), operation), is_success());
  }
};

TEST_F(ReplayedResponsesTest, RetrySucceedsAfterRenameOrDeletion) {
  const SnapshotName snapshot{"vm", "s"};
  const std::vector<StatusOperation> operations{
      bind_arguments(create_snapshots, {snapshot}),
      bind_arguments(resize_volume, "vm", 2 * kGiB),
      bind_arguments(set_volume_limits, "vm", {.iops = 100}),
      bind_arguments(set_volumes_protected, {"vm"}, false),
      bind_arguments(attach_volumes, {"vm"}, {}),
      bind_arguments(detach_unused_volumes, {"vm"}),
      bind_arguments(attach_snapshots, {snapshot}, {}),
      bind_arguments(detach_snapshots, {snapshot}),
      bind_arguments(roll_back_snapshot, snapshot),
      bind_arguments(delete_snapshots, {snapshot})};
  for (const std::string neighbor : {"left", "right"}) {
    ASSERT_THAT(run(create_volumes_in_shard, {"vm"}, kGiB, {.neighbor = neighbor}), is_success());
    for (size_t index = 0; index < operations.size(); ++index) {
      apply_without_response(neighbor + std::to_string(index), operations[index]);
    }
    ASSERT_THAT(neighbor == "left" ? run(rename_volume, "vm", "old") : run(delete_volumes, {"vm"}),
                is_success());
    for (size_t index = 0; index < operations.size(); ++index) {
      const std::string key = neighbor + std::to_string(index);
      EXPECT_THAT(run(run_with_key, key, operations[index]), is_success()) << key;
    }
  }
}

TEST_F(ReplayedResponsesTest, RetrySucceedsAfterReattachmentAndKeepsIt) {
  const StatusOperation attach = bind_arguments(attach_volumes, {"left"}, {});
  apply_without_response("key", attach);
  ASSERT_THAT(run(attach_volumes, {"left"}, {.is_forced = true, .is_shared = true}), is_success());
  EXPECT_THAT(run(run_with_key, "key", attach), is_success());
  EXPECT_TRUE(run(get_volume_info, "left")->is_shared);
}

TEST_F(ReplayedResponsesTest, RetryOfCreationSucceedsAfterDeletionOfNeighbor) {
  const StatusOperation create =
      bind_arguments(create_volumes_in_shard, {"vm"}, kGiB, {.neighbor = "right"});
  apply_without_response("key", create);
  ASSERT_THAT(run(delete_volumes, {"right"}), is_success());
  EXPECT_THAT(run(run_with_key, "key", create), is_success());
}

TEST_F(ReplayedResponsesTest, RetryOfGroupSnapshotAfterRenameReportsUnknownOutcome) {
  ASSERT_THAT(run(set_volume_group, {"g", {"left", "right"}}), is_success());
  const StatusOperation create = bind_arguments(create_snapshots, {{"left", "s"}, {"right", "s"}});
  apply_without_response("key", create);
  ASSERT_THAT(run(rename_volume, "right", "old"), is_success());
  EXPECT_THAT(run(run_with_key, "key", create), is_error(kRequestExpired, "outcome is unknown"));
}

TEST_F(ReplayedResponsesTest, RetryOfUnappliedChangeIsRefused) {
  begin_attempt("key");
  ASSERT_THAT(run(rename_volume, "right", "old"), is_success());
  EXPECT_THAT(run(run_with_key, "key", bind_arguments(resize_volume, "right", 2 * kGiB)),
              is_error(ErrorCode::kNotFound, "right"));
}

TEST_F(ReplayedResponsesTest, RetryWithUsedSnapshotNameTakesNoSnapshot) {
  ASSERT_THAT(run(create_snapshots, {{"left", "s"}}), is_success());
  const std::map<std::string, StatusOperation> operations{
      {"list", bind_arguments(create_snapshots, {{"left", "s"}, {"right", "s"}})},
      {"all", bind_arguments(create_snapshot_of_all_volumes, "s")}};
  for (const auto& [key, operation] : operations) {
    begin_attempt(key);
    EXPECT_THAT(run(run_with_key, key, operation), is_error(ErrorCode::kAlreadyExists, "left@s"));
    EXPECT_THAT(run(list_snapshots, std::nullopt).value(), SizeIs(1));
  }
}

TEST_F(ReplayedResponsesTest, PausedAttemptDoesNotAddLaterVolumeToGroup) {
  const Attempt paused = begin_attempt("key");
  ASSERT_THAT(run(rename_volume, "right", "old"), is_success());
  ASSERT_THAT(run(create_volumes, {"right"}, kGiB), is_success());
  EXPECT_THAT(resume_attempt(paused, bind_arguments(set_volume_group, {"g", {"left", "right"}})),
              is_error(ErrorCode::kNotFound, "right"));
  EXPECT_THAT(run(list_volume_groups).value(), IsEmpty());
}

}  // namespace
}  // namespace caldera::management
