#pragma once

#include <map>
#include <string>
#include <string_view>

namespace caldera::api {

struct Metric {
  std::string_view name;  // Without the prefix "caldera_".
  std::string_view type;  // "counter", "gauge" or "histogram".
  std::string_view help;
};

// Returns `name`="`value`", with `value` escaped. Join labels with commas.
std::string format_label(std::string_view name, std::string_view value);

// Builds the Prometheus text format, which requires the samples of a metric to be adjacent.
class MetricWriter {
 public:
  // `suffix` is for the series of a histogram, such as "_bucket".
  void add_sample(const Metric& metric, std::string_view labels, double value,
                  std::string_view suffix = {});

  std::string get_text() const;

 private:
  std::map<std::string, std::string> text_by_name_;
};

}  // namespace caldera::api
