#include "api/metric_writer.h"

#include <fmt/format.h>

namespace caldera::api {

std::string format_label(std::string_view name, std::string_view value) {
  std::string text = fmt::format("{}=\"", name);
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') {
      text += '\\';
    }
    text += character == '\n' ? 'n' : character;
  }
  return text + '"';
}

void MetricWriter::add_sample(const Metric& metric, std::string_view labels, double value,
                              std::string_view suffix) {
  std::string& text = text_by_name_[std::string(metric.name)];
  if (text.empty()) {
    text = fmt::format("# HELP caldera_{0} {1}\n# TYPE caldera_{0} {2}\n", metric.name, metric.help,
                       metric.type);
  }
  fmt::format_to(std::back_inserter(text), "caldera_{}{}{} {}\n", metric.name, suffix,
                 labels.empty() ? "" : fmt::format("{{{}}}", labels), value);
}

std::string MetricWriter::get_text() const {
  std::string result;
  for (const auto& [name, text] : text_by_name_) {
    result += text;
  }
  return result;
}

}  // namespace caldera::api
