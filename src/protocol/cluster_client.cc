#include "protocol/cluster_client.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/log.h"
#include "protocol/cluster_methods.h"
#include "protocol/commit_message.h"
#include "protocol/geometry.h"
#include "protocol/group_layout.h"
#include "protocol/metadata_address_store.h"
#include "protocol/shard_methods.h"
#include "protocol/space_policy.h"
#include "protocol/storage_methods.h"
#include "rpc/builtin_methods.h"
#include "rpc/revocation_list.h"

namespace caldera {
namespace {

// Writes wait for the next view while it has too few storage nodes, as in a new cluster.
constexpr int kIncompleteViewRefreshDivisor = 10;

// Each of seven replicas gets two messages before leadership returns to it after a restart. The
// first may only detect that the old connection has failed.
constexpr Duration kKeepAliveInterval = 2s;

std::vector<Address> append_stored_addresses(std::vector<Address> addresses) {
  std::ranges::copy(MetadataAddressStore::get_instance().stored_addresses,
                    std::back_inserter(addresses));
  return addresses;
}

// Returns the number of `nodes` that may still run beside the cluster of `view`. A cluster that has
// never had a volume may have formed by mistake, and displaces none.
size_t count_remaining_nodes(const HashMap<NodeId, StorageNode>& nodes,
                             const proto::ClusterView& view) {
  HashSet<std::string_view> addresses;
  for (const proto::StorageNodeInfo& node : view.storage_nodes()) {
    if (node.is_up() && !view.is_unused()) {
      addresses.insert(node.address());
    }
  }
  return std::ranges::count_if(
      nodes, [&](const auto& node) { return !addresses.contains(node.second.info.address()); });
}

}  // namespace

proto::NodeVersion get_node_version() {
  proto::NodeVersion version;
  version.set_release(std::string(get_release_version()));
  version.set_newest_format_version(kNewestFormatVersion);
  return version;
}

ClusterClient::ClusterClient(Runtime runtime, ClusterClientOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      rpc_(runtime),
      cluster_group_(rpc_, append_stored_addresses(options_.metadata_addresses),
                     rpc::Lane::kControl) {
  if (options_.is_background_client) {
    cluster_group_.enable_growing_jitter(runtime_.random);
  }
  tasks_.spawn(run_refresh_loop());
  tasks_.spawn(keep_replicas_connected());
}

Task<Status> ClusterClient::refresh_view(Instant deadline) {
  const uint64_t required_count = required_refresh_count_ = started_refresh_count_ + 1;
  refresh_requested_.notify_all();
  while (view_count_ < required_count) {
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "no metadata leader answered at {}",
                           fmt::join(options_.metadata_addresses, ", "));
    }
    co_await view_changed_.wait_until(deadline);
    if (has_error(view_status_, ErrorCode::kUnsupported)) {
      co_return view_status_;
    }
  }
  co_return Status();
}

Task<Error> ClusterClient::wait_for_rejection() {
  while (!has_error(view_status_, ErrorCode::kPermissionDenied)) {
    co_await view_changed_.wait();
  }
  co_return view_status_.error();
}

Task<> ClusterClient::send_service_heartbeats(
    proto::ServiceHeartbeatRequest request, Duration interval,
    std::function<std::vector<NodeId>()> list_unreachable_nodes,
    std::function<uint64_t()> count_written_blocks) {
  *request.mutable_version() = get_node_version();
  uint64_t block_count = 0;
  for (Instant send_time = get_time() - interval;;) {
    const Duration elapsed = get_time() - std::exchange(send_time, get_time());
    const uint64_t previous_rate = request.write_rate();
    if (count_written_blocks) {
      const uint64_t previous_count = std::exchange(block_count, count_written_blocks());
      const uint64_t rate = (block_count - previous_count) * 1000 / (elapsed / 1ms + 1);
      request.set_write_rate(format_version_ >= kFormatVersion5 ? rate : 0);
    }
    if (list_unreachable_nodes) {
      request.clear_unreachable_nodes();
      for (const NodeId node : list_unreachable_nodes()) {
        request.add_unreachable_nodes(node.value);
      }
    }
    if (const auto response = co_await cluster_group_.call(methods::kServiceHeartbeat, request)) {
      peer_addresses_ = {response->peer_addresses().begin(), response->peer_addresses().end()};
      // The previous rate counts too, because gateways that began with this one report later.
      const uint64_t total_rate = response->total_write_rate();
      write_fraction_ = total_rate == 0
                            ? 0
                            : static_cast<double>(std::min(previous_rate, request.write_rate())) /
                                  static_cast<double>(std::max(total_rate, request.write_rate()));
      write_fraction_expiry_ = send_time + 2 * scale_heartbeat_interval(interval);
    } else {
      log_warning("heartbeat rejected", {{"name", request.name()}, {"error", response.error()}});
    }
    co_await sleep_for(scale_heartbeat_interval(interval));
  }
}

