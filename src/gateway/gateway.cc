#include "gateway/gateway.h"

#include "base/counters.h"
#include "base/log.h"
#include "chunk/storage_link_monitor.h"
#include "gateway/group_forwarding.h"
#include "protocol/client_tag.h"

namespace caldera {
namespace {

constexpr size_t kMaxConnectionCount = 65536;
// Bounds the lists of leases that a session exchanges with its shard.
constexpr size_t kMaxOpenVolumeCount = 65536;
constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kStopTimeout = 1s;
constexpr Duration kAbandonedOpenPollInterval = 1s;
// A migration is abandoned if the volume's requests are still unanswered after this time. On an
// overloaded thread they take longer, and the migration matters most.
constexpr Duration kQuiescenceTimeout = 100ms;
constexpr Duration kOverloadedQuiescenceTimeout = 1s;
constexpr Duration kMigrationRetryDelay = 2s;
constexpr Duration kIsolationCheckInterval = 1s;
constexpr Duration kMinStalledRequestAge = 3s;

const Counter kMigrations("volume_migrations");

// Estimates the CPU time of all past requests, in units of the time for one byte.
uint64_t estimate_total_load(const nbd::DiskState& disk) {
  constexpr uint64_t kRequestCost = 16 * kKiB;
  return (disk.reads.get_count() + disk.writes.get_count() + disk.discards.get_count()) *
             kRequestCost +
         disk.reads.get_byte_count() + 2 * disk.writes.get_byte_count();
}

bool has_stalled_request(const nbd::DiskState& disk) {
  return std::max(disk.reads.get_oldest_operation_age(get_time()),
                  disk.writes.get_oldest_operation_age(get_time())) >= kMinStalledRequestAge;
}

}  // namespace

Gateway::Gateway(Runtime runtime, Network& client_network, GatewayOptions options,
                 GatewayThreadOptions thread)
    : client_network_(client_network),
      options_(std::move(options)),
      thread_(std::move(thread)),
      cluster_(runtime, {.metadata_addresses = options_.metadata_addresses}),
      io_(cluster_),
      maps_(io_, options_.map_cache_size, options_.read_cache_size),
      sessions_(cluster_, options_),
      write_path_(maps_, thread_.group.get_usage(),
                  std::bind_front(&BackgroundPool::run_job, &thread_.group.get_background_pool(),
                                  std::ref(io_), std::cref(thread_.executor)),
                  options_) {
  thread_.group.add_thread(thread_.index, *this, thread_.executor);
  if (const TlsStarter start_tls = options_.start_forwarding_tls) {
    options_.start_forwarding_tls = [this, start_tls](std::unique_ptr<Stream> transport,
                                                      const TlsServerRequirements& server) {
      return start_tls(std::move(transport),
                       {server.host, cluster_.get_runtime().network.get_revocations()});
    };
  }
}

void Gateway::add_connection(DetachedStream attach_stream, nbd::Handshake handshake,
                             std::shared_ptr<ThreadGroup::Assignment> assignment) {
  std::unique_ptr<Stream> stream = attach_stream(client_network_);
  if (connections_.size() >= kMaxConnectionCount) {
    log_warning("NBD connection refused",
                {{"peer", stream->get_peer_name()}, {"limit", kMaxConnectionCount}});
  } else if (!is_stopped_) {
    connections_.spawn(
        serve_connection(std::move(stream), std::move(handshake), std::move(assignment)));
  }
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
  StorageLinkMonitor links(cluster_, io_.nodes.get_failure_detector());
  co_await cluster_.send_service_heartbeats(std::move(request), kHeartbeatInterval,
                                            [&links] { return links.list_unreachable_nodes(); });
}

Task<> Gateway::stop() {
  is_stopped_ = true;
  balancer_task_.cancel_all();
  isolation_monitor_.cancel_all();
  connections_.cancel_all();
  co_await sessions_.shut_down(get_time() + kStopTimeout);
}

Task<> Gateway::serve_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake,
                                 std::shared_ptr<ThreadGroup::Assignment> assignment) {
  if (!options_.group.name.empty() &&
      co_await forward_to_holder(client_network_, cluster_, storage_probe_, options_, *stream,
                                 handshake, std::bind_front(&Gateway::open_device, this))) {
    co_return;
  }
  auto negotiated = co_await nbd::finish_handshake(*stream, std::move(handshake),
                                                   std::bind_front(&Gateway::open_device, this));
  if (!negotiated) {
    log_debug("NBD handshake ended",
              {{"peer", stream->get_peer_name()}, {"error", negotiated.error()}});
    co_return;
  }
  assignment = nullptr;  // From here on, the connection migrates with its volume.
  co_await serve_requests(std::move(stream), *std::move(negotiated));
}

