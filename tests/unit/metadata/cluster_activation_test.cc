#include <gtest/gtest.h>

#include "metadata/cluster/cluster_state_machine.h"

namespace caldera {
namespace {

TEST(ClusterActivationTest, ReplicaWhoseCheckpointLacksTheActivationFollowsTheNextCommand) {
  ClusterStateMachine machine;
  proto::ClusterCommand bootstrap;
  bootstrap.mutable_bootstrap()->set_cluster_uuid("id");
  bootstrap.mutable_bootstrap()->set_shard_count(1);
  bootstrap.mutable_bootstrap()->add_replica_addresses("m:1");
  machine.apply(1, encode_cluster_command(bootstrap));
  ASSERT_EQ(machine.get_state().format_version, kFormatVersion1);

  proto::ClusterCommand revocation;
  revocation.mutable_revoke_credentials()->add_serial_numbers(7);
  machine.apply(2, encode_cluster_command(revocation, kFormatVersion2));

  EXPECT_EQ(machine.get_state().format_version, kFormatVersion2);
  EXPECT_EQ(machine.get_state().revocations.serial_numbers.size(), 1);
}

}  // namespace
}  // namespace caldera
