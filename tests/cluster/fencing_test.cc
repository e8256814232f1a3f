#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/snapshots.h"
#include "protocol/export_name.h"
#include "protocol/shard_methods.h"

namespace caldera {
namespace {

using nbd::Command;
using FencingTest = GatewayFixture;

TEST_F(FencingTest, RejectsAnOlderConnectionOnceANewerOneHasWritten) {
  start_cluster();
  nbd::Client& older = connect(volume_uri);
  nbd::Client& newer = connect(volume_uri);
  EXPECT_EQ(read_block(newer, 0), make_block(0));
  EXPECT_TRUE(write_block(older, 0, 'a'));
  EXPECT_TRUE(write_block(newer, 0, 'b'));
  EXPECT_TRUE(has_error(write_block(older, 0, 'c'), ErrorCode::kPermissionDenied));
  EXPECT_EQ(read_block(older, 0), make_block('b'));
}

TEST_F(FencingTest, OrdersAStalledWriteBeforeThoseOfANewerConnection) {
  start_cluster({.storage_node_count = kFragmentCount});
  nbd::Client& older = connect(volume_uri);
  get_process(NodeRole::kStorage).pause();
  const Reply& stalled = start_request(older, Command::kWrite, 0, kBlockSize, 'a');
  run_for(1s);
  // Zeros need no storage node, so nothing else would hold them back.
  nbd::Client& newer = connect(volume_uri);
  const Reply& later = start_request(newer, Command::kWriteZeroes, 0, kBlockSize);
  run_for(1s);
  get_process(NodeRole::kStorage).resume();
  EXPECT_TRUE(wait_for_reply(stalled));
  EXPECT_TRUE(wait_for_reply(later));
  EXPECT_EQ(read_block(newer, 0), make_block(0));
}

TEST_F(FencingTest, EndsTheConnectionOfAPartlyAppliedWrite) {
  start_cluster({.storage_node_count = kFragmentCount});
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(wait_for_reply(start_request(client, Command::kWrite, 0, 2 * kBlockSize, 'a')));
  get_process(NodeRole::kStorage).pause();
  // Block 0 is zeroed at once, and the rewrite of block 1 stalls.
  const Reply& reply = start_request(client, Command::kWriteZeroes, 0, kBlockSize + 512);
  run_for(1s);
  ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {kVolume})));
  EXPECT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kUnavailable));
  EXPECT_EQ(read_block(connect(attach_volume(kVolume)), 0), make_block(0));
}

TEST_F(FencingTest, FailsAReadThatIsStalledAcrossARollback) {
  start_cluster({.gateway = {.destage = {.max_entry_age = 100ms}}});
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{kVolume, "old"}})));
  run_for(1s);
  ASSERT_TRUE(write_block(client, 0, 'b'));
  run_for(1s);

  SimulatedLinks& links = cluster->get_simulator().get_links();
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    links.block_link(get_process(NodeRole::kGateway).get_name(), node->get_name());
  }
  const Reply& reply = start_request(client, Command::kRead, 0, kBlockSize);
  run_for(1s);
  ASSERT_FALSE(reply);
  ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {kVolume})));
  ASSERT_TRUE(run(management::roll_back_snapshot(cluster->make_context(), {kVolume, "old"})));
  run_for(10s);
  EXPECT_GT(get_counter("rpc.compact.ok"), 0);
  links.heal();
  EXPECT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kPermissionDenied));
}

TEST_F(FencingTest, AFrozenGatewayServesNothingAfterATakeover) {
  start_cluster();
  nbd::Client& old_client = connect(volume_uri);
  ASSERT_TRUE(write_block(old_client, 0, 'a'));
  get_process(NodeRole::kGateway).pause();
  const Reply& write = start_request(old_client, Command::kWrite, 0, kBlockSize, 'b');
  const auto attachments = run(management::attach_volumes(
      cluster->make_context(), {kVolume},
      {.gateway = get_process(NodeRole::kGateway, 1).get_name(), .is_forced = true}));
  nbd::Client& new_client = connect(nbd::parse_uri(attachments.value().front().uri).value());
  ASSERT_TRUE(write_block(new_client, 0, 'c'));

  const Reply& read = start_request(old_client, Command::kRead, 0, kBlockSize);
  get_process(NodeRole::kGateway).resume();
  EXPECT_FALSE(wait_for_reply(write));
  EXPECT_FALSE(wait_for_reply(read));
  EXPECT_EQ(read_block(connect(create_and_attach_snapshot("after")), 0), make_block('c'));
}

TEST_F(FencingTest, ReleasesALeaseThatADelayedOpenHasCreated) {
  start_cluster({.metadata = {.initial_shard_count = 1, .shard = {.tail_entry_budget = 1}},
                 .gateway = {.idle_volume_timeout = 20ms}});
  auto& client = cluster->get_client().create<std::unique_ptr<nbd::Client>>(
      run(nbd::Client::connect(cluster->get_client().get_runtime().network, volume_uri)).value());
  ASSERT_TRUE(wait_for_reply(start_request(*client, Command::kWrite, 0, 2 * kBlockSize, 'a')));
  cluster->get_client().execute([&] { client = nullptr; });
  run_for(100ms);
  ASSERT_EQ(get_counter("log.volume_closed"), 1);

  // The name of a journal fragment contains the gateway's session.
  ClusterClient& cluster_client = cluster->make_context().cluster;
  const ExportName name = parse_export_name(volume_uri.export_name).value();
  ASSERT_TRUE(run(cluster_client.refresh_view()));
  const auto nodes = cluster_client.get_storage_nodes();
  std::string fragments;
  for (const auto& [node, description] : nodes) {
    proto::ListReferencesRequest list;
    list.set_node(node.value);
    fragments +=
        run(cluster_client.call_shard(name.shard, methods::kListReferences, list))->fragments();
  }
  proto::OpenAttachmentRequest open;
  open.set_session(load_record<FragmentId>(to_bytes(fragments)).object.session.value);
  open.set_attachment(name.attachment.value);
  open.set_secret(name.secret);
  open.set_gateway(get_process(NodeRole::kGateway).get_name());
  ASSERT_TRUE(run(cluster_client.call_shard(name.shard, methods::kOpenAttachment, open)));
  ASSERT_EQ(get_counter("rpc.destage.ok"), 0);
  run_for(10s);
  EXPECT_EQ(get_counter("rpc.destage.ok"), 1);
}

}  // namespace
}  // namespace caldera
