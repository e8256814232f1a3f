// Reads through a view whose locations have been deleted.
#include "chunk/stripe_reader.h"
#include "cluster/fault_fixture.h"
#include "management/attachments.h"
#include "management/flatten.h"
#include "management/snapshots.h"
#include "management/volumes.h"

namespace caldera {
namespace {

using StaleLocationTest = FaultFixture;

TEST_F(StaleLocationTest, OnlyOneAttemptWaitsForPausedNodes) {
  start_with_data({.storage_node_count = kFragmentCount});
  const management::Context context = cluster->make_context();
  ASSERT_TRUE(run(management::create_snapshots(context, {{kVolume, "base"}})));
  ASSERT_TRUE(run(management::clone_volume(context, {kVolume, "base"}, "clone")));
  ASSERT_TRUE(run(management::detach_volumes(context, {kVolume})));
  run_for(20s);
  nbd::Client& client = connect(attach_volume("clone"));
  ASSERT_TRUE(is_answered(client, nbd::Command::kRead, 0, kMiB));
  ASSERT_TRUE(run(management::start_flattening(context, {"clone"})));
  ASSERT_TRUE(run(management::delete_volumes(context, {kVolume})));
  run_for(2min);
  for (const size_t index : {0, 1, 2}) {
    get_process(NodeRole::kStorage, index).pause();
  }
  const Reply& reply = start_request(client, nbd::Command::kRead, 0, kMiB);
  run_for(kForegroundReadTimeout + 2s);
  ASSERT_TRUE(reply && *reply);
  EXPECT_TRUE(to_string_view((*reply)->get_bytes()) == std::string(kMiB, 'a'));
}

}  // namespace
}  // namespace caldera