std::vector<ShardId> ClusterClient::get_shards() const {
  std::vector<ShardId> shards;
  shards.reserve(shards_.size());
  for (const auto& [shard, group] : shards_) {
    if (shard.value < group_layouts_.size()) {  // An earlier view may have had more shards.
      shards.push_back(shard);
    }
  }
  return shards;
}

const StorageNode* ClusterClient::find_storage_node(NodeId node) const {
  const auto position = storage_nodes_.find(node);
  return position == storage_nodes_.end() ? nullptr : &position->second;
}

Task<Result<GroupClient*>> ClusterClient::find_shard(ShardId shard, Instant deadline) {
  if (!shards_.contains(shard)) {
    CO_RETURN_IF_ERROR(co_await refresh_view(deadline));
  }
  // Old or blank metadata disks may lack the shard.
  const auto is_uncertain = [this] {
    return options_.tracks_storage_nodes && (is_view_unconfirmed_ || storage_nodes_.empty());
  };
  while (!shards_.contains(shard) && is_uncertain() && get_time() < deadline) {
    co_await wait_for_view(deadline);
  }
  const auto position = shards_.find(shard);
  if (position == shards_.end()) {
    co_return make_error(is_uncertain() ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument,
                         "shard {} does not exist", shard);
  }
  co_return &position->second;
}

Task<Result<CommitResults>> ClusterClient::commit(std::string_view request, RetryOptions options) {
  const auto header = load_record<CommitHeader>(to_bytes(request));
  CO_ASSIGN_OR_RETURN(GroupClient* const group,
                      co_await find_shard(ShardId(header.shard), options.deadline));
  CO_ASSIGN_OR_RETURN(const std::string response,
                      co_await group->call(methods::kCommit, request, options));
  if (response.size() != header.map_count * sizeof(MapCommitResult)) {
    if (options.has_unknown_attempt != nullptr) {
      *options.has_unknown_attempt = true;
    }
    co_return make_error(ErrorCode::kCorrupt, "the response to a commit of {} maps has {} bytes",
                         header.map_count, response.size());
  }
  co_return parse_records<MapCommitResult>(response);
}

std::vector<std::string> ClusterClient::list_unreachable_replicas(ShardId shard) const {
  const auto position = shards_.find(shard);
  return position == shards_.end() ? std::vector<std::string>()
                                   : position->second.list_unreachable_replicas();
}

Task<Result<Buffer>> ClusterClient::read_from_node(ReadMessage message, rpc::CallOptions options) {
  const NodeId node = message.header.node;
  if (!storage_nodes_.contains(node)) {
    CO_RETURN_IF_ERROR(co_await discover_node(node, get_time() + options.timeout));
  }
  CO_ASSIGN_OR_RETURN(
      auto response,
      co_await rpc_.call(storage_nodes_.at(node).address, methods::kRead,
                         encode_read_message(message.header, message.ranges), {}, options));
  co_return std::move(response.payload);
}

Task<Status> ClusterClient::discover_node(NodeId node, Instant deadline) {
  track_storage_nodes();
  CO_RETURN_IF_ERROR(co_await refresh_view(deadline));
  if (!storage_nodes_.contains(node)) {
    co_return make_error(ErrorCode::kUnavailable, "storage node {} is not in the cluster", node);
  }
  co_return Status();
}

Status ClusterClient::apply_group_layouts(const proto::ClusterView& view) {
  cluster_uuid_ = view.cluster_uuid();
  group_layouts_.assign(1, view.cluster_group());
  group_layouts_.insert(group_layouts_.end(), view.shards().begin(), view.shards().end());
  for (const proto::GroupLayout& layout : group_layouts_) {
    ASSIGN_OR_RETURN(std::vector<Address> replicas, parse_addresses(layout.replica_addresses()));
    if (replicas.empty()) {
      continue;
    }
    const ShardId id(layout.id());
    GroupClient& group =
        layout.id() == 0
            ? cluster_group_
            : shards_.try_emplace(id, rpc_, replicas, rpc::Lane::kForeground, id).first->second;
    for (const Address& replica : replicas) {
      runtime_.network.prefetch_address(replica);
    }
    if (const auto& store_addresses = MetadataAddressStore::get_instance().store_addresses;
        layout.id() == 0 && store_addresses) {
      store_addresses(replicas);
    }
    group.set_replicas(std::move(replicas));
  }
  return {};
}

