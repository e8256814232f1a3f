#include "storage/storage_node.h"

#include "base/log.h"
#include "protocol/cluster_methods.h"
#include "storage/maintenance.h"
#include "storage/self_test.h"
#include "storage/storage_server.h"

namespace caldera {
namespace storage {
namespace {

// The node needs the view for the shards' addresses only, and they rarely change.
constexpr Duration kViewRefreshInterval = 10s;

// Keeps a node registered with the cluster group, and runs its Maintenance once the cluster has
// proven to be its own.
class ClusterMembership {
 public:
  ClusterMembership(Runtime runtime, Disk& disk, FragmentStore& store, StorageServer& server,
                    StorageOptions options)
      : disk_(disk),
        store_(store),
        server_(server),
        options_(std::move(options)),
        cluster_(runtime, {.metadata_addresses = options_.metadata_addresses,
                           .tracks_storage_nodes = false,
                           .refresh_interval = kViewRefreshInterval,
                           .is_background_client = true}) {}

  // Returns the error that the node cannot continue after.
  Task<Error> run_until_failure() {
    for (;;) {
      const auto response = co_await cluster_.get_cluster_group().call(
          methods::kRegisterStorageNode, describe_node());
      if (response) {
        if (const Status status = co_await adopt_identity(*response); !status) {
          co_return status.error();
        }
        log_warning("heartbeat rejected", {{"error", co_await send_heartbeats(*response)}});
      } else if (has_error(response, ErrorCode::kInvalidArgument) ||
                 has_error(response, ErrorCode::kPermissionDenied)) {
        co_return response.error();
      } else {
        log_warning("registration failed", {{"error", response.error()}});
      }
      co_await sleep_for(options_.heartbeat_interval);
    }
  }

 private:
  proto::RegisterStorageNodeRequest describe_node() const {
    proto::RegisterStorageNodeRequest request;
    request.set_disk_uuid(std::string(to_string_view(store_.get_disk_uuid())));
    request.set_stored_node(store_.get_identity().node.value);
    request.set_stored_cluster_uuid(store_.get_identity().cluster_uuid);
    request.set_file_id(options_.file_id);
    request.set_name(options_.name);
    request.set_host(options_.host);
    request.set_rack(options_.rack);
    request.set_accepts_data_loss(options_.accepts_data_loss);
    request.set_address(format_address(options_.advertised_address));
    *request.mutable_space() = store_.get_space();
    *request.mutable_version() = get_node_version();
    return request;
  }

  Task<Status> adopt_identity(const proto::RegisterStorageNodeResponse& response) {
    const NodeIdentity assigned{NodeId(response.node()), response.cluster_uuid()};
    const NodeIdentity stored = store_.get_identity();
    // A disk that returns after its retirement joins as a new node.
    if ((stored != assigned && store_.get_index().get_fragment_count() == 0) ||
        stored.node == NodeId() ||
        (stored.cluster_uuid == assigned.cluster_uuid && stored.node < assigned.node)) {
      CO_RETURN_IF_ERROR(co_await store_.store_identity(assigned));
    } else if (stored != assigned) {
      co_return make_error(
          ErrorCode::kPermissionDenied,
          "disk belongs to node {} of cluster {:02x}, but registered as node {} of "
          "cluster {:02x}",
          stored.node, fmt::join(to_bytes(stored.cluster_uuid), ""), assigned.node,
          fmt::join(to_bytes(assigned.cluster_uuid), ""));
    }
    co_await raise_format_version(response.format_version());
    log_info("storage node registered", {{"name", options_.name},
                                         {"node", assigned.node},
                                         {"address", options_.advertised_address}});
    co_return Status();
  }

  // After a failure the disk keeps its format, and the next view repeats the attempt.
  Task<> raise_format_version(FormatVersion version) {
    if (const Status status = co_await store_.raise_format_version(version); !status) {
      log_warning("disk format not raised",
                  {{"format_version", version}, {"error", status.error()}});
    }
  }

  // A checkpoint may take longer than the node timeout, so this runs beside the heartbeats.
  Task<> store_view_changes() {
    for (;;) {
      co_await cluster_.wait_for_view(Instant::max());
      if (cluster_.get_cluster_uuid() == store_.get_identity().cluster_uuid) {
        co_await raise_format_version(cluster_.get_format_version());
      }
      const Revocations& revocations = cluster_.get_runtime().network.get_revocations();
      if (const Status status = co_await store_.store_revocations(revocations); !status) {
        log_warning("revocations not stored", {{"error", status.error()}});
      }
    }
  }

