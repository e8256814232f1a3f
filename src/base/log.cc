#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <atomic>
#include <utility>

namespace caldera {
namespace {

std::atomic<LogLevel> minimum_level = LogLevel::kInfo;
thread_local std::function<void(LogLevel, std::string_view)> thread_sink;

spdlog::logger create_logger() {
  spdlog::logger logger("caldera", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger.set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  logger.set_level(spdlog::level::debug);
  return logger;
}

}  // namespace

void set_log_level(LogLevel level) { minimum_level = level; }

void set_log_sink(std::function<void(LogLevel, std::string_view)> sink) {
  thread_sink = std::move(sink);
}

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (level < minimum_level) {
    return;
  }
  const std::string message = fmt::vformat(format, arguments);
  if (thread_sink) {
    thread_sink(level, message);
    return;
  }
  static constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info,
                                         spdlog::level::warn, spdlog::level::err};
  static spdlog::logger logger = create_logger();
  logger.log(kLevels[std::to_underlying(level)], message);
}

}  // namespace caldera
