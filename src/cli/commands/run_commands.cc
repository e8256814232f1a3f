#include <unistd.h>

#include <ctime>

#include "api/audit_log.h"
#include "backup/s3_store.h"
#include "backup/thread_pool.h"
#include "base/format_version.h"
#include "cli/api_server.h"
#include "cli/commands/commands.h"
#include "cli/config/node_config.h"
#include "cli/config/s3_config.h"
#include "cli/credential_directory.h"
#include "cli/machine_keys.h"
#include "cli/metadata_address_file.h"
#include "os/files.h"
#include "os/pid_file.h"
#include "rpc/server.h"
#include "rpc/service_thread.h"
#include "runtime/disk_buffer_pool.h"
#include "wal/blank_disk.h"

namespace caldera::cli {
namespace {

constexpr uint64_t kMinDeviceSize = 8 * kMiB;

// Returns the result of `role`, or cancels it and succeeds on SIGTERM or SIGINT.
Task<Status> serve_until_signal(EventLoop& loop, Task<Status> role) {
  std::optional<Status> status;
  TaskScope scope;
  scope.spawn(loop.wait_for_termination_signal());
  scope.spawn(store_result(std::move(role), status));
  if (scope.size() == 2) {
    co_await scope.wait_for_next();
  }
  co_return status.value_or(Status());
}

Result<rpc::TlsLoop> create_loop(const NodeConfig& node) {
  ASSIGN_OR_RETURN(const auto credentials, rpc::load_credentials(node.access.credentials_path));
  return rpc::TlsLoop::create(credentials, node.source_host);
}

Task<Status> serve_storage_until_signal(const rpc::TlsLoop& tls, Disk& disk,
                                        StorageOptions options) {
#if !__has_feature(address_sanitizer)  // It cannot check the slices of a slab.
  DiskBufferPool buffer_pool;
#endif
  options.machine_keys = detect_machine_keys(options.advertised_address,
                                             options.host != options.advertised_address.host);
  co_return co_await serve_until_signal(
      *tls.loop, run_storage_node(tls.get_runtime(), disk, std::move(options)));
}

Task<> report_signal(EventLoop& loop, Future<Status> termination) {
  co_await loop.wait_for_termination_signal();
  termination.set_value({});
}

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// On SIGTERM or SIGINT, the node first hands its groups to other leaders.
Task<Status> serve_metadata_until_signal(const rpc::TlsLoop& tls, Disk& disk,
                                         MetadataOptions options) {
  options.raft.get_cpu_time = get_thread_cpu_time;
  const Future<Status> termination;
  TaskScope scope;
  scope.spawn(report_signal(*tls.loop, termination));
  co_return co_await run_metadata_node(tls.get_runtime(), disk, std::move(options), termination);
}

Task<Status> record_command(EventLoop& loop, const std::filesystem::path& audit_log_path,
                            const proto::CommandRecord& command) {
  return loop.run_blocking_call([audit_log_path, record = api::make_command_audit_record(command)] {
    return api::append_audit_record(audit_log_path, record);
  });
}

template <typename Config,
          Task<Status> (*serve)(const rpc::TlsLoop&, Disk&, decltype(Config::options))>
Status serve_disk_role(const Config& config) {
  ASSIGN_OR_RETURN(const rpc::TlsLoop tls, create_loop(config.node));
  if (config.disk.create_size > 0) {
    RETURN_IF_ERROR(ensure_directory(config.disk.path.parent_path()));
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<Disk> disk,
                   tls.loop->open_disk(config.disk.path, config.disk.create_size));
  if (config.disk.create_size == 0 && disk->get_size() < kMinDeviceSize) {
    return make_error(ErrorCode::kInvalidArgument, "device {} is too small: size_bytes={}",
                      config.disk.path.string(), disk->get_size());
  }
  auto options = config.options;
  if constexpr (std::same_as<Config, StorageConfig>) {
    ASSIGN_OR_RETURN(options.file_id, read_file_id(config.disk.path));
  } else if (config.audit_log_path) {
    options.cluster.record_command =
        std::bind_front(record_command, std::ref(*tls.loop), *config.audit_log_path);
  }
  Status status = tls.loop->run(serve(tls, *disk, std::move(options)));
  if (has_error(status, ErrorCode::kCorrupt) ||
      (!status && status.error().detail == wal::kNotBlankDetail)) {
    status.error().message += fmt::format(
        "; the disk was not formatted: if its contents are not needed, run 'caldera disk erase {}'",
        config.disk.path.string());
  }
  return status;
}

Status serve_metadata(const MetadataConfig& config) {
  if (config.audit_log_path) {
    RETURN_IF_ERROR(ensure_directory(config.audit_log_path->parent_path()));
  }
  rpc::ServiceThread<ApiServer> api_thread;
  if (config.api) {
    const NodeConfig& node = config.node;
    ASSIGN_OR_RETURN(const auto credentials, rpc::load_credentials(node.access.credentials_path));
    RETURN_IF_ERROR(
        api_thread.start(credentials, node.source_host, credentials, node.access, *config.api));
  }
  return serve_disk_role<MetadataConfig, serve_metadata_until_signal>(config);
}

Status serve_gateway(const GatewayConfig& config) {
  GatewayProcessOptions options = config.options;
  ASSIGN_OR_RETURN(options.credentials, rpc::load_credentials(config.node.access.credentials_path));
  return run_gateway_process(std::move(options));
}

Status serve_worker(const WorkerConfig& config) {
  ASSIGN_OR_RETURN(const rpc::TlsLoop tls, create_loop(config.node));
  WorkerOptions options = config.options;
  if (config.s3_config_path) {
    ASSIGN_OR_RETURN(const S3Config s3, load_s3_config(config.s3_config_path, KeyUse::kRequired));
    options.backup = {std::bind_front(backup::make_s3_store, s3.options),
                      [&] { return std::make_unique<backup::ThreadPool>(*tls.loop); },
                      s3.encryption_key};
  }
  rpc::Server counter_server(tls.get_runtime(), {.requires_revocations = true});
  RETURN_IF_ERROR(counter_server.listen(config.node.listen_address));
  return tls.loop->run(
      serve_until_signal(*tls.loop, run_worker(tls.get_runtime(), std::move(options))));
}

template <Role kRole, auto read_config, auto serve>
Status run_node(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const std::string path, options.get_config_path());
  ASSIGN_OR_RETURN(const auto config, load_toml_file(path, read_config));
  const NodeConfig& node = config.node;
  FileDescriptor pid_file;
  if (node.pid_file) {
    ASSIGN_OR_RETURN(pid_file, acquire_pid_file(*node.pid_file));
  }
  set_log_level(node.log_level);
  set_log_format(node.log_format);
  log_info("node starting",
           {{"name", node.name}, {"version", get_release_version()}, {"pid", getpid()}});
  ASSIGN_OR_RETURN(const Role role, check_credential_role(node.access.credentials_path, kRole));
  if (role != kRole) {
    log_warning("the credentials give full access",
                {{"role", format_role(role)}, {"expected_role", format_role(kRole)}});
  }
  enable_metadata_address_file(path, node);
  RETURN_IF_ERROR(serve(config));
  log_info("node stopped", {{"name", node.name}});
  return {};
}

}  // namespace

void add_run_commands(Command& program) {
  Command group = program.add_group("run", "Run one node in the foreground, until SIGTERM");
  group.add_command("storage", "Store fragments on one disk",
                    run_node<Role::kStorage, read_storage_config,
                             serve_disk_role<StorageConfig, serve_storage_until_signal>>);
  group.add_command("metadata", "Replicate the volumes and their block maps",
                    run_node<Role::kMetadata, read_metadata_config, serve_metadata>);
  group.add_command("gateway", "Serve volumes over NBD",
                    run_node<Role::kGateway, read_gateway_config, serve_gateway>);
  group.add_command("worker", "Compact, repair and back up",
                    run_node<Role::kWorker, read_worker_config, serve_worker>);
}

}  // namespace caldera::cli
