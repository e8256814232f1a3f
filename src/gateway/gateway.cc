#include "gateway/gateway.h"

#include "base/log.h"
#include "chunk/storage_link_monitor.h"
#include "gateway/group_forwarding.h"
#include "nbd/refusal.h"
#include "protocol/client_tag.h"
#include "protocol/gateway_group.h"
#include "protocol/holder_methods.h"
#include "protocol/volume_serial.h"
#include "runtime/tls_revocations.h"

namespace caldera {
namespace {

constexpr size_t kMaxConnectionCount = 65536;
// Bounds the lists of leases that a session exchanges with its shard.
constexpr size_t kMaxOpenVolumeCount = 65536;
constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kStopTimeout = 1s;
constexpr Duration kAbandonedOpenPollInterval = 1s;
constexpr Duration kOpenTimeout = 5min;
constexpr Duration kOpenProbeInterval = 1min;
constexpr Duration kIsolationCheckInterval = 1s;
constexpr Duration kMinStalledRequestAge = 3s;

bool has_stalled_request(const nbd::DiskState& disk) {
  return std::max(disk.reads.get_oldest_operation_age(get_time()),
                  disk.writes.get_oldest_operation_age(get_time())) >= kMinStalledRequestAge;
}

// The timeout does not advance while the volume's shard is down.
Task<> wait_for_open_timeout(ClusterClient& cluster, const Volume& volume) {
  co_await sleep_for(kOpenProbeInterval);
  for (auto elapsed = kOpenProbeInterval; elapsed < kOpenTimeout; elapsed += kOpenProbeInterval) {
    std::ignore = co_await cluster.call_shard(volume.get_shard(), methods::kCheckHolder,
                                              proto::HolderRequest());
    co_await sleep_for(kOpenProbeInterval);
  }
}

// A shard that has never had a volume makes the open wait, even for a client without a secret.
Task<Result<proto::OpenAttachmentResponse>> refresh_until_timeout(ClusterClient& cluster,
                                                                  Volume& volume, ExportName name) {
  std::optional<Result<proto::OpenAttachmentResponse>> description;
  TaskScope tasks;
  tasks.spawn(store_result(volume.refresh_description(std::move(name)), description));
  if (!description) {
    tasks.spawn(wait_for_open_timeout(cluster, volume));
    co_await tasks.wait_for_next();
  }
  if (!description) {
    co_return make_error(ErrorCode::kTimeout, "the export did not open within {} s",
                         kOpenTimeout / 1s);
  }
  co_return *std::move(description);
}

Task<OpenedDevice> take_or_open_device(std::optional<OpenedDevice>& device,
                                       nbd::DeviceOpener open_device, std::string export_name) {
  if (device) {
    co_return *std::exchange(device, std::nullopt);
  }
  co_return co_await open_device(std::move(export_name));
}

Task<OpenedDevice> tag_refusal(const ClusterClient& cluster, Task<OpenedDevice> open_device) {
  OpenedDevice device = co_await std::move(open_device);
  if ((has_error(device, ErrorCode::kPermissionDenied) || has_error(device, ErrorCode::kFenced)) &&
      !cluster.get_cluster_uuid().empty()) {
    device.error().message = nbd::append_cluster_tag(
        device.error().message, format_cluster_tag(cluster.get_cluster_uuid()));
  }
  co_return device;
}

// kConflict names the holder of an attachment, to which the connection is then forwarded.
Task<OpenedDevice> report_authentication(
    Task<OpenedDevice> opening, const ConnectionScope::AuthenticationCallback& mark_authenticated) {
  OpenedDevice device = co_await std::move(opening);
  if (device || has_error(device, ErrorCode::kConflict)) {
    mark_authenticated();
  }
  co_return device;
}

}  // namespace

Gateway::Gateway(Runtime runtime, Network& client_network, GatewayOptions options,
                 GatewayThreadOptions thread)
    : client_network_(client_network),
      options_(std::move(options)),
      thread_(std::move(thread)),
      cluster_(runtime,
               {.metadata_addresses = options_.metadata_addresses, .tracks_copysets = true}),
      io_(cluster_),
      run_job_(std::bind_front(&BackgroundPool::run_job, &thread_.background_pool, std::ref(io_),
                               std::cref(thread_.executor))),
      maps_(io_, options_.map_cache_size, options_.read_cache_size),
      sessions_(cluster_, options_),
      write_path_(maps_, run_job_, options_) {
  if (options_.group.name.empty()) {
    options_.group.name = get_default_group(options_.group.member_address, options_.rpc_address,
                                            options_.start_forwarding_tls != nullptr);
  }
  if (thread_.has_background_threads) {
    maps_.background_blocks.emplace(maps_.blocks, run_job_);
  }
  write_path_.get_journal_writer().get_pacer().set_input_deferral(thread_.defer_client_input);
  options_.start_forwarding_tls =
      apply_revocations(std::move(options_.start_forwarding_tls), cluster_.get_runtime().network);
}

Task<> Gateway::adopt_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake) {
  auto detached =
      co_await run_until_deadline(stream->detach(), get_time() + nbd::kDefaultHandshakeTimeout);
  if (detached && *detached) {
    thread_.executor(
        [this, attach_stream = **std::move(detached), handshake = std::move(handshake)] mutable {
          add_connection(attach_stream(client_network_), std::move(handshake));
        });
  }
}

