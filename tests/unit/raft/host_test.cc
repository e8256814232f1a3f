#include "raft/host.h"

#include <gtest/gtest.h>

#include <ranges>

#include "raft/methods.h"
#include "raft/store.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "support/simulator.h"

namespace caldera::raft {
namespace {

constexpr size_t kGroupCount = 2;

using Commands = std::vector<std::string>;

// Keeps the first word of each command. Each one is a checkpoint piece.
class CommandList final : public StateMachine {
 public:
  std::string apply(uint64_t /*index*/, std::string_view command) override {
    commands.emplace_back(command.substr(0, command.find(' ')));
    return std::to_string(commands.size());
  }

  std::unique_ptr<Checkpoint> capture_checkpoint() override {
    return std::make_unique<Reader>(commands);
  }

  std::unique_ptr<CheckpointRestorer> begin_restore() override {
    return std::make_unique<Restorer>(commands);
  }

  FormatVersion get_format_version() const override { return format_version; }
  uint64_t get_confirmed_index() const override { return UINT64_MAX; }

  Commands commands;
  FormatVersion format_version = kFormatVersion1;

 private:
  struct Reader final : Checkpoint {
    explicit Reader(const Commands& list) : source(list), end(list.size()) {}
    std::optional<std::string> read_piece() override {
      return next < end ? std::optional(source[next++]) : std::nullopt;
    }
    const Commands& source;
    size_t end;
    size_t next = 0;
  };

  struct Restorer final : CheckpointRestorer {
    explicit Restorer(Commands& list) : destination(list) {}
    Status add_piece(std::string_view piece) override {
      pieces.emplace_back(piece);
      return {};
    }
    Status finish() override {
      destination = std::move(pieces);
      return {};
    }
    Commands& destination;
    Commands pieces;
  };
};

struct Node {
  Node(Runtime runtime, Disk& disk, const Address& address, const std::vector<Address>& members)
      : server(runtime) {
    tasks.spawn(run_host(runtime, disk, address, members));
  }

  Task<> run_host(Runtime runtime, Disk& disk, Address address, std::vector<Address> members) {
    const HostOptions options{.address = address,
                              .replica = {.max_retained_bytes = 4 * kKiB},
                              .store = {.checkpoint_interval_bytes = 256 * kKiB,
                                        .log_zone_size = 64 * kKiB,
                                        .disk_growth_reserve = 0},
                              .wait_until_replicated = []() -> Task<> { co_return; }};
    host = (co_await Host::open(runtime, disk, server, options)).value();
    stored_groups = host->list_stored_groups();
    for (GroupId id = 0; id < kGroupCount; ++id) {
      auto group = host->open_group(id, states[id], members);
      if (!group) {
        failure = group.error();
        co_return;
      }
      groups[id] = *std::move(group);
    }
    EXPECT_TRUE(server.listen(address));
    failure = co_await host->wait_for_failure();
  }

  rpc::Server server;
  std::unique_ptr<Host> host;
  std::array<CommandList, kGroupCount> states;
  std::array<std::unique_ptr<Group>, kGroupCount> groups;
  std::vector<GroupId> stored_groups;
  std::optional<Error> failure;
  TaskScope tasks;
};

class HostCluster {
 public:
  explicit HostCluster(size_t member_count, size_t spare_count = 0, uint64_t seed = 1,
                       uint64_t disk_size = 4 * kMiB)
      : simulator(seed) {
    std::vector<Address> members;
    for (size_t index = 0; index < member_count + spare_count; ++index) {
      Process& process = simulator.add_process(fmt::format("metadata-{}", index));
      processes.push_back(&process);
      disks.push_back(&process.add_disk({.size = disk_size}));
      if (index < member_count) {
        members.push_back(process.get_address());
      }
    }
    for (size_t index = 0; index < processes.size(); ++index) {
      processes[index]->start([this, index, members](Runtime runtime) {
        return std::make_unique<Node>(runtime, *disks[index], get_address(index), members);
      });
    }
  }

  Address get_address(size_t index) const { return processes[index]->get_address(); }
  Node& get_node(size_t index) { return processes[index]->get_role<Node>(); }

  Group* find_group(size_t index, GroupId id = 1) {
    return processes[index]->is_running() ? get_node(index).groups[id].get() : nullptr;
  }

