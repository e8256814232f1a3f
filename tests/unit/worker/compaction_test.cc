#include "worker/compaction.h"

#include <gmock/gmock.h>

#include <map>

#include "blockmap/entry_flattener.h"
#include "support/entry_model.h"
#include "support/fake_cluster.h"
#include "support/range_lookup.h"

namespace caldera {
namespace {

constexpr uint64_t kBlockCount = 150;

// Each block's content starts with the version that wrote it and its address.
using Tag = std::array<uint64_t, 2>;
using Image = std::vector<std::optional<Tag>>;  // A zero entry gives an all-zero tag.

// One range of a map, with its expected contents. It applies edits as a shard does.
class CompactionTest : public testing::TestWithParam<uint64_t> {
 protected:
  CompactionTest() { header.set_is_writable(true); }

  // Adds a run and a chunk, and takes a snapshot halfway if `takes_snapshot`.
  void destage_entries(std::vector<MapEntry> entries, bool takes_snapshot = false) {
    const Version base_version = version;
    std::vector<Version> retained;
    std::vector<Buffer> blocks = {Buffer::allocate_zeroed(kBlockSize)};
    for (MapEntry& entry : entries) {
      entry.version = version = version + 1;
      entry.object_offset = entry.kind == EntryKind::kZero ? 0 : blocks.size();
      for (uint64_t block = entry.first_block; block < entry.get_end_block(); ++block) {
        head[block] = entry.kind == EntryKind::kZero ? Tag() : Tag{version.value, block};
        if (entry.kind == EntryKind::kChunk) {
          blocks.push_back(Buffer::allocate_zeroed(kBlockSize));
          copy_bytes(get_record_bytes(*head[block]), blocks.back().get_bytes());
        }
      }
      if (takes_snapshot && version - base_version == entries.size() / 2) {
        snapshots[version] = head;
        retained.push_back(version);
      }
    }
    retained.push_back(version);
    Chunk chunk =
        cluster.run(cluster.io.writer.write_chunk(cluster.session, blocks, kSpace)).value().chunk;
    chunk.version = version;
    range.chunks[chunk.id] = chunk;
    for (MapEntry& entry : entries) {
      entry.object = entry.kind == EntryKind::kZero ? ObjectId() : chunk.id;
    }
    RunWriter writer(cluster.io.writer, cluster.session, kSpace);
    ASSERT_TRUE(cluster.run(writer.add_entries(flatten_entries(entries, retained))));
    const WrittenRun written = cluster.run(writer.finish(base_version, version)).value();
    range.runs.push_back(written.run);
    for (const WrittenChunk& page_chunk : written.page_chunks) {
      range.chunks[page_chunk.chunk.id] = page_chunk.chunk;
    }
  }

  void write_blocks(uint32_t block_count, EntryKind kind = EntryKind::kChunk) {
    destage_entries({{.block_count = block_count, .kind = kind}});
  }

  Status compact_runs(size_t first_index, size_t end_index, uint64_t max_block_count = 1000) {
    proto::CompactionJob job;
    job.set_base_version(range.runs[first_index].base_version.value);
    job.set_last_version(range.runs[end_index - 1].last_version.value);
    job.mutable_relocation()->set_max_block_count(max_block_count);
    job.mutable_relocation()->set_small_chunk_block_count(4);
    job.mutable_relocation()->set_max_chunk_block_count(kMaxChunkBlockCount);
    proto::LoadRangeResponse loaded;
    *loaded.mutable_header() = header;
    for (const auto& [snapshot_version, image] : snapshots) {
      loaded.mutable_header()->add_snapshot_versions(snapshot_version.value);
    }
    for (const caldera::Run& run : range.runs) {
      *loaded.mutable_range()->add_runs() = to_proto(run);
    }
    for (const auto& [id, chunk] : range.chunks) {
      *loaded.mutable_range()->add_chunks() = to_proto(chunk);
    }
    return cluster.run(compact_range(cluster.io, cluster.session, job, loaded, options,
                                     std::bind_front(&CompactionTest::apply_edit, this)));
  }

