// Line-oriented logging to stderr. A line is an event and its fields:
//   log_warning("job failed", {{"shard", shard}, {"error", status.error()}});
#pragma once

#include <fmt/format.h>

#include <functional>
#include <initializer_list>
#include <string>
#include <string_view>

namespace caldera {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

// Sets the lowest level that is written. The default is kInfo.
void set_log_level(LogLevel level);

enum class LogFormat { kText, kJson };

// The default is kText.
void set_log_format(LogFormat format);

// A key and a reference to its value, which is formatted only if the line is written. The text
// format omits the key "error", so that field comes last.
class LogField {
 public:
  enum Style { kPlain, kQuoted };  // Of the value, in the text format.

  template <typename T>
  LogField(std::string_view key, const T& value, Style style = kPlain)
      : key_(key),
        value_(static_cast<const void*>(&value)),
        style_(style),
        format_([](const void* pointer) {
          return fmt::format("{}", auto(*static_cast<const T*>(pointer)));
        }) {}

  std::string_view get_key() const { return key_; }
  Style get_style() const { return style_; }
  std::string format_value() const { return format_(value_); }

 private:
  std::string_view key_;
  const void* value_;
  Style style_;
  std::string (*format_)(const void*);
};

using LogFields = std::initializer_list<LogField>;

// Returns a message as one line, without its time and level. For kJson, it consists of the members
// of an object.
std::string format_log_message(LogFormat format, std::string_view event, LogFields fields);

// Sends the calling thread's messages to `sink` instead of stderr. An empty `sink` restores stderr.
void set_log_sink(std::function<void(LogLevel, std::string_view)> sink);

void write_log(LogLevel level, std::string_view event, LogFields fields);

inline void log_debug(std::string_view event, LogFields fields = {}) {
  write_log(LogLevel::kDebug, event, fields);
}

inline void log_info(std::string_view event, LogFields fields = {}) {
  write_log(LogLevel::kInfo, event, fields);
}

inline void log_warning(std::string_view event, LogFields fields = {}) {
  write_log(LogLevel::kWarning, event, fields);
}

inline void log_error(std::string_view event, LogFields fields = {}) {
  write_log(LogLevel::kError, event, fields);
}

}  // namespace caldera
