// Writes whose fragments are lost while their commit is in transit.
#include "protocol/shard_methods.h"
#include "simulation/message_interceptor.h"
#include "unit/gateway/metadata_loss_fixture.h"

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

  void resume_commits() {
    run_for(2s);
    interceptor.reset();
  }

  std::string read_after_gateway_restart() {
    restart_nodes(NodeRole::kGateway);
    const Result<Buffer>& data =
        wait_for_reply(start_request(connect(volume_uri), nbd::Command::kRead, 0, GetParam()));
    return data ? std::string(to_string_view(data->get_bytes())) : data.error().message;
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
  ASSERT_TRUE(wait_for_reply(first_reply));
  ASSERT_TRUE(wait_for_reply(second_reply));
  EXPECT_TRUE(read_after_gateway_restart() == std::string(GetParam(), 'b'));
}

TEST_P(DelayedCommitTest, AnIntactWriteIsNotStoredAgain) {
  const uint64_t block_count = get_counter("rewritten_blocks");
  const Reply& reply = start_write(GetParam(), 'a');
  resume_commits();
  ASSERT_TRUE(wait_for_reply(reply));
  EXPECT_EQ(get_counter("rewritten_blocks"), block_count);
}

INSTANTIATE_TEST_SUITE_P(Lengths, DelayedCommitTest,
                         testing::Values(kBlockSize, 3 * kBlockSize, 256 * kKiB));

}  // namespace
}  // namespace caldera
