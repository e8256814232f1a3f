#include "gateway/gateway.h"

#include "base/log.h"
#include "gateway/group_forwarding.h"

namespace caldera {
namespace {

constexpr size_t kMaxConnectionCount = 65536;
// Bounds the lists of leases that a session exchanges with its shard.
constexpr size_t kMaxOpenVolumeCount = 65536;
constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kStopTimeout = 1s;

GatewayOptions get_thread_share(GatewayOptions options, size_t thread_count) {
  options.write_buffer_size /= thread_count;
  options.read_cache_size /= thread_count;
  options.map_cache_size /= thread_count;
  return options;
}

}  // namespace

size_t get_owner_thread(std::string_view export_name, size_t thread_count) {
  const Result<ExportName> name = parse_export_name(export_name);
  return name ? (name->attachment.value + name->shard.value) % thread_count : 0;
}

Gateway::Gateway(Runtime runtime, Network& client_network, GatewayOptions options,
                 std::optional<GatewayThreadOptions> thread)
    : client_network_(client_network),
      options_(get_thread_share(std::move(options), thread ? thread->count : 1)),
      thread_index_(thread ? thread->index : 0),
      thread_count_(thread ? thread->count : 1),
      cluster_(runtime, {.metadata_addresses = options_.metadata_addresses}),
      io_(cluster_),
      maps_(io_, options_.map_cache_size, options_.read_cache_size),
      sessions_(cluster_, options_),
      write_path_(maps_,
                  thread ? thread->shared_pipeline
                         : own_pipeline_.emplace(io_, execute_inline, options_.journal),
                  thread ? std::move(thread->executor) : execute_inline, options_) {}

void Gateway::add_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake) {
  if (connections_.size() >= kMaxConnectionCount) {
    log_warning("NBD connection refused",
                {{"peer", stream->get_peer_name()}, {"limit", kMaxConnectionCount}});
    return;
  }
  connections_.spawn(serve_connection(std::move(stream), std::move(handshake)));
}

Task<> Gateway::send_heartbeats(Address nbd_address) {
  proto::ServiceHeartbeatRequest request;
  request.set_role(proto::ServiceHeartbeatRequest::ROLE_GATEWAY);
  request.set_name(options_.name);
  request.set_rpc_address(options_.rpc_address);
  request.set_nbd_address(format_address(nbd_address));
  request.set_requires_nbd_tls(options_.start_forwarding_tls != nullptr);
  request.set_group(options_.group.name);
  request.set_group_address(options_.group.address);
  return cluster_.send_service_heartbeats(std::move(request), kHeartbeatInterval);
}

Task<> Gateway::stop() {
  connections_.cancel_all();
  co_await sessions_.close_sessions(get_time() + kStopTimeout);
}

Task<> Gateway::serve_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake) {
  if (!options_.group.name.empty() &&
      co_await forward_to_holder(client_network_, options_.start_forwarding_tls, *stream, handshake,
                                 std::bind_front(&Gateway::open_device, this))) {
    co_return;
  }
  const Status status = co_await nbd::serve_connection(*stream, std::move(handshake),
                                                       std::bind_front(&Gateway::open_device, this),
                                                       connection_limits_);
  if (!status) {
    log_debug("NBD connection ended",
              {{"peer", stream->get_peer_name()}, {"error", status.error()}});
  }
}

Task<Result<std::unique_ptr<nbd::BlockDevice>>> Gateway::open_device(std::string export_name) {
  CO_ASSIGN_OR_RETURN(ExportName name, parse_export_name(export_name));
  if (get_owner_thread(export_name, thread_count_) != thread_index_) {
    co_return make_error(ErrorCode::kUnsupported, "use a new connection for each export");
  }
  const ClientId client = std::exchange(name.client, ClientId());
  const std::string key = format_export_name(name);
  if (volumes_.size() >= kMaxOpenVolumeCount && !volumes_.contains(key)) {
    co_return make_error(ErrorCode::kBusy,
                         "the gateway thread has reached its limit of {} open volumes",
                         kMaxOpenVolumeCount);
  }
  std::shared_ptr<OpenVolume> open_volume = volumes_[key].lock();
  if (!open_volume) {
    const VolumeContext context{options_, maps_, sessions_, write_path_};
    volumes_[key] = open_volume = std::make_shared<OpenVolume>(context, std::move(name));
    volume_tasks_.spawn(run_volume(key, open_volume));
  }
  CO_ASSIGN_OR_RETURN(const auto description, co_await open_volume->volume.refresh_description());
  co_return std::make_unique<VolumeDevice>(std::move(open_volume), client, description);
}

Task<> Gateway::run_volume(std::string key, std::shared_ptr<OpenVolume> open_volume) {
  co_await open_volume->volume.run(
      [&] { return open_volume.use_count() > 1 || !open_volume->writer.is_idle(); });
  volumes_.erase(key);
  open_volume->activity.volume = 0;  // Its remaining connections are fenced.
  // The write path refers to the writes in progress, which now end soon.
  co_await open_volume->writer.wait_until_idle();
}

}  // namespace caldera
