// What counts as evidence in a recovery election, and how vacancies keep failed voters out of it.
#include <gtest/gtest.h>

#include "unit/raft/replica_cluster.h"

namespace caldera::raft {
namespace {

using Nodes = std::vector<size_t>;

constexpr Duration kVacancyTimeout = ReplicaOptions().vacancy_timeout;

// Seven voters, of which node 6 leads. `old_disks` hold their state at the start.
class RaftRecoveryElection : public testing::Test {
 protected:
  RaftRecoveryElection() {
    cluster.elect_leader(0);
    EXPECT_TRUE(cluster.get_leadership(0)->start_transfer("6", cluster.get_time()));
    cluster.run_for(1s);
    save_disks();
  }

  void save_disks() {
    old_disks.clear();
    for (size_t node = 0; node < cluster.size(); ++node) {
      old_disks.push_back(cluster.get_node(node).disk);
    }
  }

  void commit_on_last_four_nodes() {
    cluster.connect_only({3, 4, 5, 6});
    cluster.expect_commit(0s);
    cluster.expect_commit(0s);
  }

  void crash_nodes(const Nodes& nodes) {
    for (const size_t node : nodes) {
      cluster.crash_node(node);
    }
  }

  // Gives each node its element of `disks` first, if there are any.
  void restart_nodes(const Nodes& nodes, const std::vector<DurableState>& disks = {}) {
    for (const size_t node : nodes) {
      if (!disks.empty()) {
        cluster.get_node(node).disk = disks[node];
      }
      cluster.start_node(node);
    }
  }

  void set_paused(const Nodes& nodes, bool is_paused) {
    for (const size_t node : nodes) {
      cluster.get_node(node).is_paused = is_paused;
    }
  }

  void declare_nodes_lost(const Nodes& nodes) {
    for (const size_t node : nodes) {
      cluster.declare_lost(old_disks[node].hard_state.replica_id());
    }
  }

  size_t get_voter_count() const {
    return count_voters(cluster.get_state(cluster.find_leader().value()).log.get_configuration());
  }

  void expect_halted_group() {
    cluster.run_for(5s);
    for (size_t node = 0; node < cluster.size(); ++node) {
      EXPECT_EQ(cluster.get_leadership(node), nullptr);
      EXPECT_NE(cluster.get_state(node).conflict, "") << "node " << node;
    }
  }

