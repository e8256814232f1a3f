#include <gtest/gtest.h>

#include "wal/batch.h"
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

}  // namespace
}  // namespace caldera::wal