  Task<Status> apply_edit(proto::CompactRequest edit) {
    EXPECT_LE(edit.live_counts_size(), options.max_edit_chunk_count);
    for (const proto::ObjectId& id : edit.removed_chunks()) {
      EXPECT_EQ(range.chunks.erase(from_proto(id)), 1);
    }
    for (const proto::Chunk& chunk : edit.added_chunks()) {
      range.chunks[from_proto(chunk.id())] = from_proto(chunk).value();
    }
    if (!edit.keeps_runs()) {
      auto position = std::ranges::find(range.runs, from_proto(edit.input_runs(0)));
      position = range.runs.erase(position, position + edit.input_runs_size());
      if (edit.has_output_run()) {
        range.runs.insert(position, from_proto(edit.output_run()));
      }
    }
    co_return Status();
  }

  void expect_image(Version shown_version, Image expected) {
    Image image(kBlockCount);
    const auto entries =
        cluster.run(find_range_entries(pages, range, shown_version, {0, kBlockCount})).value();
    for (const MapEntry& entry : entries) {
      std::vector blocks(entry.block_count, Buffer::allocate_zeroed(sizeof(Tag)));
      if (entry.kind == EntryKind::kChunk) {
        const BlockSpan span{entry.object_offset, entry.block_count};
        blocks = cluster
                     .run(cluster.io.reader.read_chunk(range.shard, range.chunks.at(entry.object),
                                                       {&span, 1}, ReadPriority::kForeground))
                     .value();
      }
      for (uint32_t index = 0; index < entry.block_count; ++index) {
        image[entry.first_block + index] = load_record<Tag>(blocks[index].get_bytes());
      }
    }
    if (!header.has_parent()) {
      std::ranges::replace(image, std::optional(Tag()), std::optional<Tag>());
      std::ranges::replace(expected, std::optional(Tag()), std::optional<Tag>());
    }
    EXPECT_EQ(image, expected) << "version " << shown_version.value;
  }

  void expect_retained_images() {
    for (const auto& [snapshot_version, image] : snapshots) {
      expect_image(snapshot_version, image);
    }
    if (header.is_writable()) {
      expect_image(version, head);
    }
  }

  // Maps each relocation count to the blocks of its data chunks.
  std::map<int, uint32_t> count_stored_blocks() const {
    std::map<int, uint32_t> counts;
    for (const auto& [id, chunk] : range.chunks) {
      if (chunk.version != Version()) {
        counts[chunk.relocation_count] += chunk.block_count;
      }
    }
    return counts;
  }

