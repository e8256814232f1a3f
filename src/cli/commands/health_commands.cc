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

void print_problems(const std::vector<std::string>& problems) {
  if (!problems.empty()) {
    print_line(fmt::format("\nProblems:\n  {}", fmt::join(problems, "\n  ")));
  }
}

// The exit status does not depend on the health: reporting an unavailable cluster is a success.
Status run_status(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const ClusterStatus status, run_operation(options, fetch_status));
  if (options.prints_json) {
    print_json(management::make_status_json(status));
    return {};
  }
  const auto up_count = std::ranges::count(status.nodes, true, &management::NodeInfo::is_up);
  print_table({{"Health:", std::string(management::format_health(status.health))},
               {"Nodes:", fmt::format("{} of {} up", up_count, status.nodes.size())},
               {"Volumes:", std::to_string(status.volume_count)},
               {"Raw space:", fmt::format("{} of {} used", format_size(status.raw_used_bytes),
                                          format_size(status.raw_capacity_bytes))},
               {"Degraded chunks:", std::to_string(status.degraded_chunk_count)},
               {"Tolerated failures:", fmt::format("{} for data, {} for writes, {} for metadata",
                                                   status.tolerated_data_failure_count,
                                                   status.tolerated_write_failure_count,
                                                   status.tolerated_metadata_failure_count)}});
  print_problems(status.problems);
  return {};
}

Status run_check(const GlobalOptions& options, const management::CheckOptions& check_options) {
  ASSIGN_OR_RETURN(const CheckReport report,
                   run_operation_for(options.get_timeout(kCheckTimeout), options,
                                     management::check_cluster, check_options));
  if (options.prints_json) {
    print_json({{"referenced_fragment_count", report.referenced_fragment_count},
                {"missing_fragment_count", report.missing_fragment_count},
                {"corrupt_fragment_count", report.corrupt_fragment_count},
                {"orphan_fragment_count", report.orphan_fragment_count},
                {"problems", report.problems}});
  } else {
    print_table({{"Referenced fragments:", std::to_string(report.referenced_fragment_count)},
                 {"Missing fragments:", std::to_string(report.missing_fragment_count)},
                 {"Corrupt fragments:", std::to_string(report.corrupt_fragment_count)},
                 {"Orphan fragments:", std::to_string(report.orphan_fragment_count)}});
    print_problems(report.problems);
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
