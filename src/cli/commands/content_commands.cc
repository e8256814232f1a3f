// The commands that measure and compare the contents of volumes and snapshots.
#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/size.h"
#include "management/changes.h"

namespace caldera::cli {
namespace {

using management::ChangedRange;
using management::Usage;

struct Arguments {
  std::string name;
  std::string base;
  std::optional<std::string> volume;
  bool prints_total = false;
};

TableRow make_usage_row(const Usage& usage) {
  return {usage.name,
          format_size(usage.size_bytes),
          format_size(usage.figures.exclusive_bytes),
          format_size(usage.figures.shared_bytes),
          format_size(usage.figures.used_bytes),
          usage.figures.is_current ? "yes" : "no",
          usage.dependents.empty() ? "-" : describe_names("volume", usage.dependents)};
}

void print_total(const GlobalOptions& options, const management::UsageTotal& total) {
  if (options.prints_json) {
    print_json(management::make_usage_total_json(total));
    return;
  }
  print_table({{"Exclusive:", format_size(total.exclusive_bytes)},
               {"Shared:", format_size(total.shared_bytes)},
               {"Used:", format_size(total.exclusive_bytes + total.shared_bytes)},
               {"  by deleted snapshots:", format_size(total.deleted_snapshot_bytes)},
               {"  by the trash:", format_size(total.trash_bytes)},
               {"Current:", total.is_current ? "yes" : "no"}});
}

Status run_usage(const GlobalOptions& options, const Arguments& arguments) {
  if (arguments.volume && arguments.prints_total) {
    return make_error(ErrorCode::kInvalidArgument, "NAME and --total exclude each other");
  }
  ASSIGN_OR_RETURN(
      const auto usage,
      arguments.volume
          ? run_operation(options, management::list_usage, *arguments.volume)
          : run_operation(options, management::list_cluster_usage, management::UsageFilter()));
  if (arguments.prints_total) {
    print_total(options, management::sum_usage(usage));
  } else {
    print_list(options, usage,
               {"NAME", "SIZE", "EXCLUSIVE", "SHARED", "USED", "CURRENT", "DEPENDENTS"},
               make_usage_row, management::make_usage_json);
  }
  return {};
}

TableRow make_range_row(const ChangedRange& range) {
  return {std::to_string(range.offset), std::to_string(range.length),
          range.is_zero ? "zero" : "data"};
}

Status run_diff(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto base, management::parse_snapshot_name(arguments.base));
  ASSIGN_OR_RETURN(const auto target, management::parse_snapshot_name(arguments.name));
  ASSIGN_OR_RETURN(const auto ranges,
                   run_operation(options, management::list_changed_ranges, base, target));
  print_list(options, ranges, {"OFFSET", "LENGTH", "TYPE"}, make_range_row,
             management::make_changed_range_json);
  return {};
}

}  // namespace

void add_volume_content_commands(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  group.add_command("usage", "Show the space of volumes and snapshots", run_usage, arguments)
      .add_optional_text("NAME", arguments.volume,
                         "The volume to measure (default: all, as last measured)")
      .add_flag("--total", arguments.prints_total, "Print only the sums of the cluster");
}

void add_snapshot_content_commands(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  group.add_command("diff", "List the ranges in which two snapshots differ", run_diff, arguments)
      .add_text("BASE", arguments.base, "The snapshot to compare with, as VOLUME@SNAPSHOT")
      .add_text("TARGET", arguments.name, "The snapshot whose ranges are listed");
}

}  // namespace caldera::cli