Task<> Gateway::serve_requests(std::unique_ptr<Stream> stream, nbd::NegotiatedExport negotiated) {
  const auto& device = dynamic_cast<VolumeDevice&>(*negotiated.device);
  ClientConnection connection(std::move(stream), std::move(negotiated), connection_limits_);
  if (device.is_migratable()) {
    device.get_open_volume().connections.push_back(connection);
  }
  co_await connection.serve_requests();
}

Task<Result<std::unique_ptr<nbd::BlockDevice>>> Gateway::open_device(std::string export_name) {
  CO_ASSIGN_OR_RETURN(ExportName name, parse_export_name(export_name));
  const auto assignment = thread_.group.get_assignment(export_name, thread_.index);
  if (assignment->thread_index != thread_.index || assignment->is_in_transit) {
    co_return make_error(ErrorCode::kUnsupported, "use a new connection for each export");
  }
  std::shared_ptr<OpenVolume> open_volume;
  if (const auto position = volumes_.find(assignment->key); position != volumes_.end()) {
    open_volume = position->second.lock();
  } else if (volumes_.size() < kMaxOpenVolumeCount) {
    open_volume = std::make_shared<OpenVolume>(name, assignment, cluster_.get_runtime().random,
                                               !options_.group.name.empty());
    volume_tasks_.spawn(run_new_volume(open_volume));
  } else {
    co_return make_error(ErrorCode::kBusy,
                         "the gateway thread has reached its limit of {} open volumes",
                         kMaxOpenVolumeCount);
  }
  CO_ASSIGN_OR_RETURN(const auto description, co_await open_volume->volume.refresh_description());
  const ClientKey key{description.client_key(), ClientId(description.first_tagged_client())};
  CO_ASSIGN_OR_RETURN(const ClientId client, key.verify_tag(name.client));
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
      volumes_.erase(new_volume.assignment->key);
      co_return;
    }
    co_await task.wait_for_next(get_time() + kAbandonedOpenPollInterval);
  }
  co_await task.join();
}

