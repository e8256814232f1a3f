#include "unit/gateway/gateway_fixture.h"

namespace caldera {
namespace {

class WriterArbiterTest : public GatewayFixture {
 protected:
  void SetUp() override { start_cluster(); }

  void restart_gateway() {
    get_process(NodeRole::kGateway).crash();
    get_process(NodeRole::kGateway).restart();
  }

  bool is_write_refused(nbd::Client& client) {
    return has_error(write_block(client, 0, '!'), ErrorCode::kPermissionDenied);
  }
};

TEST_F(WriterArbiterTest, ADisplacedClientStaysDisplacedAcrossReconnectionsAndRestarts) {
  const nbd::Uri second_uri = attach_volume(kVolume);
  nbd::Client& first = connect(volume_uri);
  ASSERT_TRUE(write_block(first, 0, 'a'));
  nbd::Client& second = connect(second_uri);
  ASSERT_TRUE(write_block(second, 0, 'b'));
  EXPECT_TRUE(is_write_refused(first));
  EXPECT_TRUE(is_write_refused(connect(volume_uri)));
  EXPECT_TRUE(write_block(second, 0, 'c'));

  restart_gateway();
  nbd::Client& reconnected_second = connect(second_uri);
  nbd::Client& reconnected_first = connect(volume_uri);
  EXPECT_TRUE(is_write_refused(reconnected_first));
  EXPECT_EQ(read_block(reconnected_first, 0), make_block('c'));
  EXPECT_TRUE(write_block(reconnected_second, 0, 'd'));
}

TEST_F(WriterArbiterTest, AClaimDisplacesAnEarlierClientThatIsOnlyConnected) {
  nbd::Client& first = connect(volume_uri);
  ASSERT_TRUE(write_block(connect(attach_volume(kVolume)), 0, 'a'));
  EXPECT_TRUE(is_write_refused(first));
  restart_gateway();
  EXPECT_TRUE(is_write_refused(connect(volume_uri)));
}

TEST_F(WriterArbiterTest, AnUnusedUriStaysWritableAfterALaterOneHasWritten) {
  nbd::Client& second = connect(attach_volume(kVolume));
  ASSERT_TRUE(write_block(second, 0, 'a'));
  EXPECT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  EXPECT_TRUE(is_write_refused(second));
}

TEST_F(WriterArbiterTest, ADestinationWithItsOwnUriDisplacesASourceThatReconnectedLater) {
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  restart_gateway();
  nbd::Client& destination = connect(attach_volume(kVolume));
  nbd::Client& source = connect(volume_uri);
  ASSERT_TRUE(write_block(source, 0, 'b'));
  EXPECT_TRUE(write_block(destination, 0, 'c'));
  EXPECT_TRUE(is_write_refused(source));
}

// The gateway cannot tell the destination's first write from a delayed one of a dead connection.
TEST_F(WriterArbiterTest, ADestinationWithTheSameUriIsMadeToReconnect) {
  for (const bool is_restarted : {false, true}) {
    ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
    if (is_restarted) {
      restart_gateway();
    }
    nbd::Client& destination = connect(volume_uri);
    nbd::Client& source = connect(volume_uri);
    ASSERT_TRUE(write_block(source, 0, 'b'));
    EXPECT_TRUE(has_error(write_block(destination, 0, 'c'), ErrorCode::kUnavailable));
    EXPECT_EQ(read_block(source, 0), make_block('b'));
    EXPECT_TRUE(write_block(connect(volume_uri), 0, 'c'));
    EXPECT_TRUE(is_write_refused(source));
  }
}

TEST_F(WriterArbiterTest, RefusesAnOlderConnectionIfTheWriterCannotHaveReconnected) {
  nbd::Client& finished = connect(volume_uri);
  ASSERT_TRUE(write_block(finished, 0, 'a'));
  start_request(finished, nbd::Command::kDisconnect, 0, 0);
  run_for(1s);
  nbd::Client& older = connect(volume_uri);
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  EXPECT_TRUE(is_write_refused(older));
}

TEST_F(WriterArbiterTest, ResolvesAClaimWhoseResponseWasLostWithTheSession) {
  nbd::Client& first = connect(volume_uri);
  ASSERT_TRUE(write_block(first, 0, 'a'));
  nbd::Client& second = connect(attach_volume(kVolume));
  SimulatedLinks& links = cluster->get_simulator().get_links();
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    links.block_link(node->get_name(), get_process(NodeRole::kGateway).get_name());
  }
  const Reply& reply = start_request(second, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(1s);
  start_request(first, nbd::Command::kWrite, 0, kBlockSize, 'c');
  run_for(30s);
  links.heal();
  EXPECT_TRUE(wait_for_reply(reply));
  EXPECT_TRUE(is_write_refused(first));
  EXPECT_EQ(read_block(first, 0), make_block('b'));
}

}  // namespace
}  // namespace caldera
