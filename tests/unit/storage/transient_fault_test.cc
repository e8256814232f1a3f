// Faults of a device that end with its contents intact.
#include <map>

#include "storage/history_witness.h"
#include "store_harness.h"
#include "wal/manifest.h"

namespace caldera::storage {
namespace {

constexpr uint64_t kSmallSize = 8 * kMiB;
constexpr uint64_t kLargeSize = 16 * kMiB;

class TransientFaultTest : public testing::TestWithParam<FormatVersion>, public StoreHarness {
 protected:
  TransientFaultTest() : StoreHarness(1, {.size = kSmallSize}) {
    EXPECT_TRUE(process.run(store->raise_format_version(GetParam())));
    simulator.run_for(1s);
  }

  void resize_device(uint64_t size) {
    process.crash();
    SimulatedDisk::Image image = disk.save_image();
    image.size = size;
    disk.restore_image(std::move(image));
  }

  // Raises `position` to the first history position whose record is refused.
  void fill_log_during_stalled_read(uint64_t& position) {
    // Small segments make the checkpoint larger than a zone.
    for (uint64_t sequence = 10'000; sequence < 11'000; ++sequence) {
      ASSERT_TRUE(append_data(make_fragment_id(sequence), 0, random.draw_buffer(kCellSize)));
    }
    disk.set_read_delay(20s);
    // The cleaner starts to copy their sparse zones once space is short.
    uint64_t sequence = 1;
    while (put_rows(make_fragment_id(sequence), draw_rows(random, 16))) {
      ++sequence;
    }
    simulator.run_for(1s);
    while (process.run(store->store_history_position(ShardId(1), position, /*is_urgent=*/true))) {
      ASSERT_LT(++position, 5000) << "the cleaner does not wait for a read";
    }
  }

  void make_all_sectors_readable() {
    process.crash();
    SimulatedDisk::Image image = disk.save_image();
    image.unreadable_sectors.clear();
    disk.restore_image(std::move(image));
  }

  // Makes the manifest one of a release before 0.4.0.
  void remove_recorded_size() {
    process.restart();
    wal::Superblock superblock =
        process.run(wal::load_superblock(disk, wal::Owner::kStorageNode)).value().value();
    wal::proto::Manifest manifest;
    ASSERT_TRUE(superblock.root_depth == 0 && manifest.ParseFromString(superblock.root));
    manifest.clear_disk_size();
    superblock.root = manifest.SerializeAsString();
    ASSERT_TRUE(process.run(wal::store_superblock(disk, superblock)));
  }

  void put_chunks(uint64_t total_size) {
    constexpr uint32_t kRowCount = 64;
    while (contents.size() * kRowCount * kRowSize < total_size) {
      const FragmentId id = make_fragment_id(contents.size() + 1);
      const Buffer rows = draw_rows(random, kRowCount);
      ASSERT_TRUE(put_rows(id, rows));
      contents[id] = copy_to_string(rows);
    }
  }

  void expect_all_fragments_after_restart() {
    reopen_store();
    for (const auto& [id, expected] : contents) {
      ASSERT_TRUE(read_whole_fragment(id) == expected) << "sequence=" << id.object.sequence;
    }
  }

