#include "store_harness.h"

namespace caldera::storage {
namespace {

class FragmentStoreTest : public testing::Test, public StoreHarness {
 protected:
  const FragmentId first_id = make_fragment_id(1);
  const FragmentId second_id = make_fragment_id(2);
};

Task<> append_and_count(FragmentStore& store, AppendExtent extent, Buffer data, int& count) {
  EXPECT_TRUE(co_await append_durably(store, {&extent, 1}, data));
  ++count;
}

TEST_F(FragmentStoreTest, PipelinedAppendsShareOneWrite) {
  const Buffer data = random.draw_buffer(4 * kCellSize);
  const uint64_t write_count = disk.get_counters().write_count;
  int completed_count = 0;
  for (uint32_t offset = 0; offset < data.size(); offset += kCellSize) {
    const Buffer cell = data.get_slice(offset, kCellSize);
    process.spawn(
        append_and_count(*store, describe_extent(first_id, offset, cell), cell, completed_count));
  }
  ASSERT_TRUE(simulator.run_until([&] { return completed_count == 4; }));
  EXPECT_EQ(disk.get_counters().write_count, write_count + 1);
  process.lose_power();
  reopen_store();
  const std::string expected = copy_to_string(data);
  EXPECT_EQ(read_ranges(first_id, {{100, 500}, {300, 10}, {1600, 448}}),
            expected.substr(100, 500) + expected.substr(300, 10) + expected.substr(1600));
}

TEST_F(FragmentStoreTest, DeletionSharesTheWriteOfTheNextAppendAndDoesNotDependOnIt) {
  const Buffer cell = random.draw_buffer(kCellSize);
  ASSERT_TRUE(append_data(first_id, 0, cell));
  const uint64_t write_count = disk.get_counters().write_count;
  std::optional<Status> deletion;
  process.spawn(store_result(store->delete_fragments({first_id}), deletion));
  simulator.run_for(2ms);
  EXPECT_FALSE(deletion.has_value());
  ASSERT_TRUE(append_data(second_id, 0, cell));
  ASSERT_TRUE(simulator.run_until([&] { return deletion.has_value(); }));
  EXPECT_EQ(disk.get_counters().write_count, write_count + 1);
  ASSERT_TRUE(process.run(store->delete_fragments({second_id})));
  process.lose_power();
  reopen_store();
  EXPECT_EQ(store->get_index().get_fragment_count(), 0);
}

TEST_F(FragmentStoreTest, RejectedAppendStoresNothing) {
  const Buffer data = random.draw_buffer(2 * kCellSize);
  const auto append_pair = [&](AppendExtent second) {
    const std::array extents{describe_extent(first_id, 0, data.get_slice(0, kCellSize)), second};
    return process.run(append_durably(*store, extents, data));
  };
  const AppendExtent valid =
      describe_extent(first_id, kCellSize, data.get_slice(kCellSize, kCellSize));
  EXPECT_TRUE(
      has_error(append_pair({first_id, 0, kCellSize, valid.checksum}), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(append_pair({second_id, kCellSize, kCellSize, valid.checksum}),
                        ErrorCode::kConflict));
  EXPECT_TRUE(has_error(append_pair({first_id, kCellSize, kCellSize, 0}), ErrorCode::kCorrupt));
  EXPECT_TRUE(has_error(append_pair({first_id, kCellSize, 1, 0}), ErrorCode::kInvalidArgument));
  EXPECT_EQ(store->get_space().used_bytes(), 0);
  EXPECT_TRUE(append_pair(valid));
  EXPECT_EQ(read_whole_fragment(first_id), copy_to_string(data));
}

TEST_F(FragmentStoreTest, PutIsVerifiedAndIdempotent) {
  const Buffer rows = draw_rows(random, 3);
  EXPECT_TRUE(has_error(put_rows(first_id, rows.get_slice(0, 100)), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(
      has_error(put_rows(first_id, rows.get_slice(kRowSize, kRowSize)), ErrorCode::kCorrupt));
  EXPECT_TRUE(put_rows(first_id, rows));
  EXPECT_TRUE(put_rows(first_id, rows));
  EXPECT_TRUE(has_error(put_rows(first_id, draw_rows(random, 2)), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(append_data(first_id, 0, rows), ErrorCode::kConflict));
  EXPECT_EQ(store->get_space().used_bytes(), round_up(rows.size(), wal::kPageSize));
}

TEST_F(FragmentStoreTest, NearbyRowsCostOneDiskRead) {
  const Buffer rows = draw_rows(random, 40);
  ASSERT_TRUE(put_rows(first_id, rows));
  const std::string expected = copy_to_string(rows);
  const SimulatedDisk::Counters before = disk.get_counters();
  EXPECT_EQ(read_ranges(first_id, {{7 * kRowSize, kRowSize}}),
            expected.substr(7 * kRowSize, kRowSize));
  EXPECT_EQ(disk.get_counters().read_bytes, before.read_bytes + 9 * 512);
  EXPECT_EQ(read_ranges(first_id, {{0, kRowSize}, {2 * kRowSize, kRowSize}}),
            expected.substr(0, kRowSize) + expected.substr(2 * kRowSize, kRowSize));
  EXPECT_EQ(disk.get_counters().read_count, before.read_count + 2);
}

TEST_F(FragmentStoreTest, RejectsInvalidRanges) {
  ASSERT_TRUE(put_rows(first_id, draw_rows(random, 1)));
  EXPECT_TRUE(has_error(read_ranges(second_id, {{0, 1}}), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(read_ranges(first_id, {{1, kRowSize}}), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(read_ranges(first_id, {{0xffffffff, 2}}), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(read_ranges(first_id, {{9, 1}, {0, 1}}), ErrorCode::kInvalidArgument));
}

TEST_F(FragmentStoreTest, KeepsAndReportsDamagedFragments) {
  const Buffer cell = random.draw_buffer(kCellSize);
  const Buffer rows = draw_rows(random, 30);
  ASSERT_TRUE(append_data(first_id, 0, cell));
  ASSERT_TRUE(put_rows(second_id, rows));
  std::vector<FragmentId> damaged;
  store->set_observers({.on_damaged = [&](const FragmentId& id) { damaged.push_back(id); }});
  EXPECT_FALSE(process.run(store->check_for_damage(second_id)));
  corrupt_data(cell.get_bytes().first(16));
  corrupt_data(rows.get_bytes().last(16));
  EXPECT_TRUE(has_error(read_whole_fragment(first_id), ErrorCode::kCorrupt));
  EXPECT_TRUE(process.run(store->check_for_damage(second_id)));
  EXPECT_EQ(damaged, (std::vector{first_id, second_id}));
  EXPECT_EQ(store->get_index().get_length(first_id), cell.size());
  EXPECT_EQ(store->get_index().get_length(second_id), rows.size());
  EXPECT_TRUE(store->is_damaged(first_id));
  ASSERT_TRUE(process.run(store->delete_fragments({first_id})));
  EXPECT_FALSE(store->is_damaged(first_id));
}

TEST_F(FragmentStoreTest, KeepsTheCellsAroundALostBatch) {
  const Buffer cell = random.draw_buffer(kCellSize);
  const Buffer lost_cell = random.draw_buffer(kCellSize);
  ASSERT_TRUE(process.run(store->store_identity({NodeId(5), "cluster"})));
  ASSERT_TRUE(append_data(first_id, 0, cell));
  ASSERT_TRUE(append_data(first_id, kCellSize, lost_cell));
  ASSERT_TRUE(append_data(first_id, 2 * kCellSize, cell));
  make_data_unreadable(lost_cell.get_bytes().first(16));
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    reopen_store();
    EXPECT_EQ(store->get_identity().node, NodeId(5));
    EXPECT_EQ(read_ranges(first_id, {{0, kCellSize}}), copy_to_string(cell));
    EXPECT_FALSE(read_ranges(first_id, {{kCellSize, kCellSize}}));
    EXPECT_EQ(read_ranges(first_id, {{2 * kCellSize, kCellSize}}), copy_to_string(cell));
  }
  EXPECT_TRUE(put_rows(second_id, draw_rows(random, 2)));
}

TEST_F(FragmentStoreTest, KeepsTheReadableRecordsOfAVersion1Batch) {
  constexpr uint32_t kAppendSize = 8 * kCellSize;
  const Buffer data = random.draw_buffer(3 * kAppendSize);
  int completed_count = 0;
  for (uint32_t offset = 0; offset < data.size(); offset += kAppendSize) {
    const Buffer cells = data.get_slice(offset, kAppendSize);
    process.spawn(
        append_and_count(*store, describe_extent(first_id, offset, cells), cells, completed_count));
  }
  ASSERT_TRUE(simulator.run_until([&] { return completed_count == 3; }));
  ASSERT_TRUE(put_rows(second_id, draw_rows(random, 1)));
  make_data_unreadable(data.get_bytes().subspan(data.size() / 2, 16));
  reopen_store();
  for (const uint32_t offset : {0U, 2 * kAppendSize}) {
    EXPECT_TRUE(read_ranges(first_id, {{offset, kAppendSize}}) ==
                copy_to_string(data.get_slice(offset, kAppendSize)));
  }
}

TEST_F(FragmentStoreTest, SalvagesTheReadableSectorsOfAChunk) {
  const Buffer rows = draw_rows(random, 2);
  ASSERT_TRUE(put_rows(first_id, rows));
  make_data_unreadable(rows.get_bytes().first(16));
  const ByteRange range{4, kRowSize};
  const std::string expected = copy_to_string(rows).replace(0, 512, 512, '\0').substr(4, kRowSize);
  for (const IoPriority priority : {IoPriority::kForeground, IoPriority::kBackground}) {
    const auto data = process.run(store->salvage_fragment(first_id, {&range, 1}, priority));
    EXPECT_TRUE(copy_to_string(flatten_chain(data.value())) == expected);
  }
}

TEST_F(FragmentStoreTest, RefusesAnUnknownRecordTypeWithoutWriting) {
  ASSERT_TRUE(put_rows(first_id, draw_rows(random, 1)));
  process.restart();
  auto& log = process.create<std::unique_ptr<wal::Log>>();
  log = process.run(wal::Log::open(disk, process.get_runtime().random, {})).value();
  ASSERT_TRUE(process.run(log->replay([](wal::LogPosition, ByteSpan) { return Status(); })));
  ASSERT_TRUE(process.execute([&] { return log->append(get_record_bytes(uint64_t{99})); }));
  simulator.run_for(1s);
  disk.corrupt_byte(100);  // Not even the superblock is repaired.
  expect_refusal(ErrorCode::kUnsupported, "unknown type 99");
}

TEST_F(FragmentStoreTest, RefusesADiskWithoutSuperblocksWithoutWriting) {
  ASSERT_TRUE(put_rows(first_id, draw_rows(random, 40)));
  disk.corrupt_byte(100);
  disk.corrupt_byte(wal::kPageSize + 100);
  reopen_store();
  EXPECT_EQ(store->get_index().get_fragment_count(), 1);
  disk.write_directly(100, to_bytes("garbage"));
  disk.write_directly(wal::kPageSize + 100, to_bytes("garbage"));
  expect_refusal(ErrorCode::kCorrupt, "both copies");
  disk.make_sector_unreadable(0);
  disk.make_sector_unreadable(wal::kPageSize);
  expect_refusal(ErrorCode::kIo, "read failed");
  disk.write_directly(0, Buffer::allocate_zeroed(128 * kKiB).get_bytes());
  expect_refusal(ErrorCode::kInvalidArgument, "other data at offset 131072");
}

TEST_F(FragmentStoreTest, DeviceFailureDuringRecoveryLosesNothing) {
  ASSERT_TRUE(put_rows(first_id, draw_rows(random, 1)));
  ASSERT_TRUE(process.run(store->store_identity({NodeId(5), "cluster"})));
  ASSERT_TRUE(put_rows(second_id, draw_rows(random, 1)));
  for (uint64_t successful_count = 1; successful_count < 5; ++successful_count) {
    process.restart();
    auto& result = process.create<std::optional<Result<std::unique_ptr<FragmentStore>>>>();
    const uint64_t read_count = disk.get_counters().read_count + successful_count;
    process.spawn(store_result(FragmentStore::open(disk, process.get_runtime().random), result));
    ASSERT_TRUE(simulator.run_until([&] { return disk.get_counters().read_count > read_count; }));
    disk.set_reads_failing(true);
    simulator.run_for(1s);
    EXPECT_TRUE(has_error(result.value(), ErrorCode::kIo));
    disk.set_reads_failing(false);
    reopen_store();
    EXPECT_EQ(store->get_index().get_fragment_count(), 2);
  }
}

TEST_F(FragmentStoreTest, RedundancyAddsNoWriteAndNoPageToASmallAppend) {
  ASSERT_TRUE(process.run(store->raise_format_version(kFormatVersion2)));
  simulator.run_for(1s);
  const SimulatedDisk::Counters before = disk.get_counters();
  for (uint32_t index = 0; index < 100; ++index) {
    ASSERT_TRUE(append_data(first_id, index * kCellSize, random.draw_buffer(kCellSize)));
  }
  EXPECT_EQ(disk.get_counters().write_count, before.write_count + 100);
  EXPECT_EQ(disk.get_counters().written_bytes, before.written_bytes + 100 * wal::kPageSize);
  EXPECT_EQ(disk.get_counters().sync_count, before.sync_count);
}

TEST_F(FragmentStoreTest, CleanerContinuesPastAnUnreadableSector) {
  std::string expected;
  const Buffer filler = random.draw_buffer(16 * kKiB);
  for (uint64_t step = 0; step < 1000; ++step) {
    const Buffer cell = random.draw_buffer(kCellSize);
    ASSERT_TRUE(append_data(first_id, expected.size(), cell));
    expected += copy_to_string(cell);
    if (step < 20) {
      make_data_unreadable(cell.get_bytes().first(16));
    }
    ASSERT_TRUE(append_data(make_fragment_id(10 + step), 0, filler));
    ASSERT_TRUE(process.run(store->delete_fragments({make_fragment_id(10 + step)})));
    simulator.run_for(5ms);
  }
  // On a full disk the cleaner tolerates less garbage than the unreadable zones hold.
  for (uint64_t sequence = 2000; put_rows(make_fragment_id(sequence), draw_rows(random, 4));
       ++sequence) {
    simulator.run_for(100ms);
  }
  simulator.run_for(10s);
  const uint64_t read_count = disk.get_counters().read_count;
  simulator.run_for(10s);
  EXPECT_EQ(disk.get_counters().read_count, read_count);
  EXPECT_TRUE(read_ranges(first_id, {{21 * kCellSize, 979 * kCellSize}}) ==
              expected.substr(21 * kCellSize));
}

TEST_F(FragmentStoreTest, SurvivorsDoNotPinTheLog) {
  std::string expected;
  const Buffer filler = random.draw_buffer(16 * kKiB);
  for (uint64_t step = 0; step < 2000; ++step) {
    const Buffer cell = random.draw_buffer(kCellSize);
    ASSERT_TRUE(append_data(first_id, expected.size(), cell));
    expected += copy_to_string(cell);
    ASSERT_TRUE(append_data(make_fragment_id(10 + step), 0, filler));
    ASSERT_TRUE(process.run(store->delete_fragments({make_fragment_id(10 + step)})));
    simulator.run_for(5ms);
  }
  process.lose_power();
  reopen_store();
  EXPECT_TRUE(read_whole_fragment(first_id) == expected);
}

TEST_F(FragmentStoreTest, CancelledPutCompletesBeforeItsSpaceIsReused) {
  const Buffer rows = draw_rows(random, 4);
  process.execute([&] {
    std::optional<Status> result;
    TaskScope scope;
    scope.spawn(
        store_result(store->put_chunk(first_id, kSeed, proto::SPACE_CLASS_USER, rows), result));
  });
  simulator.run_for(10ms);
  EXPECT_EQ(read_whole_fragment(first_id), copy_to_string(rows));
}

TEST(FragmentStoreSpaceTest, ReservesKeepAFullDiskWorking) {
  StoreHarness harness(1, {.size = 256 * kMiB});
  const proto::NodeSpace empty_space = harness.store->get_space();
  const Buffer rows = draw_rows(harness.random, 256);
  std::vector<FragmentId> fragments;
  uint64_t expected_minimum = 225 * kMiB;
  for (const auto space_class :
       {proto::SPACE_CLASS_PARTIAL_REPAIR, proto::SPACE_CLASS_MOVE, proto::SPACE_CLASS_USER,
        proto::SPACE_CLASS_REPAIR, proto::SPACE_CLASS_DESTAGE, proto::SPACE_CLASS_RECLAIM}) {
    Status status;
    while (status) {
      fragments.push_back(make_fragment_id(fragments.size()));
      status = harness.put_rows(fragments.back(), rows, space_class);
    }
    EXPECT_TRUE(has_error(status, ErrorCode::kNoSpace));
    EXPECT_GT(harness.store->get_space().used_bytes(), expected_minimum);
    expected_minimum = harness.store->get_space().used_bytes() +
                       (space_class == proto::SPACE_CLASS_MOVE ? kMiB / 2 : 2 * kMiB);
  }
  EXPECT_TRUE(has_error(harness.append_data(fragments.back(), 0, rows), ErrorCode::kNoSpace));
  EXPECT_TRUE(harness.process.run(harness.store->store_identity({NodeId(1), "cluster"})));
  harness.reopen_store();
  ASSERT_TRUE(harness.process.run(harness.store->delete_fragments(fragments)));
  harness.simulator.run_for(1s);
  EXPECT_EQ(harness.store->get_space().used_bytes(), 0);
  EXPECT_GT(harness.store->get_space().user_available_bytes(),
            empty_space.user_available_bytes() - 3 * kMiB);
}

TEST(FragmentStoreSpaceTest, AppendsLowerTheAvailableBytesSmoothly) {
  StoreHarness harness(1, {.size = 256 * kMiB});
  const Buffer cells = harness.random.draw_buffer(64 * kKiB);
  ASSERT_TRUE(harness.append_data(make_fragment_id(0), 0, cells));
  for (uint64_t sequence = 1; sequence < 40; ++sequence) {
    const uint64_t previous_bytes = harness.store->get_space().user_available_bytes();
    ASSERT_TRUE(harness.append_data(make_fragment_id(sequence), 0, cells));
    EXPECT_LT(previous_bytes - harness.store->get_space().user_available_bytes(), 2 * cells.size());
  }
}

TEST(FragmentStoreSpaceTest, UsersMayFillMoreThanNineTenthsOfTwoGibibytes) {
  const StoreHarness harness(1, {.size = 2 * kGiB});
  EXPECT_GT(harness.store->get_space().user_available_bytes(), 2 * kGiB * 93 / 100);
}

}  // namespace
}  // namespace caldera::storage
