#include "unit/metadata/shard_test_support.h"

namespace caldera::shard_test {
namespace {

class PreparedSnapshotTest : public ShardMachineTest {
 protected:
  void SetUp() override {
    activate_newest_format();
    writer = open_volume(1);
    ASSERT_EQ(prepare_snapshot(10), std::nullopt);
  }

  template <typename Request>
  static Request make_request(uint64_t attempt) {
    Request request;
    request.set_attempt(attempt);
    request.add_volumes(1);
    return request;
  }

  std::optional<ErrorCode> prepare_snapshot(uint64_t attempt) {
    auto request = make_request<proto::PrepareSnapshotsRequest>(attempt);
    request.mutable_snapshot()->set_name("pair");
    return get_error_code(apply_command(commands::kPrepareSnapshots, request));
  }

  std::optional<ErrorCode> confirm_snapshot(uint64_t attempt) {
    return get_error_code(commands::confirm_snapshots(
        get_state(), make_request<proto::ConfirmSnapshotsRequest>(attempt)));
  }

  std::optional<ErrorCode> resolve_snapshot(uint64_t attempt, bool publishes) {
    auto request = make_request<proto::ResolveSnapshotsRequest>(attempt);
    request.set_publishes(publishes);
    return get_error_code(apply_command(commands::kResolveSnapshots, request));
  }

  size_t count_snapshots() const { return get_state().volumes.get(VolumeId(1)).snapshots.size(); }

  Writer writer;
};

TEST_F(PreparedSnapshotTest, IsHiddenAndReservesItsNameUntilItIsPublishedOnce) {
  ASSERT_TRUE(restore_pieces(machine, read_pieces(*machine.capture_checkpoint())));
  EXPECT_EQ(count_snapshots(), 0);
  EXPECT_EQ(create_snapshot(1, "pair"), ErrorCode::kAlreadyExists);
  EXPECT_EQ(confirm_snapshot(10), std::nullopt);
  EXPECT_EQ(resolve_snapshot(10, true), std::nullopt);
  EXPECT_EQ(resolve_snapshot(10, true), std::nullopt);
  EXPECT_EQ(count_snapshots(), 1);
}

TEST_F(PreparedSnapshotTest, CommitAfterThePreparationFailsTheConfirmation) {
  commit_entries(writer, 1, {make_journal_entry(0, 0)});
  EXPECT_EQ(confirm_snapshot(10), ErrorCode::kConflict);
  EXPECT_EQ(prepare_snapshot(20), std::nullopt);
  EXPECT_EQ(confirm_snapshot(20), std::nullopt);
  EXPECT_EQ(get_map(writer).retained_versions.size(), 1);
}

TEST_F(PreparedSnapshotTest, LateDuplicateRetainsNothingAfterTheDiscard) {
  EXPECT_EQ(resolve_snapshot(10, false), std::nullopt);
  EXPECT_EQ(prepare_snapshot(10), ErrorCode::kBusy);
  EXPECT_TRUE(get_map(writer).retained_versions.empty());
}

TEST_F(PreparedSnapshotTest, RecoveryDiscardsIt) {
  proto::BeginRecoveryRequest request;
  request.set_generation(1);
  ASSERT_TRUE(apply_command(commands::kStartGeneration, request));
  EXPECT_TRUE(get_map(writer).retained_versions.empty());
  EXPECT_EQ(resolve_snapshot(10, true), ErrorCode::kConflict);
}

}  // namespace
}  // namespace caldera::shard_test
