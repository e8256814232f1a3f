#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/size.h"
#include "management/jobs.h"

namespace caldera::cli {
namespace {

TableRow make_job_row(const management::JobInfo& job) {
  return {job.name, job.unit == "bytes" ? format_size(job.remaining_count)
                                        : fmt::format("{} {}", job.remaining_count, job.unit)};
}

Status run_list(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const auto jobs, run_operation(options, management::list_jobs));
  print_list(options, jobs, {"NAME", "REMAINING"}, make_job_row, management::make_job_json);
  return {};
}

}  // namespace

void add_job_commands(Command& program) {
  program.add_group("job", "Follow the operations that run in the background")
      .add_command("list", "List the running jobs with their progress", run_list);
}

}  // namespace caldera::cli
