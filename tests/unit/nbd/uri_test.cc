#include "nbd/uri.h"

#include <gtest/gtest.h>

#include "base/percent_encoding.h"

namespace caldera::nbd {
namespace {

TEST(UriTest, SocketPathIsPercentEncoded) {
  const std::string path = "/run/a b&c#100%/é-1.sock";
  EXPECT_EQ(percent_encode_path(path), "/run/a%20b%26c%23100%25/%C3%A9-1.sock");
  EXPECT_EQ(parse_uri("nbd+unix:///name?socket=" + percent_encode_path(path)).value().address.host,
            path);
}

TEST(UriTest, ExportNameIsDecodedAndStaysOutOfErrors) {
  EXPECT_EQ(parse_uri("nbd://host/a%20b").value().export_name, "a b");
  const Result<Uri> uri = parse_uri("nbd://host/secret%2");
  ASSERT_TRUE(has_error(uri, ErrorCode::kInvalidArgument));
  EXPECT_FALSE(uri.error().message.contains("secret"));
}

}  // namespace
}  // namespace caldera::nbd
