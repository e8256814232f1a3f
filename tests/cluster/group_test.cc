#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/volumes.h"

namespace caldera {
namespace {

class GatewayGroupTest : public GatewayFixture {
 protected:
  // Attaches kVolume to a group of three gateways.
  void SetUp() override {
    start_cluster({.gateway_count = 3, .gateway = {.group = {"group", "client:10809"}}});
    const auto attachments = run(management::attach_volumes(
        cluster->make_context(), {kVolume}, {.gateway = "group", .is_forced = true}));
    volume_uri = nbd::parse_uri(attachments.value().front().uri).value();
  }

  // Connects as if the group's address led to the gateway `index`.
  nbd::Client& connect_to_member(size_t index) {
    return connect({get_member(index).get_address(nbd::kDefaultPort), volume_uri.export_name});
  }

  Status move_volume(size_t index) {
    return run(
        management::move_volumes(cluster->make_context(), {kVolume}, get_member(index).get_name()));
  }

  std::optional<std::string> get_holder() {
    return run(management::get_volume_info(cluster->make_context(), kVolume)).value().holder;
  }

  Process& get_member(size_t index) { return get_process(NodeRole::kGateway, index); }
};

TEST_F(GatewayGroupTest, IsTheDefaultOfAnAttach) {
  const auto attach = [&](management::AttachOptions options) {
    return run(management::attach_volumes(cluster->make_context(), {kVolume}, std::move(options)))
        .value()
        .front()
        .gateway;
  };
  EXPECT_EQ(attach({.is_forced = true}), "group");
  const std::string member = get_member(1).get_name();
  EXPECT_EQ(attach({.gateway = member, .is_forced = true}), member);
  ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {kVolume})));
  EXPECT_EQ(attach({}), "group");
}

TEST_F(GatewayGroupTest, ForwardsConnectionsToTheHolder) {
  EXPECT_EQ(volume_uri.address, (Address{"client", 10809}));
  nbd::Client& direct = connect_to_member(0);
  ASSERT_TRUE(write_block(direct, 0, 'a'));
  nbd::Client& forwarded = connect_to_member(1);
  EXPECT_EQ(read_block(forwarded, 0), make_block('a'));
  run_for(60s);
  EXPECT_TRUE(write_block(direct, 0, 'b'));
  EXPECT_EQ(read_block(forwarded, 0), make_block('b'));
  // The holder cannot tell this write from one that a dead client sent before 'b'.
  EXPECT_TRUE(has_error(write_block(forwarded, 0, 'c'), ErrorCode::kUnavailable));
  EXPECT_EQ(read_block(direct, 0), make_block('b'));
  EXPECT_TRUE(write_block(connect_to_member(1), 0, 'c'));
  EXPECT_TRUE(has_error(write_block(direct, 0, 'd'), ErrorCode::kPermissionDenied));
  EXPECT_EQ(read_block(direct, 0), make_block('c'));
}

TEST_F(GatewayGroupTest, TakesOverFromAHolderThatLostPower) {
  nbd::Client& direct = connect_to_member(0);
  ASSERT_TRUE(write_block(direct, 0, 'a'));
  nbd::Client& forwarded = connect_to_member(1);
  get_member(0).lose_power();
  EXPECT_TRUE(has_error(write_block(forwarded, 0, 'b'), ErrorCode::kUnavailable));
  nbd::Client& reconnected = connect_to_member(2);
  EXPECT_EQ(read_block(reconnected, 0), make_block('a'));
  EXPECT_TRUE(write_block(reconnected, 0, 'c'));
  EXPECT_EQ(read_block(connect_to_member(1), 0), make_block('c'));
}

