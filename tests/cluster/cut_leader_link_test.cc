#include "cluster/fault_fixture.h"
#include "management/check.h"
#include "management/metadata_groups.h"
#include "management/volumes.h"
#include "simulation/nbd_requests.h"

namespace caldera {
namespace {

class CutLeaderLinkTest : public FaultFixture {
 protected:
  void SetUp() override {
    start_with_data({.storage_node_count = 12, .metadata_node_count = 7});
    run_for(1min);
    cluster_leader = find_leader(0);
    shard_leader = find_leader(1);
    ASSERT_NE(cluster_leader, shard_leader);
  }

  void expect_repair() {
    find_node_with_data().process.crash();
    run_for(2min);
    const auto report = run(management::check_cluster(cluster->make_context(), {}));
    EXPECT_EQ(report.value().missing_fragment_count, 0);
  }

  std::string cluster_leader;
  std::string shard_leader;
};

TEST_F(CutLeaderLinkTest, GatewayStartsWithoutTheClusterLeader) {
  get_links().partition({"gateway-0"}, {cluster_leader});
  get_process(NodeRole::kGateway).crash();
  get_process(NodeRole::kGateway).restart();
  Process& process = cluster->get_client();
  auto& client = process.create<std::optional<Result<std::unique_ptr<nbd::Client>>>>();
  process.spawn(store_result(
      simulation::connect_with_retries(process.get_runtime().network, volume_uri), client));
  run_for(1min);

  ASSERT_TRUE(client && *client);
  EXPECT_EQ(read_block(***client, 0), make_block('a'));
}

TEST_F(CutLeaderLinkTest, NodesStayUpWithoutTheClusterLeader) {
  get_links().partition({"gateway-0", "storage-0", "worker-0"}, {cluster_leader});
  run_for(1min);

  for (int index = 0; index < 60; ++index) {
    ASSERT_EQ(get_status().problems, std::vector<std::string>());
    run_for(1s);
  }
  EXPECT_EQ(find_leader(0), cluster_leader);
}

TEST_F(CutLeaderLinkTest, ShardRepairsWithoutTheClusterLeader) {
  get_links().partition({shard_leader}, {cluster_leader});
  expect_repair();
}

TEST_F(CutLeaderLinkTest, WorkerRepairsWithoutTheShardLeader) {
  get_links().partition({"worker-0"}, {shard_leader});
  expect_repair();
}

TEST_F(CutLeaderLinkTest, VolumeIsCreatedWithoutTheLinkBetweenTheLeaders) {
  get_links().partition({shard_leader}, {cluster_leader});
  auto& status = cluster->get_client().create<std::optional<Status>>();
  cluster->get_client().spawn(
      store_result(management::create_volumes(cluster->make_context(), {"new"}, kMiB), status));
  run_for(30s);

  EXPECT_TRUE(status && *status);
}

TEST_F(CutLeaderLinkTest, StatusTellsACutLinkFromAStoppedMetadataNode) {
  get_links().partition({shard_leader}, {cluster_leader});
  run_for(1min);
  std::string problems = fmt::format("{}", fmt::join(get_status().problems, " "));
  EXPECT_FALSE(problems.contains("Start them")) << problems;
  EXPECT_TRUE(problems.contains(fmt::format("{} to {}", cluster_leader, shard_leader))) << problems;

  cluster->get_node(shard_leader).process.crash();
  problems = fmt::format("{}", fmt::join(get_status().problems, " "));
  EXPECT_TRUE(problems.contains("Start them")) << problems;
}

TEST_F(CutLeaderLinkTest, StatusIsOkOnAHostThatIsCutFromBothLeaders) {
  get_links().partition({cluster->get_client().get_name()}, {cluster_leader, shard_leader});

  EXPECT_EQ(get_status().problems, std::vector<std::string>());
}

using MovedClusterGroupTest = FaultFixture;

// The first of `metadata_addresses` has no replica, so it names the leader but cannot forward.
TEST_F(MovedClusterGroupTest, GatewayStartsWithoutAnUnlistedLeader) {
  start_with_data({.spare_metadata_node_count = 1});
  ASSERT_TRUE(run(management::move_metadata_replicas(cluster->make_context(), "metadata-0", {})));
  ASSERT_TRUE(run(management::wait_until_groups_converged(cluster->make_context())));
  run_for(1min);
  ASSERT_EQ(find_leader(0), "metadata-3");
  get_links().partition({"gateway-0"}, {"metadata-3"});
  get_process(NodeRole::kGateway).restart();
  run_for(30s);

  ASSERT_EQ(get_status().problems, std::vector<std::string>());
  EXPECT_EQ(read_block(connect(volume_uri), 0), make_block('a'));
}

}  // namespace
}  // namespace caldera