  // Returns the error with which the cluster group has rejected a heartbeat.
  Task<Error> send_heartbeats(proto::RegisterStorageNodeResponse registration) {
    Maintenance maintenance(store_, cluster_, options_, server_.get_incarnation(),
                            std::exchange(may_lack_fragments_, true));
    SelfTest self_test(disk_, store_, cluster_);
    proto::StorageHeartbeatRequest request;
    request.set_node(store_.get_identity().node.value);
    request.set_cluster_uuid(registration.cluster_uuid());
    request.set_incarnation(registration.incarnation());
    request.set_generation(registration.generation());
    request.mutable_machine_keys()->Add(options_.machine_keys.begin(), options_.machine_keys.end());
    *request.mutable_version() = get_node_version();
    TaskScope tasks;
    tasks.spawn(store_view_changes());
    tasks.spawn(maintenance.track_existing_shards());
    // Replies to puts announce a substitution until the writers' views show it.
    const Instant announcement_end_time =
        registration.is_substitute() ? get_time() + kViewRefreshInterval : Instant::min();
    bool has_reported_reconciliation = false;
    for (;;) {
      if (maintenance.take_view_request()) {
        std::ignore = co_await cluster_.refresh_view(get_time() + options_.heartbeat_interval);
      }
      maintenance.track_shards();
      const Instant due_time =
          get_time() + cluster_.scale_heartbeat_interval(options_.heartbeat_interval);
      if (request.is_reconciled()) {
        co_await sleep_until(due_time);
      } else {
        co_await maintenance.wait_until_reconciled(due_time);
        co_await self_test.wait_until_reached(due_time);
      }
      co_await self_test.wait_until_healthy();
      // Until then, the safety checks count this node as down.
      request.set_is_reconciled(maintenance.is_reconciled() && self_test.was_reached());
      // One shard's repairs may finish long before another shard answers for the first time.
      request.set_may_be_old_copy(
          maintenance.may_be_old_copy() ||
          (!has_reported_reconciliation && maintenance.has_lacked_fragments()));
      if (request.is_reconciled()) {
        server_.set_may_be_old_copy(request.may_be_old_copy() ||
                                    get_time() < announcement_end_time);
      }
      *request.mutable_space() = store_.get_space();
      const auto response = co_await cluster_.get_cluster_group().call(
          methods::kStorageHeartbeat, request, {.deadline = get_time() + kHeartbeatTimeout});
      if (!response && !has_error(response, ErrorCode::kUnavailable) &&
          !has_error(response, ErrorCode::kBusy)) {
        co_return response.error();
      }
      has_reported_reconciliation |= response && request.is_reconciled();
    }
  }

  // Bounds the backoff of the retries, and the age of the space figures that they carry.
  static constexpr Duration kHeartbeatTimeout = 5s;

  Disk& disk_;
  FragmentStore& store_;
  StorageServer& server_;
  StorageOptions options_;
  ClusterClient cluster_;
  bool may_lack_fragments_ = !store_.is_new();
};

}  // namespace
}  // namespace storage

Task<Status> run_storage_node(Runtime runtime, Disk& disk, StorageOptions options) {
  if (options.metadata_addresses.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "metadata_addresses is empty");
  }
  CO_ASSIGN_OR_RETURN(const auto store,
                      co_await storage::FragmentStore::open(disk, runtime.random, options.store));
  runtime.network.add_revocations(store->get_revocations());
  storage::StorageServer server(runtime, *store);
  CO_RETURN_IF_ERROR(server.listen(options.listen_address));
  if (options.advertised_address.host.empty()) {
    options.advertised_address = server.get_address();
  }
  storage::ClusterMembership membership(runtime, disk, *store, server, std::move(options));

  std::optional<Error> error;
  TaskScope tasks;
  tasks.spawn(store_result(store->wait_for_failure(), error));
  tasks.spawn(store_result(membership.run_until_failure(), error));
  while (!error) {
    co_await tasks.wait_for_next();
  }
  co_return std::unexpected(*error);
}

}  // namespace caldera