  std::map<FragmentId, std::string> contents;
};

TEST_P(TransientFaultTest, GrownDeviceIsRefusedAtItsFormerSize) {
  resize_device(kLargeSize);
  reopen_store();
  put_chunks(kMiB);
  resize_device(kSmallSize);
  expect_refusal(ErrorCode::kInvalidArgument, "shorter than it was");
  resize_device(kLargeSize);
  expect_all_fragments_after_restart();
}

TEST_P(TransientFaultTest, DeviceWithoutARecordedSizeIsRefusedIfItLacksAnExtent) {
  resize_device(kLargeSize);
  reopen_store();
  put_chunks(kSmallSize + kMiB);
  remove_recorded_size();
  // The first size lacks only chunks, and the second one also zones.
  for (const uint64_t size : {kSmallSize, 4 * wal::kPageSize}) {
    resize_device(size);
    expect_refusal(ErrorCode::kInvalidArgument, "shorter than it was");
  }
  resize_device(kLargeSize);
  expect_all_fragments_after_restart();
}

TEST_P(TransientFaultTest, DeviceWithAnUnreadableRegionIsRefused) {
  put_chunks(kMiB);
  process.crash();
  for (uint64_t offset = wal::kSuperblockAreaSize; offset < kMiB;
       offset += disk.get_sector_size()) {
    disk.make_sector_unreadable(offset);
  }
  expect_refusal(ErrorCode::kIo, "unreadable region");
  make_all_sectors_readable();
  expect_all_fragments_after_restart();
}

TEST_P(TransientFaultTest, StripedVolumeWithAnAbsentDeviceLosesNothing) {
  put_chunks(kMiB);
  for (const uint64_t stripe_size : {4 * kKiB, 16 * kKiB, 64 * kKiB, 128 * kKiB}) {
    for (const uint64_t device_count : {2, 4, 32}) {
      for (uint64_t device = 0; device < device_count; ++device) {
        SCOPED_TRACE(fmt::format("stripe_size={} device={}/{}", stripe_size, device, device_count));
        for (size_t index = 0; index < 4; ++index) {
          const FragmentId id = make_fragment_id(contents.size() + 1);
          const Buffer cell = random.draw_buffer(kCellSize);
          ASSERT_TRUE(append_data(id, 0, cell));
          contents[id] = copy_to_string(cell);
        }
        process.crash();
        for (uint64_t offset = 0; offset < kSmallSize; offset += disk.get_sector_size()) {
          if (offset / stripe_size % device_count == device) {
            disk.make_sector_unreadable(offset);
          }
        }
        const Status status = try_reopen_store();
        EXPECT_TRUE(status || has_error(status, ErrorCode::kIo));
        make_all_sectors_readable();
        ASSERT_NO_FATAL_FAILURE(expect_all_fragments_after_restart());
      }
    }
  }
}

TEST_P(TransientFaultTest, RecordsDuringAStalledReadLeaveSpaceForTheCheckpoint) {
  uint64_t position = 1;
  ASSERT_NO_FATAL_FAILURE(fill_log_during_stalled_read(position));
  for (uint64_t index = 10'000; index < 10'200; ++index) {
    std::ignore = process.run(store->delete_fragments({make_fragment_id(index)}));
  }
  disk.set_read_delay({});
  simulator.run_for(30s);

  EXPECT_TRUE(process.run(store->store_history_position(ShardId(1), position, /*is_urgent=*/true)));
  std::vector<FragmentId> fragments;
  for (uint64_t index = 1; index < 11'000; ++index) {
    fragments.push_back(make_fragment_id(index));
  }
  EXPECT_TRUE(process.run(store->delete_fragments(fragments)));
  simulator.run_for(1s);
  EXPECT_GT(store->get_space().user_available_bytes(), kSmallSize / 2);
}

TEST_P(TransientFaultTest, OnlyAClaimWithStoredGarbageUsesTheReserveForDeletions) {
  uint64_t position = 1;
  ASSERT_NO_FATAL_FAILURE(fill_log_during_stalled_read(position));
  proto::HistoryClaim claim;
  claim.set_cluster_uuid(store->get_identity().cluster_uuid);
  claim.set_group(1);
  claim.set_position(position);
  const std::vector<FragmentId> absent_garbage{make_fragment_id(20'000)};
  const std::vector<FragmentId> stored_garbage{make_fragment_id(1)};

  EXPECT_TRUE(
      has_error(process.run(evaluate_claim(*store, claim, absent_garbage)), ErrorCode::kNoSpace));
  const auto response = process.run(evaluate_claim(*store, claim, stored_garbage));
  ASSERT_TRUE(response);
  EXPECT_TRUE(response->is_accepted());
  EXPECT_TRUE(process.run(store->delete_fragments(stored_garbage)));
}

TEST_P(TransientFaultTest, CleanerDoesNotCopyTheResultOfAWrongRead) {
  const FragmentId id = make_fragment_id(1);
  const Buffer filler = random.draw_buffer(16 * kKiB);
  const Buffer first_cell = random.draw_buffer(kCellSize);
  ASSERT_TRUE(append_data(id, 0, first_cell));
  contents[id] = copy_to_string(first_cell);
  const uint64_t offset = find_data(first_cell.get_bytes()).at(0);
  disk.corrupt_byte(offset);
  for (uint64_t step = 0; step < 1000; ++step) {
    const Buffer cell = random.draw_buffer(kCellSize);
    ASSERT_TRUE(append_data(id, contents[id].size(), cell));
    contents[id] += copy_to_string(cell);
    ASSERT_TRUE(append_data(make_fragment_id(10 + step), 0, filler));
    ASSERT_TRUE(process.run(store->delete_fragments({make_fragment_id(10 + step)})));
    simulator.run_for(5ms);
  }
  ASSERT_EQ(find_data(first_cell.get_bytes().subspan(1)), std::vector{offset + 1});
  disk.write_directly(offset, first_cell.get_bytes());
  expect_all_fragments_after_restart();
}

INSTANTIATE_TEST_SUITE_P(Formats, TransientFaultTest,
                         testing::Range(kFormatVersion1, kNewestFormatVersion + 1));

}  // namespace
}  // namespace caldera::storage