  ReplicaCluster cluster{7, 7};
  std::vector<DurableState> old_disks;
  const std::vector<DurableState> blank_disks{7};
  const Nodes all_nodes{0, 1, 2, 3, 4, 5, 6};
};

TEST_F(RaftRecoveryElection, WaitsForPausedMembersWhileAnOldDiskCompletesAMajority) {
  commit_on_last_four_nodes();
  restart_nodes({3}, old_disks);
  set_paused({4, 5, 6}, true);
  cluster.connect_all();
  const uint64_t committed_count = cluster.get_committed_count();
  cluster.run_for(3 * kVacancyTimeout);
  EXPECT_EQ(cluster.get_committed_count(), committed_count);
  set_paused({4, 5, 6}, false);
  cluster.run_for(3s);
  cluster.expect_commit(0s);
}

TEST_F(RaftRecoveryElection, PauseOfTheCandidatesIsNoEvidence) {
  commit_on_last_four_nodes();
  restart_nodes({3}, old_disks);
  crash_nodes({4, 5, 6});
  cluster.connect_all();
  for (int pause_count = 0; pause_count < 5; ++pause_count) {
    EXPECT_FALSE(cluster.wait_for_leader(500ms));
    cluster.advance_time(2s);
  }
}

TEST_F(RaftRecoveryElection, BlankDisksDoNotAnswerForDisksThatAreMountedLate) {
  commit_on_last_four_nodes();
  for (const size_t node : {4, 5, 6}) {
    old_disks[node] = cluster.get_node(node).disk;
  }
  restart_nodes({3}, old_disks);
  restart_nodes({4, 5, 6}, blank_disks);
  cluster.connect_all();
  EXPECT_FALSE(cluster.wait_for_leader(1min));
  restart_nodes({4, 5, 6}, old_disks);
  cluster.expect_commit(2s);
}

TEST_F(RaftRecoveryElection, BlankDisksAfterAPowerLossAreReplacedOnceAllAreDeclaredLost) {
  restart_nodes(all_nodes);
  restart_nodes({0, 1, 2}, blank_disks);
  for (const size_t node : {0, 1, 2}) {
    EXPECT_FALSE(cluster.wait_for_leader(10s));
    declare_nodes_lost({node});
  }
  cluster.expect_commit(1500ms);
  cluster.run_for(1s);
  EXPECT_EQ(get_voter_count(), 7);
  EXPECT_EQ(cluster.get_state(0).log.get_configuration().members(0).replica_id(),
            cluster.get_state(0).hard_state.replica_id());
}

TEST_F(RaftRecoveryElection, CheckpointsKeepTheVotersOfARecoveryElection) {
  crash_nodes({0});
  restart_nodes({1, 2, 3, 4, 5, 6});
  EXPECT_FALSE(cluster.wait_for_leader(10s));
  declare_nodes_lost({0});
  cluster.expect_commit(1500ms);
  cluster.run_for(1s);

  const Log& log = cluster.get_state(1).log;
  const uint64_t index = log.get_last_index();
  const proto::LogPrefix prefix = Log(log.get_prefix(index)).get_prefix(index);
  const auto& voter_ids = prefix.term_starts().rbegin()->election().voter_ids();
  for (const size_t node : all_nodes) {
    EXPECT_EQ(std::ranges::count(voter_ids, old_disks[node].hard_state.replica_id()),
              node == 0 ? 0 : 1);
  }
}

TEST_F(RaftRecoveryElection, MemberThatWasDeclaredLostDoesNotBlockTheNextPowerLoss) {
  crash_nodes({0});
  restart_nodes({1, 2, 3, 4, 5, 6});
  EXPECT_FALSE(cluster.wait_for_leader(1min));
  declare_nodes_lost({0});
  cluster.expect_commit(1s);
  restart_nodes({1, 2, 3, 4, 5, 6});
  cluster.expect_commit(1s);
}

TEST_F(RaftRecoveryElection, DeclarationDoesNotReplaceAMajorityOrOutliveItsElection) {
  crash_nodes({0, 1, 2, 3});
  cluster.run_for(3s);
  declare_nodes_lost({0, 1, 2, 3});
  EXPECT_FALSE(cluster.wait_for_leader(10s));
  restart_nodes({0, 1, 2, 3});
  cluster.run_for(3s);
  cluster.expect_commit(0s);

  crash_nodes({0});
  restart_nodes({1, 2, 3});
  cluster.run_for(3s);
  EXPECT_FALSE(cluster.wait_for_leader(10s));
}

TEST_F(RaftRecoveryElection, LongDeadVotersAreSkippedAndTakenBack) {
  crash_nodes({0, 1, 2});
  cluster.run_for(kVacancyTimeout - 1s);
  EXPECT_EQ(get_voter_count(), 7);
  cluster.run_for(2s);
  EXPECT_EQ(get_voter_count(), 4);
  restart_nodes({3, 4, 5, 6});
  cluster.expect_commit(1s);

  restart_nodes({0, 1});
  restart_nodes({2}, blank_disks);
  cluster.run_for(1s);
  EXPECT_EQ(get_voter_count(), 7);
  crash_nodes({4, 5, 6});
  cluster.expect_commit(2s);
}

TEST_F(RaftRecoveryElection, CommitNeedsFourCopiesHoweverManyVotersAreVacant) {
  crash_nodes({0, 1, 2});
  cluster.run_for(kVacancyTimeout + 1s);
  crash_nodes({3});
  cluster.replicate_command(6, "three copies");
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.is_committed("three copies"));
  EXPECT_EQ(cluster.get_state(6).hard_state.term(), old_disks[6].hard_state.term());
  restart_nodes({0});
  EXPECT_FALSE(cluster.wait_for_leader(10s));
  declare_nodes_lost({3});
  cluster.expect_commit(2s);
}

// Node 3 would otherwise complete a recovery election with the old disks of nodes 4 to 6.
TEST_F(RaftRecoveryElection, ThreeOldDisksFromATimeOfVacanciesCauseNoFork) {
  crash_nodes({0, 1, 2});
  cluster.run_for(kVacancyTimeout + 1s);
  save_disks();
  crash_nodes({3});
  restart_nodes({0, 1, 2});
  cluster.replicate_command(6, "after the vacancies");
  cluster.run_for(5s);

  crash_nodes({0, 1, 2});
  restart_nodes({3, 4, 5, 6}, old_disks);
  cluster.expect_commit(2s);
  restart_nodes({0, 1, 2});
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.find_leader());
  EXPECT_EQ(get_voter_count(), 7);
}

