#include <gtest/gtest.h>

#include "unit/raft/replica_cluster.h"

namespace caldera::raft {
namespace {

TEST(RaftRestart, GroupFormsOnlyWhenEveryInitialMemberAnswers) {
  ReplicaCluster cluster(7, 7);
  cluster.crash_node(6);
  EXPECT_FALSE(cluster.wait_for_leader(1min));
  cluster.start_node(6);
  cluster.expect_commit(1s);
}

TEST(RaftRestart, EmptyMajorityDoesNotFormTheGroupAgain) {
  ReplicaCluster cluster(3, 3);
  cluster.elect_leader(0);
  for (const size_t node : {0, 1}) {
    cluster.get_node(node).disk = {};
    cluster.start_node(node);
  }
  EXPECT_FALSE(cluster.wait_for_leader(1min));
}

TEST(RaftRestart, WholeGroupRecoversAtOnceWhenAllAnswer) {
  for (const size_t voter_count : {1, 3, 5, 7}) {
    ReplicaCluster cluster(voter_count, voter_count);
    cluster.elect_leader(0);
    for (size_t node = 0; node < voter_count; ++node) {
      cluster.start_node(node);
    }
    cluster.expect_commit(1500ms);
  }
}

// Every split of 7 replicas into at most 3 dead ones, restarted ones, and running ones.
TEST(RaftRestart, DeadReplicasAreAwaitedExactlyWhenNoMajorityKeptRunning) {
  for (size_t dead_count = 0; dead_count <= 3; ++dead_count) {
    for (size_t restart_count = 0; dead_count + restart_count <= 7; ++restart_count) {
      for (const bool is_leader_first : {false, true}) {
        SCOPED_TRACE(fmt::format("{} {} {}", dead_count, restart_count, is_leader_first));
        ReplicaCluster cluster(7, 7);
        cluster.elect_leader(0);
        for (size_t rank = 0; rank < dead_count + restart_count; ++rank) {
          const size_t node = is_leader_first ? rank : 6 - rank;
          rank < dead_count ? cluster.crash_node(node) : cluster.start_node(node);
        }
        cluster.run_for(1500ms);
        if (dead_count > 0 && dead_count + restart_count > 3) {
          for (size_t rank = 0; rank < dead_count; ++rank) {
            EXPECT_FALSE(cluster.wait_for_leader(10s));
            cluster.start_node(is_leader_first ? rank : 6 - rank);
          }
        }
        cluster.expect_commit(2s);
      }
    }
  }
}

TEST(RaftRestart, OldDiskDoesNotElectAStaleReplica) {
  ReplicaCluster cluster(3, 3);
  cluster.elect_leader(0);
  const DurableState old_disk = cluster.get_node(1).disk;
  cluster.connect_only({0, 1});
  cluster.replicate_command(0, "acknowledged");
  ASSERT_TRUE(cluster.is_committed("acknowledged"));
  cluster.crash_node(0);
  cluster.get_node(1).disk = old_disk;
  cluster.start_node(1);
  cluster.connect_all();
  EXPECT_FALSE(cluster.wait_for_leader(1min));

  cluster.start_node(0);
  ASSERT_TRUE(cluster.wait_for_leader(2s));
  EXPECT_EQ(cluster.find_leader(), 0);
}

TEST(RaftRestart, RestartedReplicaDoesNotCountTowardItsOwnAdmission) {
  ReplicaCluster cluster(3, 3);
  cluster.elect_leader(0);
  cluster.connect_only({0, 1});
  cluster.start_node(1);
  cluster.replicate_command(0, "a");
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.get_state(1).log.get_last_index(), cluster.get_state(0).log.get_last_index());
  EXPECT_FALSE(cluster.is_committed("a"));
  EXPECT_TRUE(cluster.get_state(1).is_recovering);