// Each device and each open_device() in progress holds another reference to `open_volume`.
Task<> Gateway::run_volume(std::shared_ptr<OpenVolume> open_volume) {
  const std::string key = open_volume->assignment->key;
  const bool is_new = volumes_.emplace(key, open_volume).second;
  CALDERA_ASSERT(is_new && open_volume->assignment->thread_index == thread_.index);
  if (thread_.group.get_thread_count() > 1 && balancer_task_.empty()) {
    balancer_task_.spawn(balance_load());
  }
  if (!options_.group.name.empty() && isolation_monitor_.empty()) {
    isolation_monitor_.spawn(monitor_storage_isolation());
  }
  const auto is_in_use = [&] {
    return open_volume.use_count() > 1 || !open_volume->writer.is_idle() ||
           open_volume->arbiter.has_unrecorded_clients();
  };
  while (co_await open_volume->volume.run(volume_context_, is_in_use)) {
    if (co_await try_migrate_volume(open_volume)) {
      volumes_.erase(key);
      co_return;
    }
    open_volume->next_migration_time = get_time() + kMigrationRetryDelay;
  }
  volumes_.erase(key);
  open_volume->assignment = nullptr;
  open_volume->activity.volume = 0;  // Its remaining connections are fenced.
  // The write path refers to the writes in progress, which now end soon.
  co_await open_volume->writer.wait_until_idle();
  // An idle relay then reconnects to the new holder, where its guest prevents a detach.
  if (const auto lease = co_await open_volume->volume.wait_for_lease();
      has_error(lease, ErrorCode::kConflict)) {
    co_await yield_to_loop();  // Sends the last replies.
    for (ClientConnection& connection : open_volume->connections) {
      connection.abort(lease.error());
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
    if (std::ranges::any_of(volumes_, [](const auto& entry) {
          return has_stalled_request(*entry.second.lock()->activity.disk);
        })) {
      is_isolated = co_await storage_probe_.measure_storage_isolation();
    }
    for (const auto& [key, reference] : volumes_) {
      OpenVolume& volume = *reference.lock();
      volume.is_storage_isolated = is_isolated && has_stalled_request(*volume.activity.disk);
      const HolderReport report{
          .is_storage_isolated = volume.is_storage_isolated,
          .is_writer_absent = volume.arbiter.has_silent_successor_without_writer()};
      if (report.is_storage_isolated || report.is_writer_absent) {
        reports.spawn(send_holder_report(cluster_, options_, key, report));
      }
    }
  }
}

// Runs while this thread has volumes.
Task<> Gateway::balance_load() {
  ThreadBalancer& balancer = thread_.group.get_balancer();
  while (!volumes_.empty()) {
    const Instant start_time = get_time();
    const Duration start_work_time = thread_.get_work_time();
    resize_caches();
    co_await sleep_for(ThreadBalancer::kSampleInterval);
    const Instant now = get_time();
    const double utilization =
        std::max(1.0 * (thread_.get_work_time() - start_work_time) / (now - start_time), 0.0);
    const Duration timeout = utilization > ThreadBalancer::kMaxUtilization
                                 ? kOverloadedQuiescenceTimeout
                                 : kQuiescenceTimeout;
    std::vector<OpenVolume*> volumes;
    std::vector<double> loads;
    for (const auto& [key, reference] : volumes_) {
      OpenVolume& volume = *volumes.emplace_back(reference.lock().get());
      const uint64_t total_load = estimate_total_load(*volume.activity.disk);
      loads.push_back(
          static_cast<double>(total_load - std::exchange(volume.sampled_load, total_load)));
    }
    for (const auto [index, target] : balancer.plan_migrations(thread_.index, utilization, loads)) {
      OpenVolume& volume = *volumes[index];
      if (now >= volume.next_migration_time &&
          volume.activity.disk->writes.get_stall_duration(now) < timeout) {
        volume.target_thread = target;
        volume.migration_deadline = now + timeout;
        volume.volume.interrupt_run();
      }
    }
    if (volumes_.empty()) {
      balancer.deactivate_thread(thread_.index);
      resize_caches();
      co_await sessions_.close_sessions(get_time() + kStopTimeout);
    }
  }
}

void Gateway::resize_caches() {
  const size_t thread_count =
      std::max<size_t>(thread_.group.get_balancer().count_active_threads(), 1);
  const double share = volumes_.empty() ? 0 : 1 / static_cast<double>(thread_count);
  maps_.set_map_cache_size(
      static_cast<size_t>(share * static_cast<double>(options_.map_cache_size)));
  write_path_.get_destager().set_cache_share(share);
  write_path_.get_journal_writer().set_active_thread_count(thread_count);
}

// The target thread resumes the attachment under its own session, as after the loss of a session,
// so fencing depends on nothing in this function. On success, `open_volume` becomes null.
Task<bool> Gateway::try_migrate_volume(std::shared_ptr<OpenVolume>& open_volume) {
  std::vector<DetachedConnection> connections = co_await ClientConnection::try_detach_all(
      open_volume->connections, open_volume->migration_deadline);
  const auto make_message = [&]() -> ThreadGroup::Message {
    kMigrations.add();
    open_volume->volume.leave_thread();
    return [volume = std::move(open_volume),
            connections = std::move(connections)](Gateway& target) mutable {
      volume->assignment->is_in_transit = false;
      if (!target.is_stopped_) {
        target.volume_tasks_.spawn(target.run_volume(std::move(volume)));
        target.resume_connections(std::move(connections));
      }
    };
  };
  if (open_volume.use_count() == 1 + std::ssize(connections) && open_volume->writer.is_idle() &&
      open_volume->arbiter.is_idle() &&
      thread_.group.try_reassign(open_volume->assignment, open_volume->target_thread,
                                 make_message)) {
    co_return true;
  }
  resume_connections(std::move(connections));
  co_return false;
}

void Gateway::resume_connections(std::vector<DetachedConnection> connections) {
  for (DetachedConnection& connection : connections) {
    connections_.spawn(serve_requests(connection.attach_stream(client_network_),
                                      std::move(connection.negotiated)));
  }
}

}  // namespace caldera