// Leader 6 is cut from nodes 0 and 1. Node 2 restarts, and node 3 stops.
class RaftCutLeader : public RaftRecoveryElection {
 protected:
  void inject_faults(Duration cut_duration) {
    cluster.set_filter([](const Packet& packet) {
      const auto [low, high] = std::minmax(packet.sender, packet.recipient);
      return low > 1 || high != 6;
    });
    cluster.run_for(cut_duration);
    crash_nodes({3});
    restart_nodes({2});
    cluster.run_for(3s);
  }
};

TEST_F(RaftCutLeader, IsReplacedIfItHasVacatedNoMember) {
  inject_faults(kVacancyTimeout / 2);
  cluster.expect_commit(10s);
}

// These replicas have no host, which would probe both members, and prevent their vacancies.
TEST_F(RaftCutLeader, VacatedMembersDoNotCountAlthoughTheyNeverRestarted) {
  inject_faults(kVacancyTimeout + 1s);
  EXPECT_FALSE(cluster.wait_for_leader(30s));
}

TEST_F(RaftCutLeader, GroupContinuesWhenTheStoppedVoterReturns) {
  inject_faults(kVacancyTimeout + 1s);
  restart_nodes({3});
  cluster.expect_commit(10s);
}

TEST_F(RaftCutLeader, GroupContinuesWhenTheStoppedVoterIsDeclaredLost) {
  inject_faults(kVacancyTimeout + 1s);
  declare_nodes_lost({3});
  cluster.expect_commit(10s);
}

// One declared voter leaves a tolerance of two old disks, so the three others must store each
// entry.
TEST_F(RaftRecoveryElection, ReplacementsStandInOnlyForVotersThatWereDeclaredLost) {
  crash_nodes({0, 1, 2});
  cluster.run_for(kVacancyTimeout + 1s);
  crash_nodes({3});
  restart_nodes({0, 1, 2, 4, 5, 6});
  cluster.set_filter([](const Packet& packet) {
    return packet.message.has_body<VoteRequest>()
               ? packet.sender == 6
               : packet.message.entries.empty() || packet.recipient != 4;
  });
  cluster.run_for(3s);
  const uint64_t committed_count = cluster.get_committed_count();
  declare_nodes_lost({3});
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_committed_count(), committed_count);
  cluster.connect_all();
  cluster.run_for(3s);
  cluster.expect_commit(0s);
}

TEST_F(RaftRecoveryElection, DamagedDiskIsSkippedDuringTwoVacancies) {
  crash_nodes({0, 1});
  cluster.run_for(kVacancyTimeout + 1s);
  restart_nodes({2, 3, 4, 5, 6});
  cluster.get_node(2).replica->set_disk_damaged(true);
  cluster.expect_commit(2s);
}

TEST_F(RaftRecoveryElection, PauseOfTheLeaderVacatesNobody) {
  crash_nodes({0});
  for (int pause_count = 0; pause_count < 2 * kVacancyTimeout / 500ms; ++pause_count) {
    cluster.advance_time(500ms);
    cluster.exchange_packets();
  }
  EXPECT_EQ(get_voter_count(), 7);
}

