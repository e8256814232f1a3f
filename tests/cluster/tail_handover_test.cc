#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/check.h"

namespace caldera {
namespace {

// The gateway has journaled one block, and reaches no storage node. Three nodes have failed.
class TailHandoverTest : public GatewayFixture {
 protected:
  nbd::Client& degrade_journal(uint32_t storage_node_count) {
    start_cluster({.storage_node_count = storage_node_count, .rack_count = storage_node_count});
    nbd::Client& client = connect(volume_uri);
    EXPECT_TRUE(write_block(client, 0, 'a'));
    for (const simulation::Node* const node : cluster->get_nodes(NodeRole::kStorage)) {
      cluster->get_simulator().get_links().partition({get_process(NodeRole::kGateway).get_name()},
                                                     {node->get_name()});
    }
    for (size_t index = 0; index < kParityFragmentCount; ++index) {
      get_process(NodeRole::kStorage, index).crash();
    }
    EXPECT_GT(count_missing_fragments(), 0);
    return client;
  }

  uint64_t count_missing_fragments() {
    return run(management::check_cluster(cluster->make_context(), {}))
        .value()
        .missing_fragment_count;
  }

  uint64_t count_handovers() { return get_counter("log.tail_handed_over_to_the_workers"); }
};

TEST_F(TailHandoverTest, AWorkerDestagesForAGatewayThatReachesNoStorage) {
  nbd::Client& client = degrade_journal(kFragmentCount + kParityFragmentCount);
  const Reply& waiting_write =
      start_request(client, nbd::Command::kWrite, kBlockSize, kBlockSize, 'b');
  run_for(60s);
  EXPECT_EQ(count_missing_fragments(), 0);
  EXPECT_EQ(count_handovers(), 1);
  cluster->get_simulator().get_links().heal();
  ASSERT_TRUE(wait_for_reply(waiting_write));
  EXPECT_EQ(read_block(client, 0), make_block('a'));
  EXPECT_EQ(read_block(client, 1), make_block('b'));
}

TEST_F(TailHandoverTest, HandoversWithoutAWorkerBecomeRareAndKeepTheWriteBuffer) {
  nbd::Client& client = degrade_journal(kFragmentCount + kParityFragmentCount);
  get_process(NodeRole::kWorker).crash();
  run_for(5min);
  EXPECT_GE(count_handovers(), 2);
  EXPECT_LE(count_handovers(), 5);
  EXPECT_EQ(read_block(client, 0), make_block('a'));
}

TEST_F(TailHandoverTest, NoHandoverStartsWithFewerThanElevenHosts) {
  degrade_journal(kFragmentCount);
  run_for(2min);
  EXPECT_EQ(count_handovers(), 0);
}

// The gateway has started a handover, because it reaches only 10 of the 11 hosts that are up. Block
// 0 is only in the journal, and block 1 is also in the write buffer.
class HandoverReadTest : public TailHandoverTest {
 protected:
  nbd::Client& start_handover(bool has_worker) {
    start_cluster({.storage_node_count = kFragmentCount, .rack_count = kFragmentCount});
    EXPECT_TRUE(write_block(connect(volume_uri), 0, 'a'));
    get_process(NodeRole::kGateway).crash();
    get_process(NodeRole::kGateway).restart();
    run_for(2s);
    nbd::Client& client = connect(volume_uri);
    EXPECT_TRUE(write_block(client, 1, 'b'));
    if (!has_worker) {
      get_process(NodeRole::kWorker).crash();
    }
    cluster->get_simulator().get_links().partition({"gateway-0"}, {"storage-1"});
    simulation::Node& node = cluster->get_node(NodeRole::kStorage, 0);
    node.swap_disk(node.monitored_disk->make_blank_image());
    EXPECT_TRUE(cluster->run_until([&] { return count_handovers() == 1; }, 1min));
    open_count_ = get_counter("rpc.open_attachment.ok");
    return client;
  }

  bool has_reopened() { return get_counter("rpc.open_attachment.ok") != open_count_; }

 private:
  uint64_t open_count_ = 0;
};

TEST_F(HandoverReadTest, ReadsDoNotWaitForTheWorker) {
  nbd::Client& client = start_handover(/*has_worker=*/false);
  EXPECT_EQ(read_block(client, 0), make_block('a'));
  EXPECT_EQ(read_block(client, 1), make_block('b'));
  EXPECT_FALSE(has_reopened());
}

TEST_F(HandoverReadTest, ReadsDoNotPreventTheDestage) {
  nbd::Client& client = start_handover(/*has_worker=*/true);
  size_t iteration_count = 0;
  for (; !has_reopened(); ++iteration_count) {
    ASSERT_EQ(read_block(client, 0), make_block('a'));
    ASSERT_EQ(read_block(client, 1), make_block('b'));
  }
  EXPECT_GT(iteration_count, 1);
  EXPECT_EQ(count_missing_fragments(), 0);
  EXPECT_EQ(count_handovers(), 1);
}

TEST_F(HandoverReadTest, NoReadSucceedsAfterADetach) {
  nbd::Client& client = start_handover(/*has_worker=*/false);
  ASSERT_EQ(read_block(client, 1), make_block('b'));
  ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {kVolume})));
  ASSERT_FALSE(has_reopened());
  EXPECT_FALSE(wait_for_reply(start_request(client, nbd::Command::kRead, kBlockSize, kBlockSize)));
}

}  // namespace
}  // namespace caldera
