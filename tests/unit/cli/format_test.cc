#include <gmock/gmock.h>

#include "base/units.h"
#include "cli/commands/reports.h"
#include "cli/size.h"

namespace caldera::cli {
namespace {

TEST(SizeTest, ParsesQemuImgSpellings) {
  const std::pair<std::string_view, uint64_t> cases[] = {
      {"0", 0},           {"4096", 4096},         {"010", 10},        {"512b", 512},
      {"1k", kKiB},       {"512M", 512 * kMiB},   {"10g", 10 * kGiB}, {"10GiB", 10 * kGiB},
      {"2 GB", 2 * kGiB}, {"1.5T", 3 * kTiB / 2}, {".5K", 512},       {"1.1K", 1126},
      {"1.G", kGiB},      {"7E", 7ULL << 60},     {"1P", 1024 * kTiB}};
  for (const auto& [text, expected] : cases) {
    EXPECT_EQ(parse_size(text).value(), expected) << text;
  }
}

TEST(SizeTest, RejectsInvalidTextAndQuotesIt) {
  for (const char* text : {"", "G", ".G", "-1G", "1.5", "1.5B", "1.2.3G", "1X", "1GG", "1e3",
                           "0x10", "1,5G", " 1", "1 ", "8E", "99999999999999999999999E"}) {
    const Result<uint64_t> size = parse_size(text);
    ASSERT_TRUE(has_error(size, ErrorCode::kInvalidArgument)) << text;
    EXPECT_THAT(size.error().message, testing::HasSubstr(fmt::format("\"{}\"", text)));
  }
}

TEST(SizeTest, FormatsWithBinaryUnits) {
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(1023 * kMiB), "1023 MiB");
  EXPECT_EQ(format_size(3 * kTiB / 2), "1.5 TiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16 EiB");
}

TEST(ReportTest, TableAlignsColumnsAndHidesControlCharacters) {
  EXPECT_EQ(format_table({{"NAME", "RACK"}, {"storage-0", "a\x1b[2J\n"}}),
            "NAME       RACK\n"
            "storage-0  a?[2J?\n");
}

TEST(ReportTest, LongNameListsAreAbbreviated) {
  EXPECT_EQ(describe_names("volume", {"a"}), "volume a");
  EXPECT_EQ(describe_names("volume", {"a", "b"}), "volumes a, b");
  EXPECT_EQ(describe_names("volume", {"a", "b", "c", "d", "e", "f"}),
            "6 volumes (a, b, c, d, e, ...)");
}

TEST(ReportTest, TimeIsUtc) {
  EXPECT_EQ(management::format_time(WallTime(86401s)), "1970-01-02T00:00:01Z");
}

}  // namespace
}  // namespace caldera::cli