  std::optional<size_t> find_leader(GroupId id = 1) {
    for (size_t index = 0; index < processes.size(); ++index) {
      if (const Group* group = find_group(index, id); group != nullptr && group->is_leader()) {
        return index;
      }
    }
    return std::nullopt;
  }

  size_t wait_for_leader(GroupId id = 1, Duration timeout = 20s) {
    EXPECT_TRUE(simulator.run_until([&] { return find_leader(id).has_value(); }, timeout));
    return find_leader(id).value();
  }

  // Commits commands of 1 KiB to group `id`, one at a time.
  void commit_commands(size_t count, GroupId id = 1) {
    const size_t leader = wait_for_leader(id);
    for (size_t serial = 0; serial < count; ++serial) {
      const std::string& name = expected[id].emplace_back(std::to_string(expected[id].size()));
      const auto result =
          processes[leader]->run(find_group(leader, id)->propose(name + std::string(kKiB, ' ')));
      ASSERT_TRUE(result) << result.error().message;
      ASSERT_EQ(*result, std::to_string(expected[id].size()));
    }
  }

  void expect_convergence(size_t index) {
    for (GroupId id = 0; id < kGroupCount; ++id) {
      EXPECT_TRUE(simulator.run_until([&] {
        const Group* group = find_group(index, id);
        return group != nullptr && group->can_answer() &&
               get_node(index).states[id].commands == expected[id];
      })) << "node "
          << index << " group " << id;
    }
  }

  MembershipTarget make_target(uint64_t version, const std::vector<size_t>& indexes) const {
    MembershipTarget target{.version = version};
    for (const size_t index : indexes) {
      target.voters.push_back(get_address(index));
    }
    return target;
  }

  Status advance_membership(const MembershipTarget& target) {
    const size_t leader = wait_for_leader();
    return processes[leader]->execute(
        [&] { return find_group(leader)->advance_membership(target); });
  }

  void reach_target(const MembershipTarget& target) {
    for (int attempt = 0; !advance_membership(target); ++attempt) {
      ASSERT_LT(attempt, 200);
      simulator.run_for(50ms);
    }
  }

  void discard_replica(size_t index, const MembershipTarget& target) {
    simulator.run_for(2s);
    processes[index]->execute([&] { find_group(index)->discard_if_removed(target); });
    simulator.run_for(1s);
  }

  proto::ReplicaReport load_report(size_t index, GroupId id = 1) {
    Process& process = simulator.add_process("client");
    auto& client = process.create<rpc::Client>(process.get_runtime());
    const auto report = process.run(client.call(get_address(index), kGetHostReport, {}));
    return report.value().body.replicas(static_cast<int>(id));
  }

  // Corrupts every page but the superblocks.
  void corrupt_disk(size_t index) {
    for (uint64_t offset = 2 * kIoAlignment; offset < disks[index]->get_size();
         offset += kIoAlignment) {
      disks[index]->corrupt_byte(offset + 30);
    }
  }

  void corrupt_superblocks(size_t index) {
    for (uint64_t offset = 16; offset < 32; ++offset) {
      disks[index]->corrupt_byte(offset);
      disks[index]->corrupt_byte(kIoAlignment + offset);
    }
  }

  size_t count_voters(GroupId id = 1) {
    const size_t leader = wait_for_leader(id);
    const GroupStatus status =
        processes[leader]->execute([&] { return find_group(leader, id)->get_status(); });
    return std::ranges::count_if(status.members, [](const MemberStatus& member) {
      return member.is_reachable && !member.is_recovering;
    });
  }

