#include "management/attachments.h"
#include "management/metadata_groups.h"
#include "management/nodes.h"
#include "management/snapshots.h"
#include "management/targets.h"
#include "management/volumes.h"
#include "protocol/cluster_management_methods.h"
#include "unit/management/client_uri.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::Pair;
using testing::SizeIs;

class OperationsTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_THAT(run(create_volumes, {"a", "b"}, kGiB), is_success());
  }
};

TEST_F(OperationsTest, ManagesVolumeLifecycle) {
  EXPECT_THAT(run(resize_volume, "a", 64 * kTiB), is_success());
  EXPECT_THAT(run(resize_volume, "a", kGiB), is_error(ErrorCode::kInvalidArgument, "'a'"));
  EXPECT_THAT(run(rename_volume, "a", "b"), is_error(ErrorCode::kAlreadyExists, "'b'"));
  EXPECT_THAT(run(rename_volume, "a", "c"), is_success());
  EXPECT_THAT(run(get_volume_info, "a"), is_error(ErrorCode::kNotFound, "'a'"));
  EXPECT_EQ(run(get_volume_info, "c").value().size_bytes, 64 * kTiB);
  EXPECT_THAT(run(delete_volumes, {"b"}), is_success());
  EXPECT_THAT(run(list_volumes).value(), ElementsAre(Field(&VolumeInfo::name, "c")));
}

TEST_F(OperationsTest, OneWrongArgumentChangesNothing) {
  std::vector<std::string> names = make_names("v", 3000);
  names.emplace_back("b");
  EXPECT_THAT(run(create_volumes, names, kGiB), is_error(ErrorCode::kAlreadyExists, "'b'"));
  EXPECT_THAT(run(create_volumes, {"c", "d e"}, kGiB),
              is_error(ErrorCode::kInvalidArgument, "d e"));
  EXPECT_THAT(run(create_volumes, {"c", "c"}, kGiB), is_error(ErrorCode::kInvalidArgument, "'c'"));
  EXPECT_THAT(run(delete_volumes, {"a", "x"}), is_error(ErrorCode::kNotFound, "'x'"));
  EXPECT_THAT(run(attach_volumes, {"a", "x"}, {}), is_error(ErrorCode::kNotFound, "'x'"));
  EXPECT_THAT(run(attach_volumes, {"a"}, {.gateway = "x"}), is_error(ErrorCode::kNotFound, "'x'"));
  EXPECT_THAT(run(clone_volume, {"a", "x"}, "c"), is_error(ErrorCode::kNotFound, "'a@x'"));

  ASSERT_THAT(run(create_snapshots, {{"b", "s"}}), is_success());
  EXPECT_THAT(run(create_snapshots, {{"a", "s"}, {"b", "s"}}),
              is_error(ErrorCode::kAlreadyExists, "'b@s'"));
  EXPECT_THAT(run(create_snapshot_of_all_volumes, "s"),
              is_error(ErrorCode::kAlreadyExists, "'b@s'"));
  EXPECT_THAT(run(delete_snapshots, {{"b", "s"}, {"a", "s"}}),
              is_error(ErrorCode::kNotFound, "'a@s'"));
  ASSERT_THAT(run(attach_snapshots, {{"b", "s"}}, {}), is_success());
  EXPECT_THAT(run(delete_volumes, {"a", "b"}), is_error(ErrorCode::kConflict, "'b@s'"));

  EXPECT_THAT(run(list_volumes).value(), SizeIs(2));
  EXPECT_THAT(run(list_snapshots, std::nullopt).value(), SizeIs(1));
  EXPECT_EQ(run(get_volume_info, "a").value().gateway, std::nullopt);
}

TEST_F(OperationsTest, AttachKeepsTheAttachmentUntilForcedOrDetached) {
  const Attachment first = run(attach_volumes, {"a"}, {.gateway = "gateway-0"}).value().front();
  EXPECT_THAT(first.uri, testing::StartsWith("nbd://gateway-0:10809/"));
  EXPECT_EQ(remove_client_tag(run(attach_volumes, {"a"}, {}).value().front().uri),
            remove_client_tag(first.uri, 1));
  EXPECT_THAT(run(attach_volumes, {"b", "a"}, {.gateway = "gateway-1"}),
              is_error(ErrorCode::kConflict, "gateway-0"));
  EXPECT_THAT(run(attach_volumes, {"a"}, {.is_shared = true}),
              is_error(ErrorCode::kConflict, "gateway-0"));
  EXPECT_THAT(run(delete_volumes, {"b", "a"}), is_error(ErrorCode::kConflict, "gateway-0"));
  EXPECT_EQ(run(get_volume_info, "b").value().gateway, std::nullopt);

  const Attachment second = run(attach_volumes, {"a"}, {.is_forced = true}).value().front();
  EXPECT_EQ(second.gateway, "gateway-1");
  EXPECT_THAT(run(detach_volumes, {"a", "b"}), is_success());
  EXPECT_NE(run(attach_volumes, {"a"}, {.gateway = "gateway-1"}).value().front().uri, second.uri);
}