TEST_F(GatewayGroupTest, AFencedClientStaysFencedAfterAFailover) {
  ASSERT_TRUE(write_block(connect_to_member(0), 0, 'a'));
  const auto attachments = run(management::attach_volumes(cluster->make_context(), {kVolume}, {}));
  nbd::Uri second_uri = nbd::parse_uri(attachments.value().front().uri).value();
  second_uri.address = get_member(1).get_address(nbd::kDefaultPort);
  ASSERT_TRUE(run(
      management::hand_over_volume(cluster->make_context(), kVolume, attachments->front().client)));
  ASSERT_TRUE(write_block(connect(second_uri), 0, 'b'));
  get_member(0).lose_power();
  nbd::Client& second = connect(second_uri);
  EXPECT_TRUE(has_error(write_block(connect_to_member(2), 0, 'c'), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(write_block(second, 0, 'd'));
}

TEST_F(GatewayGroupTest, AReplacedHolderClosesItsConnectionsWithoutAnErrorReply) {
  nbd::Client& writer = connect_to_member(0);
  nbd::Client& reader = connect_to_member(0);
  ASSERT_TRUE(write_block(writer, 0, 'a'));
  get_member(0).pause();
  const Reply& write = start_request(writer, nbd::Command::kWrite, 0, kBlockSize, 'b');
  nbd::Client& reconnected = connect_to_member(1);
  ASSERT_TRUE(write_block(reconnected, 0, 'c'));
  const Reply& read = start_request(reader, nbd::Command::kRead, 0, kBlockSize);
  get_member(0).resume();
  EXPECT_TRUE(has_error(wait_for_reply(write), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error(wait_for_reply(read), ErrorCode::kUnavailable));
  EXPECT_EQ(read_block(connect_to_member(0), 0), make_block('c'));
}

TEST_F(GatewayGroupTest, SimultaneousConnectionsSettleOnOneHolder) {
  Process& client = cluster->get_client();
  auto& results =
      client.create<std::array<std::optional<Result<std::unique_ptr<nbd::Client>>>, 3>>();
  for (size_t index = 0; index < results.size(); ++index) {
    const nbd::Uri uri{get_member(index).get_address(nbd::kDefaultPort), volume_uri.export_name};
    client.spawn(
        store_result(nbd::Client::connect(client.get_runtime().network, uri), results[index]));
  }
  run_for(10s);
  for (const auto& result : results) {
    ASSERT_TRUE(result && *result);
  }
  for (size_t index = 0; index < results.size(); ++index) {
    EXPECT_TRUE(write_block(connect_to_member(index), 0, 'a'));
  }
}

TEST_F(GatewayGroupTest, AMoveHandsTheVolumeToTheChosenMember) {
  nbd::Client& source = connect_to_member(0);
  ASSERT_TRUE(write_block(source, 0, 'a'));
  ASSERT_TRUE(move_volume(2));
  EXPECT_TRUE(has_error(write_block(source, 0, 'b'), ErrorCode::kUnavailable));
  run_for(60s);  // The reservation outlasts an idle guest.
  const Instant start_time = cluster->get_simulator().get_time();
  nbd::Client& forwarded = connect_to_member(0);
  EXPECT_EQ(read_block(forwarded, 0), make_block('a'));
  EXPECT_LT(cluster->get_simulator().get_time() - start_time, 1s);
  EXPECT_EQ(get_holder(), get_member(2).get_name());

  ASSERT_TRUE(move_volume(2));
  EXPECT_TRUE(write_block(forwarded, 0, 'c'));
}

TEST_F(GatewayGroupTest, AnotherMemberTakesOverIfTheDestinationOfAMoveFails) {
  ASSERT_TRUE(write_block(connect_to_member(0), 0, 'a'));
  ASSERT_TRUE(move_volume(2));
  get_member(2).lose_power();
  EXPECT_EQ(read_block(connect_to_member(1), 0), make_block('a'));
  EXPECT_EQ(get_holder(), get_member(1).get_name());
  run_for(30s);
  EXPECT_TRUE(has_error(move_volume(2), ErrorCode::kConflict));
}

TEST_F(GatewayGroupTest, AMoveRefusesAVolumeOutsideTheGroup) {
  ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {kVolume})));
  nbd::Client& client = connect(attach_volume(kVolume));
  EXPECT_TRUE(has_error(move_volume(1), ErrorCode::kConflict));
  EXPECT_TRUE(write_block(client, 0, 'a'));
}

TEST_F(GatewayGroupTest, ADetachFailsTheRequestsOfAForwardedConnection) {
  ASSERT_TRUE(write_block(connect_to_member(0), 0, 'a'));
  nbd::Client& forwarded = connect_to_member(1);
  ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {kVolume})));
  EXPECT_FALSE(write_block(forwarded, 0, 'b'));
  EXPECT_EQ(read_block(connect(attach_volume(kVolume)), 0), make_block('a'));
}

}  // namespace
}  // namespace caldera
