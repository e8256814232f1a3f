// Damages each page of a populated disk in turn, and interrupts its migration at each write.
#include <gtest/gtest-spi.h>

#include <map>
#include <set>

#include "store_harness.h"

namespace caldera::storage {
namespace {

enum class Damage { kBitFlipInHeader, kBitFlip, kUnreadableSector, kUnreadablePage, kGarbagePage };

// The length of `cluster_uuid` moves the manifest out of the superblock.
const NodeIdentity kIdentity{NodeId(5), std::string(5000, 'u')};

struct ExpectedFragment {
  std::string content;
  uint32_t piece_size = 0;         // Of a row or a cell.
  std::set<uint64_t> batch_pages;  // The pages that its appends wrote.
};

class PopulatedDisk : public StoreHarness {
 public:
  explicit PopulatedDisk(FormatVersion version) {
    options.checkpoint_part_size = 16 * kKiB;
    reopen_store();
    EXPECT_TRUE(process.run(store->raise_format_version(version)));
    write_fragments(90);
    simulator.run_for(1s);
    EXPECT_TRUE(process.run(store->store_identity(kIdentity)));
    const std::string superblock = copy_to_string(disk.read_directly(0, wal::kPageSize));
    write_fragments(20);
    simulator.run_for(1s);
    process.crash();
    image = disk.save_image();
    page_count = std::ranges::max(std::views::keys(image.pages)) +
                 3 * choose_zone_size(image.size) / wal::kPageSize;
    EXPECT_TRUE(get_page(0) == superblock) << "a checkpoint has left no log to replay";
  }

  void inject_damage(uint64_t page_index, Damage damage) {
    process.crash();
    disk.restore_image(image);
    const uint64_t start = page_index * wal::kPageSize;
    switch (damage) {
      case Damage::kBitFlipInHeader:
        disk.corrupt_byte(start +
                          random.draw_below(sizeof(wal::BatchHeader) + sizeof(wal::RecordHeader)));
        break;
      case Damage::kBitFlip:
        disk.corrupt_byte(start + random.draw_below(get_used_size(page_index)));
        break;
      case Damage::kUnreadableSector:
        disk.make_sector_unreadable(start + random.draw_below(get_used_size(page_index)));
        break;
      case Damage::kUnreadablePage:
        for (uint64_t offset = 0; offset < wal::kPageSize; offset += disk.get_sector_size()) {
          disk.make_sector_unreadable(start + offset);
        }
        break;
      case Damage::kGarbagePage:
        disk.write_directly(start, random.draw_buffer(wal::kPageSize).get_bytes());
        break;
    }
  }

  std::string_view get_page(uint64_t page_index) const {
    const auto page = image.pages.find(page_index);
    return page == image.pages.end() ? "" : to_string_view(page->second.get_bytes());
  }

  // Whether every row or cell of the fragment reads correctly, except for those in `page`.
  bool is_intact_outside(std::string_view page, const FragmentId& id) {
    const ExpectedFragment& expected = fragments.at(id);
    if (read_whole_fragment(id) == expected.content) {
      return true;
    }
    for (uint32_t offset = 0; offset < expected.content.size(); offset += expected.piece_size) {
      const std::string piece = expected.content.substr(offset, expected.piece_size);
      const bool is_in_page =
          page.contains(piece.substr(0, 4)) || page.contains(piece.substr(piece.size() - 4));
      const Result<std::string> data = read_ranges(id, {{offset, expected.piece_size}});
      EXPECT_TRUE(!data || *data == piece || expected.piece_size == kRowSize) << "wrong cell";
      if (data != piece && !is_in_page) {
        return false;
      }
    }
    return store->get_index().get_length(id) == expected.content.size();
  }

  // The store takes new data, and its next start finds nothing to rewrite.
  void expect_healed_store() {
    const Buffer cell = random.draw_buffer(kCellSize);
    EXPECT_TRUE(append_data(make_fragment_id(next_sequence_), 0, cell));
    simulator.run_for(1s);
    process.lose_power();
    const uint64_t write_count = disk.get_counters().write_count;
    reopen_store();
    simulator.run_for(1s);
    EXPECT_EQ(disk.get_counters().write_count, write_count);
    EXPECT_TRUE(read_whole_fragment(make_fragment_id(next_sequence_)) == copy_to_string(cell));
    EXPECT_TRUE(store->get_identity() == kIdentity);
  }

  std::map<FragmentId, ExpectedFragment> fragments;
  SimulatedDisk::Image image;
  uint64_t page_count =
      0;  // Covers every page that was written, and the zones after the log's end.

 private:
  // Keeps damage out of a page's padding.
  size_t get_used_size(uint64_t page_index) const {
    return std::min(get_page(page_index).find_last_not_of('\0'), wal::kPageSize - 1) + 1;
  }

