#include <gtest/gtest.h>

#include "wal/batch_summary.h"
#include "wal/superblock.h"

namespace caldera::wal {
namespace {

std::string format_hex(ByteSpan bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

TEST(FormatTest, SuperblockMatchesGoldenBytes) {
  Superblock superblock{.owner = Owner::kMetadataServer,
                        .nonce = 0x1122334455667788,
                        .zone_size = 0x4000,
                        .root_depth = 1,
                        .root = "ab"};
  superblock.uuid.fill(std::byte{0xee});
  EXPECT_EQ(format_hex(encode_superblock(superblock).get_bytes().first(60)),
            "43414c4445524157"
            "5520e961"
            "01000000"
            "eeeeeeeeeeeeeeeeeeeeeeeeeeeeeeee"
            "8877665544332211"
            "02000000"
            "00400000"
            "01000000"
            "02000000"
            "61620000");
}

TEST(FormatTest, BatchMatchesGoldenBytes) {
  BatchBuilder builder(0x2000);
  EXPECT_EQ(builder.add_record(RecordType::kPayload, {{to_bytes("ab"), to_bytes("c")}}), 0x2020);
  const Buffer pages = flatten_chain(std::move(builder).seal(0x1122334455667788).pages);
  ASSERT_EQ(pages.size(), kPageSize);
  EXPECT_EQ(format_hex(pages.get_bytes().first(36)),
            "8877665544332211"
            "0020000000000000"
            "23000000"
            "764ad314"
            "03000000"
            "01000000"
            "61626300");
}

TEST(FormatTest, SummaryMatchesGoldenBytes) {
  BatchSummary summary(0x2000);
  summary.add_record({515, RecordType::kPayload}, 0x2020, {{to_bytes("abc")}});
  BatchBuilder builder(0x3000);
  summary.write_to_batch(builder);
  EXPECT_EQ(builder.get_end(), 0x3000 + summary.get_size());
  const Buffer pages = flatten_chain(std::move(builder).seal(1).pages);
  EXPECT_EQ(format_hex(pages.get_bytes().first(summary.get_size()).subspan(sizeof(BatchHeader))),
            "1f00000003000000"
            "6a3bdfa3"
            "0020000000000000"
            "0302000001000000"
            "2000000003000000"
            "616263");
}

}  // namespace
}  // namespace caldera::wal
