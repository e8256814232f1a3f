// Expected failures, for the open bugs that the README lists. Each test passes while the
// expectation in EXPECT_NONFATAL_FAILURE fails, and a fix removes that wrapper.
#include <gtest/gtest-spi.h>

#include "management/attachments.h"
#include "management/snapshots.h"
#include "unit/gateway/fault_fixture.h"

namespace caldera {
namespace {

using KnownIssueTest = FaultFixture;

TEST_F(KnownIssueTest, StatusTellsACutLinkFromAStoppedMetadataNode) {
  start_with_data({.metadata_node_count = 7});
  run_for(1min);
  get_links().partition({find_leader(0)}, {find_leader(1)});
  run_for(1min);

  const std::string problems = fmt::format("{}", fmt::join(get_status().problems, " "));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(problems.contains("Start them")), "problems");
}

TEST_F(KnownIssueTest, FiveIntactReplicasHaveAQuorumAfterVacancies) {
  nbd::Client& client = start_with_data({.metadata_node_count = 7});
  for (const size_t index : {4, 5, 6}) {
    get_links().isolate_host(get_process(NodeRole::kMetadata, index).get_name());
  }
  run_for(1min);
  const std::string leader = find_leader(1);
  get_links().heal();
  cluster->get_node(leader).process.crash();
  cluster->get_node(leader == "metadata-2" ? "metadata-3" : "metadata-2").process.crash();

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered(client, nbd::Command::kWrite, 0, kBlockSize)),
                          "is_answered");
}

TEST_F(KnownIssueTest, RepeatedDiscardsOfFreeSpaceTakeNoSpace) {
  constexpr uint64_t kBlockCount = 2000;
  start_cluster();
  nbd::Client& client = *connect_new_volumes("discarded-", 1, 32 * kMiB).front();
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    ASSERT_TRUE(write_block(client, 2 * block, 'a'));
  }
  for (int index = 0; index < 400; ++index) {
    ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(),
                                                 {{"discarded-0", std::to_string(index)}})));
    ASSERT_TRUE(is_answered(client, nbd::Command::kTrim, 0, 32 * kMiB));
  }
  run_for(1min);

  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_status().raw_used_bytes, kBlockCount * kBlockSize * 3 / 2),
                          "raw_used_bytes");
}

class NarrowingKnownIssueTest : public FaultFixture {
 protected:
  // The ranges narrow when the volume stores 512 KiB. All data after the snapshot is discarded.
  void narrow_after_snapshot(uint32_t snapshot_bytes, uint32_t later_bytes) {
    simulation::ClusterConfiguration configuration;
    configuration.metadata.shard.min_range_block_count = 256 * kKiB / kBlockSize;
    configuration.gateway.destage.max_entry_age = 5s;
    start_cluster(configuration);
    nbd::Client& client = connect(volume_uri);
    ASSERT_TRUE(is_answered(client, nbd::Command::kWrite, 0, snapshot_bytes));
    ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{kVolume, "first"}})));
    ASSERT_TRUE(is_answered(client, nbd::Command::kWrite, snapshot_bytes, later_bytes));
    ASSERT_TRUE(cluster->run_until([&] { return get_counter("log.ranges_narrowed") > 0; }, 20min));
    ASSERT_TRUE(is_answered(client, nbd::Command::kTrim, snapshot_bytes, later_bytes));
    ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {kVolume})));
    run_for(2min);
    stored_bytes = get_status().stored_bytes;
  }

  uint64_t stored_bytes = 0;
};

TEST_F(NarrowingKnownIssueTest, DiscardedDataIsFreed) {
  narrow_after_snapshot(512 * kKiB, 256 * kKiB);

  EXPECT_NONFATAL_FAILURE(EXPECT_LT(stored_bytes, 640 * kKiB), "stored_bytes");
}

TEST_F(NarrowingKnownIssueTest, DataOfASnapshotIsNotCopied) {
  narrow_after_snapshot(256 * kKiB, 768 * kKiB);

  EXPECT_NONFATAL_FAILURE(EXPECT_LT(stored_bytes, 384 * kKiB), "stored_bytes");
}

}  // namespace
}  // namespace caldera
