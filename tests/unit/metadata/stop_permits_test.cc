#include "metadata/cluster/stop_permits.h"

#include <gmock/gmock.h>

#include "metadata/cluster/node_registry.h"
#include "protocol/stop_permit.h"

namespace caldera {
namespace {

class StopPermitsTest : public testing::Test {
 protected:
  void register_disk(const std::string& name, const std::string& disk_uuid,
                     FormatVersion version = kFormatVersion5) {
    proto::RegisterStorageNodeRequest request;
    request.set_name(name);
    request.set_host("host");
    request.set_disk_uuid(disk_uuid);
    request.set_address("s:1");
    ASSERT_TRUE(registry.register_storage_node(request, version));
  }

  // An `end_time` of 0 ends the permit.
  void set_permit(const std::string& name, uint64_t permit_id, uint32_t end_time,
                  FormatVersion version = kFormatVersion5) {
    proto::ClusterCommand::SetMaintenance command;
    command.mutable_request()->add_names(name);
    command.mutable_request()->set_duration_seconds(end_time);
    command.mutable_request()->set_permit_id(permit_id);
    ASSERT_TRUE(registry.set_maintenance(command, version));
  }

  int64_t get_end_time(const std::string& name) const {
    return registry.find_storage_node(name)->maintenance_end_time();
  }

  NodeRegistry registry;
};

TEST_F(StopPermitsTest, EndOfOnePermitKeepsTheOthers) {
  register_disk("a", "first");
  set_permit("a", 7, 30);
  set_permit("a", 0, 10);
  set_permit("a", 8, 20);
  EXPECT_EQ(get_end_time("a"), 30);
  set_permit("a", 7, 0);
  EXPECT_EQ(get_end_time("a"), 20);
  set_permit("a", 8, 0);
  EXPECT_EQ(get_end_time("a"), 10);
}

TEST_F(StopPermitsTest, EndOfOtherPermitsRemovesOnlyAbandonedOnes) {
  register_disk("a", "first");
  set_permit("a", 7, 30);
  set_permit("a", 8, 20);
  set_permit("a", 7 | kAbandonedPermitFlag, 0);
  EXPECT_EQ(get_end_time("a"), 30);

  proto::ClusterCommand::SetMaintenance command;
  command.mutable_request()->add_names("a");
  command.mutable_request()->set_permit_id(9);
  command.mutable_request()->set_ends_other_permits(true);
  ASSERT_TRUE(registry.set_maintenance(command, kFormatVersion5));
  EXPECT_EQ(get_end_time("a"), 20);
}

TEST_F(StopPermitsTest, OperatorEndsOwnAndUnheldPermitsOfTheNamedNodes) {
  register_disk("a", "first");
  register_disk("b", "second");
  set_permit("a", 0, 50);
  set_permit("a", 7 | kOperatorPermitFlag | kRackPermitFlag, 40);
  set_permit("a", 8 | kOperatorPermitFlag, 30);
  set_permit("a", 9, 20);
  proto::ClusterCommand::SetMaintenance command;
  command.mutable_request()->add_names("b");
  command.mutable_request()->set_permit_id(8 | kOperatorPermitFlag);
  ASSERT_TRUE(registry.set_maintenance(command, kFormatVersion5));
  set_permit("a", 7 | kOperatorPermitFlag, 0);
  EXPECT_EQ(get_end_time("a"), 30);
  set_permit("a", 8 | kOperatorPermitFlag, 0);
  EXPECT_EQ(get_end_time("a"), 20);
}

TEST_F(StopPermitsTest, NewDiskInheritsOnlyPermitsOfItsWholeHost) {
  register_disk("a", "first");
  set_permit("a", 7, 30);
  register_disk("b", "second");
  EXPECT_EQ(get_end_time("b"), 30);
  set_permit("a", 7, 0);
  EXPECT_EQ(get_end_time("b"), 0);

  set_permit("a", 0, 30);
  register_disk("c", "third");
  EXPECT_EQ(get_end_time("c"), 0);
}

TEST_F(StopPermitsTest, ReturningDiskDoesNotRestoreEndedPermit) {
  register_disk("a", "first");
  set_permit("a", 0, 30);
  register_disk("a", "interim");
  EXPECT_EQ(get_end_time("a"), 30);
  set_permit("a", 0, 0);
  register_disk("a", "first");
  EXPECT_EQ(get_end_time("a"), 0);
}

TEST_F(StopPermitsTest, FormatVersion4HasNeitherIdsNorInheritance) {
  register_disk("a", "first", kFormatVersion4);
  set_permit("a", 7, 30, kFormatVersion4);
  EXPECT_THAT(registry.find_storage_node("a")->stop_permits(), testing::IsEmpty());
  register_disk("a", "second", kFormatVersion4);
  EXPECT_EQ(get_end_time("a"), 0);
}

}  // namespace
}  // namespace caldera
