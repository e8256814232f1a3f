#include "nbd/relay.h"

#include "unit/gateway/gateway_fixture.h"

namespace caldera {
namespace {

// Its guests share one relay and one URI.
class RelayTest : public GatewayFixture {
 protected:
  void SetUp() override {
    start_cluster();
    Process& process = cluster->get_client();
    relay_uri.address = process.get_address();
    process.spawn(serve_guests(process.get_runtime().network));
    run_for(1ms);
  }

  Task<> serve_guests(Network& network) {
    const auto listener = network.listen(relay_uri.address).value();
    nbd::Relay relay(network, [this](const std::string&) { return nbd::RelayTarget{volume_uri}; });
    TaskScope guests;
    while (true) {
      guests.spawn(serve_guest(relay, (co_await listener->accept()).value()));
    }
  }

  static Task<> serve_guest(nbd::Relay& relay, std::unique_ptr<Stream> stream) {
    std::ignore = co_await relay.serve_client(*stream);
  }

  nbd::Uri relay_uri;
};

TEST_F(RelayTest, DisplacedGuestStaysDisplacedWhenItsConnectionIsReplaced) {
  nbd::Client& first = connect(relay_uri);
  nbd::Client& second = connect(relay_uri);
  ASSERT_TRUE(write_block(first, 0, 'a'));
  ASSERT_TRUE(write_block(second, 0, 'b'));
  get_process(NodeRole::kGateway).crash();
  get_process(NodeRole::kGateway).restart();
  ASSERT_TRUE(write_block(second, 0, 'c'));
  EXPECT_TRUE(has_error(write_block(first, 0, 'd'), ErrorCode::kPermissionDenied));
  EXPECT_EQ(read_block(first, 0), make_block('c'));
  EXPECT_TRUE(write_block(second, 0, 'e'));
}

TEST_F(RelayTest, ResentWriteDoesNotReplaceTheDataOfTheNextGuest) {
  nbd::Client& first = connect(relay_uri);
  ASSERT_TRUE(write_block(first, 0, 'a'));
  get_process(NodeRole::kGateway).crash();
  const Reply& resent = start_request(first, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(20600ms);  // The restart follows a failed reconnection, which delays the next one.
  get_process(NodeRole::kGateway).restart();
  nbd::Client& second = connect(relay_uri);
  ASSERT_TRUE(write_block(second, 0, 'c'));
  wait_for_reply(resent);
  EXPECT_EQ(read_block(second, 0), make_block('c'));
  EXPECT_TRUE(write_block(second, 0, 'd'));
}

TEST_F(RelayTest, RefusedWriteDisplacesNobody) {
  nbd::Client& first = connect(relay_uri);
  nbd::Client& second = connect(volume_uri);
  ASSERT_TRUE(write_block(second, 0, 'a'));
  EXPECT_TRUE(has_error(write_block(first, 0, 'b'), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(write_block(second, 0, 'c'));

  nbd::Client& third = connect(relay_uri);
  ASSERT_TRUE(write_block(third, 0, 'd'));
  EXPECT_TRUE(has_error(write_block(first, 0, 'e'), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(write_block(third, 0, 'f'));
}

TEST_F(RelayTest, GuestThatSharesItsUriStaysDisplacedAfterAGatewayRestart) {
  nbd::Client& first = connect(relay_uri);
  ASSERT_TRUE(write_block(first, 0, 'a'));
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  ASSERT_TRUE(has_error(write_block(first, 0, 'c'), ErrorCode::kPermissionDenied));
  get_process(NodeRole::kGateway).crash();
  get_process(NodeRole::kGateway).restart();
  EXPECT_FALSE(write_block(first, 0, 'd'));
  EXPECT_EQ(read_block(first, 0), make_block('b'));
}

TEST_F(RelayTest, RefusedWriteOfAnEarlierUriDisplacesNobody) {
  nbd::Client& first = connect(relay_uri);
  volume_uri = attach_volume(kVolume);
  nbd::Client& second = connect(relay_uri);
  ASSERT_TRUE(write_block(second, 0, 'a'));
  EXPECT_TRUE(has_error(write_block(first, 0, 'b'), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(write_block(second, 0, 'c'));
}

}  // namespace
}  // namespace caldera