Status ClusterClient::apply_view(const proto::ClusterView& view) {
  runtime_.network.add_revocations(rpc::decode_revocations(view.revocations()));
  if (view_count_ == 0) {  // Discards the result of adopt_storage_nodes().
    cluster_uuid_.clear();
    storage_nodes_.clear();
    ++storage_change_count_;
  }
  // A cluster on blank disks may have registered more storage disks than the one with the volumes.
  const bool replaces_unused_cluster = is_cluster_unused_ && !view.is_unused();
  if (!view.is_delta() && view.cluster_uuid() != cluster_uuid_ && !replaces_unused_cluster &&
      std::cmp_less(view.storage_nodes_size(), count_remaining_nodes(storage_nodes_, view))) {
    return make_error(ErrorCode::kConflict,
                      "the metadata nodes have formed a new cluster: see 'caldera status'");
  }
  const bool is_other_cluster = !view.shards().empty() && view.cluster_uuid() != cluster_uuid_;
  if (view.format_version() > format_version_ || is_other_cluster) {
    RETURN_IF_ERROR(check_format_supported(view.format_version(), "the cluster"));
    format_version_ = std::max(view.format_version(), kFormatVersion1);
  }
  is_cluster_unused_ = view.is_unused();
  is_view_unconfirmed_ = view.is_unconfirmed();
  if (view.gateway_count() != 0) {  // A new leader has not counted them yet.
    gateway_count_ = view.gateway_count();
  }
  const uint64_t min_live_bytes = compute_min_live_bytes(view.live_bytes(), view.uncounted_bytes());
  if (view.live_bytes() != 0 &&
      (view.live_bytes() != live_bytes_ || min_live_bytes != min_live_bytes_)) {
    live_bytes_ = view.live_bytes();
    min_live_bytes_ = min_live_bytes;
    ++storage_change_count_;
  }
  if (view.has_copysets()) {
    copysets_ = view.copysets();
    copyset_checksum_ = compute_checksum(to_bytes(copysets_));
  }
  if (!view.shards().empty()) {  // A delta omits unchanged layouts.
    RETURN_IF_ERROR(apply_group_layouts(view));
  }
  cluster_group_.set_retry_jitter(std::chrono::milliseconds(view.retry_jitter_ms()),
                                  runtime_.random);
  if (options_.is_background_client && is_large_cluster()) {
    for (auto& [id, shard] : shards_) {
      shard.set_retry_jitter(cluster_group_.get_retry_jitter(), runtime_.random);
      shard.set_default_lane(rpc::Lane::kControl);
    }
  }
  if (!view.is_delta()) {
    storage_nodes_.clear();
  }
  return add_storage_nodes(view);
}

Status ClusterClient::adopt_storage_nodes(const proto::ClusterView& view) {
  if (view_count_ != 0 || !storage_nodes_.empty() || view.storage_nodes().empty()) {
    return {};
  }
  cluster_uuid_ = view.cluster_uuid();
  return add_storage_nodes(view);
}

Status ClusterClient::add_storage_nodes(const proto::ClusterView& view) {
  storage_change_count_ += view.is_delta() && view.storage_nodes().empty() ? 0 : 1;
  for (const proto::StorageNodeInfo& info : view.storage_nodes()) {
    ASSIGN_OR_RETURN(Address address, parse_address(info.address()));
    runtime_.network.prefetch_address(address);
    storage_nodes_.insert_or_assign(NodeId(info.id()), StorageNode{std::move(address), info});
  }
  return {};
}

Task<> ClusterClient::run_refresh_loop() {
  proto::GetClusterViewRequest request;
  while (true) {
    if (options_.tracks_storage_nodes && !request.include_storage_nodes()) {
      request.set_include_storage_nodes(true);
      request.clear_known_version();
    }
    if (options_.tracks_copysets) {
      request.set_copyset_checksum(copyset_checksum_);
    }
    ++started_refresh_count_;
    request.set_allows_stale_view(required_refresh_count_ <= view_count_);
    const auto view = co_await cluster_group_.call(methods::kGetClusterView, request);
    view_status_ = view ? apply_view(*view) : std::unexpected(view.error());
    if (!view_status_) {
      log_warning("cluster view not loaded", {{"error", view_status_.error()}});
      view_changed_.notify_all();
      co_await sleep_for(options_.refresh_interval);
      continue;
    }
    *request.mutable_known_version() = view->version();
    view_count_ = started_refresh_count_;
    view_changed_.notify_all();
    if (required_refresh_count_ <= view_count_) {
      const bool is_incomplete =
          options_.tracks_storage_nodes && storage_nodes_.size() < kFragmentCount;
      co_await refresh_requested_.wait_for(options_.refresh_interval /
                                           (is_incomplete ? kIncompleteViewRefreshDivisor : 1));
    }
  }
}

// In a large cluster, a new leader would otherwise perform a TLS handshake with every node before
// it accepts the connection of a command.
Task<> ClusterClient::keep_replicas_connected() {
  while (!is_large_cluster()) {
    co_await view_changed_.wait();
  }
  for (uint64_t index = runtime_.random();; ++index) {
    co_await sleep_for(kKeepAliveInterval);
    const std::vector<Address>& replicas = cluster_group_.get_replicas();
    rpc_.notify(replicas[index % replicas.size()], rpc::kKeepAlive, {}, {}, rpc::Lane::kControl);
  }
}

}  // namespace caldera
