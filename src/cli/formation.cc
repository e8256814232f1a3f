#include "cli/formation.h"

#include <unistd.h>

#include "metadata/recovery/recovery_methods.h"
#include "os/files.h"

namespace caldera::cli {
namespace {

std::filesystem::path get_marker_path(const std::filesystem::path& config_path) {
  return config_path.parent_path() / "unformed";
}

}  // namespace

Status create_formation_marker(const std::filesystem::path& config_path) {
  return write_file(get_marker_path(config_path), "");
}

Task<Status> form_cluster(management::Context context, std::filesystem::path config_path) {
  CO_RETURN_IF_ERROR(co_await context.cluster.get_cluster_group().call(
      methods::kFormCluster, {}, context.get_retry_options()));
  const std::filesystem::path marker_path = get_marker_path(config_path);
  if (unlink(marker_path.c_str()) != 0 && errno != ENOENT) {
    co_return make_system_error(
        errno, "the cluster has formed, but cannot delete " + marker_path.string());
  }
  co_return Status();
}

Task<Status> run_with_formation(management::Context context, std::filesystem::path config_path,
                                Task<Status> startup) {
  std::optional<Status> formation;
  TaskScope tasks;
  if (is_present(get_marker_path(config_path))) {
    tasks.spawn(store_result(form_cluster(context, config_path), formation));
  }
  CO_RETURN_IF_ERROR(co_await startup);
  co_await tasks.join();
  co_return formation.value_or(Status());
}

}  // namespace caldera::cli
