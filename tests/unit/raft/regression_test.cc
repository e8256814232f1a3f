// Schedules that have broken other Raft implementations. See journal/raft-core.md.
#include <gtest/gtest.h>

#include "unit/raft/replica_cluster.h"

namespace caldera::raft {
namespace {

bool is_vote(const Packet& packet) { return packet.message.has_body<VoteRequest, VoteResponse>(); }

bool excludes_node(const Packet& packet, size_t node) {
  return packet.sender != node && packet.recipient != node;
}

size_t get_voter_count(const ReplicaCluster& cluster, size_t node) {
  return count_voters(cluster.get_state(node).log.get_configuration());
}

uint64_t get_match_index(const ReplicaCluster& cluster, size_t leader, size_t follower) {
  return cluster.get_leadership(leader)
      ->find_follower(ReplicaCluster::get_address(follower))
      ->match_index;
}

TEST(RaftRegression, NewLeaderRefusesMembershipChangeBeforeItsFirstCommit) {
  ReplicaCluster cluster(4, 4);
  cluster.elect_leader(0);
  cluster.connect_only({0});
  ASSERT_TRUE(cluster.get_leadership(0)->remove_member("3"));  // Quorum {0, 2} would suffice.
  cluster.set_filter(
      [](const Packet& packet) { return excludes_node(packet, 0) && is_vote(packet); });
  cluster.elect_leader(1);

  // Quorum {1, 3} would be disjoint from it.
  EXPECT_TRUE(has_error(cluster.get_leadership(1)->remove_member("0"), ErrorCode::kBusy));

  cluster.connect_only({1, 2, 3});
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader() == 1; }));
  ASSERT_TRUE(cluster.get_leadership(1)->remove_member("0"));
  cluster.connect_only({1, 3});
  cluster.replicate_command(1, "kept");
  ASSERT_TRUE(cluster.is_committed("kept"));
  cluster.connect_only({0, 2});
  const uint64_t term = cluster.get_state(1).hard_state.term();
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_leadership(0), nullptr);
  EXPECT_EQ(cluster.get_state(0).hard_state.term(), term);
}

TEST(RaftRegression, ReplyFromAnEarlierTermDoesNotAdvanceTheMatchIndex) {
  ReplicaCluster cluster(5, 5);
  cluster.elect_leader(0);
  cluster.set_filter(
      [](const Packet& packet) { return packet.sender == 0 && packet.recipient == 1; });
  for (const char* command : {"a", "b", "c", "d"}) {
    cluster.replicate_command(0, command);
  }
  std::vector<Packet> replies = std::move(cluster.get_dropped_packets());
  std::erase_if(replies, [](const Packet& packet) { return packet.sender != 1; });
  ASSERT_FALSE(replies.empty());

  cluster.connect_only({2, 3, 4});
  cluster.elect_leader(2);
  cluster.connect_only({0, 2, 3, 4});
  cluster.run_for(1s);
  cluster.set_filter(
      [](const Packet& packet) { return excludes_node(packet, 1) && is_vote(packet); });
  cluster.elect_leader(0);
  for (const Packet& reply : replies) {
    cluster.deliver_packet(reply);
  }
  EXPECT_EQ(get_match_index(cluster, 0, 1), 0);
}

TEST(RaftRegression, TruncationInsideABatchRestoresTheVoterSet) {
  for (const size_t truncated_count : {1, 2}) {
    SCOPED_TRACE(truncated_count);
    ReplicaCluster cluster(5, 5);
    cluster.elect_leader(0);
    cluster.crash_node(4);
    const Log& log = cluster.get_state(0).log;
    Message batch =
        cluster.get_state(0).make_message("0", AppendRequest{.previous_index = log.get_last_index(),
                                                             .previous_term = log.get_last_term()});
    batch.entries.emplace_back(log.get_last_term(), EntryType::kCommand, "common");
    proto::Configuration configuration = log.get_configuration();
    for (size_t count = 0; count < 2; ++count) {
      configuration.mutable_members()->RemoveLast();
      batch.entries.emplace_back(log.get_last_term(), EntryType::kConfiguration,
                                 configuration.SerializeAsString());
    }
    cluster.deliver_packet({0, 1, batch});
    ASSERT_EQ(get_voter_count(cluster, 1), 3);

    batch.peer = "2";
    ++batch.header.term;
    batch.entries.erase(batch.entries.end() - truncated_count, batch.entries.end());
    batch.entries.emplace_back(batch.header.term, EntryType::kNoOp, "");
    cluster.deliver_packet({2, 1, batch});
    cluster.process_output(1);
    EXPECT_EQ(get_voter_count(cluster, 1), 3 + truncated_count);
  }
}

