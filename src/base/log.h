// Line-oriented logging to stderr. Messages have the form "event: key=value key=value".
#pragma once

#include <fmt/format.h>

#include <functional>
#include <string_view>

namespace caldera {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

// Sets the lowest level that is written. The default is kInfo.
void set_log_level(LogLevel level);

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
