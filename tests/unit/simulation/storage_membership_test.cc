// Disks, hosts and racks that come and go, with the production code of every role.
#include "management/attachments.h"
#include "management/drain.h"
#include "management/maintenance.h"
#include "management/membership.h"
#include "management/status.h"
#include "management/volumes.h"
#include "simulation/cluster.h"
#include "simulation/nbd_requests.h"
#include "storage/storage_node.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using testing::Contains;
using testing::HasSubstr;

// One write becomes a chunk, and the other stays in a journal segment.
constexpr uint32_t kChunkWriteSize = 256 * kKiB;
constexpr uint32_t kVolumeSize = kChunkWriteSize + kBlockSize;

class StorageMembershipTest : public testing::Test {
 protected:
  struct Node {
    Process& process;
    SimulatedDisk& disk;
    StorageOptions options;
    std::optional<Status> exit_status;
  };

  explicit StorageMembershipTest(FormatVersion version = kNewestFormatVersion)
      : cluster(1, {.storage_node_count = 0,
                    .gateway_count = 1,
                    .metadata = {.initial_shard_count = 2,
                                 .cluster = {.initial_format_version = version}}}) {}

  ~StorageMembershipTest() override {
    for (const Node& node : nodes) {
      node.process.crash();
    }
  }

  // Node I is alone on its host, in rack I mod `rack_count`.
  void add_nodes(size_t node_count, size_t rack_count) {
    while (nodes.size() < node_count) {
      const std::string name = fmt::format("storage-{}", nodes.size());
      Process& process = simulator.add_process(name);
      process.crash();
      StorageOptions options{.name = name,
                             .host = name,
                             .rack = fmt::format("rack-{}", nodes.size() % rack_count),
                             .listen_address = process.get_address()};
      for (const simulation::Node* node : cluster.get_nodes(NodeRole::kMetadata)) {
        options.metadata_addresses.push_back(node->process.get_address());
      }
      nodes.emplace_back(process, process.add_disk({.size = 64 * kMiB}), options);
    }
  }

  static void start_node(Node& node) {
    node.process.crash();
    node.process.start([&node](Runtime runtime) {
      auto scope = std::make_unique<TaskScope>();
      scope->spawn(
          store_result(run_storage_node(runtime, node.disk, node.options), node.exit_status));
      return scope;
    });
  }

  void start_stopped_nodes() {
    for (Node& node : nodes) {
      if (!node.process.is_running()) {
        start_node(node);
      }
    }
    simulator.run_for(5s);
  }

