#include "management/check.h"
#include "unit/gateway/gateway_fixture.h"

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

}  // namespace
}  // namespace caldera
