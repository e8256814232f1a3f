// A gateway in a paused virtual machine, whose clock does not advance.
#include "management/attachments.h"
#include "unit/gateway/gateway_fixture.h"

namespace caldera {
namespace {

using StoppedClockTest = GatewayFixture;

TEST_F(StoppedClockTest, AResumedGatewayServesNoStaleRead) {
  start_cluster();
  nbd::Client& old_client = connect(volume_uri);
  ASSERT_TRUE(write_block(old_client, 0, 'a'));
  Process& gateway = get_process(NodeRole::kGateway);
  SimulatedLinks& links = cluster->get_simulator().get_links();
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    links.block_link(node->get_name(), gateway.get_name());
  }
  gateway.pause();
  const Instant pause_time = gateway.get_clock().get_time();
  const auto attachments = run(management::attach_volumes(
      cluster->make_context(), {kVolume},
      {.gateway = get_process(NodeRole::kGateway, 1).get_name(), .is_forced = true}));
  ASSERT_TRUE(attachments);
  ASSERT_TRUE(write_block(connect(nbd::parse_uri(attachments->front().uri).value()), 0, 'b'));

  const Reply& reply = start_request(old_client, nbd::Command::kRead, 0, kBlockSize);
  gateway.get_clock().set_time(pause_time);
  gateway.resume();
  run_for(1s);
  links.heal();
  EXPECT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kPermissionDenied));
}

}  // namespace
}  // namespace caldera