  void stop_nodes(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) {
      nodes[index].process.crash();
    }
    simulator.run_for(5s);
  }

  // Restarts each node on its spare disk, which is blank at first. The other disk becomes the
  // spare.
  void swap_disks(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) {
      nodes[index].process.crash();
      SimulatedDisk::Image image = nodes[index].disk.save_image();
      auto& spare = spare_disks.emplace(index, SimulatedDisk::Image{image.size}).first->second;
      nodes[index].disk.restore_image(std::exchange(spare, std::move(image)));
      start_node(nodes[index]);
    }
    simulator.run_for(5s);
  }

  template <typename Result, typename... Parameters>
  Result run(Task<Result> (*operation)(Context, Parameters...),
             std::type_identity_t<Parameters>... arguments) {
    return client.run(operation(cluster.make_context(), std::move(arguments)...));
  }

  Task<Result<Buffer>> call_volume(std::string name, nbd::Command command, uint64_t offset,
                                   uint32_t length, Buffer data = {}) {
    CO_ASSIGN_OR_RETURN(const auto connection, co_await simulation::connect_with_retries(
                                                   client.get_runtime().network, uris.at(name)));
    co_return co_await connection->call(command, offset, length, std::move(data));
  }

  // Fills the volume with the first character of `name`.
  void create_written_volume(const std::string& name) {
    ASSERT_THAT(client.run(create_volumes(cluster.make_context(), {name}, kVolumeSize)),
                is_success());
    const auto attachments = client.run(attach_volumes(cluster.make_context(), {name}, {}));
    uris[name] = nbd::parse_uri(attachments.value().front().uri).value();
    write_range(name, 0, kChunkWriteSize);
    write_range(name, kChunkWriteSize, kBlockSize);
  }

  void write_range(const std::string& name, uint64_t offset, uint32_t length) {
    Buffer data = Buffer::allocate(length);
    std::ranges::fill(data.get_bytes(), static_cast<std::byte>(name.front()));
    ASSERT_THAT(client.run(call_volume(name, nbd::Command::kWrite, offset, length, data)),
                is_success());
  }

  // Restarts the gateway, so that the read needs the storage nodes.
  void start_read(const std::string& name) {
    gateway.crash();
    gateway.restart();
    read_result.reset();
    client.spawn(store_result(call_volume(name, nbd::Command::kRead, 0, kVolumeSize), read_result));
    cluster.run_until([&] { return read_result.has_value(); }, 20s);
  }

  void expect_read_result(const std::string& name) {
    cluster.run_until([&] { return read_result.has_value(); }, 20s);
    Result<Buffer> data = read_result.value_or(make_error(ErrorCode::kTimeout, "no reply"));
    ASSERT_THAT(data, is_success());
    EXPECT_EQ(std::ranges::count(data->get_bytes(), static_cast<std::byte>(name.front())),
              kVolumeSize);
  }

  void expect_intact(const std::string& name) {
    start_read(name);
    expect_read_result(name);
  }

  void expect_healthy_after(Duration delay) {
    simulator.run_for(delay);
    const ClusterStatus status = run(get_status);
    EXPECT_THAT(status.problems, testing::IsEmpty());
    EXPECT_EQ(status.tolerated_data_failure_count, 3);
  }

  simulation::Cluster cluster;
  Simulator& simulator = cluster.get_simulator();
  Process& client = cluster.get_client();
  Process& gateway = cluster.get_node(NodeRole::kGateway, 0).process;
  Process& worker = cluster.get_node(NodeRole::kWorker, 0).process;
  std::deque<Node> nodes;
  std::map<size_t, SimulatedDisk::Image> spare_disks;
  std::map<std::string, nbd::Uri> uris;
  std::optional<Result<Buffer>> read_result;
};

TEST_F(StorageMembershipTest, ReadWaitsForReplacedDisksAndSucceedsWhenTheyReturn) {
  add_nodes(11, 11);
  start_stopped_nodes();
  create_written_volume("a");
  stop_nodes({0});
  swap_disks({1, 2, 3});
  EXPECT_EQ(run(get_status).health, Health::kUnavailable);
  start_read("a");
  EXPECT_FALSE(read_result);
  swap_disks({1, 2, 3});
  expect_read_result("a");
}

class VersionOneMembershipTest : public StorageMembershipTest {
 protected:
  VersionOneMembershipTest() : StorageMembershipTest(kFormatVersion1) {}
};

TEST_F(VersionOneMembershipTest, RetiredDisksServeWhenTheyReturnAndAreRepaired) {
  add_nodes(11, 11);
  start_stopped_nodes();
  create_written_volume("a");
  for (int count = 0; count < 3; ++count) {
    swap_disks({0, 1, 2, 3, 4});
    start_read("a");
    EXPECT_FALSE(read_result);
    swap_disks({0, 1, 2, 3, 4});
    expect_read_result("a");
    expect_healthy_after(1min);
  }
}

TEST_F(StorageMembershipTest, DataOnInterimDisksSurvivesRepeatedSwaps) {
  add_nodes(11, 11);
  start_stopped_nodes();
  create_written_volume("a");
  swap_disks({0, 1, 2, 3, 4});
  ASSERT_EQ(run(get_status).usable_host_count, 11);
  create_written_volume("b");
  gateway.crash();  // It would destage a part of "b" to the original disks.
  for (const char* name : {"a", "b", "a", "b"}) {
    swap_disks({0, 1, 2, 3, 4});
    simulator.run_for(1min);
    expect_intact(name);
  }
}

TEST_F(StorageMembershipTest, AgedTailDoesNotMoveToInterimDisks) {
  add_nodes(11, 11);
  start_stopped_nodes();
  create_written_volume("a");
  const auto attachments =
      cluster.get_client().run(attach_volumes(cluster.make_context(), {"a"}, {}));
  Process& client = cluster.get_client();
  // An open connection keeps the tail with the gateway.
  client.create<std::unique_ptr<nbd::Client>>(
      client
          .run(simulation::connect_with_retries(
              client.get_runtime().network,
              nbd::parse_uri(attachments.value().front().uri).value()))
          .value());
  simulator.run_for(DestageOptions().max_entry_age - 1min);
  for (int swap_count = 0; swap_count < 2; ++swap_count) {
    swap_disks({0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10});
    simulator.run_for(2min);
  }
  expect_intact("a");
}

