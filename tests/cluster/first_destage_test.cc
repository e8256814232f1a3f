// Blocks of large writes that die before their range has a run.
#include "cluster/gateway_fixture.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

class FirstDestageTest : public GatewayFixture {
 protected:
  // Fills the volume, applies `command` to all but its first block, and returns the stored bytes
  // once the cluster is idle.
  uint64_t replace_blocks(nbd::Command command) {
    simulation::ClusterConfiguration configuration;
    configuration.gateway.destage.max_entry_age = 1s;
    start_cluster(configuration);
    nbd::Client& client = connect(volume_uri);
    EXPECT_TRUE(wait_for_reply(start_request(client, nbd::Command::kWrite, 0, kMiB, 'a')));
    EXPECT_TRUE(wait_for_reply(start_request(client, command, kBlockSize, kMiB - kBlockSize, 'b')));
    run_for(30s);
    EXPECT_EQ(read_block(client, 0), make_block('a'));
    return run(cluster->make_context().cluster.call_shard(ShardId(1), methods::kGetShardStatistics,
                                                          proto::GetShardStatisticsRequest()))
        .value()
        .stored_bytes();
  }
};

TEST_F(FirstDestageTest, ReclaimsDiscardedBlocks) {
  EXPECT_EQ(replace_blocks(nbd::Command::kTrim), kBlockSize);
}

TEST_F(FirstDestageTest, ReclaimsOverwrittenBlocks) {
  EXPECT_EQ(replace_blocks(nbd::Command::kWrite), kMiB);
}

}  // namespace
}  // namespace caldera