TEST_F(RaftRecoveryElection, UncommittedRemovalDoesNotSkipTheVoter) {
  cluster.connect_only({0, 1, 2, 3});
  ASSERT_TRUE(cluster.get_leadership(6)->remove_member("0"));
  cluster.elect_leader(0);
  cluster.expect_commit(1s);
  crash_nodes({0});
  restart_nodes({1, 2, 3}, old_disks);
  cluster.connect_all();
  EXPECT_FALSE(cluster.wait_for_leader(1min));
  restart_nodes({0});
  cluster.expect_commit(2s);
}

TEST_F(RaftRecoveryElection, DamagedDisksAreSkippedOnlyWithASpareVote) {
  commit_on_last_four_nodes();
  restart_nodes({3, 4, 5}, old_disks);
  const DurableState intact_disk = cluster.get_node(6).disk;
  restart_nodes({6}, old_disks);
  for (const size_t node : {4, 5, 6}) {
    cluster.get_node(node).replica->set_disk_damaged(true);
  }
  cluster.connect_all();
  EXPECT_FALSE(cluster.wait_for_leader(1min));
  cluster.get_node(6).disk = intact_disk;
  restart_nodes({6});
  cluster.expect_commit(2s);
}

// Node 0 could not be a candidate if it held its vacancy, so its refusal would block no election.
TEST_F(RaftRecoveryElection, VoterIsNotVacatedWhileACommitDependsOnItsCopy) {
  cluster.connect_only({0, 4, 5, 6});
  cluster.expect_commit(0s);
  crash_nodes({0});
  cluster.set_filter(
      [](const Packet& packet) { return packet.message.entries.empty() || packet.recipient > 3; });
  cluster.run_for(2 * kVacancyTimeout);
  EXPECT_EQ(get_voter_count(), 7);
}

// Nodes 0 to 2 return from their vacancies when this many of the four voters are cut off.
class RaftLostVoters : public RaftRecoveryElection, public testing::WithParamInterface<int> {
 protected:
  RaftLostVoters() {
    cluster.connect_only({3, 4, 5, 6});
    cluster.run_for(kVacancyTimeout + 1s);
    cluster.expect_commit(0s);
    save_disks();
    cluster.connect_only(remaining_nodes);
  }

  void continue_without_lost_nodes() {
    cluster.run_for(5s);
    EXPECT_FALSE(cluster.wait_for_leader(10s));
    declare_nodes_lost(lost_nodes);
    cluster.run_for(3s);
    cluster.expect_commit(0s);
  }

  const Nodes remaining_nodes{all_nodes.begin(), all_nodes.end() - GetParam()};
  const Nodes lost_nodes{all_nodes.end() - GetParam(), all_nodes.end()};
};

INSTANTIATE_TEST_SUITE_P(LostCounts, RaftLostVoters, testing::Values(1, 2, 3));

TEST_P(RaftLostVoters, VacantMembersCompleteTheMajorityAfterADeclaration) {
  restart_nodes(remaining_nodes);
  continue_without_lost_nodes();
  EXPECT_EQ(get_voter_count(), remaining_nodes.size());
  restart_nodes(lost_nodes, blank_disks);
  cluster.connect_all();
  cluster.run_for(3s);
  EXPECT_EQ(get_voter_count(), 7);
}

TEST_P(RaftLostVoters, DeclaredVotersThatStillRunElectNoLeader) {
  continue_without_lost_nodes();
  cluster.connect_only({0, 4, 5, 6});
  cluster.run_for(1min);
  cluster.connect_all();
  cluster.run_for(3s);
  cluster.expect_commit(0s);
  EXPECT_EQ(get_voter_count(), 7);
}

// The four voters are then in the state of LongDeadVotersAreSkippedAndTakenBack. This is why the
// group must not continue without the declaration, which excludes that many old disks.
TEST_P(RaftLostVoters, OldDisksOfAllRemainingVotersForkTheContinuedHistory) {
  continue_without_lost_nodes();
  cluster.disable_checks();
  cluster.connect_only({3, 4, 5, 6});
  restart_nodes({3, 4, 5, 6}, old_disks);
  cluster.run_for(5s);
  cluster.connect_all();
  expect_halted_group();
}

