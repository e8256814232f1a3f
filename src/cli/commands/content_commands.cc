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
};

TableRow make_usage_row(const Usage& usage) {
  return {usage.name, format_size(usage.size_bytes), format_size(usage.allocated_bytes),
          format_size(usage.used_bytes)};
}

Json make_usage_json(const Usage& usage) {
  return {{"name", usage.name},
          {"size_bytes", usage.size_bytes},
          {"allocated_bytes", usage.allocated_bytes},
          {"used_bytes", usage.used_bytes}};
}

Status run_usage(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto usage,
                   run_operation(options, management::list_usage, arguments.name));
  print_list(options, usage, {"NAME", "SIZE", "ALLOCATED", "USED"}, make_usage_row,
             make_usage_json);
  return {};
}

TableRow make_range_row(const ChangedRange& range) {
  return {std::to_string(range.offset), std::to_string(range.length),
          range.is_zero ? "zero" : "data"};
}

Json make_range_json(const ChangedRange& range) {
  return {{"offset", range.offset}, {"length", range.length}, {"zero", range.is_zero}};
}

Status run_diff(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto base, management::parse_snapshot_name(arguments.base));
  ASSIGN_OR_RETURN(const auto target, management::parse_snapshot_name(arguments.name));
  ASSIGN_OR_RETURN(const auto ranges,
                   run_operation(options, management::list_changed_ranges, base, target));
  print_list(options, ranges, {"OFFSET", "LENGTH", "TYPE"}, make_range_row, make_range_json);
  return {};
}

}  // namespace

void add_volume_content_commands(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  group.add_command("usage", "Measure the data of a volume and its snapshots", run_usage, arguments)
      .add_text("NAME", arguments.name, "The volume");
}

void add_snapshot_content_commands(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  group.add_command("diff", "List the ranges in which two snapshots differ", run_diff, arguments)
      .add_text("BASE", arguments.base, "The snapshot to compare with, as VOLUME@SNAPSHOT")
      .add_text("TARGET", arguments.name, "The snapshot whose ranges are listed");
}

}  // namespace caldera::cli