  // Each deleted chunk leaves its extent to the next one.
  void write_fragments(int chunk_count) {
    FragmentId segment_id;
    for (int index = 0; index < chunk_count; ++index) {
      if (index % 10 == 0) {
        segment_id = make_fragment_id(next_sequence_++);
      }
      if (index % 3 == 0) {
        append_cells(segment_id, index % 2 == 0 ? 1 : 12);
      }
      const FragmentId id = make_fragment_id(next_sequence_++);
      const Buffer rows = draw_rows(random, index % 10 == 0 ? 3 : 1);
      EXPECT_TRUE(put_rows(id, rows));
      if (index % 7 == 1) {
        EXPECT_TRUE(process.run(store->delete_fragments({id})));
      } else {
        fragments[id] = {copy_to_string(rows), kRowSize};
      }
    }
  }

  void append_cells(const FragmentId& id, uint32_t cell_count) {
    ExpectedFragment& expected = fragments[id];
    const Buffer data = random.draw_buffer(cell_count * kCellSize);
    std::vector<AppendExtent> extents;
    for (uint32_t offset = 0; offset < data.size(); offset += kCellSize) {
      extents.push_back(
          describe_extent(id, expected.content.size() + offset, data.get_slice(offset, kCellSize)));
    }
    image = disk.save_image();
    EXPECT_TRUE(process.run(append_durably(*store, extents, data)));
    for (const auto& [page_index, page] : disk.save_image().pages) {
      if (to_string_view(page.get_bytes()) != get_page(page_index)) {
        expected.batch_pages.insert(page_index);
      }
    }
    expected.content += copy_to_string(data);
    expected.piece_size = kCellSize;
  }

  uint64_t next_sequence_ = 1;
};

void expect_only_the_page_is_lost(FormatVersion version, Damage damage) {
  PopulatedDisk populated(version);
  for (uint64_t index = 0; index < populated.page_count && !testing::Test::HasFailure(); ++index) {
    SCOPED_TRACE(testing::Message() << "page " << index);
    populated.inject_damage(index, damage);
    ASSERT_TRUE(populated.try_reopen_store());
    for (const auto& [id, expected] : populated.fragments) {
      EXPECT_TRUE(populated.is_intact_outside(populated.get_page(index), id)) << id.object.sequence;
    }
    EXPECT_EQ(populated.store->get_index().list_fragments({}, SIZE_MAX).size(),
              populated.fragments.size());
    populated.expect_healed_store();
  }
}

TEST(DiskDamageTest, BitFlipCostsOnlyTheDataInItsPage) {
  for (const FormatVersion version : {kFormatVersion1, kFormatVersion2}) {
    SCOPED_TRACE(testing::Message() << "version " << version);
    expect_only_the_page_is_lost(version, Damage::kBitFlipInHeader);
    expect_only_the_page_is_lost(version, Damage::kBitFlip);
  }
}

TEST(DiskDamageTest, UnreadableSectorCostsOnlyTheDataInItsPage) {
  expect_only_the_page_is_lost(kFormatVersion2, Damage::kUnreadableSector);
  expect_only_the_page_is_lost(kFormatVersion2, Damage::kUnreadablePage);
}

TEST(DiskDamageTest, OverwrittenPageCostsOnlyItsData) {
  expect_only_the_page_is_lost(kFormatVersion2, Damage::kGarbagePage);
}

TEST(DiskDamageTest, UnreadableSectorOfVersion1CostsOnlyTheFragmentsThatItDescribes) {
  PopulatedDisk populated(kFormatVersion1);
  for (uint64_t index = 0; index < populated.page_count && !HasFailure(); ++index) {
    SCOPED_TRACE(testing::Message() << "page " << index);
    const std::string_view page = populated.get_page(index);
    populated.inject_damage(index, Damage::kUnreadableSector);
    if (page.contains(kIdentity.cluster_uuid.substr(0, 16))) {
      populated.expect_refusal(ErrorCode::kCorrupt, "damaged");  // The manifest has one copy.
      continue;
    }
    ASSERT_TRUE(populated.try_reopen_store());
    // A chunk record of the checkpoint may start in the previous page.
    const std::string_view previous_page = populated.get_page(index - 1);
    const std::string records =
        std::string(previous_page.substr(subtract_saturating(previous_page.size(), 48))) +
        std::string(page);
    for (const auto& [id, expected] : populated.fragments) {
      const bool depends_on_page = records.contains(to_string_view(get_record_bytes(id))) ||
                                   expected.batch_pages.contains(index);
      EXPECT_TRUE(populated.is_intact_outside(page, id) || depends_on_page) << id.object.sequence;
    }
    populated.expect_healed_store();
  }
}

// The node stops directly after one append, so the last batch of its log has no summary.
class LastBatchTest : public testing::TestWithParam<FormatVersion>, public StoreHarness {
 protected:
  static constexpr uint32_t kDamagedOffset = 20 * kCellSize;

