#include "cli/cluster_operation.h"
#include "cli/command_record.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/duration.h"
#include "cli/size.h"
#include "management/json.h"

namespace caldera::cli {
namespace {

using management::NodeInfo;

// The duration of a drain or a rebalance grows with the stored data.
constexpr Duration kDataMovementTimeout = std::chrono::days(30);
constexpr Duration kRestartTimeout = 10min;
constexpr Duration kProgressInterval = 5s;

struct Arguments {
  management::NodeSelection selection{.permit_holder = get_user_name() + "@" + get_host_name()};
  bool waits = false;
  bool is_forced = false;
  std::optional<std::string> duration;
};

// Returns a function that prints the remaining amount of work, and the share that is done.
std::function<void(uint64_t)> make_progress_printer(std::string (*format_amount)(uint64_t)) {
  return [format_amount, total = uint64_t{1}, next_time = Instant::min()](uint64_t amount) mutable {
    total = std::max(total, amount);
    if (get_time() >= next_time) {
      next_time = get_time() + kProgressInterval;
      print_notice(fmt::format("{} left to move, {}% done", format_amount(amount),
                               100 * (total - amount) / total));
    }
  };
}

TableRow make_node_row(const NodeInfo& node) {
  const bool has_space = node.role == management::NodeRole::kStorage;
  std::string state(management::format_node_state(node.state));
  if (node.maintenance_end_time) {
    state += ", maintenance until " + management::format_time(*node.maintenance_end_time);
  }
  return {node.name,
          std::string(management::format_node_role(node.role)),
          node.is_up          ? "up"
          : node.has_cut_link ? "cut off"
                              : "down",
          state,
          node.address.empty() ? "-" : node.address,
          node.rack.empty() ? "-" : node.rack,
          has_space ? format_size(node.used_bytes) : "-",
          has_space ? format_size(node.capacity_bytes) : "-",
          node.release.value_or("-")};
}

TableRow make_drain_row(const management::DrainProgress& drain) {
  return {drain.name, std::string(management::format_node_state(drain.state)),
          std::to_string(drain.fragment_count)};
}

Status run_list(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const auto nodes, run_operation(options, management::list_nodes));
  print_list(options, nodes,
             {"NAME", "ROLE", "STATUS", "STATE", "ADDRESS", "RACK", "USED", "CAPACITY", "VERSION"},
             make_node_row, management::make_node_json);
  return {};
}

Status print_result(const GlobalOptions& options, std::string_view verb,
                    const Result<std::vector<std::string>>& names) {
  RETURN_IF_ERROR(names);
  print_change(options, verb, "node", *names);
  return {};
}

Status run_drain(const GlobalOptions& options, const Arguments& arguments) {
  const auto names = run_operation(options, management::start_drain, arguments.selection);
  if (names && arguments.waits) {
    RETURN_IF_ERROR(run_operation_for(
        options.get_timeout(kDataMovementTimeout), options, management::wait_until_drained, *names,
        make_progress_printer([](uint64_t count) { return fmt::format("{} fragments", count); })));
  }
  return print_result(options, arguments.waits ? "Drained" : "Started to drain", names);
}

Status run_drain_status(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const auto drains, run_operation(options, management::list_drains));
  print_list(options, drains, {"NAME", "STATE", "FRAGMENTS"}, make_drain_row,
             management::make_drain_json);
  return {};
}

Status run_cancel_drain(const GlobalOptions& options, const Arguments& arguments) {
  return print_result(options, "Activated",
                      run_operation(options, management::cancel_drain, arguments.selection));
}

Status run_remove(const GlobalOptions& options, const Arguments& arguments) {
  const auto remove =
      arguments.is_forced ? management::remove_nodes : management::remove_unused_nodes;
  return print_result(options, "Removed", run_operation(options, remove, arguments.selection));
}

Result<management::StopAssessment> assess_selection(const GlobalOptions& options,
                                                    const Arguments& arguments) {
  const Duration timeout =
      arguments.waits ? options.get_timeout(kRestartTimeout) : options.get_timeout();
  if (!arguments.duration) {
    return run_operation_for(
        timeout, options,
        arguments.waits ? management::wait_until_safe_to_stop : management::assess_stop,
        arguments.selection);
  }
  ASSIGN_OR_RETURN(const uint32_t seconds, parse_duration_seconds(*arguments.duration));
  return run_operation_for(
      timeout, options,
      arguments.waits ? management::wait_and_reserve_stop : management::reserve_stop,
      arguments.selection, std::chrono::seconds(seconds));
}

Status run_safe_to_stop(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const management::StopAssessment assessment,
                   assess_selection(options, arguments));
  const std::string subject = describe_names("node", assessment.names);
  if (options.prints_json) {
    print_json(management::make_stop_assessment_json(assessment));
  } else if (assessment.is_safe()) {
    print_line("It is safe to stop " + subject);
    for (const std::string& warning : assessment.warnings) {
      print_notice("Warning: " + warning);
    }
  }
  if (!assessment.is_safe()) {
    return make_error(ErrorCode::kConflict, "it is not safe to stop {}. {}", subject,
                      fmt::join(assessment.problems, " "));
  }
  return {};
}

Status run_wait(const GlobalOptions& options, const Arguments& arguments) {
  return print_result(options, "Up:",
                      run_operation_for(options.get_timeout(kRestartTimeout), options,
                                        management::wait_until_up, arguments.selection));
}