void Gateway::add_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake) {
  if (connections_.size() >= kMaxConnectionCount && !connections_.evict_connection()) {
    log_warning("NBD connection refused",
                {{"peer", stream->get_peer_name()}, {"limit", kMaxConnectionCount}});
  } else if (!is_stopped_) {
    const std::string peer_name = stream->get_peer_name();
    connections_.spawn(peer_name, [&](ConnectionScope::AuthenticationCallback callback) {
      return serve_connection(std::move(stream), std::move(handshake), std::move(callback));
    });
  }
}

Task<> Gateway::send_heartbeats(Address nbd_address) {
  proto::ServiceHeartbeatRequest request;
  request.set_role(proto::ServiceHeartbeatRequest::ROLE_GATEWAY);
  request.set_name(options_.name);
  request.set_rpc_address(options_.rpc_address);
  request.set_nbd_address(format_address(nbd_address));
  request.set_requires_nbd_tls(options_.start_forwarding_tls != nullptr);
  request.set_group(is_default_group(options_.group.name) ? "" : options_.group.name);
  request.set_group_address(options_.group.address);
  StorageLinkMonitor links(cluster_, io_.nodes.get_failure_detector());
  co_await cluster_.send_service_heartbeats(
      std::move(request), kHeartbeatInterval, [&links] { return links.list_unreachable_nodes(); },
      [this] { return write_path_.get_sent_block_count(); });
}

Task<> Gateway::stop() {
  is_stopped_ = true;
  isolation_monitor_.cancel_all();
  connections_.cancel_all();
  co_await sessions_.shut_down(get_time() + kStopTimeout);
}

Task<> Gateway::serve_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake,
                                 ConnectionScope::AuthenticationCallback mark_authenticated) {
  const nbd::DeviceOpener opener = [&](std::string export_name) {
    return report_authentication(tag_refusal(cluster_, open_device(std::move(export_name))),
                                 mark_authenticated);
  };
  std::optional<OpenedDevice> first_device;
  if (!options_.group.name.empty()) {
    first_device = co_await forward_to_holder(client_network_, cluster_, storage_probe_, options_,
                                              *stream, handshake, opener);
    if (!first_device) {
      co_return;
    }
  }
  auto negotiated = co_await nbd::finish_handshake(
      *stream, std::move(handshake),
      std::bind_front(take_or_open_device, std::ref(first_device), opener));
  if (!negotiated) {
    log_debug("NBD handshake ended",
              {{"peer", stream->get_peer_name()}, {"error", negotiated.error()}});
    co_return;
  }
  ClientConnection connection(*stream, *negotiated, connection_limits_);
  dynamic_cast<VolumeDevice&>(*negotiated->device)
      .get_open_volume()
      .connections.push_back(connection);
  if (const Status status = co_await connection.transmission.serve_requests(); !status) {
    log_debug("NBD connection ended",
              {{"peer", stream->get_peer_name()}, {"error", status.error()}});
  }
}

