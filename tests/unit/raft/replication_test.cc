#include <gtest/gtest.h>

#include "unit/raft/replica_cluster.h"

namespace caldera::raft {
namespace {

class RaftReplication : public testing::Test {
 protected:
  void SetUp() override {
    cluster.elect_leader(0);
    cluster.replicate_command(0, "first");
    cluster.run_for(200ms);
  }

  Leadership& get_leadership() { return *cluster.get_leadership(0); }

  std::vector<size_t> list_eager_followers() {
    std::vector<size_t> nodes;
    for (const FollowerProgress& follower : get_leadership().get_followers()) {
      if (follower.is_eager) {
        nodes.push_back(std::stoul(follower.member.address()));
      }
    }
    return nodes;
  }

  ReplicaCluster cluster{7, 8};
};

TEST_F(RaftReplication, CommitCostsOneRoundTripToEachEagerFollower) {
  cluster.replicate_command(0, "starts a lazy interval");
  cluster.advance_time(ReplicaOptions().lazy_replication_interval);
  ASSERT_TRUE(get_leadership().propose("is sent to all"));
  cluster.exchange_packets();
  size_t packet_count = 0;
  cluster.set_filter([&](const Packet&) { return ++packet_count > 0; });
  ASSERT_TRUE(get_leadership().propose("a"));
  cluster.exchange_packets();
  EXPECT_TRUE(cluster.is_committed("a"));
  EXPECT_EQ(packet_count, 6);
}

TEST_F(RaftReplication, LazyFollowersReplaceEagerOnesThatAreLate) {
  const std::vector<size_t> eager_followers = list_eager_followers();
  ASSERT_EQ(eager_followers.size(), 3);
  for (const size_t node : eager_followers) {
    cluster.crash_node(node);
  }
  ASSERT_TRUE(get_leadership().propose("a"));
  cluster.exchange_packets();
  cluster.advance_time(ReplicaOptions().eager_replication_timeout);
  cluster.exchange_packets();
  EXPECT_TRUE(cluster.is_committed("a"));

  ASSERT_TRUE(get_leadership().propose("b"));
  cluster.exchange_packets();
  EXPECT_TRUE(cluster.is_committed("b"));
}

TEST_F(RaftReplication, LazyFollowersStayLazyWhenEveryCommitIsSlow) {
  constexpr size_t kCommitCount = 200;
  size_t packet_count = 0;
  cluster.set_filter([&](const Packet&) { return ++packet_count > 0; });
  for (size_t index = 0; index < kCommitCount; ++index) {
    ASSERT_TRUE(get_leadership().propose(std::to_string(index)));
    cluster.process_output(0);
    cluster.advance_time(ReplicaOptions().eager_replication_timeout);
    cluster.process_output(0);
    cluster.exchange_packets();
  }
  // A commit takes 6 packets with three followers, and 12 with all.
  EXPECT_LT(packet_count, 8 * kCommitCount);
}

TEST_F(RaftReplication, LeaderSendsEntriesBeforeItsOwnWriteIsDurable) {
  ASSERT_TRUE(get_leadership().propose("a"));
  cluster.process_output(0);
  EXPECT_EQ(cluster.get_node(0).pending_writes.size(), 1);
  EXPECT_GE(cluster.get_packets().size(), 3);
}

TEST_F(RaftReplication, ReconnectedFollowerDoesNotDisturbTheLeader) {
  const uint64_t term = cluster.get_state(0).hard_state.term();
  cluster.connect_only({0, 1, 2, 3});
  cluster.run_for(10s);
  cluster.connect_all();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.find_leader(), 0);
  EXPECT_EQ(cluster.get_state(6).hard_state.term(), term);
}

TEST_F(RaftReplication, ReadRoundWaitsOnlyForAHungDisk) {
  const auto confirm_round_without_writes = [&] {
    const uint64_t round = get_leadership().request_read_round();
    cluster.process_output(0);
    while (!cluster.get_packets().empty()) {
      for (const Packet& packet : std::exchange(cluster.get_packets(), {})) {
        cluster.deliver_packet(packet);
        cluster.process_output(packet.recipient);
      }
    }
    return get_leadership().get_confirmed_read_round() >= round;
  };
  ASSERT_TRUE(get_leadership().propose("a"));
  EXPECT_TRUE(confirm_round_without_writes());
  cluster.advance_time(ReplicaOptions().lazy_replication_interval);
  EXPECT_TRUE(confirm_round_without_writes());
  EXPECT_FALSE(cluster.is_committed("a"));
  cluster.advance_time(ReplicaOptions().heartbeat_interval);
  EXPECT_FALSE(confirm_round_without_writes());
}

TEST_F(RaftReplication, LeaderWithoutAQuorumConfirmsNoReadAndStepsDown) {
  cluster.connect_only({0, 1, 2});
  const uint64_t round = get_leadership().request_read_round();
  cluster.run_for(500ms);
  EXPECT_LT(get_leadership().get_confirmed_read_round(), round);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_leadership(0), nullptr);
}

