#include "cli/dev/cluster_startup.h"

#include "cli/cluster_operation.h"
#include "cli/dev/node_control.h"
#include "cli/formation.h"
#include "cli/terminal.h"
#include "management/recovery/quorum_diagnosis.h"
#include "management/recovery/replica_survey.h"
#include "management/status.h"
#include "metadata/recovery/witnesses.h"
#include "os/files.h"
#include "protocol/geometry.h"

namespace caldera::cli {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kSurveyInterval = 3s;

// Waits for `started`, and then for `host_count` storage hosts, which may include nodes that a
// concurrent command has started.
Task<Status> wait_until_writable(management::Context context, std::span<const StartedNode> started,
                                 uint32_t host_count) {
  std::vector<std::string> names;
  for (const StartedNode& entry : started) {
    names.push_back(entry.node.name);
  }
  CO_RETURN_IF_ERROR(co_await management::wait_until_ready(context, std::move(names)));
  while (true) {
    const uint32_t usable_count = (co_await management::get_status(context)).usable_host_count;
    if (usable_count >= host_count) {
      co_return Status();
    }
    if (get_time() >= context.deadline) {
      co_return make_error(ErrorCode::kUnavailable, "{} storage hosts are usable, expected {}",
                           usable_count, host_count);
    }
    co_await sleep_for(kPollInterval);
  }
}

// Groups that were rolled back admit no metadata node that starts later, so only the other roles
// are awaited then.
Task<Status> wait_until_halted(management::Context context, std::span<const StartedNode> started) {
  const auto is_rolled_back = [](const auto& host) {
    return host.second && std::ranges::any_of(host.second->replicas(),
                                              &raft::proto::ReplicaReport::is_rolled_back);
  };
  do {
    co_await sleep_for(kSurveyInterval);
  } while (
      std::ranges::none_of((co_await management::survey_replicas(context)).hosts, is_rolled_back));
  print_notice("The metadata was rolled back, and volumes stall: see 'caldera status'");
  std::vector<std::string> names;
  for (const StartedNode& entry : started) {
    if (entry.node.role != NodeRole::kMetadata) {
      names.push_back(entry.node.name);
    }
  }
  co_return co_await management::wait_until_ready(context, std::move(names));
}

// Like wait_until_writable(), but fails as soon as one of `started` exits, or a metadata group
// needs an operator.
Task<Status> supervise_startup(management::Context context, std::span<const StartedNode> started,
                               uint32_t host_count) {
  std::optional<Status> status;
  std::optional<Error> group_error;
  TaskScope scope;
  scope.spawn(store_result(wait_until_writable(context, started, host_count), status));
  scope.spawn(store_result(management::wait_for_blocked_group(context), group_error));
  scope.spawn(store_result(wait_until_halted(context, started), status));
  while (!status) {
    co_await scope.wait_for_next(get_time() + kPollInterval);
    CO_RETURN_IF_ERROR(check_nodes_running(started));
    if (group_error) {
      co_return std::unexpected(*std::move(group_error));
    }
  }
  co_return *std::move(status);
}

// Releases `lock` before it waits for the cluster, so that `dev down` can interrupt the wait.
Status start_cluster(const LocalCluster& cluster, FileDescriptor lock, Duration timeout) {
  ASSIGN_OR_RETURN(const std::vector<StartedNode> started,
                   start_nodes(cluster.get_nodes(), timeout));
  lock = FileDescriptor();
  const uint32_t host_count = std::min(cluster.get_options().storage_node_count, kFragmentCount);
  const GlobalOptions options{.config_path = cluster.get_client_config_path()};
  return run_with_cluster(timeout, options, [&](management::Context context, EventLoop&) {
    Task<Status> startup = supervise_startup(context, started, host_count);
    // Fewer hosts cannot confirm a cluster.
    return host_count >= kMinInformedWitnessCount
               ? run_with_formation(context, options.config_path, std::move(startup))
               : std::move(startup);
  });
}

}  // namespace

Result<LocalCluster> bring_up_cluster(const std::filesystem::path& directory,
                                      const LocalClusterOptions& options, Duration timeout) {
  RETURN_IF_ERROR(ensure_directory(directory));
  ASSIGN_OR_RETURN(FileDescriptor lock, lock_directory(directory));
  if (LocalCluster::is_created(directory)) {
    ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::load(directory));
    if (options != LocalClusterOptions() && options != cluster.get_options()) {
      print_notice(fmt::format("The cluster in {} keeps its original options", directory.string()));
    }
    RETURN_IF_ERROR(check_free_space(cluster, cluster.get_nodes()));
    RETURN_IF_ERROR(start_cluster(cluster, std::move(lock), timeout));
    return cluster;
  }

  ASSIGN_OR_RETURN(const SubnetReservation reservation, reserve_subnet(kLocalRpcPort));
  LocalCluster cluster(directory, options, reservation.subnet);
  RETURN_IF_ERROR(check_free_space(cluster, cluster.get_nodes()));
  RETURN_IF_ERROR(cluster.create_files());
  print_notice(
      fmt::format("Starting {} nodes in {}", cluster.get_nodes().size(), directory.string()));
  if (Status status = start_cluster(cluster, std::move(lock), timeout); !status) {
    ASSIGN_OR_RETURN(const FileDescriptor stop_lock, lock_directory(directory));
    RETURN_IF_ERROR(stop_nodes(cluster));
    return std::unexpected(std::move(status).error());
  }
  return cluster;
}

}  // namespace caldera::cli