// A leader of release 0.3.0 commits an entry that three voters and one replacement have stored.
TEST_F(RaftRecoveryElection, VoterThatLacksTheEntryOfAReplacementIsNotElected) {
  cluster.connect_only({3, 4, 5, 6});
  cluster.run_for(kVacancyTimeout + 1s);
  cluster.connect_only({4, 5, 6});
  cluster.replicate_command(6, "fourth copy");
  const uint64_t index = cluster.get_state(6).log.get_last_index();
  cluster.set_filter([&](const Packet& packet) {
    return packet.recipient > 3 ||
           (packet.recipient == 0 && cluster.get_state(0).log.get_last_index() < index);
  });
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_node(0).disk.log.get_last_index() >= index; }));
  crash_nodes({4, 5, 6});
  cluster.connect_only({0, 1, 2, 3});
  cluster.run_for(3s);
  declare_nodes_lost({4, 5, 6});
  EXPECT_FALSE(cluster.wait_for_leader(10s));
  restart_nodes({0}, blank_disks);
  EXPECT_FALSE(cluster.wait_for_leader(10s));
}

// Node 3 misses the promotion of node 0, and with it the last committed command.
TEST_F(RaftRecoveryElection, VoterThatLacksTheEntryOfAPromotedReplacementIsNotElected) {
  cluster.connect_only({3, 4, 5, 6});
  cluster.run_for(kVacancyTimeout + 1s);
  const auto is_promoted = [&] {
    return count_voters(cluster.get_state(6).log.get_configuration()) == 5;
  };
  cluster.set_filter([&](const Packet& packet) {
    return packet.recipient == 0 || packet.recipient > 3 ||
           (packet.recipient == 3 && !is_promoted());
  });
  ASSERT_TRUE(cluster.run_until(is_promoted));
  cluster.replicate_command(6, "fourth copy");
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_committed("fourth copy"); }));
  ASSERT_EQ(count_voters(cluster.get_state(3).log.get_configuration()), 4);
  crash_nodes({4, 5, 6});
  cluster.set_filter([](const Packet& packet) {
    return packet.sender != 0 || !packet.message.has_body<VoteRequest>();
  });
  cluster.run_for(3s);
  declare_nodes_lost({4, 5, 6});
  EXPECT_FALSE(cluster.wait_for_leader(10s));
  restart_nodes({0}, blank_disks);
  EXPECT_FALSE(cluster.wait_for_leader(10s));
}

TEST_F(RaftRecoveryElection, UnconfirmedForkDetectsItsConflictAfterAnyNumberOfTerms) {
  const uint64_t confirmed_index = cluster.get_committed_count();
  cluster.expect_commit(0s);
  cluster.expect_commit(0s);
  const std::vector current_disks{cluster.get_node(0).disk};
  cluster.disable_checks();
  restart_nodes(all_nodes, old_disks);
  for (const size_t node : all_nodes) {
    cluster.get_node(node).replica->set_confirmed_index(confirmed_index);
  }
  for (int term_count = 0; term_count < 300; ++term_count) {
    cluster.run_for(1s);
    const size_t leader = cluster.find_leader().value();
    ASSERT_TRUE(cluster.get_leadership(leader)->start_transfer(leader == 6 ? "5" : "6",
                                                               cluster.get_time()));
  }
  cluster.run_for(1s);
  restart_nodes({0}, current_disks);
  expect_halted_group();
}

TEST_F(RaftRecoveryElection, ConfirmedForkDetectsItsConflictAfterAnyNumberOfTerms) {
  cluster.expect_commit(0s);
  cluster.expect_commit(0s);
  const std::vector current_disks{cluster.get_node(0).disk};
  cluster.disable_checks();
  restart_nodes(all_nodes, old_disks);
  for (const size_t node : all_nodes) {
    cluster.get_node(node).replica->enable_term_ranges();
  }
  for (int term_count = 0; term_count < 300; ++term_count) {
    cluster.run_for(1s);
    const size_t leader = cluster.find_leader().value();
    ASSERT_TRUE(cluster.get_leadership(leader)->start_transfer(leader == 6 ? "5" : "6",
                                                               cluster.get_time()));
  }
  cluster.run_for(1s);
  const Log& log = cluster.get_state(6).log;
  const proto::LogPrefix prefix = log.get_prefix(log.get_last_index());
  EXPECT_LE(prefix.term_starts_size(), 260);
  EXPECT_LE(prefix.term_ranges_size(), 4);
  const Log& current_log = current_disks[0].log;
  EXPECT_TRUE(Log(prefix).lacks_entry(current_log.get_last_index(), current_log.get_last_term()));
  EXPECT_FALSE(
      Log(prefix).lacks_entry(old_disks[0].log.get_last_index(), old_disks[0].log.get_last_term()));
  restart_nodes({0}, current_disks);
  expect_halted_group();
}