  Simulator simulator;
  std::vector<Process*> processes;
  std::vector<SimulatedDisk*> disks;
  std::array<Commands, kGroupCount> expected;
};

TEST(RaftHost, CommandsSurviveAPowerLossOfTheWholeGroup) {
  for (const size_t member_count : {1, 3, 5, 7}) {
    HostCluster cluster(member_count);
    cluster.commit_commands(3, 0);
    cluster.commit_commands(150);
    for (Process* process : cluster.processes) {
      process->lose_power();
      process->restart();
    }
    for (size_t index = 0; index < member_count; ++index) {
      cluster.expect_convergence(index);
      EXPECT_EQ(cluster.get_node(index).stored_groups, (std::vector<GroupId>{0, 1}));
    }
  }
}

// A recovery election waits for such a member, which must not look like a blank disk.
TEST(RaftHost, GroupWithAVoteAndNoEntryIsStored) {
  HostCluster cluster(3);
  const auto has_entry = [&](size_t index) {
    bool has_members = false;
    if (const Group* group = cluster.find_group(index)) {
      cluster.processes[index]->execute(
          [&] { has_members = !group->get_status().members.empty(); });
    }
    return has_members;
  };
  ASSERT_TRUE(cluster.simulator.run_until([&] { return has_entry(0); }));
  cluster.processes[0]->lose_power();
  cluster.processes[1]->lose_power();
  cluster.processes[2]->restart();
  cluster.simulator.run_for(1s);
  EXPECT_FALSE(has_entry(2));
  EXPECT_EQ(std::ranges::count(cluster.get_node(2).stored_groups, 1), 1);
}

TEST(RaftHost, FollowerNamesTheLeader) {
  HostCluster cluster(3);
  cluster.commit_commands(1);
  const size_t leader = cluster.wait_for_leader();
  const size_t follower = (leader + 1) % 3;
  const auto result = cluster.processes[follower]->run(cluster.find_group(follower)->propose("a"));
  ASSERT_TRUE(has_error(result, ErrorCode::kNotLeader));
  EXPECT_EQ(result.error().detail, format_address(cluster.get_address(leader)));
}

TEST(RaftHost, ThreeKilledLeadersAreEachReplacedBeforeAnElectionTimeout) {
  HostCluster cluster(7);
  for (int kill_count = 0; kill_count < 3; ++kill_count) {
    cluster.commit_commands(10);
    cluster.processes[cluster.wait_for_leader()]->crash();
    cluster.wait_for_leader(1, 500ms);
  }
  cluster.commit_commands(10);
}

TEST(RaftHost, PausedLeaderIsReplacedWithinOneSecond) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    HostCluster cluster(7, 0, seed);
    cluster.commit_commands(10);
    const size_t paused = cluster.wait_for_leader();
    cluster.processes[paused]->pause();
    // A new leader is announced only after it has committed an entry.
    const auto has_new_leader = [&] {
      return std::ranges::any_of(std::views::iota(size_t{0}, size_t{7}), [&](size_t index) {
        return index != paused && cluster.find_group(index)->is_leader();
      });
    };
    EXPECT_TRUE(cluster.simulator.run_until(has_new_leader, 1s));
  }
}

TEST(RaftHost, IsolatedLeaderFailsItsRequests) {
  HostCluster cluster(3);
  const size_t leader = cluster.wait_for_leader();
  Process& process = *cluster.processes[leader];
  Group& group = *cluster.find_group(leader);
  EXPECT_TRUE(process.run(group.read_barrier()));
  cluster.processes[(leader + 1) % 3]->pause();
  cluster.processes[(leader + 2) % 3]->pause();
  std::optional<Status> barrier;
  process.spawn(store_result(group.read_barrier(), barrier));
  EXPECT_TRUE(has_error(process.run(group.propose("a")), ErrorCode::kUnavailable));
  ASSERT_TRUE(cluster.simulator.run_until([&] { return barrier.has_value(); }));
  EXPECT_TRUE(has_error(*barrier, ErrorCode::kNotLeader));
}

TEST(RaftHost, ElectionEndsOnSlowDisks) {
  HostCluster cluster(3);
  cluster.commit_commands(1);
  for (size_t index = 0; index < 3; ++index) {
    cluster.expect_convergence(index);
  }
  for (SimulatedDisk* disk : cluster.disks) {
    disk->set_latency(450ms, 500ms);
  }
  cluster.processes[cluster.wait_for_leader()]->crash();
  cluster.commit_commands(1);
}

TEST(RaftHost, LeaderWithAStalledDiskStepsDownBeforeItsQueueGrowsWithoutBound) {
  HostCluster cluster(3, 0, 1, 512 * kMiB);
  const size_t leader = cluster.wait_for_leader();
  cluster.disks[leader]->set_latency(1h, 1h);
  const std::string command = " " + std::string(4 * kMiB, 'x');
  size_t commit_count = 0;
  while (cluster.processes[leader]->run(cluster.find_group(leader)->propose(command))) {
    ASSERT_LT(++commit_count, 25);
  }
  EXPECT_GT(commit_count, 10);
  EXPECT_NE(cluster.wait_for_leader(), leader);
}

TEST(RaftHost, IdleGroupDoesNotPinTheLog) {
  HostCluster cluster(3);
  cluster.commit_commands(1, 0);
  cluster.commit_commands(2000);  // One page each: twice the size of a disk.
  cluster.processes[0]->restart();
  cluster.expect_convergence(0);
}

