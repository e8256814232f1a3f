#include <gtest/gtest.h>

#include "api/metric_writer.h"
#include "api/tokens.h"

namespace caldera::api {
namespace {

TEST(MetricWriterTest, GroupsSamplesAndEscapesLabels) {
  constexpr Metric kFirst{"first", "gauge", "Help."};
  MetricWriter writer;
  writer.add_sample(kFirst, format_label("rack", "a\"\\\n"), 1);
  writer.add_sample({"second", "gauge", "Help."}, "", 0.5);
  writer.add_sample(kFirst, format_label("rack", "b"), 2);
  EXPECT_EQ(writer.get_text(), R"(# HELP caldera_first Help.
# TYPE caldera_first gauge
caldera_first{rack="a\"\\\n"} 1
caldera_first{rack="b"} 2
# HELP caldera_second Help.
# TYPE caldera_second gauge
caldera_second 0.5
)");
}

TEST(TokenTest, FileHoldsOneLongWord) {
  const std::string token = generate_token().value();
  EXPECT_NE(token, generate_token().value());
  EXPECT_EQ(parse_token(token + "\r\n").value(), token);
  EXPECT_FALSE(parse_token("\n"));
  EXPECT_FALSE(parse_token(token.substr(0, 31)));
  EXPECT_FALSE(parse_token(token + " " + token));
}

TEST(TokenTest, EmptyTokenGrantsNothing) { EXPECT_FALSE(Tokens().authenticate("Bearer ")); }

}  // namespace
}  // namespace caldera::api