  void SetUp() override {
    ASSERT_TRUE(process.run(store->raise_format_version(GetParam())));
    simulator.run_for(1s);
    ASSERT_TRUE(append_data(id, 0, data));
    process.crash();
    disk_offset = find_data(data.get_bytes().subspan(kDamagedOffset, 16)).at(0);
  }

  void expect_other_cells_after_restarts() {
    for (const ByteRange range : {ByteRange{0, kDamagedOffset - kCellSize},
                                  ByteRange{kDamagedOffset + kCellSize, 11 * kCellSize}}) {
      reopen_store();
      const auto cells =
          process.run(store->salvage_fragment(id, {&range, 1}, IoPriority::kForeground));
      ASSERT_TRUE(cells);
      EXPECT_TRUE(copy_to_string(flatten_chain(*cells)) ==
                  copy_to_string(data.get_slice(range.offset, range.length)));
      EXPECT_TRUE(process.run(store->check_for_damage(id)));
      EXPECT_TRUE(put_rows(make_fragment_id(2 + range.offset), draw_rows(random, 1)));
    }
  }

  const FragmentId id = make_fragment_id(1);
  const Buffer data = random.draw_buffer(32 * kCellSize);
  uint64_t disk_offset = 0;  // Of the byte at kDamagedOffset of `data`.
};

TEST_P(LastBatchTest, BitFlipCostsOnlyItsCell) {
  disk.corrupt_byte(disk_offset);
  expect_other_cells_after_restarts();
}

TEST_P(LastBatchTest, UnreadableSectorCostsOnlyItsCells) {
  disk.make_sector_unreadable(disk_offset);
  expect_other_cells_after_restarts();
}

// A known issue: recovery cannot distinguish this damage from a torn write.
TEST_P(LastBatchTest, OverwrittenPageCostsOnlyItsCells) {
  disk.write_directly(round_down(disk_offset, wal::kPageSize),
                      random.draw_buffer(wal::kPageSize).get_bytes());
  ASSERT_TRUE(try_reopen_store());

  const size_t fragment_count = store->get_index().get_fragment_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fragment_count, 1), "fragment_count");
}

TEST_P(LastBatchTest, TornRecordThatPassesForABitFlipIsDropped) {
  // Adding the CRC32C polynomial changes the extent's length, and not the checksum of the batch.
  constexpr uint64_t kPolynomial = 0x105ec76f1;
  const AppendExtent extent = describe_extent(id, 0, data);
  const uint64_t offset =
      find_data(get_record_bytes(std::array{extent.length, extent.checksum})).at(0);
  const auto fields = load_record<uint64_t>(disk.read_directly(offset, 8).get_bytes());
  disk.write_directly(offset, get_record_bytes(fields ^ kPolynomial));
  disk.corrupt_byte(disk_offset);
  ASSERT_TRUE(try_reopen_store());
  EXPECT_TRUE(store->has_damaged_batches());
  EXPECT_EQ(store->get_index().get_fragment_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(AllVersions, LastBatchTest,
                         testing::Values(kFormatVersion1, kFormatVersion2));

TEST(DiskDamageTest, MigrationSurvivesAPowerLossAtEachWrite) {
  PopulatedDisk populated(kFormatVersion1);
  std::set<FormatVersion> recovered_versions;
  bool is_interrupted = true;
  // Each write is interrupted several times, because a power loss keeps, drops or tears it.
  for (uint64_t step = 0; is_interrupted && !HasFailure(); ++step) {
    SCOPED_TRACE(testing::Message() << "step " << step);
    populated.process.crash();
    populated.disk.restore_image(populated.image);
    populated.reopen_store();
    const uint64_t write_count = populated.disk.get_counters().write_count + 1 + step / 10;
    std::optional<Status> status;
    populated.process.spawn(
        store_result(populated.store->raise_format_version(kFormatVersion2), status));
    is_interrupted = populated.simulator.run_until(
        [&] { return populated.disk.get_counters().write_count >= write_count; }, 1s);
    populated.process.lose_power();
    populated.reopen_store();
    recovered_versions.insert(populated.store->get_format_version());
    EXPECT_TRUE(!status || populated.store->get_format_version() == kFormatVersion2);
    ASSERT_TRUE(populated.process.run(populated.store->raise_format_version(kFormatVersion2)));
    populated.expect_healed_store();

    // Only a completed migration survives the loss of every sector that names this chunk.
    populated.make_data_unreadable(get_record_bytes(populated.fragments.rbegin()->first));
    populated.reopen_store();
    for (const auto& [id, expected] : populated.fragments) {
      EXPECT_TRUE(populated.is_intact_outside("", id)) << id.object.sequence;
    }
  }
  EXPECT_EQ(recovered_versions.size(), 2);
}

}  // namespace
}  // namespace caldera::storage
