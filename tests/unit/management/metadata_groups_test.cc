#include "management/metadata_groups.h"

#include "management/recovery/quorum_diagnosis.h"
#include "management/status.h"
#include "management/volumes.h"
#include "protocol/cluster_management_methods.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using testing::Contains;
using testing::Each;
using testing::Field;
using testing::Not;
using testing::SizeIs;

class MetadataGroupsTest : public ClusterFixture {
 protected:
  static constexpr int kVolumeCount = 10;

  void SetUp() override {
    start_cluster(0, 1);
    ASSERT_THAT(run(create_volumes, make_names("v", kVolumeCount), kGiB), is_success());
    ASSERT_THAT(run(wait_until_groups_converged), is_success());
  }

  void add_nodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      start_metadata_node(name);
    }
    ASSERT_THAT(run(wait_until_ready, names), is_success());
  }

  void replace_node(const std::string& name, const std::string& replacement) {
    ASSERT_THAT(run(move_metadata_replicas, name, replacement), is_success());
    ASSERT_THAT(run(wait_until_groups_converged), is_success());
  }

  // Corrupts every page but the superblocks, among the first ones.
  void corrupt_disk(const std::string& name) {
    for (uint64_t offset = 2 * kIoAlignment; offset < 16 * kMiB; offset += kIoAlignment) {
      get_disk(name).corrupt_byte(offset + 30);
    }
  }

  void expect_volumes() { EXPECT_THAT(run(list_volumes).value(), SizeIs(kVolumeCount)); }
};

TEST_F(MetadataGroupsTest, ClientFindsTheGroupsAfterEveryNodeWasReplaced) {
  add_nodes(make_names("new-", kMetadataNodeCount));
  get_process("metadata-0").crash();
  for (int index = 0; index < kMetadataNodeCount; ++index) {
    replace_node(fmt::format("metadata-{}", index), fmt::format("new-{}", index));
  }
  simulator.run_for(5s);
  for (const char* name : {"metadata-1", "metadata-2", "metadata-3"}) {
    get_process(name).crash();
  }
  get_client_process().restart();  // With the old addresses, of which one redirects it.
  expect_volumes();
  simulator.run_for(5s);
  get_process("metadata-4").crash();
  for (const char* name : {"new-0", "new-1"}) {
    get_process(name).crash();
  }
  expect_volumes();
  simulator.run_for(5s);
  EXPECT_THAT(run(list_metadata_nodes).value(), SizeIs(kMetadataNodeCount));
}

TEST_F(MetadataGroupsTest, RestartedNodesWithoutReplicasRedirectToTheNewMembers) {
  add_nodes(make_names("new-", kMetadataNodeCount));
  for (int index = 0; index < kMetadataNodeCount; ++index) {
    replace_node(fmt::format("metadata-{}", index), fmt::format("new-{}", index));
  }
  simulator.run_for(5s);
  for (const char* prefix : {"metadata-", "new-"}) {
    for (const std::string& name : make_names(prefix, kMetadataNodeCount)) {
      get_process(name).lose_power();
    }
  }
  get_process("metadata-0").restart();  // The only one in metadata_addresses that returns.
  for (const std::string& name : make_names("new-", kMetadataNodeCount)) {
    get_process(name).restart();
  }
  get_client_process().restart();
  expect_volumes();
}

TEST_F(MetadataGroupsTest, ReplacementSurvivesACrashOfAnyNodeAtAnyStep) {
  add_nodes({"new-0"});
  std::string source = "metadata-1";
  std::string destination = "new-0";
  for (Duration delay = 0s; delay < 2s && !HasFailure(); delay += 40ms) {
    ASSERT_THAT(run(move_metadata_replicas, source, destination), is_success());
    const std::array victims{&get_process(source), &get_process(destination),
                             &find_leader(ShardId()), &find_leader(ShardId(1))};
    simulator.run_for(delay);
    Process& victim = *victims.at(simulator.get_random().draw_below(victims.size()));
    victim.lose_power();
    expect_volumes();
    victim.restart();
    ASSERT_THAT(run(wait_until_groups_converged), is_success());
    EXPECT_THAT(run(list_metadata_groups).value(),
                Each(Field(&GroupInfo::nodes,
                           testing::AllOf(Contains(destination), Not(Contains(source))))));
    wait_until_nodes_up();
    std::swap(source, destination);
  }
}

TEST_F(MetadataGroupsTest, ReplacementByANodeThatHasJustStoppedIsRefused) {
  add_nodes({"new-0"});
  get_process("new-0").crash();
  EXPECT_THAT(run(move_metadata_replicas, "metadata-2", "new-0"),
              is_error(ErrorCode::kConflict, "is down"));
}

TEST_F(MetadataGroupsTest, ReplacementThatCannotFinishIsSuperseded) {
  add_nodes({"new-0", "new-1"});
  for (const MetadataNodeInfo& node :
       run(list_metadata_nodes).value_or(std::vector<MetadataNodeInfo>())) {
    simulator.get_links().partition({"new-0"}, {node.name});  // It answers only the command.
  }
  ASSERT_THAT(run(move_metadata_replicas, "metadata-2", "new-0"), is_success());
  get_process("new-0").crash();
  simulator.run_for(10s);
  EXPECT_THAT(run(list_metadata_groups).value(),
              Each(Field(&GroupInfo::leaving_nodes, Contains("metadata-2"))));
  EXPECT_EQ(run(get_status).tolerated_metadata_failure_count, 2);
  EXPECT_THAT(run(move_metadata_replicas, "metadata-3", "new-0"),
              is_error(ErrorCode::kConflict, "is down"));
  replace_node("new-0", "new-1");
  EXPECT_THAT(run(list_metadata_groups).value(), Each(Field(&GroupInfo::leaving_nodes, SizeIs(0))));
  expect_volumes();
}

