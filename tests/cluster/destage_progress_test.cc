#include "cluster/fault_fixture.h"
#include "management/metadata_groups.h"

namespace caldera {
namespace {

using DestageProgressTest = FaultFixture;

TEST_F(DestageProgressTest, JournalsOfManyOpenVolumesAreRepaired) {
  start_cluster({.storage_node_count = 12});
  get_process(NodeRole::kStorage, 0).crash();  // Every journal then uses all other nodes.
  for (nbd::Client* client : connect_new_volumes("idle-", 400, kMiB)) {
    ASSERT_TRUE(write_block(*client, 0, 'a'));
  }
  get_process(NodeRole::kStorage, 0).restart();
  get_process(NodeRole::kStorage, 1).crash();

  run_for(1min);

  EXPECT_EQ(get_status().degraded_chunk_count, 0);
}

TEST_F(DestageProgressTest, ShardWithoutQuorumDoesNotStopTheWritesOfAnother) {
  start_cluster({.spare_metadata_node_count = 3, .gateway = {.write_buffer_size = 16 * kMiB}});
  ASSERT_TRUE(run(management::add_shards(cluster->make_context(), 2)));
  ASSERT_TRUE(run(management::wait_until_groups_converged(cluster->make_context())));
  const auto write_volume = [&](nbd::Client& client, uint64_t size_bytes) {
    constexpr uint32_t kLength = 128 * kKiB;
    for (uint64_t offset = 0; offset < size_bytes; offset += kLength) {
      ASSERT_TRUE(is_answered(client, nbd::Command::kWrite, offset, kLength)) << offset;
    }
  };
  nbd::Client& healthy = *connect_new_volumes("healthy-", 1, kGiB, "gateway-0").front();
  const auto groups = run(management::list_metadata_groups(cluster->make_context()));
  for (nbd::Client* client : connect_new_volumes("stalled-", 4, kMiB, "gateway-1")) {
    write_volume(*client, kMiB);
  }
  for (const std::string& name : groups.value().back().nodes) {
    cluster->get_node(name).process.crash();
  }
  run_for(10s);

  write_volume(healthy, 32 * kMiB);
}

TEST_F(DestageProgressTest, DiscardsNeedNoWriteBufferWithTenHosts) {
  start_cluster({.storage_node_count = 11, .gateway = {.write_buffer_size = kMiB}});
  nbd::Client& client = *connect_new_volumes("discarded-", 1, kGiB).front();
  get_process(NodeRole::kStorage).crash();
  run_for(10s);
  start_request(client, nbd::Command::kWrite, kGiB - kBlockSize, kBlockSize);

  for (uint64_t block = 0; block < 4000; block += 2) {
    ASSERT_TRUE(is_answered(client, nbd::Command::kTrim, block * kBlockSize, kBlockSize)) << block;
  }
}

}  // namespace
}  // namespace caldera
