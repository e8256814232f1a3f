#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/format_version.h"
#include "base/hash_map.h"
#include "protocol/cluster.pb.h"
#include "protocol/group_client.h"
#include "protocol/history_survey.h"
#include "protocol/identifiers.h"
#include "protocol/storage_messages.h"
#include "runtime/task_scope.h"

namespace caldera {

// The view changes the space of at most this many storage nodes in a second, oldest first.
inline constexpr uint32_t kSpaceUpdatesPerSecond = 64;

// Describes this executable.
proto::NodeVersion get_node_version();

struct MapCommitResult;

struct StorageNode {
  Address address;
  proto::StorageNodeInfo info;
};

struct ClusterClientOptions {
  std::vector<Address> metadata_addresses;  // Used until the first view is loaded.
  bool tracks_storage_nodes = true;
  bool tracks_copysets = false;  // For a process that places stripes.
  Duration refresh_interval = 1s;
  // For storage nodes, which may be thousands and for whose calls no I/O waits. In a large cluster,
  // their calls to shards stay queued at a busy leader and have jitter, as control requests do.
  bool is_background_client = false;
};

// One thread's access to the cluster group, the shards and the storage nodes. It keeps a view of
// their addresses, which stays usable while the cluster group is unavailable.
class ClusterClient {
 public:
  ClusterClient(Runtime runtime, ClusterClientOptions options);

  Runtime get_runtime() const { return runtime_; }
  rpc::Client& get_rpc() { return rpc_; }
  GroupClient& get_cluster_group() { return cluster_group_; }
  HistorySurvey& get_history_survey() { return history_survey_; }

  // Includes the storage nodes in all later views. call_node() implies it.
  const std::vector<Address>& get_configured_addresses() const {
    return options_.metadata_addresses;
  }
  void track_storage_nodes() { options_.tracks_storage_nodes = true; }

  // As encode_copysets() has written them. Empty unless they are stored and tracked.
  const std::string& get_copysets() const { return copysets_; }
  uint32_t get_copyset_checksum() const { return copyset_checksum_; }

  // Loads a view that is at least as new as this call. Fails with kUnsupported if the cluster has a
  // newer format than this release.
  Task<Status> refresh_view(Instant deadline = Instant::max());

  // Takes the cluster's identity and storage nodes from another process. The first view replaces
  // them. Has no effect if any are known.
  Status adopt_storage_nodes(const proto::ClusterView& view);

  // Resumes when the next view has been loaded or refused, or at `deadline`.
  WaitQueue::Awaiter wait_for_view(Instant deadline) { return view_changed_.wait_until(deadline); }

  // Returns once the metadata nodes refuse the credentials of this process.
  Task<Error> wait_for_rejection();

  // Whether the last view had over 100 nodes.
  bool is_large_cluster() const { return cluster_group_.get_retry_jitter() > Duration::zero(); }

  // Extends `interval` in a large cluster, whose leader extends its node timeout likewise.
  Duration scale_heartbeat_interval(Duration interval) const {
    return interval + cluster_group_.get_retry_jitter();
  }

  // Registers a gateway, a worker or a metadata node, and reports it as running until cancelled.
  // The optional `list_unreachable_nodes` supplies the field `unreachable_nodes` of each heartbeat,
  // and the growth of `count_written_blocks` the field `write_rate`.
  Task<> send_service_heartbeats(proto::ServiceHeartbeatRequest request, Duration interval,
                                 std::function<std::vector<NodeId>()> list_unreachable_nodes = {},
                                 std::function<uint64_t()> count_written_blocks = {});

  // This gateway's part of the recent writes of all gateways, or 0 if it is unknown.
  double get_write_fraction() const {
    return get_cached_time() < write_fraction_expiry_ ? write_fraction_ : 0;
  }

  // From the response to the last heartbeat of a gateway.
  const std::vector<std::string>& get_peer_addresses() const { return peer_addresses_; }

  std::vector<ShardId> get_shards() const;

  // Both are empty before the first view. The cluster group's layout precedes those of the shards.
  const std::vector<proto::GroupLayout>& get_group_layouts() const { return group_layouts_; }
  const std::string& get_cluster_uuid() const { return cluster_uuid_; }

  // The highest active format version in any view, or version 1 before the first view.
  FormatVersion get_format_version() const { return format_version_; }

  // References are valid until the next suspension.
  const HashMap<NodeId, StorageNode>& get_storage_nodes() const { return storage_nodes_; }
  const StorageNode* find_storage_node(NodeId node) const;

