#include "cli/dev/node_control.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "cli/config/node_config.h"
#include "cli/size.h"
#include "os/files.h"

namespace caldera::cli {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 10ms;
constexpr Duration kGracefulExitTimeout = 5s;
constexpr Duration kForcedExitTimeout = 60s;
constexpr Duration kReleaseTimeout = 10s;
constexpr size_t kReportedLogLineCount = 10;

// Returns whether `predicate` held before `timeout`.
bool poll_until(Duration timeout, const std::function<bool()>& predicate) {
  const auto deadline = SteadyClock::now() + timeout;
  while (!predicate()) {
    if (SteadyClock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

bool is_locked(const std::filesystem::path& path) {
  const Result<FileDescriptor> file = open_file(path, O_RDONLY);
  return file && flock(file->get_value(), LOCK_EX | LOCK_NB) != 0;
}

// The kernel closes the files and the sockets of a killed process some time after the signal.
Status wait_for_released_resources(const LocalNode& node) {
  if (const auto previous = ProcessHandle::find_by_pid_file(node.pid_path)) {
    previous->wait_for_exit(kForcedExitTimeout);
  }
  for (const Address& address : {node.get_rpc_address(), node.get_service_address()}) {
    if (!poll_until(kReleaseTimeout, [&] { return !has_listener(address); })) {
      return make_error(ErrorCode::kConflict, "cannot start {}: another process listens on {}",
                        node.name, address);
    }
  }
  const std::filesystem::path disk_path = node.data_dir / kDiskFileName;
  if (!poll_until(kReleaseTimeout, [&] { return !is_locked(disk_path); })) {
    return make_error(ErrorCode::kConflict, "cannot start {}: another process has locked {}",
                      node.name, disk_path.string());
  }
  return {};
}

Result<ProcessHandle> spawn_node(const LocalNode& node) {
  for (const auto& directory :
       {node.data_dir, node.log_path.parent_path(), node.pid_path.parent_path()}) {
    RETURN_IF_ERROR(ensure_directory(directory));
  }
  ASSIGN_OR_RETURN(const std::string executable, get_executable_path());
  const std::string role(management::format_node_role(node.role));
  return ProcessHandle::spawn({executable, "run", role, "--config", node.config_path},
                              node.log_path);
}

Status terminate_processes(const std::vector<ProcessHandle>& processes) {
  for (const ProcessHandle& process : processes) {
    RETURN_IF_ERROR(process.send_signal(SIGTERM));
  }
  const auto deadline = SteadyClock::now() + kGracefulExitTimeout;
  for (const ProcessHandle& process : processes) {
    if (!process.wait_for_exit(deadline - SteadyClock::now())) {
      RETURN_IF_ERROR(process.send_signal(SIGKILL));
    }
  }
  for (const ProcessHandle& process : processes) {
    if (!process.wait_for_exit(kForcedExitTimeout)) {
      return make_error(ErrorCode::kTimeout, "process {} did not exit after SIGKILL",
                        process.get_pid());
    }
  }
  return {};
}

}  // namespace

std::optional<pid_t> find_node_pid(const LocalNode& node) {
  const std::optional<ProcessHandle> process = ProcessHandle::find_by_pid_file(node.pid_path);
  return process && !process->is_terminating() ? std::optional(process->get_pid()) : std::nullopt;
}

Status check_free_space(const LocalCluster& cluster, std::span<const LocalNode> nodes) {
  const uint64_t disk_size = cluster.get_options().disk_size;
  const uint64_t disk_count = std::ranges::count_if(nodes, [](const LocalNode& node) {
    return node.role == NodeRole::kStorage && !is_present(node.data_dir / kDiskFileName);
  });
  std::error_code error;
  const uint64_t free_size = std::filesystem::space(cluster.get_directory(), error).available;
  if (!error && disk_count > 0 && disk_size > free_size / disk_count) {
    return make_error(ErrorCode::kNoSpace,
                      "the file system of {} has {} free, too little for {} disks of {}: free some "
                      "space, or create a cluster with a smaller --disk-size",
                      cluster.get_directory().string(), format_size(free_size), disk_count,
                      format_size(disk_size));
  }
  return {};
}

Result<std::vector<StartedNode>> start_nodes(std::span<const LocalNode> nodes, Duration timeout) {
  std::vector<StartedNode> started;
  for (const LocalNode& node : nodes) {
    if (!find_node_pid(node)) {
      RETURN_IF_ERROR(wait_for_released_resources(node));
      ASSIGN_OR_RETURN(ProcessHandle process, spawn_node(node));
      started.push_back({node, std::move(process)});
    }
  }
  const auto is_listening = [](const StartedNode& entry) {
    return has_listener(entry.node.get_rpc_address());
  };
  poll_until(timeout, [&] {
    return !check_nodes_running(started) || std::ranges::all_of(started, is_listening);
  });
  // A process that has not locked its pid file yet would be invisible to the next command.
  poll_until(kForcedExitTimeout, [&] {
    return std::ranges::all_of(started, [](const StartedNode& entry) {
      return find_node_pid(entry.node) || entry.process.wait_for_exit(0s);
    });
  });
  RETURN_IF_ERROR(check_nodes_running(started));
  return started;
}

Status check_nodes_running(std::span<const StartedNode> nodes) {
  for (const auto& [node, process] : nodes) {
    if (process.wait_for_exit(0s)) {
      return make_error(ErrorCode::kIo, "{} exited while starting. {} ends with:\n{}", node.name,
                        node.log_path.string(),
                        read_last_lines(node.log_path, kReportedLogLineCount).value_or(""));
    }
  }
  return {};
}

Result<size_t> stop_nodes(const LocalCluster& cluster) {
  // Gateways and workers exit first, because they need the other nodes to release their volumes.
  std::vector<ProcessHandle> clients;
  std::vector<ProcessHandle> servers;
  for (const LocalNode& node : cluster.get_nodes()) {
    if (std::optional<ProcessHandle> process = ProcessHandle::find_by_pid_file(node.pid_path)) {
      RETURN_IF_ERROR(process->send_signal(SIGCONT));
      const bool is_client = node.role == NodeRole::kGateway || node.role == NodeRole::kWorker;
      (is_client ? clients : servers).push_back(*std::move(process));
    }
  }
  const Status client_status = terminate_processes(clients);
  RETURN_IF_ERROR(terminate_processes(servers));
  RETURN_IF_ERROR(client_status);
  return clients.size() + servers.size();
}

}  // namespace caldera::cli
