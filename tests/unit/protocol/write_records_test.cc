#include "protocol/write_records.h"

#include <gtest/gtest.h>

namespace caldera {
namespace {

TEST(WriteRecordTableTest, ARequestReplacesOnlyEarlierRequestsOfItsSenderAndSlot) {
  const WriteId later_id{1, WriteId::kSlotCount + 5};
  WriteRecordTable table;
  for (const WriteId id : {WriteId{1, 5}, WriteId{1, 6}, WriteId{2, 5}, later_id, later_id}) {
    table.add_record({.id = id});
  }
  EXPECT_TRUE(table.find_entries({1, 5}).empty());
  EXPECT_EQ(table.find_entries({1, 6}).size(), 1);
  EXPECT_EQ(table.find_entries({2, 5}).size(), 1);
  table.add_record({.id = {1, 5}});
  EXPECT_EQ(table.find_entries(later_id).size(), 2);
}

TEST(WriteRecordTableTest, AnEncodedCopyDropsTheSameOldestRecord) {
  WriteRecordTable table;
  for (uint64_t sender = WriteRecordTable::kMaxRecordCount; sender > 0; --sender) {
    table.add_record({.id = {sender, 0}});
  }
  WriteRecordTable copy;
  copy.add_encoded_records(table.encode_all_records());
  table.add_record({.id = {1, 1}});
  copy.add_record({.id = {1, 1}});
  EXPECT_TRUE(table.find_entries({WriteRecordTable::kMaxRecordCount, 0}).empty());
  EXPECT_EQ(table.find_entries({WriteRecordTable::kMaxRecordCount - 1, 0}).size(), 1);
  EXPECT_TRUE(table.encode_all_records() == copy.encode_all_records());
}

TEST(WriteRecordTableTest, AnEncodedCopyReportsWhichRecordsMayHaveBeenDropped) {
  constexpr uint64_t kLastSender = WriteRecordTable::kMaxRecordCount + 2;
  WriteRecordTable original;
  for (uint64_t sender = 1; sender <= kLastSender; ++sender) {
    original.add_record({.id = {sender, 0}, .entry = {.version = Version(sender)}});
    ASSERT_EQ(original.may_have_dropped_record({1, 0}, Version()),
              sender > WriteRecordTable::kMaxRecordCount);
  }
  WriteRecordTable copy;
  copy.add_encoded_records(original.encode_all_records());
  for (const WriteRecordTable* table : {&original, &copy}) {
    EXPECT_EQ(table->get_last_version(), Version(kLastSender));
    EXPECT_TRUE(table->may_have_dropped_record({2, 0}, Version(1)));
    EXPECT_FALSE(table->may_have_dropped_record({2, 1}, Version(2)));
    EXPECT_TRUE(table->may_have_dropped_record({3, 0}, Version(1)));  // Of another part.
    EXPECT_FALSE(table->may_have_dropped_record({3, WriteId::kSlotCount}, Version(1)));
  }
}

TEST(WriteRecordTableTest, TheFirstRecordOfARequestProvesThatNoneWasDropped) {
  const WriteId id{1, WriteId::kSlotCount};
  WriteRecordTable table;
  table.add_record({.entry = {.version = Version(2)}});
  for (const WriteId added : {WriteId{1, 0}, id, id}) {
    table.add_record({.id = added});
  }
  for (uint64_t sender = 2; table.find_entries(id).size() == 2; ++sender) {
    ASSERT_FALSE(table.may_have_dropped_record(id, Version(1)));
    table.add_record({.id = {sender, 0}});
  }
  EXPECT_TRUE(table.may_have_dropped_record(id, Version(1)));
}

}  // namespace
}  // namespace caldera
