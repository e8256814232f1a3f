#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/flatten.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "protocol/shard_methods.h"
#include "simulation/message_interceptor.h"

namespace caldera {
namespace {

using UnansweredCommitFlattenTest = GatewayFixture;

// The flattening skips block 0, which the shard knows to be overwritten, but the gateway does not.
TEST_F(UnansweredCommitFlattenTest, AReadReturnsTheInheritedOrTheNewBlock) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'p'));
  const management::Context context = cluster->make_context();
  ASSERT_TRUE(run(management::create_snapshots(context, {{kVolume, "base"}})));
  ASSERT_TRUE(run(management::clone_volume(context, {kVolume, "base"}, "clone")));
  ASSERT_TRUE(run(management::detach_volumes(context, {kVolume})));
  ASSERT_TRUE(run(management::delete_volumes(context, {kVolume})));
  nbd::Client& client = connect(attach_volume("clone"));
  ASSERT_TRUE(write_block(client, 1, 'c'));
  ASSERT_EQ(read_block(client, 0), make_block('p'));

  std::optional<simulation::MessageInterceptor> interceptor;
  interceptor.emplace(*cluster, [](const simulation::InterceptedMessage& message) {
    if (message.is_request || message.method_id != methods::kCommit.id) {
      message.deliver();
    }
  });
  const Reply& write = start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'n');
  run_for(100ms);
  ASSERT_TRUE(run(management::start_flattening(context, {"clone"})));
  ASSERT_TRUE(run(management::wait_until_flattened(context, {"clone"})));
  run_for(10s);
  const Reply& read = start_request(client, nbd::Command::kRead, 0, kBlockSize);
  run_for(2s);
  interceptor.reset();
  ASSERT_TRUE(wait_for_reply(write));
  ASSERT_TRUE(wait_for_reply(read));
  EXPECT_NE(to_string_view((*read)->get_bytes()).front(), 0);
}

}  // namespace
}  // namespace caldera
