// Labels, creation times, tokens and clones of volumes.
#include "management/api_tokens.h"
#include "management/volumes.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using Format4ObjectsTest = ClusterFixture;

TEST_F(Format4ObjectsTest, EarlierFormatStoresNone) {
  initial_format_version = kFormatVersion3;
  start_cluster();
  ASSERT_THAT(run(create_volumes, {"vm"}, kMiB), is_success());
  const auto needs_upgrade = is_error(ErrorCode::kUnsupported, "finalize-upgrade");

  EXPECT_FALSE(run(get_volume_info, "vm").value().created_at);
  EXPECT_THAT(run(set_volume_labels, "vm", {{"key", "value"}}, {}), needs_upgrade);
  EXPECT_THAT(run(create_volumes_in_shard, {"new"}, kMiB, {.labels = {{"key", "value"}}}),
              needs_upgrade);
  EXPECT_THAT(run(clone_volume, {.volume = "vm"}, "new"), needs_upgrade);
  EXPECT_THAT(run(clone_volumes_in_shard, {"vm", "s"}, {"new"}, {.clone_size_bytes = kGiB}),
              needs_upgrade);
  EXPECT_THAT(run(create_api_token, "token", {}), needs_upgrade);
  EXPECT_FALSE(run(find_api_token, "caldera_0").value());
}

TEST_F(Format4ObjectsTest, RefusedCloneLeavesNoVolume) {
  start_cluster();
  ASSERT_THAT(run(create_volumes, {"vm"}, kGiB), is_success());

  EXPECT_THAT(run(clone_volumes_in_shard, {.volume = "vm"}, {"new"}, {.clone_size_bytes = kMiB}),
              is_error(ErrorCode::kInvalidArgument, "below"));
  EXPECT_THAT(run(clone_volume, {.volume = "vm"}, "new"), is_success());
  EXPECT_EQ(run(get_volume_info, "new").value().size_bytes, kGiB);
}

}  // namespace
}  // namespace caldera::management