Status run_start_maintenance(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const uint32_t seconds,
                   parse_duration_seconds(arguments.duration.value_or("1h")));
  return print_result(options, "Started maintenance of",
                      run_operation(options, management::start_maintenance, arguments.selection,
                                    std::chrono::seconds(seconds)));
}

Status run_end_maintenance(const GlobalOptions& options, const Arguments& arguments) {
  management::NodeSelection selection = arguments.selection;
  if (arguments.is_forced) {
    selection.permit_holder.clear();
  }
  ASSIGN_OR_RETURN(auto names, run_operation(options, management::end_maintenance, selection));
  ASSIGN_OR_RETURN(const auto nodes, run_operation(options, management::list_nodes));
  std::vector<std::string> reserved_names;
  for (const NodeInfo& node : nodes) {
    if (node.maintenance_end_time && std::erase(names, node.name) != 0) {
      reserved_names.push_back(node.name);
    }
  }
  if (!names.empty() || options.prints_json) {
    print_change(options, "Ended maintenance of", "node", names);
  }
  if (!reserved_names.empty()) {
    print_notice(fmt::format(
        "The permit of {} has ended, if there was one. Another holder keeps {} in maintenance; "
        "--force ends its permit too.",
        arguments.selection.permit_holder, describe_names("node", reserved_names)));
  }
  return {};
}

Status print_rebalance(const GlobalOptions& options,
                       const Result<management::RebalanceStatus>& status) {
  RETURN_IF_ERROR(status);
  if (options.prints_json) {
    print_json(management::make_rebalance_json(*status));
  } else {
    print_table(
        {{"Rebalance:", status->is_running ? "running" : "not running"},
         {"Used space:",
          fmt::format("{:.1f}% to {:.1f}% of a node", 100 * status->min_used_fraction,
                      100 * status->max_used_fraction)},
         {"Imbalance:", format_size(status->imbalance_bytes)},
         {"Exposed to a rack failure:", fmt::format("{} chunks", status->exposed_chunk_count)}});
  }
  return {};
}

Status run_rebalance_status(const GlobalOptions& options) {
  return print_rebalance(options, run_operation(options, management::get_rebalance_status));
}

Status run_start_rebalance(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(run_operation(options, management::set_rebalance_running, true));
  if (!arguments.waits) {
    return run_rebalance_status(options);
  }
  return print_rebalance(options, run_operation_for(options.get_timeout(kDataMovementTimeout),
                                                    options, management::wait_for_rebalance,
                                                    make_progress_printer(format_size)));
}

Status run_cancel_rebalance(const GlobalOptions& options) {
  RETURN_IF_ERROR(run_operation(options, management::set_rebalance_running, false));
  return run_rebalance_status(options);
}

}  // namespace

void add_node_commands(Command& program) {
  Command nodes = program.add_group("node", "List, drain, remove and restart nodes");
  Arguments& arguments = nodes.make_arguments<Arguments>();
  const auto add_selection_command = [&](Command& group, const std::string& name,
                                         const std::string& description,
                                         Status (*action)(const GlobalOptions&, const Arguments&)) {
    return group.add_command(name, description, action, arguments)
        .add_text_list("NODE", arguments.selection.names, "The nodes", Presence::kOptional)
        .add_optional_text("--host", arguments.selection.host, "Select the nodes of a host")
        .add_optional_text("--rack", arguments.selection.rack, "Select the nodes of a rack");
  };

  nodes.add_command("list", "List the nodes of the cluster", run_list);
  add_selection_command(nodes, "drain", "Move all fragments off storage nodes", run_drain)
      .add_flag("--wait", arguments.waits, "Return when no map references the nodes");
  nodes.add_command("drain-status", "Show what is left on each draining node", run_drain_status);
  add_selection_command(nodes, "cancel-drain", "Use draining nodes again", run_cancel_drain);
  add_selection_command(nodes, "remove", "Unregister stopped nodes that hold no data", run_remove)
      .add_flag(
          "--force", arguments.is_forced,
          "Also gateways with volumes, and draining nodes whose previous copies are then lost");
  add_selection_command(nodes, "safe-to-stop", "Check that I/O continues without some nodes",
                        run_safe_to_stop)
      .add_flag("--wait", arguments.waits, "Return when it is safe")
      .add_optional_text("--reserve", arguments.duration,
                         "If it is safe, start their maintenance for a duration such as 30m");
  add_selection_command(nodes, "wait", "Return when restarted nodes are up", run_wait);

  Command maintenance = program.add_group("maintenance", "Defer repair during a planned outage");
  add_selection_command(maintenance, "start", "Defer the repair of nodes that are safe to stop",
                        run_start_maintenance)
      .add_optional_text("--duration", arguments.duration, "Such as 90s, 30m or 2h (default: 1h)");
  add_selection_command(maintenance, "end", "End maintenance before it expires",
                        run_end_maintenance)
      .add_flag("--force", arguments.is_forced, "Also end the permits of other holders");

  Command rebalance = program.add_group("rebalance", "Move data from full nodes to empty ones");
  rebalance.add_command("start", "Start a rebalance", run_start_rebalance, arguments)
      .add_flag("--wait", arguments.waits, "Return when it has ended");
  rebalance.add_command("status", "Show how evenly the nodes are filled", run_rebalance_status);
  rebalance.add_command("cancel", "End the rebalance", run_cancel_rebalance);
}

}  // namespace caldera::cli
