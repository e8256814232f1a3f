#include <gmock/gmock.h>

#include "blockmap/entry_flattener.h"
#include "blockmap/run_scanner.h"
#include "blockmap/run_writer.h"
#include "support/entry_model.h"
#include "support/fake_cluster.h"
#include "support/range_lookup.h"

namespace caldera {
namespace {

using Entries = std::vector<MapEntry>;

class RunTest : public testing::Test {
 protected:
  void add_run(const Entries& entries, Version base_version, Version last_version) {
    RunWriter writer(cluster.io.writer, cluster.session, proto::SPACE_CLASS_USER, 20);
    ASSERT_TRUE(cluster.run(writer.add_entries(entries)));
    const WrittenRun written = cluster.run(writer.finish(base_version, last_version)).value();
    EXPECT_LE(written.run.root.size(), kMaxRunRootSize);
    range.runs.push_back(written.run);
    for (const WrittenChunk& page_chunk : written.page_chunks) {
      range.chunks[page_chunk.chunk.id] = page_chunk.chunk;
    }
  }

  // Adds a run that maps every other block, and returns its entries.
  Entries add_sparse_run(uint32_t entry_count) {
    Entries entries;
    for (uint32_t index = 0; index < entry_count; ++index) {
      entries.push_back({.first_block = 2 * index,
                         .version = Version(1),
                         .object = {SessionId(7), random.draw_below(50'000)},
                         .object_offset = static_cast<uint32_t>(random.draw_below(8192)),
                         .block_count = 1,
                         .kind = EntryKind::kChunk});
    }
    add_run(entries, Version(0), Version(1));
    return entries;
  }

  Result<Entries> find_entries(Version version, uint64_t first_block, uint64_t end_block) {
    return cluster.run(find_range_entries(pages, range, version, {first_block, end_block}));
  }

  Result<Entries> scan_run(const caldera::Run& run) {
    Entries entries;
    for (RunScanner scanner(cluster.io.reader, range, run, {0, UINT32_MAX});
         !scanner.is_finished();) {
      RETURN_IF_ERROR(cluster.run(scanner.read_page(entries)));
    }
    return entries;
  }

  FakeCluster cluster;
  SeededRandom random{1};
  Range range{.shard = FakeCluster::kShard};
  RunPageCache& pages = cluster.client.create<RunPageCache>(cluster.io.reader, kMiB);
};

TEST_F(RunTest, LookupsMatchTheModel) {
  constexpr uint64_t kBlockCount = 4000;
  Entries history;
  std::vector<Version> retained;
  for (const size_t entry_count : {3000, 4, 1500, 200}) {
    const Version base_version(history.size());
    const Entries entries = draw_entries(random, base_version, entry_count, kBlockCount);
    const std::array versions = {base_version + entry_count / 2, base_version + entry_count};
    const Entries flat = flatten_entries(entries, versions);
    add_run(flat, base_version, versions.back());
    EXPECT_EQ(scan_run(range.runs.back()).value(), flat);
    history.insert(history.end(), entries.begin(), entries.end());
    retained.insert(retained.end(), versions.begin(), versions.end());
  }
  EXPECT_TRUE(range.runs[1].page_chunks.empty());
  for (const Version version : retained) {
    const auto expected = resolve_blocks(history, version, kBlockCount);
    Entries found;
    for (uint64_t block = 0; block < kBlockCount;) {
      const uint64_t end_block =
          block + 1 + random.draw_below(random.draw_below(20) == 0 ? 300 : 3);
      const Entries entries = find_entries(version, block, end_block).value();
      for (const MapEntry& entry : entries) {
        ASSERT_GE(entry.first_block, std::exchange(block, entry.get_end_block()));
        ASSERT_LE(block, end_block);
        found.push_back(entry);
      }
      block = end_block;
    }
    ASSERT_EQ(resolve_blocks(found, version, kBlockCount), expected);
  }
}

TEST_F(RunTest, LargeRunHasIndexPagesAndWorksWithAOnePageCache) {
  const Entries entries = add_sparse_run(100'000);
  const RunRoot root = parse_run_root(range.runs[0]).value();
  EXPECT_EQ(root.page.get_level(), 2);
  EXPECT_LT(root.leaf_page_count * kBlockSize, 6 * entries.size());
  EXPECT_EQ(scan_run(range.runs[0]).value(), entries);
  auto& small_pages = cluster.client.create<RunPageCache>(cluster.io.reader, 0);
  EXPECT_EQ(
      cluster.run(find_range_entries(small_pages, range, Version(1), {190'000, 200'000})).value(),
      Entries(entries.end() - 5000, entries.end()));
}

TEST_F(RunTest, VersionsOfOneBlockSpanSeveralPages) {
  constexpr uint64_t kVersionCount = 1500;
  Entries entries;
  for (uint64_t block = 0; block < 3; ++block) {
    for (uint64_t version = kVersionCount; version > 0; --version) {
      entries.push_back({.first_block = block,
                         .version = Version(version),
                         .object = {SessionId(1), random()},
                         .block_count = 1,
                         .kind = EntryKind::kChunk});
    }
  }
  add_run(entries, Version(0), Version(kVersionCount));
  for (size_t index = 0; index < entries.size(); index += 7) {
    const MapEntry& entry = entries[index];
    ASSERT_EQ(find_entries(entry.version, entry.first_block, entry.get_end_block()).value(),
              Entries{entry});
  }
}

// Such a block would stop compaction, although no check lists it.
TEST_F(RunTest, ScanOfALostLeafYieldsNoUnknownBlockThatALookupFinds) {
  add_sparse_run(5000);
  range.runs[0].last_version = Version(2);
  const Chunk& chunk = range.chunks.begin()->second;
  for (const uint32_t index : {1, 8, 9, 10}) {
    cluster.get_node(chunk.placement[index])
        .fragments.erase(chunk.get_fragment_id(range.shard, index));
  }
  Entries unknown = scan_run(range.runs[0]).value();
  std::erase_if(unknown, [](const MapEntry& entry) { return entry.kind != EntryKind::kUnknown; });
  ASSERT_FALSE(unknown.empty());
  for (const MapEntry& entry : unknown) {
    const uint64_t block = entry.get_end_block() - 1;
    EXPECT_TRUE(has_error(find_entries(Version(2), block, block + 1), ErrorCode::kDataLost))
        << block;
  }
}

TEST_F(RunTest, ConcurrentMissesShareAReadThatSurvivesCancellation) {
  const Entries entries = add_sparse_run(2000);
  std::optional<Result<Entries>> cancelled;
  cluster.client.execute([&] {
    TaskScope scope;
    scope.spawn(store_result(find_range_entries(pages, range, Version(1), {0, 1}), cancelled));
  });
  EXPECT_EQ(find_entries(Version(1), 0, 4000).value(), entries);
  EXPECT_FALSE(cancelled);
  EXPECT_EQ(cluster.get_read_count(), range.chunks.begin()->second.block_count);
}

TEST_F(RunTest, FiltersAvoidReadsOfRunsThatLackTheBlock) {
  constexpr uint64_t kRunCount = 8;
  constexpr uint64_t kBlockCount = 160'000;
  constexpr uint64_t kLookupCount = 500;
  std::array<Entries, kRunCount> runs;
  Entries all_entries;
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    const uint64_t index = random.draw_below(kRunCount);
    all_entries.push_back({.first_block = block,
                           .version = Version(index + 1),
                           .object = {SessionId(7), random.draw_below(UINT32_MAX)},
                           .block_count = 1,
                           .kind = EntryKind::kChunk});
    runs[index].push_back(all_entries.back());
  }
  for (uint64_t index = 0; index < kRunCount; ++index) {
    add_run(runs[index], Version(index), Version(index + 1));
  }
  cluster.client.execute([&] { pages.set_size(160 * kKiB); });  // A sixth of the leaves.
  uint64_t read_count = 0;
  for (int pass = 0; pass < 2; ++pass) {
    read_count = cluster.get_read_count();
    for (uint64_t lookup = 0; lookup < kLookupCount; ++lookup) {
      const uint64_t block = random.draw_below(kBlockCount);
      ASSERT_EQ(find_entries(Version(kRunCount), block, block + 1).value(),
                Entries{all_entries[block]});
    }
  }
  EXPECT_LE(cluster.get_read_count() - read_count, kLookupCount);
}

TEST_F(RunTest, FilterNeverSkipsAMappedBlock) {
  for (const uint64_t max_gap : {1ULL, 3ULL, 100ULL, 1ULL << 50}) {
    for (const uint32_t max_length : {1, 5, 1 << 20}) {
      auto builder = RunPageBuilder::make_for_page(0);
      Entries entries;
      for (MapEntry entry;;) {
        entry.first_block = entry.get_end_block() + random.draw_below(max_gap);
        entry.block_count = 1 + random.draw_below(max_length);
        if (!builder.try_add(entry)) {
          break;
        }
        entries.push_back(entry);
      }
      const Buffer page = builder.finish_page();
      const LeafFilter filter =
          LeafFilter::build_from_leaf(RunPage::parse(page.get_bytes()).value()).value();
      for (uint64_t previous_end = 0; const MapEntry& entry : entries) {
        const uint64_t next_block = filter.find_next_block(previous_end).value();
        ASSERT_TRUE(max_length == 1 ? next_block == entry.first_block
                                    : next_block <= entry.first_block);
        previous_end = entry.get_end_block();
        ASSERT_LT(filter.find_next_block(previous_end - 1).value(), previous_end);
      }
      EXPECT_FALSE(filter.find_next_block(entries.back().get_end_block() + max_length - 1));
    }
  }
}

TEST_F(RunTest, RootHasGoldenBytes) {
  add_run({{.first_block = 10, .version = Version(5), .block_count = 4},
           {20, Version(6), {SessionId(2), 3}, 1, 1, 0, EntryKind::kChunk}},
          Version(0), Version(6));
  const auto make_column = [](char base, char codes) {
    return base + std::string(7, '\0') + codes;
  };
  EXPECT_EQ(range.runs[0].root, std::string("\0\0\0\0\1\0\2\0\4\2\1\1\2\2\1", 15) +
                                    make_column(10, '\xa0') + make_column(1, 3) +
                                    make_column(5, 2) + make_column(0, 2) + make_column(0, 8) +
                                    make_column(0, 12) + make_column(0, 2) + std::string(8, '\0'));
}

TEST_F(RunTest, InconsistentRunsAreRejected) {
  add_sparse_run(2000);
  const caldera::Run intact = range.runs[0];
  caldera::Run& run = range.runs[0];
  for (size_t size = 0; size < intact.root.size(); ++size) {
    run.root = intact.root.substr(0, size);
    EXPECT_TRUE(has_error(find_entries(Version(1), 0, 1), ErrorCode::kCorrupt));
  }
  run = intact;
  run.root[sizeof(uint32_t)] = 2;
  EXPECT_TRUE(has_error(find_entries(Version(1), 0, 1), ErrorCode::kUnsupported));
  run = intact;
  ++run.entry_count;
  EXPECT_TRUE(has_error(scan_run(run), ErrorCode::kCorrupt));
  run = intact;
  run.base_version = Version(1);
  EXPECT_TRUE(has_error(scan_run(run), ErrorCode::kCorrupt));
  run = intact;
  range.chunks.clear();
  EXPECT_TRUE(has_error(find_entries(Version(1), 0, 1), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace caldera
