// Data that is moved onto substitute disks survives the return of the original disks.
#include <gtest/gtest-spi.h>

#include "management/flatten.h"
#include "management/snapshots.h"
#include "management/upgrade.h"
#include "management/volume_changes.h"
#include "unit/simulation/retained_sources_fixture.h"

namespace caldera::management::sources_test {
namespace {

// The gateway moves blocks from its buffer while their segments are unreadable.
using BufferedSourcesTest = RetainedSourcesTest;

TEST_P(BufferedSourcesTest, DestagedBlocksAndRunPagesSurvive) {
  write_scattered_blocks("a");
  swap_disks();
  simulator.run_for(20s);
  EXPECT_GE(count_calls("retain_sources"), 2);
  expect_recovery("a");
}

TEST_P(BufferedSourcesTest, SourcesOutlastTheProvisionalPeriod) {
  write_scattered_blocks("a");
  swap_disks();
  simulator.run_for(2 * kProvisionalPeriod);
  expect_recovery("a");
}

TEST_P(BufferedSourcesTest, SourcesOutlastARestartOfTheMetadataNodes) {
  write_scattered_blocks("a");
  swap_disks();
  simulator.run_for(20s);
  restart_nodes(NodeRole::kMetadata);
  simulator.run_for(2 * kProvisionalPeriod);
  expect_recovery("a");
}

TEST_P(BufferedSourcesTest, SourcesOutlastTheFinalizationOfAnUpgrade) {
  write_scattered_blocks("a");
  swap_disks();
  simulator.run_for(20s);
  ASSERT_THAT(run(finalize_upgrade), is_success());
  simulator.run_for(5s);
  expect_recovery("a");
}

TEST_P(BufferedSourcesTest, BufferPressureLosesNoEarlierBlockAndRevivesNoOverwrittenOne) {
  write_scattered_blocks("a");
  auto earlier_blocks = std::exchange(volumes["a"].blocks, {});
  swap_disks();
  write_blocks("a", earlier_blocks.begin()->first, 1);
  write_scattered_blocks("a", 3 * kBufferBlockCount);
  simulator.run_for(20s);
  EXPECT_GT(count_calls("compact"), 0);
  return_disks();

  const uint32_t overwritten = earlier_blocks.begin()->first;
  if (const auto data = call_volume("a", nbd::Command::kRead, overwritten, 1)) {
    EXPECT_TRUE(
        std::ranges::equal(data->get_bytes(), volumes["a"].blocks[overwritten].get_bytes()));
  }
  std::erase_if(earlier_blocks,
                [&](const auto& entry) { return volumes["a"].blocks.contains(entry.first); });
  volumes["a"].blocks = earlier_blocks;
  expect_intact("a");
}

INSTANTIATE_TEST_SUITE_P(Disks, BufferedSourcesTest,
                         testing::Values(Substitution{true, 11, 11}, Substitution{false, 12, 6},
                                         Substitution{true, 11, 5, kFormatVersion1}));

TEST_P(StoredSourcesTest, BlocksThatAWorkerDestagesSurviveARestartOfTheCluster) {
  write_scattered_blocks("a");
  run_on_old_copies();
  const uint64_t destage_count = count_calls("destage");
  ASSERT_THAT(run(detach_volumes, {"a"}), is_success());
  simulator.run_for(30s);
  EXPECT_GT(count_calls("destage"), destage_count);
  restart_nodes(NodeRole::kMetadata);
  restart_nodes(NodeRole::kStorage);
  simulator.run_for(1min);
  attach_volume("a");
  expect_recovery("a");
}

TEST_P(StoredSourcesTest, CompactedBlocksSurvive) {
  write_blocks("a", 0, 1024);
  run_on_old_copies();
  for (const uint32_t discarded_count : {700, 1000}) {
    const uint64_t compaction_count = count_calls("compact");
    ASSERT_THAT(call_volume("a", nbd::Command::kTrim, 0, discarded_count), is_success());
    std::erase_if(volumes["a"].blocks,
                  [&](const auto& entry) { return entry.first < discarded_count; });
    simulator.run_for(30s);
    EXPECT_GT(count_calls("compact"), compaction_count);
  }
  expect_recovery("a");
}

TEST_P(StoredSourcesTest, FlattenedBlocksSurviveWithoutTheirParentInAnotherShard) {
  write_blocks("a", 0, 64);
  write_scattered_blocks("a");
  ASSERT_THAT(run(create_snapshots, {{"a", "base"}}), is_success());
  proto::ChangeVolumesRequest request;
  request.set_shard(run(get_volume_info, "a").value().shard == ShardId(1) ? 2 : 1);
  request.mutable_clone()->set_volume("a");
  request.mutable_clone()->set_snapshot("base");
  ASSERT_THAT(run(change_volumes, std::array<std::string, 1>{"clone"}, request), is_success());
  volumes["clone"] = volumes["a"];
  run_on_old_copies();
  ASSERT_THAT(run(start_flattening, {"clone"}), is_success());
  ASSERT_THAT(run(detach_volumes, {"a"}), is_success());
  ASSERT_THAT(run(delete_volumes, {"a"}), is_success());
  simulator.run_for(30s);
  attach_volume("clone");
  expect_recovery("clone");

  ASSERT_THAT(run(detach_volumes, {"clone"}), is_success());
  ASSERT_THAT(run(delete_volumes, {"clone"}), is_success());
  simulator.run_for(30s);
  EXPECT_EQ(run(get_status).raw_used_bytes, 0);
}

TEST_P(StoredSourcesTest, SourcesAreReleasedWhenTheDisksAreConfirmed) {
  write_blocks("a", 0, 1024);
  run_on_old_copies();
  ASSERT_THAT(call_volume("a", nbd::Command::kTrim, 0, 1000), is_success());
  simulator.run_for(30s);
  EXPECT_GT(run(get_status).raw_used_bytes, 1024 * kBlockSize);
  simulator.run_for(kUnconfirmedPeriod);
  EXPECT_LT(run(get_status).raw_used_bytes, 100 * kBlockSize);
}

TEST_P(StoredSourcesTest, SegmentsThatOldCopiesLackRegainRedundancyAtOnce) {
  for (size_t index = 0; index < nodes.size(); ++index) {
    spare_disks[index] = nodes[index]->monitored_disk->save_image();
  }
  write_scattered_blocks("a");
  swap_disks();
  simulator.run_for(15s);
  EXPECT_THAT(run(get_status).problems, testing::IsEmpty());
}

TEST_P(StoredSourcesTest, WritesOfTwiceTheCapacityDisplaceOnlyTheirOwnSources) {
  write_scattered_blocks("a");
  create_volume("busy");
  run_on_old_copies();
  for (uint32_t count = 0; count < 2 * 8 * 32 * kMiB / kBlockSize; count += 60) {
    ASSERT_NO_FATAL_FAILURE(
        write_blocks("busy", simulator.get_random().draw_below(kBlockCount - 60), 60));
    simulator.run_for(20ms);
  }
  return_disks();
  expect_intact("a");
}

// A known issue: the sources of a compaction keep their space while the disks are unconfirmed.
TEST_P(StoredSourcesTest, DiscardedSpaceIsWritableBeforeDisksAreConfirmed) {
  constexpr uint32_t kExtentBlockCount = 16;
  const Buffer data = simulator.get_random().draw_buffer(size_t{kBlockCount} * kBlockSize);
  uint32_t volume_count = 0;
  const auto fill_new_volumes = [&](uint32_t count) {
    Result<Buffer> result;
    for (; count > 0 && result; --count) {
      const std::string name = fmt::format("filled-{}", volume_count);
      if (!volumes.contains(name)) {
        create_volume(name);
      }
      result = call_volume(name, nbd::Command::kWrite, 0, kBlockCount, data);
      volume_count += result ? 1 : 0;
    }
    return result;
  };
  ASSERT_THAT(fill_new_volumes(10), is_success());
  run_on_old_copies();
  for (uint32_t index = 0; index < volume_count; ++index) {
    for (uint32_t block = 0; block < kBlockCount; block += 4 * kExtentBlockCount) {
      ASSERT_THAT(call_volume(fmt::format("filled-{}", index), nbd::Command::kTrim, block,
                              3 * kExtentBlockCount),
                  is_success());
    }
  }
  simulator.run_for(1min);

  const Result<Buffer> result = fill_new_volumes(5);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(result.has_value()), "result");
  simulator.run_for(kUnconfirmedPeriod);
  EXPECT_THAT(fill_new_volumes(15 - volume_count), is_success());
}

INSTANTIATE_TEST_SUITE_P(Disks, StoredSourcesTest, testing::Values(Substitution{false, 11, 6}));

using RepairedSourcesTest = RetainedSourcesTest;

TEST_P(RepairedSourcesTest, ChunksSurviveRepairsOntoOneSubstituteAfterAnother) {
  for (uint32_t index = 0; index < GetParam().substitute_count; ++index) {
    spare_disks[index] = nodes[index]->swap_disk(std::move(spare_disks[index]));
    simulator.run_for(20s);  // A failed repair is repeated after 10 s.
    ASSERT_THAT(run(get_status).problems, testing::IsEmpty());
  }
  expect_recovery("marker");
}

INSTANTIATE_TEST_SUITE_P(Disks, RepairedSourcesTest,
                         testing::Values(Substitution{true, 11, 6}, Substitution{false, 11, 6}));

}  // namespace
}  // namespace caldera::management::sources_test
