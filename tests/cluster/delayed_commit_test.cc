// Writes whose fragments are lost while their commit is in transit.
#include "base/counters.h"
#include "cluster/metadata_loss_fixture.h"
#include "protocol/shard_methods.h"
#include "simulation/message_interceptor.h"

namespace caldera {
namespace {

// The parameter is the length of the write, which selects the journal or a chunk.
class DelayedCommitTest : public MetadataLossFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    GatewayFixture::start_cluster({.storage_node_count = kFragmentCount});
    client = &connect(volume_uri);
    run_for(3s);
    old_images = save_images(NodeRole::kStorage);
    old_images.resize(kParityFragmentCount + 1);
    drop_commits();
  }

  void drop_commits() {
    interceptor.emplace(*cluster, [](const simulation::InterceptedMessage& message) {
      if (message.method_id != methods::kCommit.id) {
        message.deliver();
      }
    });
  }

  const Reply& start_write(uint32_t length, char value) {
    const Reply& reply = start_request(*client, nbd::Command::kWrite, 0, length, value);
    run_for(500ms);
    return reply;
  }

  std::vector<const Reply*> start_adjacent_writes() {
    std::vector<const Reply*> replies;
    for (uint64_t offset = 0; offset + GetParam() <= kMiB; offset += GetParam()) {
      replies.push_back(&start_request(*client, nbd::Command::kWrite, offset, GetParam(), 'a'));
    }
    run_for(500ms);
    return replies;
  }

  void resume_commits() {
    run_for(2s);
    interceptor.reset();
  }

  std::string read_after_gateway_restart(uint32_t length = GetParam()) {
    restart_nodes(NodeRole::kGateway);
    const Result<Buffer>& data =
        wait_for_reply(start_request(connect(volume_uri), nbd::Command::kRead, 0, length));
    return data ? std::string(to_string_view(data->get_bytes())) : data.error().message;
  }

  // While the commit of an overwrite is in transit, three disks lose its fragments, and a fourth
  // fails `delay` after their repair. The gateway stops before a rewrite. Returns the first byte.
  std::string read_after_late_overwrite(uint32_t length, bool has_blank_disks, Duration delay) {
    interceptor.reset();
    EXPECT_TRUE(wait_for_reply(start_write(256 * kKiB, 'a')));
    Images images = has_blank_disks ? make_blank_images() : save_images(NodeRole::kStorage);
    images.resize(kParityFragmentCount);
    drop_commits();
    start_write(length, 'b');
    restart_nodes(NodeRole::kStorage, images);
    EXPECT_TRUE(cluster->run_until(
        [&] { return !has_blank_disks || get_counter("rpc.repair.ok") > 0; }, 15s));
    run_for(delay);
    EXPECT_EQ(get_status().tolerated_data_failure_count, kParityFragmentCount);
    const simulation::Node& node = cluster->get_node(NodeRole::kStorage, kParityFragmentCount);
    node.process.crash();
    interceptor.reset();
    run_for(10s);
    restart_nodes(NodeRole::kGateway);
    node.disk->restore_image(make_blank_images().front());
    node.process.restart();
    const Reply& reply = start_request(connect(volume_uri), nbd::Command::kRead, 0, 1);
    run_for(30s);
    return reply && *reply ? std::string(to_string_view((*reply)->get_bytes())) : "unreadable";
  }

  nbd::Client* client = nullptr;
  Images old_images;
  std::optional<simulation::MessageInterceptor> interceptor;
};

TEST_P(DelayedCommitTest, AWriteThatLostFourFragmentsIsStoredAgain) {
  const Reply& reply = start_write(GetParam(), 'a');
  restart_nodes(NodeRole::kStorage, old_images);
  resume_commits();
  ASSERT_TRUE(wait_for_reply(reply));
  EXPECT_TRUE(read_after_gateway_restart() == std::string(GetParam(), 'a'));
}

TEST_P(DelayedCommitTest, ARewriteDoesNotReplaceALaterCommit) {
  const Reply& first_reply = start_write(GetParam(), 'a');
  restart_nodes(NodeRole::kStorage, old_images);
  const Reply& second_reply = start_request(*client, nbd::Command::kWriteZeroes, 0, kBlockSize);
  resume_commits();
  ASSERT_TRUE(wait_for_reply(first_reply));
  ASSERT_TRUE(wait_for_reply(second_reply));
  EXPECT_TRUE(read_after_gateway_restart() ==
              make_block(0) + std::string(GetParam() - kBlockSize, 'a'));
}

TEST_P(DelayedCommitTest, ADiscardOvertakesARewriteThatLacksAHost) {
  const Reply& write_reply = start_write(GetParam(), 'a');
  get_process(NodeRole::kStorage).crash();
  resume_commits();
  run_for(10s);
  ASSERT_TRUE(wait_for_reply(start_request(*client, nbd::Command::kWriteZeroes, 0, kBlockSize)));
  EXPECT_FALSE(write_reply);
  get_process(NodeRole::kStorage).restart();
  ASSERT_TRUE(wait_for_reply(write_reply));
  EXPECT_TRUE(read_after_gateway_restart() ==
              make_block(0) + std::string(GetParam() - kBlockSize, 'a'));
}