TEST(RaftHost, DamageToAnIdleDiskIsGoneWithinADay) {
  HostCluster cluster(1);
  cluster.commit_commands(200);
  cluster.simulator.run_for(1s);
  cluster.corrupt_disk(0);
  cluster.corrupt_superblocks(0);
  cluster.simulator.run_for(24h);
  cluster.processes[0]->lose_power();
  cluster.processes[0]->restart();
  cluster.expect_convergence(0);
}

TEST(RaftHost, EmptyOldAndDamagedDisksRejoin) {
  HostCluster cluster(7);
  cluster.commit_commands(20, 0);
  const SimulatedDisk::Image old_image = cluster.disks[1]->save_image();
  cluster.commit_commands(200);
  for (size_t index = 0; index < 3; ++index) {
    cluster.processes[index]->crash();
  }
  cluster.disks[0]->erase();
  cluster.disks[1]->restore_image(old_image);
  cluster.corrupt_disk(2);
  for (size_t index = 0; index < 3; ++index) {
    cluster.processes[index]->restart();
  }
  cluster.commit_commands(200);
  for (size_t index = 0; index < 3; ++index) {
    cluster.expect_convergence(index);
  }
  cluster.simulator.run_for(2s);
  EXPECT_EQ(cluster.count_voters(0), 7);
  EXPECT_EQ(cluster.count_voters(1), 7);

  for (size_t index = 0; index < 7; ++index) {
    index < 4 ? cluster.processes[index]->restart() : cluster.processes[index]->crash();
  }
  EXPECT_FALSE(
      cluster.simulator.run_until([&] { return cluster.find_leader().has_value(); }, 1min));
  for (size_t index = 4; index < 7; ++index) {
    cluster.processes[index]->restart();
  }
  cluster.commit_commands(1);
  cluster.simulator.run_for(1s);

  for (size_t index = 4; index < 7; ++index) {
    cluster.processes[index]->crash();
  }
  cluster.simulator.run_for(ReplicaOptions().vacancy_timeout + 3s);
  for (size_t index = 0; index < 4; ++index) {
    cluster.processes[index]->restart();
  }
  cluster.commit_commands(1);
}

TEST(RaftHost, AnyOneUnreadableSectorLosesNothing) {
  HostCluster cluster(1);
  cluster.commit_commands(1, 0);
  cluster.get_node(0).states[0].format_version = kFormatVersion2;
  cluster.commit_commands(1, 0);
  cluster.commit_commands(100);
  cluster.simulator.run_for(1s);
  cluster.processes[0]->crash();
  const SimulatedDisk::Image image = cluster.disks[0]->save_image();
  for (const auto& [page_index, page] : image.pages) {
    SCOPED_TRACE(page_index);
    cluster.disks[0]->restore_image(image);
    cluster.disks[0]->make_sector_unreadable(page_index * kIoAlignment);
    cluster.processes[0]->restart();
    cluster.expect_convergence(0);
    cluster.processes[0]->crash();
  }
}

TEST(RaftHost, DamagedOnlyReplicaDoesNotStartEmpty) {
  HostCluster cluster(1);
  cluster.commit_commands(200);
  cluster.processes[0]->crash();
  cluster.corrupt_superblocks(0);
  for (int attempt = 0; attempt < 2; ++attempt) {
    cluster.processes[0]->restart();
    ASSERT_TRUE(
        cluster.simulator.run_until([&] { return cluster.get_node(0).failure.has_value(); }));
    EXPECT_EQ(cluster.get_node(0).failure->code, ErrorCode::kCorrupt);
  }
}

TEST(RaftHost, DamagedDiskWithoutOtherReplicasIsNotWritten) {
  HostCluster cluster(1);
  cluster.commit_commands(200);
  Process& process = *cluster.processes[0];
  process.crash();
  cluster.corrupt_disk(0);
  const uint64_t write_count = cluster.disks[0]->get_counters().write_count;
  process.start([](Runtime runtime) { return std::make_unique<Runtime>(runtime); });
  const auto store =
      process.run(Store::open(*cluster.disks[0], process.get_role<Runtime>().random, {}, nullptr));
  EXPECT_TRUE(has_error(store, ErrorCode::kCorrupt));
  EXPECT_EQ(cluster.disks[0]->get_counters().write_count, write_count);
}