Task<Result<std::unique_ptr<nbd::BlockDevice>>> Gateway::open_device(std::string export_name) {
  CO_ASSIGN_OR_RETURN(const ExportName name, parse_export_name(export_name));
  ExportName volume_name = get_original_name(name);
  volume_name.client = {};
  const std::string key = format_export_name(volume_name);
  std::shared_ptr<OpenVolume> open_volume;
  if (const auto position = volumes_.find(key); position != volumes_.end()) {
    open_volume = position->second.lock();
  } else if (volumes_.size() < kMaxOpenVolumeCount) {
    open_volume = std::make_shared<OpenVolume>(key, name, cluster_.get_runtime().random);
    volume_tasks_.spawn(run_new_volume(open_volume));
  } else {
    co_return make_error(ErrorCode::kBusy, "the gateway has reached its limit of {} open volumes",
                         kMaxOpenVolumeCount);
  }
  CO_ASSIGN_OR_RETURN(const auto description,
                      co_await refresh_until_timeout(cluster_, open_volume->volume, name));
  const ClientKey client_key{description.client_key(), ClientId(description.first_tagged_client())};
  CO_ASSIGN_OR_RETURN(const ClientId client, client_key.verify_tag(name.client));
  CO_RETURN_IF_ERROR(open_volume->volume.check_not_revoked(client));
  co_return std::make_unique<VolumeDevice>(std::move(open_volume), client, description);
}

// The first open has no deadline, and its secret may be wrong. It ends with the last handshake that
// waits for it.
Task<> Gateway::run_new_volume(std::shared_ptr<OpenVolume> open_volume) {
  const std::weak_ptr<OpenVolume> reference = open_volume;
  const OpenVolume& new_volume = *open_volume;
  TaskScope task;
  task.spawn(run_volume(std::move(open_volume)));
  while (!task.empty() && new_volume.volume.get_description().epoch() == 0) {
    if (reference.use_count() == 1) {
      volumes_.erase(new_volume.key);
      co_return;
    }
    co_await task.wait_for_next(get_time() + kAbandonedOpenPollInterval);
  }
  co_await task.join();
}

// Each device and each open_device() in progress holds another reference to `open_volume`.
Task<> Gateway::run_volume(std::shared_ptr<OpenVolume> open_volume) {
  const std::string key = open_volume->key;
  const bool is_new = volumes_.emplace(key, open_volume).second;
  CALDERA_ASSERT(is_new);
  if (!options_.group.name.empty() && isolation_monitor_.empty()) {
    isolation_monitor_.spawn(monitor_storage_isolation());
  }
  const auto is_in_use = [&] {
    return open_volume.use_count() > 1 || !open_volume->writer.is_idle() ||
           !open_volume->lock.is_idle();
  };
  const auto handle_open = [&] { open_volume->lock.store_upgraded_ownership(); };
  co_await open_volume->volume.run(volume_context_, is_in_use, handle_open);
  volumes_.erase(key);
  open_volume->activity.volume = 0;  // Its remaining connections are fenced.
  // The write path refers to the writes in progress, which now end soon.
  co_await open_volume->writer.wait_until_idle();
  co_await open_volume->lock.wait_until_idle();
  // An idle relay then reconnects to the new holder, where its guest prevents a detach.
  // kNotFound: the attachment is current, but this gateway is no longer in its group.
  if (const auto lease = co_await open_volume->volume.wait_for_lease();
      has_error(lease, ErrorCode::kConflict) || has_error(lease, ErrorCode::kNotFound)) {
    co_await yield_to_loop();  // Sends the last replies.
    for (ClientConnection& connection : open_volume->connections) {
      connection.transmission.end_connection(std::unexpected(lease.error()));
    }
  }
}

// The relay of an isolated volume reconnects, and so reaches another member, which may take over.
Task<> Gateway::monitor_storage_isolation() {
  TaskScope reports;
  while (!volumes_.empty()) {
    co_await sleep_for(kIsolationCheckInterval);
    reports.cancel_all();
    bool is_isolated = false;
    const bool has_peers =
        !options_.group.address.empty() || !cluster_.get_peer_addresses().empty();
    if (has_peers && std::ranges::any_of(volumes_, [](const auto& entry) {
          return has_stalled_request(*entry.second.lock()->activity.disk);
        })) {
      is_isolated = co_await storage_probe_.measure_storage_isolation();
    }
    for (const auto& [key, reference] : volumes_) {
      OpenVolume& volume = *reference.lock();
      volume.is_storage_isolated = is_isolated && has_stalled_request(*volume.activity.disk);
      if (volume.is_storage_isolated) {
        reports.spawn(report_storage_isolation(cluster_, options_, key));
      }
    }
  }
}

}  // namespace caldera
