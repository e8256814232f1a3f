// Storage disks whose registration a recovery of the cluster group has lost or outdated.
#include "cluster/disaster_recovery_fixture.h"
#include "protocol/storage_methods.h"
#include "simulation/message_interceptor.h"

namespace caldera::management {
namespace {

class ForgottenDisksTest : public DisasterRecoveryTest {
 protected:
  static constexpr uint32_t kChunkSize = 256 * kKiB;

  void write_chunks_and_segment() {
    nbd::Client& client = open_volume();
    for (uint64_t offset = 0; offset < kMiB; offset += kChunkSize) {
      ASSERT_TRUE(
          wait_for_reply(start_request(client, nbd::Command::kWrite, offset, kChunkSize, 'a')));
    }
    ASSERT_TRUE(write_block(client, 0, 'a'));
  }

  // Restarts the node on its spare disk, which is blank at first.
  void swap_disk(size_t index) {
    simulation::Node& node = cluster->get_node(NodeRole::kStorage, index);
    auto& spare =
        spare_disks_.emplace(index, node.monitored_disk->make_blank_image()).first->second;
    spare = node.swap_disk(std::move(spare));
  }

 private:
  std::map<size_t, simulation::MonitoredDisk::Image> spare_disks_;
};

TEST_F(ForgottenDisksTest, FragmentsOnUnknownNodesAreReportedAndRepaired) {
  start_cluster();
  back_up();
  for (const size_t index : {0, 1, 2}) {
    swap_disk(index);
  }
  run_for(5s);
  write_chunks_and_segment();
  get_process(NodeRole::kWorker).crash();
  for (const size_t index : {0, 1, 2}) {
    swap_disk(index);
  }
  restore_group(ShardId());
  restart_nodes(NodeRole::kMetadata);
  run_for(10s);
  EXPECT_LT(get_status().tolerated_data_failure_count, kParityFragmentCount);

  get_process(NodeRole::kWorker).restart();
  run_for(1min);
  EXPECT_EQ(get_status().tolerated_data_failure_count, kParityFragmentCount);
  for (const size_t index : {3, 4, 5}) {
    get_process(NodeRole::kStorage, index).crash();
  }
  restart_nodes(NodeRole::kGateway);
  run_for(2s);
  EXPECT_TRUE(wait_for_reply(start_request(open_volume(), nbd::Command::kRead, 0, kMiB)));
}

// After a recovery, a blank disk does not get the HostId of its predecessor. The ProtocolMonitor
// checks the hosts of each repaired chunk.
TEST_F(ForgottenDisksTest, RepairCountsAReplacedDiskAndItsSuccessorAsOneHost) {
  GatewayFixture::start_cluster({.storage_node_count = 11, .rack_count = 11});
  write_chunks_and_segment();
  back_up();
  restore_group(ShardId());
  run_for(10s);
  {
    // The repairs of the first disk choose their nodes after two more disks were replaced.
    std::vector<simulation::InterceptedMessage> reads;
    const simulation::MessageInterceptor interceptor(
        *cluster, [&](simulation::InterceptedMessage message) {
          if (!message.is_request && !message.error && message.method_id == methods::kRead.id) {
            reads.push_back(std::move(message));
          } else {
            message.deliver();
          }
        });
    swap_disk(0);
    ASSERT_TRUE(cluster->run_until([&] { return reads.size() > 2 * size_t{kFragmentCount}; }, 10s));
    swap_disk(1);
    swap_disk(2);
    run_for(2s);
    for (const simulation::InterceptedMessage& message : reads) {
      message.deliver();
    }
  }
  run_for(30s);
  EXPECT_EQ(get_status().tolerated_data_failure_count, kParityFragmentCount);
}

}  // namespace
}  // namespace caldera::management