TEST(RaftRegression, LateAppendAtIndexZeroIsHarmlessAfterCompaction) {
  ReplicaCluster cluster(3, 3);
  std::vector<Packet> first_appends;
  cluster.set_filter([&](const Packet& packet) {
    if (!packet.message.entries.empty() &&
        std::get<AppendRequest>(packet.message.body).previous_index == 0) {
      first_appends.push_back(packet);
    }
    return true;
  });
  cluster.elect_leader(0);
  cluster.replicate_command(0, "a");
  cluster.run_for(1s);
  const uint64_t last_index = cluster.get_state(1).log.get_last_index();
  ASSERT_EQ(cluster.get_state(1).log.get_prefix_index(), last_index);
  ASSERT_FALSE(first_appends.empty());

  for (const Packet& packet : first_appends) {
    cluster.deliver_packet(packet);
  }
  cluster.exchange_packets();
  EXPECT_EQ(cluster.get_state(1).log.get_last_index(), last_index);
  cluster.replicate_command(0, "b");
  EXPECT_TRUE(cluster.is_committed("b"));
}

TEST(RaftRegression, MatchIndexDropsWhenAFollowerReturnsWithAnOldOrEmptyDisk) {
  for (const bool is_empty : {false, true}) {
    SCOPED_TRACE(is_empty);
    ReplicaCluster cluster(5, 5);
    cluster.elect_leader(0);
    const DurableState old_disk = is_empty ? DurableState() : cluster.get_node(1).disk;
    cluster.connect_only({0, 1});
    cluster.replicate_command(0, "a");
    const uint64_t command_index = cluster.get_state(0).log.get_last_index();
    ASSERT_EQ(get_match_index(cluster, 0, 1), command_index);

    cluster.get_node(1).disk = old_disk;
    cluster.start_node(1);
    cluster.set_filter([](const Packet& packet) {
      return packet.sender + packet.recipient == 1 && packet.message.entries.empty();
    });
    cluster.run_for(200ms);
    EXPECT_LT(get_match_index(cluster, 0, 1), command_index);
    EXPECT_LE(get_match_index(cluster, 0, 1), cluster.get_node(1).disk.log.get_last_index());
    cluster.connect_only({0, 2});
    cluster.run_for(200ms);
    EXPECT_FALSE(cluster.is_committed("a"));

    cluster.connect_all();
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.is_committed("a"));
    EXPECT_FALSE(cluster.get_state(1).is_recovering);
    EXPECT_EQ(get_voter_count(cluster, 1), 5);
  }
}

TEST(RaftRegression, TransferCommitsTheWritesInFlight) {
  ReplicaCluster cluster(5, 5);
  cluster.elect_leader(0);
  Leadership& leadership = *cluster.get_leadership(0);
  ASSERT_TRUE(leadership.propose("sent"));
  cluster.process_output(0);
  ASSERT_TRUE(leadership.propose("unsent"));
  ASSERT_TRUE(leadership.start_transfer("4", cluster.get_time()));
  const Result<uint64_t> refused = leadership.propose("refused");
  ASSERT_TRUE(has_error(refused, ErrorCode::kNotLeader));
  EXPECT_EQ(refused.error().detail, "4");

  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader() == 4; }, 50ms));
  EXPECT_TRUE(cluster.is_committed("sent"));
  EXPECT_TRUE(cluster.is_committed("unsent"));
}

}  // namespace
}  // namespace caldera::raft
