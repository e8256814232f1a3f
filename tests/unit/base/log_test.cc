#include "base/log.h"

#include <gtest/gtest.h>

namespace caldera {
namespace {

std::string format_message(LogFormat format, std::string_view pattern, const auto&... arguments) {
  return format_log_message(format, pattern, fmt::make_format_args(arguments...));
}

TEST(LogTest, JsonHasEventFieldsAndError) {
  EXPECT_EQ(format_message(LogFormat::kJson, "job failed: name={:?} mask={:#x}: {}", "vm", 255,
                           "no space: disk=3"),
            R"("event":"job failed","name":"vm","mask":"0xff","error":"no space: disk=3")");
  EXPECT_EQ(format_message(LogFormat::kJson, "node is {}", "up"), R"("event":"node is up")");
}

TEST(LogTest, ArgumentAddsNoFieldAndNoLine) {
  const std::string text = "a\" node=7\n\xff";
  EXPECT_EQ(format_message(LogFormat::kJson, "opened: name={} node={}", text, 1),
            "\"event\":\"opened\",\"name\":\"a\\\" node=7\\n\uFFFD\",\"node\":\"1\"");
  EXPECT_EQ(format_message(LogFormat::kText, "opened: name={}", "a\nb"), R"(opened: name=a\x0ab)");
}

}  // namespace
}  // namespace caldera
