#include "base/log.h"

#include <gtest/gtest.h>

namespace caldera {
namespace {

TEST(LogTest, LineHasEventFieldsAndError) {
  const auto format_line = [](LogFormat format) {
    return format_log_message(
        format, "job failed",
        {{"name", "vm", LogField::kQuoted}, {"mask", 255}, {"error", "no space: disk=3"}});
  };
  EXPECT_EQ(format_line(LogFormat::kJson),
            R"("event":"job failed","name":"vm","mask":"255","error":"no space: disk=3")");
  EXPECT_EQ(format_line(LogFormat::kText), R"(job failed: name="vm" mask=255: no space: disk=3)");
  EXPECT_EQ(format_log_message(LogFormat::kJson, "node is up", {}), R"("event":"node is up")");
}

TEST(LogTest, ArgumentAddsNoFieldAndNoLine) {
  const std::string text = "a\" node=7\n\xff";
  EXPECT_EQ(format_log_message(LogFormat::kJson, "opened", {{"name", text}, {"node", 1}}),
            "\"event\":\"opened\",\"name\":\"a\\\" node=7\\n\uFFFD\",\"node\":\"1\"");
  EXPECT_EQ(format_log_message(LogFormat::kText, "opened", {{"name", "a\nb"}}),
            R"(opened: name=a\x0ab)");
}

}  // namespace
}  // namespace caldera