TEST_F(MetadataGroupsTest, InvalidRequestsChangeNothing) {
  EXPECT_THAT(run(move_metadata_replicas, "metadata-0", "x"),
              is_error(ErrorCode::kNotFound, "'x'"));
  EXPECT_THAT(run(move_metadata_replicas, "metadata-0", "metadata-1"),
              is_error(ErrorCode::kConflict, "already has a replica"));
  EXPECT_THAT(run(move_metadata_replicas, "metadata-0", std::nullopt),
              is_error(ErrorCode::kConflict, "start another"));
  EXPECT_THAT(run(rebalance_metadata, 4), is_error(ErrorCode::kInvalidArgument, "is 4"));
  EXPECT_THAT(run(rebalance_metadata, 3), is_error(ErrorCode::kConflict, "cannot shrink"));
  EXPECT_THAT(run(add_shards, 1), is_error(ErrorCode::kConflict, "cannot shrink"));
  EXPECT_THAT(run(list_metadata_groups).value(), Each(Field(&GroupInfo::is_converged, true)));
}

TEST_F(MetadataGroupsTest, GroupsGrowAndSpreadOverNewNodes) {
  add_nodes(make_names("new-", 7));
  ASSERT_THAT(run(rebalance_metadata, 7), is_success());
  ASSERT_THAT(run(add_shards, 11), is_success());
  ASSERT_THAT(run(wait_until_groups_converged), is_success());
  const std::vector<MetadataNodeInfo> nodes = run(list_metadata_nodes).value();
  EXPECT_THAT(nodes, Each(Field(&MetadataNodeInfo::replica_count, 7)));
  EXPECT_THAT(nodes, Each(Field(&MetadataNodeInfo::leader_count, testing::Le(2))));
  EXPECT_EQ(run(get_status).tolerated_metadata_failure_count, 3);
  expect_volumes();
}

TEST_F(MetadataGroupsTest, TerminatedLeaderHandsOverAndLeadsAgainLater) {
  Process& leader = find_leader(ShardId(1));
  terminate_metadata_node(leader.get_name());
  // The connections stay open and silent, so only a leadership transfer avoids an election timeout.
  simulator.run_for(10ms);
  leader.pause();
  get_client_process().restart();
  const Instant start_time = simulator.get_time();
  EXPECT_EQ(find_leader(ShardId(2)).get_name(), "metadata-2");
  rpc::Client& rpc = get_client().get_rpc();
  proto::GetGroupHealthRequest request;
  request.set_shard(1);
  EXPECT_TRUE(get_client_process().run(
      rpc.call(get_process("metadata-2").get_address(), methods::kGetGroupHealth, request)));
  EXPECT_LT(simulator.get_time() - start_time, 300ms);

  leader.restart();
  simulator.run_for(10s);
  EXPECT_NE(&find_leader(ShardId(1)), &leader);
  simulator.run_for(30s);
  EXPECT_EQ(&find_leader(ShardId(1)), &leader);
}

TEST_F(MetadataGroupsTest, DamagedDisksAreKeptUntilTheirGroupsHaveAQuorum) {
  const std::vector<std::string> names = make_names("metadata-", 3);
  std::vector<SimulatedDisk::Image> intact_images;
  std::vector<uint64_t> write_counts;
  for (const std::string& name : names) {
    get_process(name).crash();
  }
  simulator.run_for(1s);
  for (const std::string& name : names) {
    intact_images.push_back(get_disk(name).save_image());
    corrupt_disk(name);
    write_counts.push_back(get_disk(name).get_counters().write_count);
    get_process(name).restart();
  }
  simulator.run_for(60s);
  for (size_t index = 0; index < names.size(); ++index) {
    EXPECT_EQ(get_disk(names[index]).get_counters().write_count, write_counts[index]);
  }
  get_process(names[0]).crash();
  get_disk(names[0]).restore_image(intact_images[0]);
  get_process(names[0]).restart();
  EXPECT_EQ(run(get_status).health, Health::kUnavailable);
  EXPECT_EQ(get_disk(names[1]).get_counters().write_count, write_counts[1]);
  ASSERT_THAT(run(declare_replicas_lost, {format_address(get_metadata_addresses()[1]),
                                          format_address(get_metadata_addresses()[2])}),
              is_success());
  wait_until_nodes_up();
  expect_volumes();
}

TEST_F(MetadataGroupsTest, ShardThatLostAllReplicasDoesNotStartEmpty) {
  add_nodes(make_names("new-", 10));
  ASSERT_THAT(run(rebalance_metadata, 0), is_success());
  ASSERT_THAT(run(wait_until_groups_converged), is_success());
  const std::vector<std::string> names = run(list_metadata_groups).value().at(1).nodes;
  ASSERT_THAT(names, Each(testing::StartsWith("new-")));
  for (const std::string& name : names) {
    get_process(name).crash();
    get_disk(name).erase();
    get_process(name).restart();
  }
  simulator.run_for(30s);
  EXPECT_EQ(run(list_metadata_groups).value().at(1).leader, std::nullopt);
}

}  // namespace
}  // namespace caldera::management
