// `caldera cluster restart`: a rolling restart of the storage and metadata nodes.
#include <fcntl.h>

#include <algorithm>
#include <map>

#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "gateway/process_lock.h"
#include "management/maintenance.h"
#include "os/process.h"
#include "protocol/failure_domain.h"
#include "protocol/stop_permit.h"

namespace caldera::cli {
namespace {

using management::NodeInfo;
using management::NodeRole;
using Nodes = std::vector<NodeInfo>;

constexpr Duration kStepTimeout = 10min;
// The reservation outlasts the wait for the nodes by this time, which is for the command.
constexpr Duration kCommandAllowance = 20min;

struct Arguments {
  std::string command;
  std::optional<std::string> unit;
  std::optional<std::string> role;
  std::optional<std::string> first_name;
};

Status validate_choice(std::string_view option, const std::optional<std::string>& value,
                       std::string_view first, std::string_view second) {
  if (value && value != first && value != second) {
    return make_error(ErrorCode::kInvalidArgument, "{}: invalid value {:?}: expected {} or {}",
                      option, *value, first, second);
  }
  return {};
}

// Returns the nodes that restart together, by the canonical name of their rack or host.
Result<std::map<std::string, Nodes>> plan_steps(const Nodes& nodes, const Arguments& arguments) {
  std::map<std::string, Nodes> steps;
  for (const NodeInfo& node : nodes) {
    if ((node.role != NodeRole::kStorage && node.role != NodeRole::kMetadata) ||
        node.state == management::NodeState::kRetired ||
        (arguments.role && *arguments.role != management::format_node_role(node.role))) {
      continue;
    }
    // A replica that has never registered has no host.
    if (node.host.empty()) {
      return make_error(ErrorCode::kConflict,
                        "the host of node '{}' is unknown: start or replace it first", node.name);
    }
    const bool is_by_host = arguments.unit == "host" || node.rack.empty();
    steps[canonicalize_domain_name(is_by_host ? node.host : node.rack)].push_back(node);
  }
  if (arguments.first_name) {
    const auto first = steps.find(canonicalize_domain_name(*arguments.first_name));
    if (first == steps.end()) {
      return make_error(ErrorCode::kNotFound, "--from: no {} is called {:?}",
                        arguments.unit.value_or("rack"), *arguments.first_name);
    }
    steps.erase(steps.begin(), first);
  }
  return steps;
}

// Names reach the shell only as variables, so they are never parsed as code.
Status run_on_hosts(const std::string& command, const Nodes& nodes) {
  std::map<std::string, std::vector<std::string>> names_by_host;
  for (const NodeInfo& node : nodes) {
    names_by_host[node.host].push_back(node.name);
  }
  std::vector<std::vector<std::string>> commands;
  commands.reserve(names_by_host.size());
  for (const auto& [host, names] : names_by_host) {
    commands.push_back({"env", "CALDERA_HOST=" + host,
                        fmt::format("CALDERA_NODES={}", fmt::join(names, " ")), "sh", "-c",
                        command});
  }
  auto host = names_by_host.begin();
  for (const Status& status : run_commands(commands)) {
    if (!status) {
      return make_error(ErrorCode::kIo, "the command for host {:?} failed: {}", host->first,
                        status.error().message);
    }
    ++host;
  }
  return {};
}

// Before format version 4, metadata nodes are only assessed.
Task<Result<management::StopAssessment>> acquire_permit(management::Context context, Nodes nodes,
                                                        Duration duration, std::string lock_id) {
  const auto select = [](const Nodes& selected) {
    return management::NodeSelection{.names = management::list_node_names(selected)};
  };
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  if (context.cluster.get_format_version() < kFormatVersion4) {
    CO_ASSIGN_OR_RETURN(management::StopAssessment assessment,
                        co_await management::wait_until_safe_to_stop(context, select(nodes)));
    std::erase_if(nodes, [](const NodeInfo& node) { return node.role != NodeRole::kStorage; });
    if (!assessment.is_safe() || nodes.empty()) {
      co_return assessment;
    }
  }
  co_return co_await management::acquire_stop_permit(context, select(nodes), duration,
                                                     derive_permit_id(lock_id));
}

// The lock's ID names the permit for `nodes`. So a run continues the permit of a killed one on the
// same machine, and never that of a running one. The commands inherit the lock, because they may
// outlive this process.
Result<ProcessLock> lock_step(const Nodes& nodes) {
  constexpr int kMaxConcurrentRunCount = 1024;
  const NodeInfo& node = nodes.front();
  for (int index = 0;; ++index) {
    auto lock = ProcessLock::acquire(
        fmt::format("restart {} {} {} {}", node.name, node.rpc_address, nodes.size(), index));
    if (lock) {
      ::fcntl(lock->socket.get_value(), F_SETFD, 0);
    }
    if (lock || index == kMaxConcurrentRunCount) {
      return lock;
    }
  }
}

// `is_resumed`: an earlier restart has stopped at `nodes`, and may have left its permit.
Status restart_nodes(const GlobalOptions& options, const std::string& command, const Nodes& nodes,
                     bool is_resumed) {
  const Duration timeout = options.get_timeout(kStepTimeout);
  ASSIGN_OR_RETURN(const ProcessLock lock, lock_step(nodes));
  ASSIGN_OR_RETURN(
      const management::StopAssessment permit,
      run_operation_for(timeout, options, acquire_permit, nodes,
                        std::min(timeout + kCommandAllowance, management::kMaxMaintenanceDuration),
                        lock.id));
  if (!permit.is_safe()) {
    return make_error(ErrorCode::kConflict, "it is not safe to stop its nodes. {}",
                      fmt::join(permit.problems, " "));
  }
  Status status = [&]() -> Status {
    RETURN_IF_ERROR(run_on_hosts(command, nodes));
    RETURN_IF_ERROR(
        run_operation_for(timeout, options, management::wait_until_up,
                          management::NodeSelection{.names = management::list_node_names(nodes)}));
    return run_operation(options, management::release_stop_permit, permit, is_resumed);
  }();
  if (!status && !run_operation(options, management::abandon_stop_permit, permit)) {
    status.error().message += fmt::format(
        "; its permit may remain: once the nodes are up, run 'caldera maintenance end --force {}'",
        fmt::join(permit.reserved_names, " "));
  }
  return status;
}

Status run_restart(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(validate_choice("--by", arguments.unit, "rack", "host"));
  RETURN_IF_ERROR(validate_choice("--role", arguments.role, "storage", "metadata"));
  ASSIGN_OR_RETURN(const Nodes nodes, run_operation(options, management::list_nodes));
  ASSIGN_OR_RETURN(const auto steps, plan_steps(nodes, arguments));
  std::vector<std::string> names;
  size_t step_number = 0;
  for (const auto& [name, step_nodes] : steps) {
    print_notice(fmt::format("Restarting {:?} ({} of {}): {} nodes", name, ++step_number,
                             steps.size(), step_nodes.size()));
    const bool is_resumed = arguments.first_name && step_number == 1;
    if (const Status status = restart_nodes(options, arguments.command, step_nodes, is_resumed);
        !status) {
      return make_error(status.error().code,
                        "the restart has stopped at {0:?}, and continues with --from {0:?}: {1}",
                        name, status.error().message);
    }
    std::ranges::copy(management::list_node_names(step_nodes), std::back_inserter(names));
  }
  print_change(options, "Restarted", "node", names);
  return {};
}

}  // namespace

void add_restart_command(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  group
      .add_command("restart", "Restart the storage and metadata nodes, one rack at a time",
                   run_restart, arguments)
      .add_text("--exec", arguments.command,
                "A shell command that restarts the nodes $CALDERA_NODES of $CALDERA_HOST")
      .add_optional_text("--by", arguments.unit, "What restarts at once: rack (default) or host")
      .add_optional_text("--role", arguments.role, "Only these nodes: storage or metadata")
      .add_optional_text("--from", arguments.first_name, "Skip the racks or hosts before this one");
}

}  // namespace caldera::cli