TEST(RaftHost, PowerLossWhileFormattingADamagedDiskDoesNotEraseTheDamageFlag) {
  HostCluster cluster(1);
  cluster.commit_commands(200);
  Process& process = *cluster.processes[0];
  process.crash();
  cluster.corrupt_superblocks(0);
  const SimulatedDisk::Image damaged_image = cluster.disks[0]->save_image();
  cluster.disks[0]->set_latency(1ms, 1ms);
  for (Duration delay = 0ms; delay < 20ms; delay += 1ms) {
    cluster.disks[0]->restore_image(damaged_image);
    process.restart();
    cluster.simulator.run_for(delay);
    process.lose_power();
    process.restart();
    cluster.simulator.run_for(1s);
    EXPECT_TRUE(cluster.get_node(0).failure) << "power loss after " << delay / 1ms << " ms";
    process.crash();
  }
}

TEST(RaftHost, FailedDiskIsReportedAndAcknowledgesNothing) {
  HostCluster cluster(1);
  cluster.commit_commands(1);
  cluster.disks[0]->fail_next_write();
  std::optional<Result<std::string>> result;
  cluster.processes[0]->spawn(store_result(cluster.find_group(0)->propose("a"), result));
  cluster.simulator.run_for(1s);
  EXPECT_EQ(cluster.get_node(0).failure.value().code, ErrorCode::kIo);
  EXPECT_FALSE(result && result->has_value());
  cluster.processes[0]->crash();
}

TEST(RaftHost, LeaderMovesToANewMemberAndDiscardsItsReplica) {
  HostCluster cluster(3, 1);
  cluster.commit_commands(50);
  const size_t old_leader = cluster.wait_for_leader();
  const MembershipTarget target =
      cluster.make_target(2, {3, (old_leader + 1) % 3, (old_leader + 2) % 3});
  cluster.reach_target(target);
  EXPECT_EQ(cluster.wait_for_leader(), 3);
  EXPECT_EQ(cluster.count_voters(), 3);
  EXPECT_TRUE(has_error(cluster.advance_membership(cluster.make_target(1, {0, 1, 2})),
                        ErrorCode::kConflict));

  cluster.discard_replica(old_leader, {1, target.voters});
  EXPECT_EQ(cluster.get_node(old_leader).states[1].commands.size(), 50);
  cluster.discard_replica(old_leader, target);
  EXPECT_TRUE(cluster.get_node(old_leader).states[1].commands.empty());
  cluster.processes[old_leader]->restart();
  cluster.commit_commands(50);
  EXPECT_TRUE(cluster.get_node(old_leader).states[1].commands.empty());
  // The disk keeps the hard state of group 1, and neither an entry nor a checkpoint of it.
  EXPECT_EQ(cluster.get_node(old_leader).stored_groups, (std::vector<GroupId>{0, 1}));
  const proto::ReplicaReport report = cluster.load_report(old_leader);
  EXPECT_EQ(report.last_index(), 0);
  EXPECT_EQ(report.configuration().members_size(), 0);
  EXPECT_EQ(report.hard_state().removal_version(), target.version);

  cluster.reach_target(cluster.make_target(3, {0, 1, 2}));
  cluster.expect_convergence(old_leader);
}

TEST(RaftHost, WorkingVoterStaysWhileTheOthersWouldHaveNoQuorum) {
  HostCluster cluster(5);
  cluster.commit_commands(1);
  cluster.processes[3]->crash();
  cluster.processes[4]->crash();
  const MembershipTarget target = cluster.make_target(1, {0, 1, 3, 4});
  for (int attempt = 0; attempt < 5; ++attempt) {
    cluster.simulator.run_for(2s);
    EXPECT_TRUE(has_error(cluster.advance_membership(target), ErrorCode::kBusy));
  }
  cluster.commit_commands(1);
  cluster.processes[3]->restart();
  cluster.reach_target(target);
}

TEST(RaftHost, RemovedMemberAndOldDiskDoNotReviveTheirConfiguration) {
  HostCluster cluster(3, 3);
  cluster.commit_commands(5);
  const SimulatedDisk::Image old_image = cluster.disks[1]->save_image();
  cluster.processes[0]->crash();
  cluster.reach_target(cluster.make_target(1, {3, 4, 5}));
  cluster.discard_replica(2, cluster.make_target(1, {3, 4, 5}));
  for (const size_t index : {1, 3, 4, 5}) {
    cluster.processes[index]->crash();
  }
  cluster.disks[1]->restore_image(old_image);
  cluster.processes[0]->restart();
  cluster.processes[1]->restart();
  EXPECT_FALSE(cluster.simulator.run_until([&] { return cluster.find_leader().has_value(); }, 30s));
}

