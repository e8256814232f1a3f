// Runs the operations of the management module from a blocking command.
#pragma once

#include "cli/command.h"
#include "cli/config/cluster_access.h"
#include "cli/credential_directory.h"
#include "management/context.h"
#include "management/recovery/quorum_diagnosis.h"
#include "rpc/tls_loop.h"

namespace caldera::cli {

// Ends `operation` early if the cluster refuses the credentials, which no retry can change.
template <typename T>
Task<Result<T>> run_until_rejected(ClusterClient& cluster, Task<Result<T>> operation) {
  std::optional<Error> rejection;
  std::optional<Result<T>> result;
  TaskScope scope;
  scope.spawn(store_result(cluster.wait_for_rejection(), rejection));
  scope.spawn(store_result(std::move(operation), result));
  while (!result && !rejection) {
    co_await scope.wait_for_next();
  }
  if (!result) {
    co_return std::unexpected(*std::move(rejection));
  }
  co_return *std::move(result);
}

// Connects to the cluster in the file `options.config_path`, and returns the Result or Status of
// the Task `make_task(context, loop)`, whose deadline is `timeout` from now.
template <typename Function>
auto run_with_cluster(Duration timeout, const GlobalOptions& options, Function make_task)
    -> decltype(std::declval<EventLoop&>().run(make_task(std::declval<management::Context>(),
                                                         std::declval<EventLoop&>()))) {
  ASSIGN_OR_RETURN(const std::string config_path, options.get_config_path());
  ASSIGN_OR_RETURN(const ClusterAccess access, load_toml_file(config_path, read_cluster_access));
  RETURN_IF_ERROR(check_credential_role(access.credentials_path, Role::kAdmin));
  ASSIGN_OR_RETURN(const auto credentials, rpc::load_credentials(access.credentials_path));
  ASSIGN_OR_RETURN(const rpc::TlsLoop tls, rpc::TlsLoop::create(credentials));
  ClusterClient cluster(tls.get_runtime(), {.metadata_addresses = access.metadata_addresses,
                                            .tracks_storage_nodes = false});
  const management::Context context{
      .cluster = cluster,
      .deadline = get_time() + timeout,
      .query_timeout = options.get_timeout(management::kDefaultQueryTimeout),
      .unrecorded_command = &options.unrecorded_command};
  auto result = tls.loop->run(run_until_rejected(cluster, make_task(context, *tls.loop)));
  if (has_error(result, ErrorCode::kUnavailable)) {
    return std::unexpected(
        tls.loop->run(management::add_quorum_diagnosis(context, std::move(result).error())));
  }
  return result;
}

// The same, for `operation(context, arguments...)`.
template <typename T, typename... Parameters, typename... Arguments>
Result<T> run_operation_for(Duration timeout, const GlobalOptions& options,
                            Task<Result<T>> (*operation)(management::Context, Parameters...),
                            Arguments&&... arguments) {
  return run_with_cluster(timeout, options, [&](management::Context context, EventLoop&) {
    return operation(context, std::forward<Arguments>(arguments)...);
  });
}

// The same, with the timeout of `options`.
template <typename... Arguments>
auto run_operation(const GlobalOptions& options, Arguments&&... arguments) {
  return run_operation_for(options.get_timeout(), options, std::forward<Arguments>(arguments)...);
}

}  // namespace caldera::cli
