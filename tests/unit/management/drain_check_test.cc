#include "management/drain_check.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "protocol/identifiers.h"

namespace caldera::management {
namespace {

// Twelve disks of 1 GiB, each with 1,000 referenced fragments and 990 MiB in use.
class DrainCheckTest : public testing::Test {
 protected:
  DrainCheckTest() {
    for (uint32_t id = 1; id <= 12; ++id) {
      proto::StorageNodeInfo& info = *membership.add_storage_nodes()->mutable_info();
      info.set_id(make_node_id(HostId(id), 1).value);
      info.set_name(fmt::format("storage-{}", id));
      info.set_rack(info.name());
      info.set_state(proto::NODE_STATE_ACTIVE);
      info.set_is_up(true);
      info.mutable_space()->set_capacity_bytes(kGiB);
      info.mutable_space()->set_used_bytes(990 * kMiB);
      info.mutable_space()->set_user_available_bytes(10 * kMiB);
      proto::ShardStatistics::NodeReferences& references = *shard.add_nodes();
      references.set_node(info.id());
      references.set_fragment_count(1000);
    }
    shard.set_stored_bytes(4 * kGiB);
  }

  Status check_drain_of_one_node() const {
    return check_drain(membership, {{shard}}, {{"storage-1"}});
  }

  proto::Membership membership;
  proto::ShardStatistics shard;
};

TEST_F(DrainCheckTest, UnreferencedFragmentsNeedNoSpace) {
  const Status status = check_drain_of_one_node();
  EXPECT_TRUE(status) << status.error().message;
}

TEST_F(DrainCheckTest, RetainedSourcesNeedSpace) {
  shard.add_source_nodes(membership.storage_nodes(1).info().id());
  EXPECT_TRUE(has_error(check_drain_of_one_node(), ErrorCode::kConflict));
}

TEST_F(DrainCheckTest, PaddingOfSmallFragmentsNeedsSpace) {
  for (proto::ShardStatistics::NodeReferences& references : *shard.mutable_nodes()) {
    references.set_fragment_count(100'000);
  }
  EXPECT_TRUE(has_error(check_drain_of_one_node(), ErrorCode::kConflict));
}

}  // namespace
}  // namespace caldera::management
