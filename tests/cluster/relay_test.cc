#include "relay/relay.h"

#include "cluster/gateway_fixture.h"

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
    relay::RelayServer relay(
        network, [uri = volume_uri](const std::string&) { return relay::RelayTarget{uri}; });
    TaskScope guests;
    while (true) {
      guests.spawn(serve_guest(relay, (co_await listener->accept()).value()));
    }
  }

  static Task<> serve_guest(relay::RelayServer& relay, std::unique_ptr<Stream> stream) {
    std::ignore = co_await relay.serve_client(*stream);
  }

  nbd::Uri relay_uri;
};

TEST_F(RelayTest, FencedGuestStaysFencedAfterAGatewayRestart) {
  nbd::Client& owner = connect(relay_uri);
  nbd::Client& duplicate = connect(relay_uri);
  ASSERT_TRUE(write_block(owner, 0, 'a'));
  const Reply& waiting = start_request(duplicate, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(1s);
  ASSERT_TRUE(write_block(owner, 0, 'c'));
  EXPECT_TRUE(has_error(wait_for_reply(waiting), ErrorCode::kPermissionDenied));
  get_process(NodeRole::kGateway).crash();
  get_process(NodeRole::kGateway).restart();
  EXPECT_TRUE(has_error(write_block(duplicate, 0, 'd'), ErrorCode::kPermissionDenied));
  EXPECT_EQ(read_block(duplicate, 0), make_block('c'));
  EXPECT_TRUE(write_block(owner, 0, 'e'));
}

TEST_F(RelayTest, WriteWaitsUntilTheOwnerDisconnects) {
  nbd::Client& destination = connect(relay_uri);
  nbd::Client& source = connect(relay_uri);
  ASSERT_TRUE(write_block(source, 0, 'a'));
  const Reply& waiting = start_request(destination, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(2min);
  EXPECT_FALSE(waiting.has_value());
  EXPECT_EQ(read_block(destination, 0), make_block('a'));
  start_request(source, nbd::Command::kDisconnect, 0, 0);
  EXPECT_TRUE(wait_for_reply(waiting));
  EXPECT_EQ(read_block(destination, 0), make_block('b'));
}

TEST_F(RelayTest, ResentWriteDoesNotReplaceTheDataOfTheNextGuest) {
  nbd::Client& first = connect(relay_uri);
  ASSERT_TRUE(write_block(first, 0, 'a'));
  get_process(NodeRole::kGateway).crash();
  start_request(first, nbd::Command::kWrite, 0, kBlockSize, 'b');
  const Reply& closed = start_request(first, nbd::Command::kDisconnect, 0, 0);
  run_for(20600ms);  // The restart follows a failed reconnection, which delays the next one.
  get_process(NodeRole::kGateway).restart();
  nbd::Client& second = connect(relay_uri);
  wait_for_reply(closed);
  ASSERT_TRUE(write_block(second, 0, 'c'));
  run_for(1min);
  EXPECT_EQ(read_block(second, 0), make_block('c'));
  EXPECT_TRUE(write_block(second, 0, 'd'));
}

TEST_F(RelayTest, GuestDoesNotFenceADirectClientOfItsUri) {
  nbd::Client& owner = connect(volume_uri);
  ASSERT_TRUE(write_block(owner, 0, 'a'));
  nbd::Client& guest = connect(relay_uri);
  const Reply& waiting = start_request(guest, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(1s);
  EXPECT_TRUE(write_block(owner, 0, 'c'));
  EXPECT_TRUE(has_error(wait_for_reply(waiting), ErrorCode::kPermissionDenied));

  wait_for_reply(start_request(owner, nbd::Command::kDisconnect, 0, 0));
  EXPECT_TRUE(has_error(write_block(guest, 0, 'd'), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(write_block(connect(relay_uri), 0, 'e'));
}

}  // namespace
}  // namespace caldera