TEST_F(StorageMembershipTest, NoDataDependsOnInterimDisksWhileEightOtherHostsRemain) {
  add_nodes(14, 14);
  start_stopped_nodes();
  create_written_volume("a");
  swap_disks({0, 1, 2, 3, 4, 5});
  create_written_volume("b");
  simulator.run_for(1min);
  swap_disks({0, 1, 2, 3, 4, 5});
  expect_intact("a");
  expect_intact("b");
  expect_healthy_after(30s);
}

class OldCopyTest : public StorageMembershipTest, public testing::WithParamInterface<size_t> {};

TEST_P(OldCopyTest, DataDoesNotMoveToOldCopiesOfDisksThatReturn) {
  add_nodes(GetParam(), GetParam());
  start_stopped_nodes();
  create_written_volume("a");
  for (size_t index = 0; index < 6; ++index) {
    spare_disks[index] = nodes[index].disk.save_image();
  }
  const std::array names{"b", "c", "d", "e"};
  for (const char* name : names) {
    create_written_volume(name);
  }
  swap_disks({0, 1, 2, 3, 4, 5});
  simulator.run_for(2min);
  EXPECT_EQ(run(get_status).health, Health::kUnavailable);
  swap_disks({0, 1, 2, 3, 4, 5});
  expect_intact("a");
  for (const char* name : names) {
    expect_intact(name);
  }
  expect_healthy_after(1min);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, OldCopyTest, testing::Values(11, 12, 14));

TEST_F(StorageMembershipTest, DisksDeclaredLostFailReadsUntilTheyReturn) {
  add_nodes(11, 11);
  for (Node& node : nodes) {
    node.options.accepts_data_loss = true;
  }
  start_stopped_nodes();
  create_written_volume("a");
  swap_disks({0, 1, 2, 3});
  start_read("a");
  EXPECT_TRUE(read_result && has_error(*read_result, ErrorCode::kIo));
  swap_disks({0, 1, 2, 3});
  expect_intact("a");
  expect_healthy_after(30s);
}

TEST_F(StorageMembershipTest, ReplacedDisksServeOnOtherHostsUnderAnyName) {
  add_nodes(11, 11);
  start_stopped_nodes();
  create_written_volume("a");
  swap_disks({0, 1, 2, 3, 4});
  add_nodes(13, 13);
  nodes[11].disk.restore_image(spare_disks.at(0));
  nodes[12].disk.restore_image(spare_disks.at(1));
  nodes[12].options.name = "storage-1";
  start_stopped_nodes();
  expect_intact("a");
  EXPECT_THAT(run(get_status).problems, Contains(HasSubstr("share their name: storage-1")));
  stop_nodes({1});
  expect_healthy_after(1min);
}

TEST_F(StorageMembershipTest, CopyOfARunningDiskDoesNotTakeItsIdentity) {
  add_nodes(11, 11);
  start_stopped_nodes();
  add_nodes(12, 12);
  nodes[11].disk.restore_image(nodes[0].disk.save_image());
  create_written_volume("a");
  start_stopped_nodes();
  EXPECT_EQ(run(list_nodes).value().front().name, "storage-0");
  expect_healthy_after(0s);
}

TEST_F(StorageMembershipTest, DataWrittenWithoutARackSpreadsWhenTheRackReturns) {
  add_nodes(16, 4);
  start_stopped_nodes();
  stop_nodes({3, 7, 11, 15});
  create_written_volume("a");
  worker.pause();
  start_stopped_nodes();
  EXPECT_THAT(run(get_status).problems, Contains(HasSubstr("in one rack")));
  worker.resume();
  expect_healthy_after(20s);
  write_range("a", 0, kBlockSize);
  expect_healthy_after(0s);
  gateway.crash();
  stop_nodes({0, 4, 8, 12});
  expect_intact("a");
}

TEST_F(StorageMembershipTest, DataSpreadsWhenHostsMoveToFurtherRacks) {
  add_nodes(16, 1);
  start_stopped_nodes();
  stop_nodes({11, 12, 13, 14, 15});
  create_written_volume("a");
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].options.rack = fmt::format("rack-{}", index / 4);
    start_node(nodes[index]);
  }
  expect_healthy_after(20s);
  stop_nodes({0, 1, 2, 3});
  expect_intact("a");
}

