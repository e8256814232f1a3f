#include <gtest/gtest.h>

#include "raft/host.h"
#include "rpc/server.h"
#include "support/simulator.h"

namespace caldera::raft {
namespace {

// Attributes `command_version` to every command, and counts the applied ones.
struct CommandCounter final : StateMachine {
  struct EmptyCheckpoint final : Checkpoint {
    std::optional<std::string> read_piece() override { return std::nullopt; }
  };

  std::string apply(uint64_t /*index*/, std::string_view /*command*/) override {
    return std::to_string(++applied_count);
  }
  std::unique_ptr<Checkpoint> capture_checkpoint() override {
    return std::make_unique<EmptyCheckpoint>();
  }
  std::unique_ptr<CheckpointRestorer> begin_restore() override { return nullptr; }
  FormatVersion get_command_version(std::string_view /*command*/) const override {
    return command_version;
  }

  FormatVersion command_version = kNewestFormatVersion;
  size_t applied_count = 0;
};

struct VersionedNode {
  VersionedNode(Runtime runtime, SimulatedDisk& node_disk, Address address,
                std::vector<Address> members)
      : disk(node_disk), server(runtime) {
    tasks.spawn(run_host(runtime, std::move(address), std::move(members)));
  }

  Task<> run_host(Runtime runtime, Address address, std::vector<Address> members) {
    const HostOptions options{.address = address,
                              .store = {.log_zone_size = 64 * kKiB, .disk_growth_reserve = 0}};
    host = (co_await Host::open(runtime, disk, server, options)).value();
    group = host->open_group(0, state, members).value();
    EXPECT_TRUE(server.listen(address));
    failure = co_await host->wait_for_failure();
  }

  FormatVersion read_superblock_version() const {
    return load_record<FormatVersion>(disk.read_directly(0, kIoAlignment).get_bytes().subspan(12));
  }

  bool stores_text(std::string_view text) const {
    return to_string_view(disk.read_directly(0, disk.get_size()).get_bytes()).contains(text);
  }

  SimulatedDisk& disk;
  rpc::Server server;
  std::unique_ptr<Host> host;
  CommandCounter state;
  std::unique_ptr<Group> group;
  std::optional<Error> failure;
  TaskScope tasks;
};

class RaftFormatVersionTest : public testing::Test {
 protected:
  static constexpr std::string_view kCommand = "a command of a newer version";

  void SetUp() override {
    std::vector<Address> members;
    for (const char* name : {"a", "b", "c"}) {
      members.push_back(processes.emplace_back(&simulator.add_process(name))->get_address());
    }
    for (Process* process : processes) {
      nodes.push_back(&process->create<VersionedNode>(process->get_runtime(),
                                                      process->add_disk({.size = kMiB}),
                                                      process->get_address(), members));
    }
    ASSERT_TRUE(simulator.run_until([&] {
      leader_index = std::ranges::find_if(nodes,
                                          [](const VersionedNode* node) {
                                            return node->group && node->group->is_leader();
                                          }) -
                     nodes.begin();
      return leader_index < nodes.size();
    }));
    simulator.run_for(2s);
  }

  void start_proposal() {
    processes[leader_index]->spawn(
        store_result(nodes[leader_index]->group->propose(std::string(kCommand)), result));
  }

  std::optional<Result<std::string>> result;
  Simulator simulator{1};
  std::vector<Process*> processes;
  std::vector<VersionedNode*> nodes;
  size_t leader_index = 0;
};

TEST_F(RaftFormatVersionTest, SuperblockIsRaisedBeforeTheCommandIsStored) {
  start_proposal();
  EXPECT_TRUE(simulator.run_until([&] {
    size_t applied_count = 0;
    for (const VersionedNode* node : nodes) {
      EXPECT_TRUE(node->read_superblock_version() == kNewestFormatVersion ||
                  !node->stores_text(kCommand));
      applied_count += node->state.applied_count;
    }
    return applied_count == nodes.size();
  }));
  EXPECT_TRUE(nodes[leader_index]->stores_text(kCommand));
}

TEST_F(RaftFormatVersionTest, ReplicaStopsAtAnUnsupportedCommandWithoutStoringIt) {
  VersionedNode& follower = *nodes[(leader_index + 1) % nodes.size()];
  follower.state.command_version = kNewestFormatVersion + 1;
  start_proposal();
  simulator.run_for(5s);
  ASSERT_TRUE(follower.failure);
  EXPECT_TRUE(follower.failure->message.contains("install a newer release"));
  EXPECT_EQ(follower.state.applied_count, 0);
  EXPECT_FALSE(follower.stores_text(kCommand));
  EXPECT_EQ(follower.read_superblock_version(), kFormatVersion1);
  EXPECT_EQ(nodes[leader_index]->state.applied_count, 1);
}

}  // namespace
}  // namespace caldera::raft
