#include "blockmap/entry_flattener.h"

#include <gmock/gmock.h>

#include "blockmap/run_page.h"
#include "support/entry_model.h"
#include "support/seeded_random.h"

namespace caldera {
namespace {

MapEntry make_entry(uint64_t first_block, uint32_t block_count, uint64_t version, EntryKind kind) {
  return {.first_block = first_block,
          .version = Version(version),
          .object_offset = kind == EntryKind::kZero ? 0 : static_cast<uint32_t>(first_block),
          .block_count = block_count,
          .kind = kind};
}

TEST(EntryFlattenerTest, AnInheritedEntryDoesNotHideALostPageOfTheOldestRun) {
  const MapEntry inherited{
      .version = kInheritedVersion, .block_count = 30, .kind = EntryKind::kChunk};
  const MapEntry unknown{.first_block = 10,
                         .version = kInheritedVersion,
                         .block_count = 10,
                         .kind = EntryKind::kUnknown};
  const auto entries = flatten_entries({inherited, unknown}, std::array{Version(9)});
  ASSERT_EQ(entries.size(), 3);
  EXPECT_EQ(entries[1].kind, EntryKind::kUnknown);
  EXPECT_EQ(entries[1].block_count, unknown.block_count);
}

TEST(EntryFlattenerTest, PreservesEveryRetainedVersionAndNothingElse) {
  constexpr uint64_t kBlockCount = 100;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    const auto entries = draw_entries(random, Version(), 1 + seed, kBlockCount);
    std::vector<Version> retained;
    for (const MapEntry& entry : entries) {
      if (&entry == &entries.back() || random.draw_below(40) == 0) {
        retained.push_back(entry.version);
      }
    }
    const auto flat = flatten_entries(entries, retained);
    for (const Version version : retained) {
      ASSERT_EQ(resolve_blocks(flat, version, kBlockCount),
                resolve_blocks(entries, version, kBlockCount));
    }
    for (size_t index = 0; index < flat.size(); ++index) {
      ASSERT_THAT(retained, testing::Contains(flat[index].version));
      ASSERT_TRUE(index == 0 || is_in_run_order(flat[index - 1], flat[index]));
    }
  }
}

TEST(EntryFlattenerTest, KeepsALongZeroEntryWholeAboveHiddenEntries) {
  const MapEntry zeros = make_entry(0, 1'000'000, 3, EntryKind::kZero);
  EXPECT_THAT(flatten_entries({make_entry(5, 1, 1, EntryKind::kChunk),
                               make_entry(900, 4, 2, EntryKind::kChunk), zeros},
                              std::array{Version(3)}),
              testing::ElementsAre(zeros));
}

TEST(EntryFlattenerTest, KeepsOnlyTheOldestOfConsecutiveZeroEntries) {
  const auto make_zeros = [](uint64_t version) {
    return make_entry(0, 1, version, EntryKind::kZero);
  };
  const MapEntry data = make_entry(0, 1, 3, EntryKind::kChunk);
  EXPECT_THAT(
      flatten_entries({make_zeros(1), make_zeros(2), data, make_zeros(4), make_zeros(5)},
                      std::array{Version(1), Version(2), Version(3), Version(4), Version(5)}),
      testing::ElementsAre(make_zeros(4), data, make_zeros(1)));
}

TEST(EntryFlattenerTest, JoinsChunkEntriesButNotJournalEntries) {
  const std::array retained = {Version(9)};
  EXPECT_THAT(flatten_entries(
                  {make_entry(0, 1, 1, EntryKind::kChunk), make_entry(1, 2, 2, EntryKind::kChunk)},
                  retained),
              testing::ElementsAre(make_entry(0, 3, 9, EntryKind::kChunk)));
  EXPECT_THAT(flatten_entries({make_entry(0, 1, 1, EntryKind::kJournal),
                               make_entry(1, 1, 2, EntryKind::kJournal)},
                              retained),
              testing::SizeIs(2));
}

}  // namespace
}  // namespace caldera