TEST_F(StorageMembershipTest, SpellingsOfOneRackAreOneFailureDomain) {
  add_nodes(16, 4);
  nodes[4].options.rack = "Rack-0";
  nodes[8].options.rack = "rack-0.";
  nodes[12].options.rack = "rack-0 ";
  start_stopped_nodes();
  create_written_volume("a");
  gateway.crash();
  stop_nodes({0, 4, 8, 12});
  expect_intact("a");
  EXPECT_EQ(run(assess_stop, {.rack = "RACK-0"}).value().names.size(), 5);  // With metadata-0.
}

TEST_F(StorageMembershipTest, SpellingsOfOneHostAreOneFailureDomain) {
  add_nodes(14, 14);
  for (const auto& [index, host] : {std::pair(0, "box"), {1, "Box"}, {2, "box."}, {3, "BOX"}}) {
    nodes[index].options.host = nodes[index].options.rack = host;
  }
  start_stopped_nodes();
  EXPECT_EQ(run(get_status).usable_host_count, 11);
  create_written_volume("a");
  expect_healthy_after(0s);
  stop_nodes({0, 1, 2, 3, 4, 5});
  expect_intact("a");
}

TEST_F(StorageMembershipTest, NodeWithALookAlikeRackExits) {
  add_nodes(2, 2);
  nodes[0].options.rack = "rack-0\u00a0";
  nodes[1].options.rack = "r\u0430ck-0";
  start_stopped_nodes();
  for (const Node& node : nodes) {
    EXPECT_THAT(node.exit_status.value_or(Status()),
                is_error(ErrorCode::kInvalidArgument, "ASCII"));
  }
}

TEST_F(StorageMembershipTest, FragmentsThatComeToShareAHostAreReportedAndSpread) {
  add_nodes(11, 11);
  start_stopped_nodes();
  create_written_volume("a");
  for (const size_t index : {1, 2}) {
    nodes[index].options.host = nodes[0].options.host;
    start_node(nodes[index]);
  }
  simulator.run_for(5s);
  EXPECT_EQ(run(get_status).tolerated_data_failure_count, 1);
  add_nodes(13, 13);
  start_stopped_nodes();
  expect_healthy_after(20s);
  stop_nodes({0, 1, 2, 3, 4});
  expect_intact("a");
}

TEST_F(StorageMembershipTest, NodeIsNotUpUntilItHasReconciledWithEveryShard) {
  add_nodes(17, 17);
  start_stopped_nodes();
  simulator.run_for(1min);  // The groups move to their preferred leaders.
  const auto find_leader = [&](uint32_t group) {
    return parse_address(run(load_group_health, ShardId(group))->leader_address())->host;
  };
  const std::string leader = find_leader(find_leader(1) == find_leader(0) ? 2 : 1);
  ASSERT_NE(leader, find_leader(0));
  for (const size_t index : {0, 1, 2}) {
    spare_disks[index] = nodes[index].disk.save_image();
  }
  stop_nodes({11, 12, 13, 14, 15, 16});
  create_written_volume("a");
  start_stopped_nodes();
  // The only replica that they reach cannot forward their requests.
  const std::string cluster_leader = find_leader(0);
  const auto listed_nodes = run(list_nodes).value();
  simulator.get_links().partition({cluster_leader}, {leader});
  for (const NodeInfo& node : listed_nodes) {
    if (node.role == NodeRole::kMetadata && node.name != cluster_leader) {
      simulator.get_links().partition({"storage-0", "storage-1", "storage-2"}, {node.name});
    }
  }
  swap_disks({0, 1, 2});

  const ClusterStatus status = run(get_status);
  EXPECT_THAT(status.problems, Contains(HasSubstr("every shard: storage-0, storage-1, storage-2")));
  EXPECT_EQ(status.tolerated_data_failure_count, 0);
  EXPECT_FALSE(run(assess_stop, {.names = {"storage-3"}}).value().is_safe());
  EXPECT_FALSE(run(start_maintenance, {.names = {"storage-3"}}, 1h));

  simulator.get_links().heal();
  expect_healthy_after(1min);
  stop_nodes({3, 4, 5});
  expect_intact("a");
}

}  // namespace
}  // namespace caldera::management
