#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <atomic>
#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>
#include <regex>
#include <utility>

namespace caldera {
namespace {

std::atomic<LogLevel> minimum_level = LogLevel::kInfo;
std::atomic<LogFormat> output_format = LogFormat::kText;
thread_local std::function<void(LogLevel, std::string_view)> thread_sink;

spdlog::logger create_logger(const std::string& pattern) {
  spdlog::logger logger("caldera", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger.set_pattern(pattern, spdlog::pattern_time_type::utc);
  logger.set_level(spdlog::level::debug);
  return logger;
}

spdlog::logger& get_logger(LogFormat format) {
  static std::array loggers = {
      create_logger("%Y-%m-%dT%H:%M:%S.%fZ %l %v"),
      create_logger(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l",%v})")};
  return loggers.at(std::to_underlying(format));
}

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const unsigned char character : text) {
    if (std::iscntrl(character) != 0) {
      escaped += fmt::format("\\x{:02x}", character);
    } else {
      escaped += static_cast<char>(character);
    }
  }
  return escaped;
}

std::string format_json_members(std::string pattern, fmt::format_args arguments) {
  // The start of a field, or of the error.
  static const std::regex kSeparator(R"(:? (\w+)=|: (?=\{))");
  boost::replace_all(pattern, "{:?}", "{}");
  const std::string message = fmt::vformat(pattern, arguments);
  const auto get_message_offset = [&](size_t pattern_offset) {
    return fmt::vformat(pattern.substr(0, pattern_offset), arguments).size();
  };
  nlohmann::ordered_json object;
  std::string key = "event";
  size_t value_offset = 0;
  for (std::sregex_iterator match(pattern.begin(), pattern.end(), kSeparator), end; match != end;
       ++match) {
    const size_t separator_offset = get_message_offset(match->position());
    object.emplace(key, message.substr(value_offset, separator_offset - value_offset));
    key = (*match)[1].matched ? match->str(1) : "error";
    value_offset = separator_offset + match->length();
  }
  object.emplace(key, message.substr(value_offset));
  const std::string text = object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return text.substr(1, text.size() - 2);
}

}  // namespace

void set_log_level(LogLevel level) { minimum_level = level; }

void set_log_format(LogFormat format) { output_format = format; }

void set_log_sink(std::function<void(LogLevel, std::string_view)> sink) {
  thread_sink = std::move(sink);
}

std::string format_log_message(LogFormat format, fmt::string_view pattern,
                               fmt::format_args arguments) {
  return format == LogFormat::kJson
             ? format_json_members({pattern.begin(), pattern.end()}, arguments)
             : escape_control_characters(fmt::vformat(pattern, arguments));
}

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (level < minimum_level) {
    return;
  }
  const std::string message = format_log_message(output_format, format, arguments);
  if (thread_sink) {
    thread_sink(level, message);
    return;
  }
  static constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info,
                                         spdlog::level::warn, spdlog::level::err};
  get_logger(output_format).log(kLevels[std::to_underlying(level)], message);
}

}  // namespace caldera