TEST_F(RaftReplication, ElectionWithoutAWinnerIsRepeatedSoon) {
  const uint64_t term = cluster.get_state(0).hard_state.term();
  cluster.set_filter([&](const Packet& packet) {
    const auto* vote = std::get_if<VoteResponse>(&packet.message.body);
    return vote == nullptr || vote->is_pre_vote || packet.message.header.term != term + 1;
  });
  cluster.crash_node(0);
  for (size_t node = 1; node < 7; ++node) {
    cluster.get_node(node).replica->report_unreachable("0", cluster.get_time());
  }
  ASSERT_TRUE(cluster.wait_for_leader(100ms));
  EXPECT_EQ(cluster.get_state(1).hard_state.term(), term + 2);
}

TEST_F(RaftReplication, SuspicionDoesNotDisturbAnIdleLeader) {
  const uint64_t term = cluster.get_state(0).hard_state.term();
  cluster.set_filter([](const Packet& packet) {
    EXPECT_FALSE(packet.message.has_body<VoteRequest>());
    return true;
  });
  for (int count = 0; count < 200; ++count) {
    cluster.get_node(count % 7).replica->suspect_leader(cluster.get_time());
    cluster.run_for(10ms);
  }
  EXPECT_EQ(cluster.get_state(0).hard_state.term(), term);
}

TEST_F(RaftReplication, IdleGroupSendsFewerHeartbeats) {
  cluster.run_for(5s);
  size_t packet_count = 0;
  cluster.set_filter([&](const Packet&) { return ++packet_count > 0; });
  cluster.run_for(3s);
  EXPECT_EQ(std::exchange(packet_count, 0), 10 * 12);
  get_leadership().request_read_round();
  cluster.run_for(1s);
  EXPECT_GE(packet_count, 10 * 12);
}

TEST_F(RaftReplication, ProposalsAreBounded) {
  EXPECT_TRUE(has_error(get_leadership().propose(std::string(8 * kMiB + 1, 'x')),
                        ErrorCode::kInvalidArgument));
  for (int count = 0; count < 4; ++count) {
    ASSERT_TRUE(get_leadership().propose(std::string(8 * kMiB, 'x')));
  }
  EXPECT_TRUE(has_error(get_leadership().propose("a"), ErrorCode::kOverloaded));
}

TEST_F(RaftReplication, LearnerIsPromotedOnlyAfterItHasCaughtUp) {
  cluster.crash_node(7);
  ASSERT_TRUE(get_leadership().add_learner("7"));
  cluster.run_for(200ms);
  EXPECT_TRUE(
      has_error(get_leadership().promote_learner("7", cluster.get_time()), ErrorCode::kBusy));
  cluster.start_node(7);
  cluster.run_for(500ms);
  ASSERT_TRUE(get_leadership().promote_learner("7", cluster.get_time()));
  EXPECT_TRUE(has_error(get_leadership().remove_member("1"), ErrorCode::kBusy));
  EXPECT_TRUE(has_error(get_leadership().remove_member("0"), ErrorCode::kConflict));
  cluster.run_for(200ms);
  EXPECT_EQ(count_voters(cluster.get_state(7).log.get_configuration()), 8);
}

}  // namespace
}  // namespace caldera::raft
