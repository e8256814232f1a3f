#include "management/flatten.h"

#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "metadata/shard/mutations.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

constexpr uint64_t kRangeBlockCount = 16;
constexpr uint64_t kBlockCount = 3 * kRangeBlockCount;

// The contents of a volume are written as one character for each block, with '.' for zeros.
class FlattenTest : public GatewayFixture {
 protected:
  // Creates "clone", whose parent has kBlockCount blocks of 'p' and belongs to a deleted volume.
  void SetUp() override {
    simulation::ClusterConfiguration configuration;
    configuration.gateway.destage.max_entry_age = 1s;
    configuration.metadata.shard.max_range_block_count = kRangeBlockCount;
    configuration.worker.compaction.output_chunk_block_count = 3;
    start_cluster(configuration);
    ASSERT_TRUE(wait_for_reply(start_request(connect(volume_uri), nbd::Command::kWrite, 0,
                                             kBlockCount * kBlockSize, 'p')));
    clone_volume(kVolume, "clone");
    ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {kVolume})));
    ASSERT_TRUE(run(management::delete_volumes(cluster->make_context(), {kVolume})));
  }

  void clone_volume(const std::string& source, const std::string& name) {
    ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{source, name}})));
    ASSERT_TRUE(run(management::clone_volume(cluster->make_context(), {source, name}, name)));
  }

  void start_flattening() {
    ASSERT_TRUE(run(management::start_flattening(cluster->make_context(), {"clone"})));
  }

  // Also waits for compaction and for the deletion of the parent's fragments.
  void finish_flattening() {
    ASSERT_TRUE(run(management::wait_until_flattened(cluster->make_context(), {"clone"})));
    run_for(20s);
  }

  proto::ShardStatistics get_statistics() {
    return run(cluster->make_context().cluster.call_shard(ShardId(1), methods::kGetShardStatistics,
                                                          proto::GetShardStatisticsRequest()))
        .value();
  }

  std::string read_contents(nbd::Client& client) {
    std::string contents;
    for (uint64_t block = 0; block < kBlockCount; ++block) {
      const std::string data = read_block(client, block);
      contents += data == make_block(0) ? '.' : data == make_block(data[0]) ? data[0] : '?';
    }
    return contents;
  }

  static std::string make_contents(const std::string& prefix) {
    return prefix + std::string(kBlockCount - prefix.size(), 'p');
  }
};

TEST_F(FlattenTest, KeepsWritesAndDiscardsOfAnAttachedCloneAndFreesTheParent) {
  nbd::Client& client = connect(attach_volume("clone"));
  ASSERT_TRUE(write_block(client, 0, 'a'));
  ASSERT_TRUE(wait_for_reply(start_request(client, nbd::Command::kTrim, kBlockSize, kBlockSize)));
  ASSERT_EQ(read_contents(client), make_contents("a."));
  start_flattening();
  ASSERT_TRUE(write_block(client, 2, 'b'));
  ASSERT_TRUE(
      wait_for_reply(start_request(client, nbd::Command::kTrim, 3 * kBlockSize, kBlockSize)));
  finish_flattening();

  // The gateway still caches the parent's blocks, and compaction has dropped the zero entries.
  ASSERT_TRUE(write_block(client, 4, 'c'));
  run_for(5s);
  EXPECT_EQ(read_contents(client), make_contents("a.b.c"));
  EXPECT_EQ(get_statistics().map_count(), 1);
  EXPECT_LE(get_statistics().stored_bytes(), (kBlockCount + 4) * kBlockSize);
}

TEST_F(FlattenTest, KeepsOlderSnapshotsAndTheirOpenClones) {
  clone_volume("clone", "descendant");
  nbd::Client& client = connect(attach_volume("clone"));
  ASSERT_TRUE(write_block(client, 0, 'a'));
  nbd::Client& descendant = connect(attach_volume("descendant"));
  ASSERT_EQ(read_block(descendant, kBlockCount - 1), make_block('p'));
  start_flattening();
  finish_flattening();
  EXPECT_EQ(get_statistics().map_count(), 2);
  EXPECT_EQ(read_contents(client), make_contents("a"));
  EXPECT_EQ(read_contents(descendant), make_contents(""));
}

TEST_F(FlattenTest, CoversTheSnapshotsFromBeforeARollback) {
  ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{"clone", "old"}})));
  ASSERT_TRUE(run(management::roll_back_snapshot(cluster->make_context(), {"clone", "old"})));
  start_flattening();
  finish_flattening();
  EXPECT_EQ(get_statistics().map_count(), 2);
  EXPECT_EQ(read_contents(connect(attach_volume("clone"))), make_contents(""));
}

TEST_F(FlattenTest, ADeletionEndsIt) {
  get_process(NodeRole::kWorker).pause();
  start_flattening();
  ASSERT_TRUE(run(management::delete_volumes(cluster->make_context(), {"clone"})));
  EXPECT_EQ(get_statistics().map_count(), 0);
}

TEST_F(FlattenTest, BoundsTheDepthOfAChainOfRollbacks) {
  for (uint32_t index = 0; index < 3 * kMaxChainDepth; ++index) {
    const management::SnapshotName name{"clone", "previous"};
    ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {name})));
    ASSERT_TRUE(run(management::roll_back_snapshot(cluster->make_context(), name)));
    ASSERT_TRUE(run(management::delete_snapshots(cluster->make_context(), {name})));
  }
  run_for(30s);
  EXPECT_LE(get_statistics().map_count(), kMaxChainDepth + 1);
  EXPECT_EQ(read_contents(connect(attach_volume("clone"))), make_contents(""));
}

}  // namespace
}  // namespace caldera
