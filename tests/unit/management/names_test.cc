#include "management/names.h"

#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

TEST(NamesTest, AcceptsOnlyTheDocumentedCharacters) {
  for (const char* const name : {"a", "0", "_a", "vm-1.disk_0"}) {
    EXPECT_THAT(validate_name("volume", name), is_success());
  }
  for (const char* const name : {"", "-a", ".a", "a b", "a/b", "a@b", "a\n", "\xc3\xa4", "\xff"}) {
    EXPECT_THAT(validate_name("volume", name),
                is_error(ErrorCode::kInvalidArgument, "volume name"));
  }
  EXPECT_THAT(validate_name("volume", std::string(kMaxNameLength, 'a')), is_success());
  EXPECT_FALSE(validate_name("volume", std::string(kMaxNameLength + 1, 'a')));
}

TEST(NamesTest, ParsesSnapshotNames) {
  EXPECT_EQ(parse_snapshot_name("vm@daily").value(), (SnapshotName{"vm", "daily"}));
  for (const char* const text : {"vm", "vm@", "@daily", "vm@a@b"}) {
    EXPECT_THAT(parse_snapshot_name(text), is_error(ErrorCode::kInvalidArgument, text));
  }
}

TEST(NamesTest, BoundsSizes) {
  for (const uint64_t size : {uint64_t{512}, 64 * kTiB + 512, kMaxVolumeSize}) {
    EXPECT_THAT(validate_volume_size(size), is_success());
  }
  for (const uint64_t size : {uint64_t{0}, uint64_t{1000}, kMaxVolumeSize + 512}) {
    EXPECT_THAT(validate_volume_size(size),
                is_error(ErrorCode::kInvalidArgument, std::to_string(size)));
  }
}

}  // namespace
}  // namespace caldera::management