  // The last nonzero ClusterView::live_bytes, or 0.
  uint64_t get_live_bytes() const { return live_bytes_; }

  // The same without ClusterView::uncounted_bytes. See compute_min_live_bytes().
  uint64_t get_min_live_bytes() const { return min_live_bytes_; }

  // The gateways that are up, as of the last view.
  uint32_t get_gateway_count() const { return gateway_count_; }

  // Changes whenever a new view has been loaded.
  uint64_t get_view_count() const { return view_count_; }

  // Changes whenever get_storage_nodes() or the live bytes may have changed.
  uint64_t get_storage_change_count() const { return storage_change_count_; }

  // Sets the `shard` field of `request`, and calls the shard as GroupClient::call() does. Fails
  // with kInvalidArgument if the cluster has no such shard.
  template <typename Request, typename Response>
  Task<Result<Response>> call_shard(ShardId shard, rpc::Method<Request, Response> method,
                                    Request request, RetryOptions options = {}) {
    CO_ASSIGN_OR_RETURN(GroupClient* const group, co_await find_shard(shard, options.deadline));
    request.set_shard(shard.value);
    co_return co_await group->call(method, request, options);
  }

  // Sends `request`, a result of CommitBuilder that outlives the Task, as call_shard() does.
  // Returns a result for each of its maps.
  Task<Result<std::vector<MapCommitResult>>> commit(std::string_view request,
                                                    RetryOptions options = {});

  // See GroupClient.
  std::vector<std::string> list_unreachable_replicas(ShardId shard) const;

  // As call_shard(), but `group` 0 is the cluster group.
  template <typename Request, typename Response>
  Task<Result<Response>> call_group(ShardId group, rpc::Method<Request, Response> method,
                                    Request request, RetryOptions options = {}) {
    if (group == ShardId()) {
      co_return co_await cluster_group_.call(method, request, options);
    }
    co_return co_await call_shard(group, method, std::move(request), options);
  }

  // Sets the `node` field of `request`, and calls the node once.
  template <typename Request, typename Response>
  Task<Result<rpc::Received<Response>>> call_node(NodeId node,
                                                  rpc::Method<Request, Response> method,
                                                  Request request, BufferChain payload = {},
                                                  rpc::CallOptions options = {}) {
    if (!storage_nodes_.contains(node)) {
      CO_RETURN_IF_ERROR(co_await discover_node(node, get_time() + options.timeout));
    }
    request.set_node(node.value);
    co_return co_await rpc_.call(storage_nodes_.at(node).address, method, request,
                                 std::move(payload), options);
  }

  // Calls methods::kRead on `message.header.node` once, and returns the data.
  Task<Result<Buffer>> read_from_node(ReadMessage message, rpc::CallOptions options = {});

 private:
  Task<Result<GroupClient*>> find_shard(ShardId shard, Instant deadline);
  Task<Status> discover_node(NodeId node, Instant deadline);
  Status apply_group_layouts(const proto::ClusterView& view);
  Status apply_view(const proto::ClusterView& view);
  Status add_storage_nodes(const proto::ClusterView& view);
  Task<> run_refresh_loop();
  Task<> keep_replicas_connected();

  Runtime runtime_;
  ClusterClientOptions options_;
  rpc::Client rpc_;
  GroupClient cluster_group_;
  std::map<ShardId, GroupClient> shards_;
  std::vector<proto::GroupLayout> group_layouts_;
  std::string cluster_uuid_;
  std::vector<std::string> peer_addresses_;
  bool is_cluster_unused_ = false;    // See ClusterView::is_unused.
  bool is_view_unconfirmed_ = false;  // See ClusterView::is_unconfirmed.
  FormatVersion format_version_ = kFormatVersion1;
  Status view_status_;  // Of the last attempt to load a view.
  HashMap<NodeId, StorageNode> storage_nodes_;
  uint32_t gateway_count_ = 0;
  double write_fraction_ = 0;
  Instant write_fraction_expiry_ = Instant::min();
  std::string copysets_;
  uint32_t copyset_checksum_ = 0;
  uint64_t live_bytes_ = 0;
  uint64_t min_live_bytes_ = 0;
  uint64_t view_count_ = 0;
  uint64_t storage_change_count_ = 0;
  uint64_t started_refresh_count_ = 0;
  uint64_t required_refresh_count_ = 0;
  WaitQueue refresh_requested_;
  WaitQueue view_changed_;
  HistorySurvey history_survey_{*this};
  TaskScope tasks_;
};

}  // namespace caldera
