// Line-oriented logging to stderr. Format strings have the form "event: key={} key={}: {}", in
// which the fields and the final error are optional.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <string>
#include <string_view>

namespace caldera {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

// Sets the lowest level that is written. The default is kInfo.
void set_log_level(LogLevel level);

enum class LogFormat { kText, kJson };

// The default is kText.
void set_log_format(LogFormat format);

// Returns a message as one line, without its time and level. For kJson, it consists of the members
// of an object. They are taken from `pattern` alone, so no argument can add or change one.
std::string format_log_message(LogFormat format, fmt::string_view pattern,
                               fmt::format_args arguments);

// Sends the calling thread's messages to `sink` instead of stderr. An empty `sink` restores stderr.
void set_log_sink(std::function<void(LogLevel, std::string_view)> sink);

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <typename... Args>
void log_debug(fmt::format_string<Args...> format, Args&&... arguments) {
  write_log(LogLevel::kDebug, format, fmt::make_format_args(arguments...));
}

template <typename... Args>
void log_info(fmt::format_string<Args...> format, Args&&... arguments) {
  write_log(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}

template <typename... Args>
void log_warning(fmt::format_string<Args...> format, Args&&... arguments) {
  write_log(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}

template <typename... Args>
void log_error(fmt::format_string<Args...> format, Args&&... arguments) {
  write_log(LogLevel::kError, format, fmt::make_format_args(arguments...));
}

}  // namespace caldera
