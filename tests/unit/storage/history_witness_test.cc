#include "storage/history_witness.h"

#include "store_harness.h"

namespace caldera::storage {
namespace {

constexpr ShardId kGroup(1);

Task<Status> append_without_position(FragmentStore& store, WitnessedCommits commits) {
  CO_RETURN_IF_ERROR(store.append_witnessed_commits(kGroup, commits));
  co_return co_await store.get_log().wait_until_durable(store.get_log().get_end());
}

class HistoryWitnessTest : public testing::Test, public StoreHarness {
 protected:
  void SetUp() override { ASSERT_TRUE(process.run(store->raise_format_version(kFormatVersion4))); }

  Result<rpc::Reply<proto::ClaimResponse>> send_claim(uint64_t position, const Buffer& payload) {
    proto::HistoryClaim claim;
    claim.set_group(kGroup.value);
    claim.set_position(position);
    return process.run(answer_claim(*store, claim, payload));
  }

  WitnessedCommits exchange_commits(uint64_t position, const WitnessedCommits& commits) {
    const auto reply = send_claim(position, flatten_chain(commits.encode()));
    return WitnessedCommits::parse(flatten_chain(reply.value().payload)).value();
  }

  static WitnessedCommits make_commits(uint64_t base_position, uint64_t position) {
    return WitnessedCommits::make(base_position, {{{position, to_bytes(kCommand)}}});
  }

  // Returns the last position of the commits that the witness has afterwards.
  uint64_t publish_commit(uint64_t base_position, uint64_t position) {
    return exchange_commits(base_position, make_commits(base_position, position))
        .header.last_position;
  }

  WitnessedCommits query_commits(uint64_t fence_position = 0) {
    return exchange_commits(0, {{.fence_position = fence_position}});
  }

  void restart_after_power_loss() {
    process.lose_power();
    reopen_store();
  }

  static constexpr std::string_view kCommand = "the bytes of a commit";
};

TEST_F(HistoryWitnessTest, CommitsSurviveInTheLogAndInACheckpoint) {
  ASSERT_TRUE(append_data(make_fragment_id(1), 0, random.draw_buffer(kCellSize)));
  ASSERT_EQ(publish_commit(10, 12), 12);
  for (int round = 0; round < 2; ++round) {
    restart_after_power_loss();
    const WitnessedCommits stored = query_commits();
    const std::vector<ProposedCommit> commits = stored.list_commits().value();
    ASSERT_EQ(commits.size(), 1);
    EXPECT_EQ(commits[0].position, 12);
    EXPECT_EQ(to_string_view(commits[0].command), kCommand);
    EXPECT_EQ(store->get_index().get_history_position(kGroup), 10);
    ASSERT_TRUE(process.run(store->store_identity({})));  // Writes a checkpoint.
  }
}

TEST_F(HistoryWitnessTest, KeepsTheLatestCommitsUntilItsPositionIncludesThem) {
  ASSERT_EQ(publish_commit(10, 13), 13);
  EXPECT_EQ(publish_commit(10, 12), 13);
  ASSERT_TRUE(send_claim(12, {}));
  EXPECT_EQ(query_commits().header.last_position, 13);
  ASSERT_TRUE(send_claim(13, {}));
  EXPECT_EQ(query_commits().header.last_position, 0);
  EXPECT_EQ(publish_commit(12, 14), 0);  // The claim is refused.
}

TEST_F(HistoryWitnessTest, ARecordOfCommitsImpliesTheirBasePosition) {
  ASSERT_EQ(publish_commit(10, 11), 11);
  ASSERT_TRUE(process.run(append_without_position(*store, make_commits(11, 12))));
  restart_after_power_loss();
  EXPECT_EQ(store->get_index().get_history_position(kGroup), 11);
}

TEST_F(HistoryWitnessTest, AFenceDurablyRefusesCommitsWithoutALaterPosition) {
  ASSERT_EQ(publish_commit(10, 11), 11);
  EXPECT_EQ(query_commits(/*fence_position=*/10).header.last_position, 11);
  restart_after_power_loss();
  EXPECT_EQ(publish_commit(10, 12), 11);
  EXPECT_EQ(publish_commit(11, 12), 12);
}

TEST_F(HistoryWitnessTest, RejectsADamagedPayload) {
  const size_t size = get_total_size(make_commits(10, 11).encode());
  for (size_t offset = 0; offset < size; ++offset) {
    const Buffer payload = flatten_chain(make_commits(10, 11).encode());
    payload.get_bytes()[offset] ^= std::byte{1};
    EXPECT_TRUE(has_error(send_claim(10, payload), ErrorCode::kCorrupt)) << offset;
  }
  EXPECT_EQ(store->get_index().get_history_position(kGroup), 0);
}

}  // namespace
}  // namespace caldera::storage