TEST_F(OperationsTest, SpreadsAttachmentsOverRunningGateways) {
  const std::vector<std::string> names = make_names("v", 8);
  ASSERT_THAT(run(create_volumes, names, kGiB), is_success());
  std::map<std::string, int> counts;
  for (int index = 0; index < 4; ++index) {
    ++counts[run(attach_volumes, {names[index]}, {}).value().front().gateway];
  }
  const auto batch = run(attach_volumes, {names.begin() + 4, names.end()}, {}).value();
  for (const Attachment& attachment : batch) {
    ++counts[attachment.gateway];
  }
  EXPECT_THAT(counts, ElementsAre(Pair("gateway-0", 4), Pair("gateway-1", 4)));

  get_process("gateway-0").crash();
  simulator.run_for(5s);
  EXPECT_THAT(run(attach_volumes, {"a", "b"}, {}).value(),
              testing::Each(Field(&Attachment::gateway, "gateway-1")));
}

TEST_F(ClusterFixture, AttachAvoidsAGatewayThatANewLeaderOnlyPresumesUp) {
  node_timeout = 9s;  // As in a cluster of 1,100 nodes.
  start_cluster();
  ASSERT_THAT(run(create_volumes, {"a", "b"}, kGiB), is_success());
  get_process("gateway-0").crash();
  find_leader(ShardId()).crash();
  EXPECT_THAT(run(attach_volumes, {"a", "b"}, {}).value(),
              testing::Each(Field(&Attachment::gateway, "gateway-1")));
}

TEST_F(OperationsTest, RollsBackOnlyDetachedVolume) {
  ASSERT_THAT(run(create_snapshots, {{"a", "z"}}), is_success());
  ASSERT_THAT(run(resize_volume, "a", 2 * kGiB), is_success());
  ASSERT_THAT(run(create_snapshots, {{"a", "y"}}), is_success());
  ASSERT_THAT(run(attach_volumes, {"a"}, {}), is_success());
  EXPECT_THAT(run(roll_back_snapshot, {"a", "z"}), is_error(ErrorCode::kConflict, "gateway-"));
  ASSERT_THAT(run(detach_volumes, {"a"}), is_success());
  EXPECT_THAT(run(roll_back_snapshot, {"a", "z"}), is_success());
  EXPECT_EQ(run(get_volume_info, "a").value().size_bytes, kGiB);
  EXPECT_THAT(run(list_snapshots, "a").value(),
              ElementsAre(Field(&SnapshotInfo::name, "z"), Field(&SnapshotInfo::name, "y")));
}

TEST_F(OperationsTest, LateDuplicateOfRefusedDeletionDeletesNothing) {
  ASSERT_THAT(run(attach_volumes, {"a"}, {}), is_success());
  const Target target = run(resolve_volumes, {"a"}).value().front();
  // This skips the client's validation, as a concurrent attach does.
  proto::ChangeVolumesRequest request;
  request.set_request_id("deletion");
  request.add_names("a");
  request.mutable_remove();
  EXPECT_THAT(get_client_process().run(
                  call_cluster_group(make_context(), methods::kChangeVolumes, request)),
              is_error(ErrorCode::kConflict, "gateway-"));
  ASSERT_THAT(run(detach_volumes, {"a"}), is_success());

  proto::DeleteVolumesRequest duplicate;
  duplicate.set_request_id(request.request_id());
  duplicate.add_volumes(target.id.volume());
  ASSERT_THAT(get_client_process().run(
                  get_client().call_shard(target.shard, methods::kDeleteVolumes, duplicate)),
              is_success());
  EXPECT_THAT(run(get_volume_info, "a"), is_success());
}

TEST_F(OperationsTest, HandlesSeveralBatchesInAddedShards) {
  constexpr int kVolumeCount = 4500;
  ASSERT_THAT(run(add_shards, kShardCount + 1), is_success());
  const std::vector<std::string> names = make_names("v", kVolumeCount);
  ASSERT_THAT(run(create_volumes, names, kGiB), is_success());
  EXPECT_NEAR(get_statistics(ShardId(kShardCount + 1)).volume_count(), kVolumeCount / 3.0, 256);
  EXPECT_EQ(run(create_snapshot_of_all_volumes, "midnight").value(), kVolumeCount + 2);
  EXPECT_THAT(run(list_snapshots, std::nullopt).value(), SizeIs(kVolumeCount + 2));
  EXPECT_EQ(run(attach_volumes, names, {}).value().back().name, names.back());
  EXPECT_THAT(run(detach_volumes, names), is_success());
  EXPECT_THAT(run(delete_volumes, names), is_success());
  EXPECT_THAT(run(list_volumes).value(), SizeIs(2));
}

}  // namespace
}  // namespace caldera::management
