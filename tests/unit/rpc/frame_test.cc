#include "rpc/frame.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "rpc/rpc.pb.h"
#include "support/memory_stream.h"
#include "unit/rpc/test_methods.h"

namespace caldera::rpc {
namespace {

std::string encode_example() {
  return encode_frame({.method_id = 100, .request_id = 7}, make_message(5),
                      Buffer::copy_from(to_bytes("abc")));
}

Result<bool> read_frame(FrameReader& reader) {
  ASSIGN_OR_RETURN(const bool has_header, reader.read_header());
  return has_header ? reader.read_content() : false;
}

Result<bool> decode_frame(std::string_view bytes) {
  MemoryStream stream(to_bytes(bytes));
  FrameReader reader(stream);
  return read_frame(reader);
}

TEST(FrameTest, MatchesGoldenBytes) {
  std::string hex;
  for (const char byte : encode_example()) {
    hex += fmt::format("{:02x}", static_cast<uint8_t>(byte));
  }
  EXPECT_EQ(hex, "3fb740c8010164000700000000000000020000000300000076a08459000000000805616263");
}

TEST(FrameTest, ResumesAfterEveryByte) {
  const std::string bytes = encode_example() + encode_example();
  MemoryStream stream(to_bytes(bytes), 1);
  FrameReader reader(stream);
  for (int frame_count = 0; frame_count < 2;) {
    const Result<bool> is_complete = read_frame(reader);
    ASSERT_TRUE(is_complete);
    if (*is_complete) {
      EXPECT_EQ(reader.get_header().request_id, 7);
      EXPECT_EQ(to_string_view(reader.get_message().payload), "abc");
      reader.finish_frame();
      ++frame_count;
    }
  }
  EXPECT_TRUE(has_error(read_frame(reader), ErrorCode::kUnavailable));
}

TEST(FrameTest, DetectsEveryBitFlipInHeaderAndBody) {
  const std::string original = encode_example();
  for (size_t bit = 0; bit < (original.size() - 3) * 8; ++bit) {
    std::string bytes = original;
    bytes[bit / 8] ^= static_cast<char>(1 << (bit % 8));
    const bool is_version = bit / 8 == offsetof(FrameHeader, version);
    EXPECT_TRUE(
        has_error(decode_frame(bytes), is_version ? ErrorCode::kUnsupported : ErrorCode::kCorrupt))
        << "bit " << bit;
  }
}

TEST(FrameTest, MapsUnknownErrorCodeToUnavailable) {
  const auto parse_code = [](uint32_t code) {
    proto::ErrorBody body;
    body.set_code(code);
    body.set_message("failed");
    return parse_error_body(to_bytes(body.SerializeAsString())).code;
  };
  EXPECT_EQ(parse_code(1), ErrorCode::kInvalidArgument);
  EXPECT_EQ(parse_code(17), ErrorCode::kOverloaded);
  for (const uint32_t code : {0, 200, 256 + 4}) {
    EXPECT_EQ(parse_code(code), ErrorCode::kUnavailable) << code;
  }
}

TEST(FrameTest, RejectsOversizedPayload) {
  FrameHeader header{.payload_size = kMaxPayloadSize + 1};
  header.header_checksum = compute_checksum(get_record_bytes(header).subspan(4));
  EXPECT_TRUE(has_error(decode_frame(to_string_view(get_record_bytes(header))),
                        ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(check_message_size({.payload = std::vector(65, Buffer::allocate(kMiB))}),
                        ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace caldera::rpc