TEST_P(DelayedCommitTest, AReplacedWriteWaitsUntilItsReplacementIsIntact) {
  const Reply& first_reply = start_write(GetParam(), 'a');
  const Reply& second_reply = start_write(GetParam(), 'b');
  restart_nodes(NodeRole::kStorage, old_images);
  get_process(NodeRole::kStorage).crash();
  resume_commits();
  run_for(20s);
  EXPECT_FALSE(first_reply);
  get_process(NodeRole::kStorage).restart();
  // The writes are concurrent, so the one that is acknowledged last must remain.
  ASSERT_TRUE(cluster->run_until([&] { return first_reply || second_reply; }, 1min));
  const char expected_value = first_reply ? 'b' : 'a';
  ASSERT_TRUE(wait_for_reply(first_reply));
  ASSERT_TRUE(wait_for_reply(second_reply));
  EXPECT_TRUE(read_after_gateway_restart() == std::string(GetParam(), expected_value));
}

TEST_P(DelayedCommitTest, AnIntactWriteIsNotStoredAgain) {
  const uint64_t block_count = read_counters()["rewritten_blocks"];
  const Reply& reply = start_write(GetParam(), 'a');
  resume_commits();
  ASSERT_TRUE(wait_for_reply(reply));
  EXPECT_EQ(read_counters()["rewritten_blocks"], block_count);
}

TEST_P(DelayedCommitTest, WritesThatWereStoredTogetherShareOneVerification) {
  const std::vector<const Reply*> replies = start_adjacent_writes();
  resume_commits();
  for (const Reply* const reply : replies) {
    ASSERT_TRUE(wait_for_reply(*reply));
  }
  EXPECT_EQ(get_counter("rpc.read.ok"), get_counter("rpc.append.ok") + get_counter("rpc.put.ok"));
}

TEST_P(DelayedCommitTest, EachWriteOfAFailedVerificationIsStoredAgain) {
  const std::vector<const Reply*> replies = start_adjacent_writes();
  restart_nodes(NodeRole::kStorage, old_images);
  resume_commits();
  for (const Reply* const reply : replies) {
    ASSERT_TRUE(wait_for_reply(*reply));
  }
  const uint32_t length = replies.size() * GetParam();
  EXPECT_TRUE(read_after_gateway_restart(length) == std::string(length, 'a'));
}

TEST_P(DelayedCommitTest, ACommitThatNamesReplacedDisksDestroysNoBlock) {
  EXPECT_THAT(read_after_late_overwrite(GetParam(), /*has_blank_disks=*/true, 3s),
              testing::AnyOf("a", "b"));
}

TEST_P(DelayedCommitTest, ACommitThatOutlastsARollbackOfItsDisksDestroysNoBlock) {
  EXPECT_THAT(read_after_late_overwrite(GetParam(), /*has_blank_disks=*/false, 30s),
              testing::AnyOf("a", "b"));
}

TEST_P(DelayedCommitTest, ACommitJustAfterARollbackOfItsDisksDestroysNoBlock) {
  EXPECT_THAT(read_after_late_overwrite(GetParam(), /*has_blank_disks=*/false, 1s),
              testing::AnyOf("a", "b"));
}

TEST_P(DelayedCommitTest, ACommitThatOutlastsAPlainRestartIsVerifiedAndNotStoredAgain) {
  const Reply& reply = start_write(GetParam(), 'a');
  get_process(NodeRole::kStorage).restart();
  resume_commits();
  ASSERT_TRUE(wait_for_reply(reply));
  EXPECT_GE(get_counter("rpc.commit.busy"), 1);
  EXPECT_EQ(get_counter("rpc.append.ok") + get_counter("rpc.put.ok"), kFragmentCount);
}

TEST_P(DelayedCommitTest, WritesAfterAPlainRestartAreNotVerified) {
  interceptor.reset();
  for (const char value : {'a', 'b', 'c'}) {
    get_process(NodeRole::kStorage).restart();
    run_for(500ms);
    ASSERT_TRUE(wait_for_reply(start_write(GetParam(), value)));
  }
  EXPECT_EQ(get_counter("rpc.commit.ok"), 3);
  EXPECT_EQ(get_counter("rpc.commit.busy") + get_counter("rpc.read.ok"), 0);
}

TEST_P(DelayedCommitTest, ANodeThatCannotAnnounceItsIncarnationStillTakesWrites) {
  interceptor.reset();
  Process& process = get_process(NodeRole::kStorage);
  process.restart();
  run_for(1s);
  for (const simulation::Node* const node : cluster->get_nodes(NodeRole::kMetadata)) {
    cluster->get_simulator().get_links().partition({process.get_name()}, {node->get_name()});
  }
  process.restart();
  ASSERT_TRUE(wait_for_reply(start_write(GetParam(), 'a')));
  EXPECT_EQ(get_counter("rpc.commit.busy"), 1);
}

TEST_P(DelayedCommitTest, ACommitWithFragmentsOnDownNodesKeepsTheOldBlock) {
  start_write(GetParam(), 'a');
  for (size_t index = 0; index <= kParityFragmentCount; ++index) {
    get_process(NodeRole::kStorage, index).crash();
  }
  run_for(10s);
  resume_commits();
  run_for(15s);
  EXPECT_TRUE(read_after_gateway_restart() == std::string(GetParam(), 0));
}

INSTANTIATE_TEST_SUITE_P(Lengths, DelayedCommitTest,
                         testing::Values(kBlockSize, 3 * kBlockSize, 256 * kKiB));

}  // namespace
}  // namespace caldera
