#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/size.h"
#include "management/check.h"
#include "management/status.h"

namespace caldera::cli {
namespace {

using management::CheckReport;
using management::ClusterStatus;

// The duration of a check grows with the stored data.
constexpr Duration kCheckTimeout = 1h;

Task<Result<ClusterStatus>> fetch_status(management::Context context) {
  co_return co_await management::get_status(context);
}

void print_section(std::string_view heading, const std::vector<std::string>& messages) {
  if (!messages.empty()) {
    print_line(fmt::format("\n{}:", heading));
  }
  for (const std::string& message : messages) {
    print_table({{"  - " + message}});
  }
}

std::string_view describe_health(management::Health health) {
  constexpr std::array kDescriptions{"ok: all nodes are up, and all data has full redundancy",
                                     "degraded: serving, with a node down or with less redundancy",
                                     "unavailable: some or all requests wait"};
  return kDescriptions.at(std::to_underlying(health));
}

void print_summary(const ClusterStatus& status) {
  const auto up_count = std::ranges::count(status.nodes, true, &management::NodeInfo::is_up);
  // A retired node is expected to stop.
  const auto node_count = std::ranges::count_if(status.nodes, [](const auto& node) {
    return node.is_up || node.state != management::NodeState::kRetired;
  });
  std::vector<TableRow> rows = {{"Health:", std::string(describe_health(status.health))}};
  // Without a leader the other values are unknown, and 0 would be a wrong answer.
  if (!status.nodes.empty()) {
    rows.push_back({"Nodes:", fmt::format("{} of {} up", up_count, node_count)});
    rows.push_back({"Version:", fmt::format("{}, format {}",
                                            fmt::join(management::list_releases(status), " and "),
                                            status.format_version)});
    rows.push_back({"Volumes:", std::to_string(status.volume_count)});
    rows.push_back({"Raw space:", fmt::format("{} of {} used", format_size(status.raw_used_bytes),
                                              format_size(status.raw_capacity_bytes))});
    rows.push_back({"Writable:", fmt::format("{}, or {} after the tolerated failures",
                                             format_size(status.writable_bytes),
                                             format_size(status.writable_bytes_after_failures))});
  }
  if (status.is_metadata_available) {
    rows.push_back({"To repair:", fmt::format("{} chunks", status.degraded_chunk_count)});
  }
  if (status.backups && !status.backups->empty()) {
    const management::BackupSummary summary = management::summarize_backups(*status.backups);
    rows.push_back(
        {"Backups:",
         fmt::format("{} of {} volumes up to date, {} late; oldest last backup: {}",
                     summary.volume_count - summary.pending_count, summary.volume_count,
                     summary.late_count,
                     summary.oldest_time.transform(management::format_time).value_or("none"))});
  }
  print_table(rows);
  if (status.is_metadata_available) {
    print_section(
        "Further failures that can be survived",
        {fmt::format("{} of the storage hosts, with all data readable",
                     status.tolerated_data_failure_count),
         fmt::format("{} of the storage hosts, with writes possible",
                     status.tolerated_write_failure_count),
         fmt::format("{} of the metadata nodes", status.tolerated_metadata_failure_count)});
  }
}

// The exit status does not depend on the health: reporting an unavailable cluster is a success.
Status run_status(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const ClusterStatus status, run_operation(options, fetch_status));
  if (options.prints_json) {
    print_json(management::make_status_json(status));
    return {};
  }
  print_summary(status);
  print_section("Problems", status.problems);
  print_section("Warnings", status.warnings);
  return {};
}

std::vector<std::string> describe_unreadable_ranges(const CheckReport& report) {
  std::vector<std::string> lines;
  for (const management::UnreadableDisk& disk : report.unreadable_disks) {
    const std::string subject =
        fmt::format("{} '{}'", disk.snapshot ? "Snapshot" : "Volume", disk.get_name());
    for (const auto& [offset, length] : disk.ranges) {
      lines.push_back(fmt::format("{}: {} bytes at offset {}", subject, length, offset));
    }
    if (disk.unlisted_bytes != 0) {
      lines.push_back(fmt::format("{}: {} bytes in ranges that exceed this list", subject,
                                  disk.unlisted_bytes));
    }
  }
  return lines;
}

Status run_check(const GlobalOptions& options, const management::CheckOptions& check_options) {
  ASSIGN_OR_RETURN(const CheckReport report,
                   run_operation_for(options.get_timeout(kCheckTimeout), options,
                                     management::check_cluster, check_options));
  if (options.prints_json) {
    print_json(management::make_check_json(report));
  } else {
    print_table({{"Referenced fragments:", std::to_string(report.referenced_fragment_count)},
                 {"Missing fragments:", std::to_string(report.missing_fragment_count)},
                 {"Corrupt fragments:", std::to_string(report.corrupt_fragment_count)},
                 {"Orphan fragments:", std::to_string(report.orphan_fragment_count)}});
    print_section("Problems", report.problems);
    print_section("Unreadable data", describe_unreadable_ranges(report));
  }
  if (!report.unreadable_disks.empty()) {
    return make_error(ErrorCode::kDataLost, "{} volumes and snapshots have unreadable data",
                      report.unreadable_disks.size());
  }
  if (report.missing_fragment_count + report.corrupt_fragment_count > 0) {
    return make_error(ErrorCode::kCorrupt, "{} fragments are missing and {} are corrupt",
                      report.missing_fragment_count, report.corrupt_fragment_count);
  }
  return {};
}

}  // namespace

void add_health_commands(Command& program) {
  program.add_command("status", "Show the health and the space of the cluster", run_status);

  auto& arguments = program.make_arguments<management::CheckOptions>();
  program.add_command("check", "Compare the maps with the stored fragments", run_check, arguments)
      .add_flag("--deep", arguments.is_deep, "Also verify all checksums and parity");
}

}  // namespace caldera::cli
