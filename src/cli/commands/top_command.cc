#include <cmath>

#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/size.h"
#include "management/activity_json.h"

namespace caldera::cli {
namespace {

using management::ActivityOptions;
using management::ActivityReport;

constexpr uint32_t kMaxRowCount = 100'000;

std::string format_rate(double per_second) { return fmt::format("{:.1f}", per_second); }

std::string format_milliseconds(Duration duration) {
  // fmt 9 prints "0.1" for a value that it rounds up to 0.10.
  const double milliseconds = std::round(duration / 10.0us) / 100;
  return duration == Duration::zero() ? "-" : fmt::format("{:.2f}", milliseconds);
}

void append_requests(TableRow& row, const management::Load::Requests& requests) {
  row.insert(row.end(), {format_rate(requests.per_second),
                         format_size(static_cast<uint64_t>(requests.bytes_per_second)),
                         format_milliseconds(requests.mean_duration)});
}

void append_latency(TableRow& row, const management::StageLatency& latency) {
  row.insert(row.end(), {format_rate(latency.per_second), format_milliseconds(latency.mean),
                         format_milliseconds(latency.p99)});
}

void print_volumes(const ActivityReport& report) {
  std::vector<TableRow> rows = {{"BUSIEST VOLUMES", "GATEWAY", "WRITES/S", "BYTES/S", "MEAN MS",
                                 "READS/S", "BYTES/S", "MEAN MS", "DISCARDS/S"}};
  for (const management::VolumeLoad& volume : report.volumes) {
    rows.push_back({volume.name, volume.gateway});
    append_requests(rows.back(), volume.writes);
    append_requests(rows.back(), volume.reads);
    rows.back().push_back(format_rate(volume.discards.per_second));
  }
  print_table(rows);
  if (!report.stalled_volumes.empty()) {
    print_line("Requests are stalled on " + describe_names("volume", report.stalled_volumes));
  }
}

void print_nodes(const ActivityReport& report) {
  std::vector<TableRow> rows = {
      {"SLOWEST NODES", "RACK", "WRITES/S", "MEAN MS", "P99 MS", "READS/S", "MEAN MS", "P99 MS"}};
  for (const auto& [node, reads, writes] : report.nodes) {
    rows.push_back({node.name, node.rack});
    append_latency(rows.back(), writes);
    append_latency(rows.back(), reads);
  }
  print_table(rows);
  if (!report.unresponsive_nodes.empty()) {
    print_line("No answer from " + describe_names("node", report.unresponsive_nodes));
  }
}

void print_stages(const ActivityReport& report) {
  std::vector<TableRow> rows = {{"STAGE", "ROLE", "COUNT/S", "MEAN MS", "P99 MS"}};
  for (const auto& [key, latency] : report.stages) {
    rows.push_back({key.second, std::string(management::format_node_role(key.first))});
    append_latency(rows.back(), latency);
  }
  print_table(rows);
}

Status run_top(const GlobalOptions& options, const ActivityOptions& arguments) {
  ASSIGN_OR_RETURN(const ActivityReport report,
                   run_operation(options, management::measure_activity, arguments));
  if (options.prints_json) {
    print_json(management::make_activity_json(report));
    return {};
  }
  print_volumes(report);
  print_line("");
  print_nodes(report);
  print_line("");
  print_stages(report);
  if (report.write_amplification) {
    print_line(fmt::format("\nWrite amplification: {:.2f}", *report.write_amplification));
  }
  return {};
}

}  // namespace

void add_top_command(Command& program) {
  auto& arguments = program.make_arguments<ActivityOptions>();
  program.add_command("top", "Show the busiest volumes and the slowest nodes", run_top, arguments)
      .add_count("--interval", arguments.interval_seconds, "Seconds to measure", 1,
                 management::kMaxActivitySeconds)
      .add_count("--rows", arguments.max_row_count, "Volumes and nodes to list", 1, kMaxRowCount);
}

}  // namespace caldera::cli