// The histories differ at the end of the shorter one, or in entries that the leader has discarded.
class RaftConflict : public RaftRecoveryElection, public testing::WithParamInterface<int> {
 protected:
  void extend_history() {
    ASSERT_TRUE(cluster.wait_for_leader(10s));
    for (int command_count = 0; command_count < GetParam(); ++command_count) {
      cluster.replicate_command(*cluster.find_leader(), "forked");
    }
    cluster.run_for(1s);
  }
};

INSTANTIATE_TEST_SUITE_P(CommandCounts, RaftConflict, testing::Values(0, 1, 20));

TEST_P(RaftConflict, ReturnOfMembersThatWereWronglyDeclaredLostHaltsTheGroup) {
  commit_on_last_four_nodes();
  const uint64_t last_term = cluster.get_state(6).log.get_last_term();
  cluster.disable_checks();
  restart_nodes({3}, old_disks);
  cluster.connect_only({0, 1, 2, 3});
  cluster.run_for(3s);
  declare_nodes_lost({4, 5, 6});
  extend_history();
  cluster.connect_all();
  expect_halted_group();
  EXPECT_EQ(cluster.get_state(6).log.get_last_term(), last_term);

  restart_nodes({0});
  expect_halted_group();
  restart_nodes(all_nodes);
  expect_halted_group();
}

TEST_P(RaftConflict, ConflictBeforeTheCheckpointOfARestartedLeaderHaltsTheGroup) {
  commit_on_last_four_nodes();
  cluster.disable_checks();
  restart_nodes({3}, old_disks);
  cluster.connect_only({0, 1, 2, 3});
  cluster.run_for(3s);
  declare_nodes_lost({4, 5, 6});
  extend_history();
  for (const size_t node : {0, 1, 2, 3}) {
    cluster.write_checkpoint(node);
  }
  restart_nodes({0, 1, 2, 3});
  extend_history();
  cluster.connect_all();
  expect_halted_group();
}

TEST_P(RaftConflict, CurrentDiskIsNotOverwrittenByAGroupOfOldDisks) {
  cluster.expect_commit(0s);
  cluster.expect_commit(0s);
  restart_nodes(all_nodes);
  cluster.expect_commit(2s);
  std::vector<DurableState> current_disks;
  std::ranges::transform(all_nodes, std::back_inserter(current_disks),
                         [&](size_t node) { return cluster.get_node(node).disk; });
  cluster.disable_checks();
  restart_nodes(all_nodes, old_disks);
  extend_history();

  restart_nodes({0}, current_disks);
  expect_halted_group();
  EXPECT_EQ(cluster.get_node(0).disk.log.get_last_term(), current_disks[0].log.get_last_term());
  restart_nodes({0});
  restart_nodes({1, 2, 3, 4, 5, 6}, current_disks);
  EXPECT_TRUE(cluster.wait_for_leader(2s));
}

TEST_P(RaftConflict, CurrentDiskIsNotOverwrittenByTheCheckpointOfALeaderThatItHasVotedFor) {
  cluster.expect_commit(0s);
  cluster.expect_commit(0s);
  const std::vector current_disks{cluster.get_node(0).disk};
  cluster.disable_checks();
  restart_nodes(all_nodes, old_disks);
  extend_history();
  for (const size_t node : all_nodes) {
    cluster.write_checkpoint(node);
  }
  restart_nodes(all_nodes);
  restart_nodes({0}, current_disks);
  expect_halted_group();
}

}  // namespace
}  // namespace caldera::raft
