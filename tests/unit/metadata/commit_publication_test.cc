#include "metadata/recovery/commit_publication.h"

#include <gmock/gmock.h>

#include "metadata/recovery/witnesses.h"
#include "protocol/commit_message.h"

namespace caldera {
namespace {

class CommitPublicationTest : public testing::Test {
 protected:
  void SetUp() override {
    std::vector<NodeId> nodes;
    for (uint32_t id = 1; id <= kWitnessCount; ++id) {
      nodes.emplace_back(id);
    }
    publication.set_witnesses(nodes);
    start_timeline(1, /*needs_confirmation=*/false);
  }

  void start_timeline(uint64_t index, bool needs_confirmation) {
    history.advance_to_index(index);
    proto::ChangeHistoryRequest change;
    change.set_gap_length(1000);
    change.set_needs_confirmation(needs_confirmation);
    history.apply_change(change);
  }

  WitnessedCommits propose_commits(std::initializer_list<uint64_t> indexes) {
    for (const uint64_t index : indexes) {
      publication.add_commit(history, index, to_bytes(command));
    }
    return publication.get_commits(history);
  }

  std::vector<uint64_t> list_lost_positions(const WitnessedCommits& witnessed) const {
    std::vector<uint64_t> positions;
    const auto commits = list_lost_commits(history, witnessed);
    std::ranges::transform(commits.value(), std::back_inserter(positions),
                           &ProposedCommit::position);
    return positions;
  }

  std::string command = CommitBuilder(ShardId(1), SessionId(1)).finish(0);
  History history;
  CommitPublication publication;
};

TEST_F(CommitPublicationTest, ReplaysOnlyTheCommitsThatTheLastConfirmedTimelineLacks) {
  const WitnessedCommits witnessed = propose_commits({2, 4, 5});
  history.advance_to_index(2);
  start_timeline(4, /*needs_confirmation=*/true);
  EXPECT_THAT(list_lost_positions(witnessed), testing::ElementsAre(1004, 1005));
  start_timeline(9, /*needs_confirmation=*/true);
  EXPECT_THAT(list_lost_positions(witnessed), testing::ElementsAre(1004, 1005));
}

TEST_F(CommitPublicationTest, ReplaysNothingOnceAnotherLeaderHasServed) {
  const WitnessedCommits witnessed = propose_commits({2, 5000});
  start_timeline(2, /*needs_confirmation=*/false);
  start_timeline(3, /*needs_confirmation=*/true);
  EXPECT_THAT(list_lost_positions(witnessed), testing::IsEmpty());
}

TEST_F(CommitPublicationTest, DamageMattersOnlyInCommitsToReplay) {
  const WitnessedCommits witnessed = propose_commits({2});
  witnessed.entries.get_bytes().back() ^= std::byte{1};
  History complete_history = history;
  complete_history.advance_to_index(2);
  EXPECT_TRUE(list_lost_commits(complete_history, witnessed));
  start_timeline(3, /*needs_confirmation=*/true);
  EXPECT_TRUE(has_error(list_lost_commits(history, witnessed), ErrorCode::kCorrupt));
}

TEST_F(CommitPublicationTest, AMessageEndsBeforeTheFirstCommitThatDoesNotFit) {
  propose_commits({2});
  publication.add_commit(history, 3, to_bytes(std::string(kMaxWitnessedCommitsSize, 0)));
  EXPECT_EQ(propose_commits({4}).header.last_position, 1002);
  history.advance_to_index(3);
  EXPECT_EQ(publication.get_commits(history).header.base_position, 1003);
  EXPECT_EQ(publication.get_last_position(history), 1004);
}

TEST_F(CommitPublicationTest, ReplacesFailedWitnessesUntilTooFewAreLeft) {
  constexpr uint64_t kPosition = 1002;
  std::vector<NodeId> nodes = publication.select_witnesses_to_call(kPosition, {});
  ASSERT_EQ(nodes.size(), 8);
  for (const NodeId node : nodes) {
    publication.start_call(node, kPosition);
    publication.finish_call(node, node == nodes.front() ? 0 : kPosition);
  }
  for (int failure_count = 1; failure_count < 4; ++failure_count) {
    EXPECT_EQ(publication.get_covered_position(), 0);
    nodes = publication.select_witnesses_to_call(kPosition, {});
    ASSERT_EQ(nodes.size(), 1);
    publication.start_call(nodes.front(), kPosition);
    publication.finish_call(nodes.front(), 0);
  }
  EXPECT_FALSE(publication.may_cover(kPosition));
  EXPECT_THAT(publication.select_witnesses_to_call(kPosition, {}), testing::IsEmpty());
  EXPECT_TRUE(publication.may_cover(kPosition + 1));
}

}  // namespace
}  // namespace caldera