  static constexpr proto::SpaceClass kSpace = proto::SPACE_CLASS_USER;
  FakeCluster cluster;
  CompactionOptions options{.output_chunk_block_count = 32, .window_entry_count = 1};
  RunPageCache& pages = cluster.client.create<RunPageCache>(cluster.io.reader, kMiB);
  proto::MapHeader header;
  Range range{.shard = FakeCluster::kShard};
  Version version;
  Image head = Image(kBlockCount);
  std::map<Version, Image> snapshots;
};

TEST_P(CompactionTest, NeverChangesARetainedVersion) {
  SeededRandom random(GetParam());
  options.max_cached_entry_count = GetParam() % 2 * 100'000;
  if (GetParam() >= 12) {
    options.max_edit_chunk_count = 1;
  }
  if (GetParam() % 3 == 0) {
    header.mutable_parent()->set_map(1);
  }
  for (int step = 0; step < 16; ++step) {
    destage_entries(draw_entries(random, {}, 2 + random.draw_below(150), kBlockCount),
                    random.draw_below(4) != 0);
    if (random.draw_below(5) == 0 && !snapshots.empty()) {
      snapshots.erase(std::next(snapshots.begin(), random.draw_below(snapshots.size())));
    }
    if (random.draw_below(2) == 0) {
      const size_t end_index = 1 + random.draw_below(range.runs.size());
      ASSERT_TRUE(compact_runs(random.draw_below(end_index), end_index, random.draw_below(400)));
    }
  }
  expect_retained_images();
  header.set_is_writable(GetParam() % 4 != 0);
  ASSERT_TRUE(compact_runs(0, range.runs.size(), 100'000));
  expect_retained_images();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CompactionTest, testing::Range<uint64_t>(0, 16));

TEST_F(CompactionTest, MergesRunsOfSeveralPagesInWindows) {
  SeededRandom random(1);
  options.max_cached_entry_count = 0;
  for (int step = 0; step < 40; ++step) {
    destage_entries(draw_entries(random, {}, 60, kBlockCount), true);
    if (step % 20 == 19) {
      ASSERT_TRUE(compact_runs(step / 20, range.runs.size(), 0));
      ASSERT_GT(parse_run_root(range.runs.back())->leaf_page_count, 1);
    }
  }
  ASSERT_TRUE(compact_runs(0, 2, 100'000));
  expect_retained_images();
}

TEST_F(CompactionTest, LeavesTheRunsAboveTheInputLimitToTheNextJob) {
  for (uint64_t index = 0; index < 1030; ++index) {
    destage_entries({{.first_block = index % kBlockCount,
                      .block_count = 1,
                      .kind = index % 7 == 0 ? EntryKind::kZero : EntryKind::kChunk}});
  }
  for (const size_t expected_run_count : {7, 1}) {
    ASSERT_TRUE(compact_runs(0, range.runs.size()));
    EXPECT_EQ(range.runs.size(), expected_run_count);
    expect_retained_images();
  }
}

TEST_F(CompactionTest, SeparatesSnapshotOnlyBlocksFromSurvivors) {
  write_blocks(100);
  snapshots[version] = head;
  write_blocks(30);
  ASSERT_TRUE(compact_runs(0, 2));
  EXPECT_EQ(count_stored_blocks(), (std::map<int, uint32_t>{{0, 30}, {1, 30}, {2, 70}}));
  snapshots.clear();
  ASSERT_TRUE(compact_runs(0, 1));
  EXPECT_EQ(count_stored_blocks(), (std::map<int, uint32_t>{{1, 30}, {2, 70}}));
  expect_retained_images();
}

TEST_F(CompactionTest, SeparatesTheSurvivorsOfQuicklyDyingChunks) {
  write_blocks(150);
  write_blocks(40);
  write_blocks(30);
  ASSERT_TRUE(compact_runs(0, 3));
  EXPECT_EQ(count_stored_blocks(), (std::map<int, uint32_t>{{1, 10}, {2, 140}}));
  expect_retained_images();
}

TEST_F(CompactionTest, DiscardingEverythingLeavesNothing) {
  write_blocks(100);
  write_blocks(kBlockCount, EntryKind::kZero);
  ASSERT_TRUE(compact_runs(1, 2));
  EXPECT_EQ(range.runs.size(), 2);
  ASSERT_TRUE(compact_runs(0, 2));
  EXPECT_TRUE(range.runs.empty());
  EXPECT_TRUE(range.chunks.empty());
}

TEST_F(CompactionTest, FreesDeadChunksWithoutAnySpace) {
  SeededRandom random(1);
  write_blocks(100);
  write_blocks(100);
  destage_entries(draw_entries(random, {}, 300, kBlockCount), true);
  const uint32_t stored_count = count_stored_blocks().at(0);
  for (FakeStorageNode& node : cluster.nodes) {
    node.capacity_bytes = node.get_space().used_bytes();
  }
  EXPECT_TRUE(has_error(compact_runs(0, 3), ErrorCode::kNoSpace));
  EXPECT_EQ(range.runs.size(), 3);
  EXPECT_EQ(count_stored_blocks().at(0), stored_count - 101);
  expect_retained_images();
}

}  // namespace
}  // namespace caldera