  cluster.connect_all();
  cluster.run_for(200ms);
  EXPECT_TRUE(cluster.is_committed("a"));
  EXPECT_FALSE(cluster.get_state(1).is_recovering);
}

TEST(RaftRestart, NewReplicaWithTheNewestLogDoesNotBlockRecovery) {
  ReplicaCluster cluster(3, 3);
  cluster.elect_leader(0);
  const DurableState old_disk = cluster.get_node(0).disk;
  cluster.connect_only({0, 1});
  const DurableState erased_disk = std::exchange(cluster.get_node(1).disk, {});
  cluster.start_node(1);
  cluster.run_for(300ms);
  ASSERT_GT(cluster.get_state(1).log.get_last_index(), old_disk.log.get_last_index());
  cluster.get_node(0).disk = old_disk;  // As if the leader's parallel writes had been lost.
  cluster.start_node(0);
  cluster.connect_all();
  EXPECT_FALSE(cluster.wait_for_leader(1min));
  cluster.declare_lost(erased_disk.hard_state.replica_id());
  cluster.expect_commit(2s);
}

TEST(RaftRestart, RecoveryConsultsALearnerThatMayHaveBeenPromoted) {
  ReplicaCluster cluster(2, 3);
  cluster.elect_leader(0);
  ASSERT_TRUE(cluster.get_leadership(0)->add_learner("2"));
  cluster.run_for(500ms);
  const DurableState old_disk = cluster.get_node(0).disk;
  cluster.connect_only({0, 2});
  ASSERT_TRUE(cluster.get_leadership(0)->promote_learner("2", cluster.get_time()));
  cluster.replicate_command(0, "acknowledged");
  ASSERT_TRUE(cluster.is_committed("acknowledged"));

  cluster.get_node(0).disk = old_disk;
  for (size_t node = 0; node < 3; ++node) {
    cluster.start_node(node);
  }
  cluster.connect_only({0, 1});
  EXPECT_FALSE(cluster.wait_for_leader(1min));
  cluster.connect_all();
  cluster.expect_commit(2s);
}

// Until the promoted replica holds its promotion it cannot be a candidate, so its refusal does not
// block a recovery election.
TEST(RaftRestart, PromotedReplicaCommitsNothingBeforeItHoldsItsPromotion) {
  ReplicaCluster cluster(6, 7, 1, {.max_append_bytes = 1});
  cluster.elect_leader(0);
  ASSERT_TRUE(cluster.get_leadership(0)->add_learner("6"));
  cluster.run_for(500ms);
  const std::array old_disks{cluster.get_node(0).disk, cluster.get_node(1).disk,
                             cluster.get_node(2).disk};
  ASSERT_TRUE(cluster.get_leadership(0)->propose("a"));
  ASSERT_TRUE(cluster.get_leadership(0)->promote_learner("6", cluster.get_time()));
  cluster.set_filter([](const Packet& packet) {
    const std::vector<Entry>& entries = packet.message.entries;
    const bool has_promotion =
        !entries.empty() && entries.back().get_type() == EntryType::kConfiguration;
    return packet.recipient < 3 || (packet.recipient == 6 && !has_promotion);
  });
  cluster.run_for(50ms);
  EXPECT_FALSE(cluster.is_committed("a"));

  for (size_t node = 0; node < 7; ++node) {
    if (node < old_disks.size()) {
      cluster.get_node(node).disk = old_disks[node];
    }
    cluster.start_node(node);
  }
  cluster.connect_all();
  cluster.expect_commit(2s);
}

// Node 0 needs the learner's vote, and refuses node 2. The learner cannot be a candidate.
TEST(RaftRestart, LearnerWithTheNewestLogVotesForTheHolderOfItsUncommittedPromotion) {
  ReplicaCluster cluster(3, 4);
  cluster.elect_leader(0);
  ASSERT_TRUE(cluster.get_leadership(0)->add_learner("3"));
  cluster.run_for(500ms);
  ASSERT_TRUE(cluster.get_leadership(0)->promote_learner("3", cluster.get_time()));
  cluster.set_filter([](const Packet& packet) {
    return packet.sender != 0 && packet.recipient != 0 &&
           (packet.recipient != 2 || !packet.message.has_body<AppendRequest>());
  });
  cluster.elect_leader(1);
  cluster.run_for(200ms);
  ASSERT_GT(cluster.get_state(3).log.get_last_term(), cluster.get_state(0).log.get_last_term());

  cluster.crash_node(1);
  cluster.connect_all();
  cluster.expect_commit(3s);
}

}  // namespace
}  // namespace caldera::raft
