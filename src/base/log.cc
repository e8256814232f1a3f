#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <atomic>
#include <nlohmann/json.hpp>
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

std::string format_text_line(std::string_view event, LogFields fields) {
  std::string line(event);
  for (const LogField& field : fields) {
    line += field.get_key() == "error"
                ? ": "
                : fmt::format("{} {}=", &field == fields.begin() ? ":" : "", field.get_key());
    const std::string value = field.format_value();
    line += field.get_style() == LogField::kQuoted ? fmt::format("{:?}", value) : value;
  }
  return escape_control_characters(line);
}

std::string format_json_members(std::string_view event, LogFields fields) {
  nlohmann::ordered_json object{{"event", event}};
  for (const LogField& field : fields) {
    object.emplace(std::string(field.get_key()), field.format_value());
  }
  const std::string text = object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return text.substr(1, text.size() - 2);
}

}  // namespace

void set_log_level(LogLevel level) { minimum_level = level; }

void set_log_format(LogFormat format) { output_format = format; }

void set_log_sink(std::function<void(LogLevel, std::string_view)> sink) {
  thread_sink = std::move(sink);
}

std::string format_log_message(LogFormat format, std::string_view event, LogFields fields) {
  return format == LogFormat::kJson ? format_json_members(event, fields)
                                    : format_text_line(event, fields);
}

void write_log(LogLevel level, std::string_view event, LogFields fields) {
  if (level < minimum_level) {
    return;
  }
  const std::string message = format_log_message(output_format, event, fields);
  if (thread_sink) {
    thread_sink(level, message);
    return;
  }
  static constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info,
                                         spdlog::level::warn, spdlog::level::err};
  get_logger(output_format).log(kLevels[std::to_underlying(level)], message);
}

}  // namespace caldera
