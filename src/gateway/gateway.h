#pragma once

#include <memory>
#include <string>

#include "gateway/storage_access_probe.h"
#include "gateway/volume_device.h"

namespace caldera {

struct GatewayThreadOptions {
  ThreadGroup& group;
  size_t index;
  Executor executor;                        // How other threads reach this one.
  std::function<Duration()> get_work_time;  // Its CPU time, less the cost of its wakeups.
};

// One thread of a gateway. It has its own connections, sessions and buffers, and takes the requests
// of its volumes from their sockets to their replies without any other thread.
class Gateway {
 public:
  // `client_network` carries NBD, and must outlive the Gateway. The threads that have volumes share
  // the buffer and cache sizes of `options`.
  Gateway(Runtime runtime, Network& client_network, GatewayOptions options,
          GatewayThreadOptions thread);

  // Takes over a connection whose client has named the export of `assignment`.
  void add_connection(DetachedStream attach_stream, nbd::Handshake handshake,
                      std::shared_ptr<ThreadGroup::Assignment> assignment);

  // Reports this gateway to the cluster until it is cancelled. One thread of a process runs it.
  Task<> send_heartbeats(Address nbd_address);

  ClusterClient& get_cluster() { return cluster_; }

  // Closes all connections and releases all volumes, so that another process can open them at once.
  Task<> stop();

 private:
  Task<> serve_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake,
                          std::shared_ptr<ThreadGroup::Assignment> assignment);
  Task<> serve_requests(std::unique_ptr<Stream> stream, nbd::NegotiatedExport negotiated);
  Task<Result<std::unique_ptr<nbd::BlockDevice>>> open_device(std::string export_name);
  Task<> run_new_volume(std::shared_ptr<OpenVolume> open_volume);
  Task<> run_volume(std::shared_ptr<OpenVolume> open_volume);

  Task<> monitor_storage_isolation();
  Task<> balance_load();
  void resize_caches();
  Task<bool> try_migrate_volume(std::shared_ptr<OpenVolume>& open_volume);
  void resume_connections(std::vector<DetachedConnection> connections);

  Network& client_network_;
  GatewayOptions options_;
  GatewayThreadOptions thread_;
  ClusterClient cluster_;
  StorageAccessProbe storage_probe_{cluster_};
  ObjectIo io_;
  MapContext maps_;
  SessionTable sessions_;
  WritePath write_path_;
  VolumeReader::Context reads_{maps_};
  VolumeContext volume_context_{options_, maps_, sessions_, write_path_, reads_};
  nbd::ConnectionLimits connection_limits_{.scheduler = thread_.group.create_bulk_scheduler()};
  HashMap<std::string, std::weak_ptr<OpenVolume>> volumes_;  // By the key of their assignment.
  bool is_stopped_ = false;
  TaskScope volume_tasks_;
  TaskScope connections_;
  TaskScope balancer_task_;
  TaskScope isolation_monitor_;
};

}  // namespace caldera