// Proposes unique commands in batches whenever `node` leads, and records the acknowledged ones.
Task<> propose_commands(Node& node, uint64_t& serial, std::map<size_t, std::string>& acknowledged) {
  while (true) {
    co_await sleep_for(20ms);
    if (!node.groups[1]) {
      continue;
    }
    const uint64_t first_serial = serial;
    std::vector<Task<Result<std::string>>> proposals;
    while (proposals.size() < 2) {
      proposals.push_back(
          node.groups[1]->propose(std::to_string(serial++) + std::string(kKiB, ' ')));
    }
    const auto results = co_await wait_for_all(std::move(proposals));
    for (size_t index = 0; index < results.size(); ++index) {
      if (results[index]) {
        const std::string name = std::to_string(first_serial + index);
        EXPECT_TRUE(acknowledged.emplace(std::stoul(*results[index]) - 1, name).second);
      }
    }
  }
}

TEST(RaftHost, AcknowledgedCommandsSurviveRandomPowerLosses) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    uint64_t serial = 0;
    std::map<size_t, std::string> acknowledged;
    HostCluster cluster(3, 0, seed);
    cluster.wait_for_leader();
    const auto start_load = [&](size_t index) {
      cluster.processes[index]->spawn(
          propose_commands(cluster.get_node(index), serial, acknowledged));
    };
    for (size_t index = 0; index < 3; ++index) {
      start_load(index);
    }
    SeededRandom& random = cluster.simulator.get_random();
    for (int round = 0; round < 20; ++round) {
      cluster.simulator.run_for(random.draw_duration(0s, 1s));
      const size_t index = random.draw_below(3);
      cluster.processes[index]->lose_power();
      cluster.simulator.run_for(random.draw_duration(0s, 1s));
      cluster.processes[index]->restart();
      start_load(index);
    }
    for (Process* process : cluster.processes) {
      process->restart();
    }
    const Commands& commands = cluster.get_node(cluster.wait_for_leader()).states[1].commands;
    ASSERT_GT(acknowledged.size(), 100);
    for (const auto& [index, name] : acknowledged) {
      ASSERT_EQ(commands.at(index), name);
    }
    cluster.expected[1] = commands;
    for (size_t index = 0; index < 3; ++index) {
      cluster.expect_convergence(index);
    }
  }
}

TEST(RaftHost, ProposalWaitsBrieflyForTheNextUrgentOne) {
  HostCluster cluster(3);
  cluster.commit_commands(1);
  cluster.simulator.run_for(1s);
  const size_t leader = cluster.wait_for_leader();
  Process& process = *cluster.processes[leader];
  Group& group = *cluster.find_group(leader);
  const auto commit_urgently = [&] {
    bool is_committed = false;
    process.execute([&] {
      group.start_proposal(
          "urgent ", [&](const Result<std::string>& result) { is_committed = result.has_value(); });
    });
    EXPECT_TRUE(cluster.simulator.run_until([&] { return is_committed; }, 3ms));
  };
  std::optional<Result<std::string>> result;
  commit_urgently();
  const uint64_t sent_bytes = cluster.simulator.get_links().get_sent_bytes();
  process.spawn(store_result(group.propose(std::string(64 * kKiB, ' ')), result));
  cluster.simulator.run_for(500us);
  EXPECT_LT(cluster.simulator.get_links().get_sent_bytes() - sent_bytes, 64 * kKiB);
  commit_urgently();
  EXPECT_TRUE(std::exchange(result, std::nullopt));

  process.spawn(store_result(group.propose("last "), result));
  EXPECT_TRUE(cluster.simulator.run_until([&] { return result.has_value(); }, 10ms));
}

TEST(RaftHost, ReportsNoConfirmedIndexAboveTheAppliedIndex) {
  HostCluster cluster(3);
  cluster.commit_commands(1);
  const size_t leader = cluster.wait_for_leader();
  const proto::ReplicaReport report = cluster.load_report(leader);
  EXPECT_EQ(report.confirmed_index(), cluster.find_group(leader)->get_applied_index());
}

}  // namespace
}  // namespace caldera::raft
