#include "metadata/cluster/node_registry.h"

#include <gmock/gmock.h>

#include "metadata/cluster/registry_capacity.h"

namespace caldera {
namespace {

using testing::HasSubstr;

template <typename Request>
Request make_request(const std::vector<std::string>& names) {
  Request request;
  request.mutable_names()->Add(names.begin(), names.end());
  return request;
}

class NodeRegistryTest : public testing::Test {
 protected:
  // Node nI is alone on its host, in rack I mod `rack_count`.
  void add_nodes(int node_count, int rack_count) {
    for (int index = 0; index < node_count; ++index) {
      proto::RegisterStorageNodeRequest request;
      request.set_name(fmt::format("n{}", index));
      request.set_host(request.name());
      request.set_disk_uuid(request.name());
      request.set_rack(std::to_string(index % rack_count));
      request.set_address("s:1");
      ASSERT_TRUE(registry.register_storage_node(request));
    }
  }

  const proto::StorageNodeRecord& get_node(const std::string& name) const {
    return *registry.find_storage_node(name);
  }

  Status start_drain(const std::vector<std::string>& names) {
    return registry.start_drain(make_request<proto::DrainNodesRequest>(names));
  }

  Status start_maintenance(const std::string& name, int64_t time,
                           const std::vector<std::string>& assumed_names) {
    proto::ClusterCommand::SetMaintenance command;
    command.set_time(time);
    command.mutable_request()->add_names(name);
    command.mutable_request()->set_duration_seconds(10);
    command.mutable_request()->mutable_assumed_names()->Add(assumed_names.begin(),
                                                            assumed_names.end());
    return registry.set_maintenance(command);
  }

  NodeRegistry registry;
};

TEST_F(NodeRegistryTest, AFullRegistryAdmitsOnlyKnownNodes) {
  proto::RegisterStorageNodeRequest request;
  request.set_address("s:1");
  request.set_rack(std::string(255, 'r'));
  for (int index = 0; index < 40'000; ++index) {
    request.set_name(fmt::format("{:0255}", index));
    request.set_host(request.name());
    request.set_disk_uuid(std::to_string(index));
    ASSERT_TRUE(index != 30'000 || check_registry_capacity(registry, request));
    proto::StorageNodeRecord record;
    record.set_id(make_node_id(HostId(index + 1), 1).value);
    *record.mutable_registration() = request;
    registry.restore_storage_node(record);
  }
  EXPECT_TRUE(check_registry_capacity(registry, request));
  request.set_disk_uuid("new");
  EXPECT_TRUE(has_error(check_registry_capacity(registry, request), ErrorCode::kNoSpace));
  EXPECT_TRUE(has_error(check_registry_capacity(registry, proto::ServiceHeartbeatRequest()),
                        ErrorCode::kNoSpace));
}

TEST_F(NodeRegistryTest, DrainKeepsTheToleranceOfARackFailure) {
  add_nodes(16, 4);
  EXPECT_THAT(start_drain({"n0", "n4", "n8", "n12"}).error().message, HasSubstr("only 9 of"));
  EXPECT_EQ(get_node("n0").state(), proto::NODE_STATE_ACTIVE);
  EXPECT_TRUE(start_drain({"n0", "n4"}));
  EXPECT_THAT(start_drain({"n8"}).error().message, HasSubstr("only 10 of"));
}

TEST_F(NodeRegistryTest, DrainIsCancellableUntilItsRetirementBegins) {
  add_nodes(13, 1);
  proto::ClusterCommand::BeginRetirement retirement;
  retirement.add_nodes(get_node("n0").id());
  ASSERT_TRUE(start_drain({"n0", "n1"}));
  ASSERT_TRUE(registry.cancel_drain(make_request<proto::CancelDrainRequest>({"n0"})));
  registry.begin_retirement(retirement);
  EXPECT_FALSE(get_node("n0").is_retiring());

  ASSERT_TRUE(start_drain({"n0"}));
  registry.begin_retirement(retirement);
  EXPECT_FALSE(registry.cancel_drain(make_request<proto::CancelDrainRequest>({"n1", "n0"})));
  EXPECT_EQ(get_node("n1").state(), proto::NODE_STATE_DRAINING);
}

TEST_F(NodeRegistryTest, ConcurrentMaintenanceIsRejected) {
  add_nodes(3, 1);
  ASSERT_TRUE(start_maintenance("n0", 100, {}));
  EXPECT_THAT(start_maintenance("n1", 101, {}).error().message, HasSubstr("'n0'"));
  EXPECT_TRUE(start_maintenance("n1", 101, {"n0"}));
  EXPECT_TRUE(start_maintenance("n2", 111, {}));
}

// A checkpoint holds the records and nothing else of the storage nodes.
TEST_F(NodeRegistryTest, RecordsHoldRemovalMaintenanceAndRebalance) {
  add_nodes(12, 1);
  const NodeId removed(get_node("n0").id());
  proto::ClusterCommand::BeginRetirement retirement;
  retirement.add_nodes(removed.value);
  ASSERT_TRUE(start_drain({"n0"}));
  registry.begin_retirement(retirement);
  registry.record_retirement(removed, 1, 1);
  ASSERT_TRUE(registry.remove_nodes(make_request<proto::RemoveNodesRequest>({"n0"})));
  ASSERT_TRUE(start_maintenance("n1", 100, {}));
  registry.set_rebalancing(true);

  const NodeRegistry original = std::exchange(registry, {});
  for (const auto& [id, record] : original.get_storage_nodes()) {
    registry.restore_storage_node(record);
  }
  EXPECT_EQ(registry.find_storage_node("n0"), nullptr);
  EXPECT_EQ(get_node("n1").maintenance_end_time(), 110);
  EXPECT_TRUE(get_node("n1").is_rebalancing());
  add_nodes(1, 1);
  EXPECT_GT(get_node("n0").id(), removed.value);
}

}  // namespace
}  // namespace caldera
