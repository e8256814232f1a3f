#include "blockmap/tail.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "blockmap/tail_prefix.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr ObjectId kSegment{SessionId(1), 1};

class TailTest : public testing::Test, public Clock {
 public:
  Instant get_time() const override { return {}; }
  WallTime get_wall_time() const override { return {}; }

  void append_block(uint64_t block, uint64_t last_snapshot_version = 0) {
    tail.add_segment({.id = kSegment});
    tail.append({.first_block = block,
                 .version = tail.get_last_version() + 1,
                 .object = kSegment,
                 .block_count = 1,
                 .kind = EntryKind::kJournal},
                Buffer::allocate(kBlockSize), Version(last_snapshot_version));
  }

  void append_extent(uint64_t first_block, uint32_t block_count, uint64_t chunk_sequence) {
    const ObjectId chunk{SessionId(2), chunk_sequence};
    tail.add_chunk({.id = chunk});
    tail.append({.first_block = first_block,
                 .version = tail.get_last_version() + 1,
                 .object = chunk,
                 .object_offset = static_cast<uint32_t>(first_block),
                 .block_count = block_count,
                 .kind = EntryKind::kChunk},
                {}, Version());
  }

  std::map<uint64_t, Version> find_versions(uint64_t first_block, uint64_t end_block) {
    LocationList locations;
    tail.find_locations(first_block, end_block, locations);
    std::map<uint64_t, Version> versions;
    for (const Location& location : locations) {
      const MapEntry& entry = location.entry;
      EXPECT_TRUE(entry.kind != EntryKind::kChunk || entry.object_offset == entry.first_block);
      for (uint64_t block = entry.first_block; block < entry.get_end_block(); ++block) {
        EXPECT_TRUE(versions.emplace(block, entry.version).second);
      }
    }
    return versions;
  }

  Version find_prefix_end(uint64_t range_block_count, size_t entry_count, uint32_t block_count) {
    std::optional<TailPrefix> prefix;
    TaskScope scope;
    scope.spawn(
        store_result(copy_tail_prefix(tail, range_block_count, entry_count, block_count), prefix));
    while (!prefix) {
      scheduler.run_ready();
    }
    return prefix->last_version;
  }

  Scheduler scheduler{*this};
  Scheduler::Activation activation{scheduler};
  TailUsage total_usage;
  BlockCache cache{1000};
  Tail tail{ShardId(1), total_usage, cache, 1};
};

TEST_F(TailTest, ReadThatOverlapsAWriteIsNotCached) {
  const Buffer stale_data = Buffer::allocate(kBlockSize);
  append_extent(5, 2, 1);
  tail.cache_block(5, stale_data, Version(0));
  tail.cache_block(7, stale_data, Version(0));
  tail.remove_prefix(Version(1));
  tail.cache_block(6, stale_data, Version(0));
  EXPECT_TRUE(tail.find_block(5).empty());
  EXPECT_TRUE(tail.find_block(6).empty());
  EXPECT_FALSE(tail.find_block(7).empty());
}

TEST_F(TailTest, DestageCachesOnlyCurrentBlocks) {
  append_block(1);
  append_block(2);
  tail.append({.first_block = 2, .version = Version(3), .block_count = 1}, {}, Version(2));
  tail.remove_prefix(Version(2));
  EXPECT_FALSE(tail.find_block(1).empty());
  EXPECT_TRUE(tail.find_block(2).empty());
}

TEST_F(TailTest, ExtentEvictsExactlyItsBlocks) {
  Tail other_tail(ShardId(1), total_usage, cache, 2);
  for (uint64_t block = 0; block < 400; ++block) {
    tail.cache_block(block, Buffer::allocate(1), Version(0));
    other_tail.cache_block(block, Buffer::allocate(1), Version(0));
  }
  append_extent(1, 2, 1);
  append_extent(10, 300, 2);
  for (uint64_t block = 0; block < 400; ++block) {
    EXPECT_EQ(tail.find_block(block).empty(), !find_versions(block, block + 1).empty());
    EXPECT_FALSE(other_tail.find_block(block).empty());
  }
}

TEST_F(TailTest, LookupsMatchANaiveMap) {
  std::mt19937 random(1);
  std::map<uint64_t, Version> expected;
  for (uint64_t step = 0; step < 5000; ++step) {
    const uint64_t first_block = random() % 64;
    const uint32_t block_count = random() % 4 == 0 ? 1 + random() % 16 : 1;
    block_count == 1 ? append_block(first_block) : append_extent(first_block, block_count, step);
    for (uint64_t block = first_block; block < first_block + block_count; ++block) {
      expected[block] = tail.get_last_version();
    }
    if (random() % 20 == 0) {
      const Version version = tail.get_base_version() + random() % (tail.get_items().size() + 1);
      tail.remove_prefix(version);
      std::erase_if(expected, [&](const auto& element) { return element.second <= version; });
    }
    const uint64_t begin = random() % 64;
    const uint64_t end = begin + 1 + random() % 32;
    ASSERT_EQ(find_versions(begin, end),
              (std::map(expected.lower_bound(begin), expected.lower_bound(end))));
  }
  tail.remove_prefix(tail.get_last_version());
  EXPECT_EQ(total_usage.entry_count, 0);
  EXPECT_EQ(total_usage.buffered_block_count, 0);
  EXPECT_EQ(total_usage.extent_block_count, 0);
}

TEST_F(TailTest, OverwrittenBlockLeavesTheBufferUnlessASnapshotShowsIt) {
  append_block(7);
  append_block(7, 1);
  append_block(7, 1);
  EXPECT_FALSE(tail.get_items()[0].is_dead);
  EXPECT_TRUE(tail.get_items()[1].is_dead);
  EXPECT_EQ(total_usage.buffered_block_count, 2);
}

TEST_F(TailTest, DestagePrefixCountsLiveBlocksAndKeepsAChunkWhole) {
  append_block(1);
  append_block(1);
  append_extent(10, 2, 5);
  append_extent(20, 2, 5);
  append_block(2);
  EXPECT_EQ(find_prefix_end(64, 100, 1), Version(2));
  EXPECT_EQ(find_prefix_end(64, 3, 100), Version(4));
}

TEST_F(TailTest, DestagePrefixCoversABoundedNumberOfRanges) {
  for (uint64_t block = 0; block < 2000; ++block) {
    append_block(block);
  }
  EXPECT_EQ(find_prefix_end(1, 2000, 2000), Version(1024));
  EXPECT_EQ(find_prefix_end(2, 2000, 2000), Version(2000));
}

}  // namespace
}  // namespace caldera
