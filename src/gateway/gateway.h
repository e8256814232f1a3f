#pragma once

#include <memory>
#include <string>

#include "gateway/background_pool.h"
#include "gateway/storage_access_probe.h"
#include "gateway/volume_device.h"
#include "runtime/connection_scope.h"

namespace caldera {

struct GatewayThreadOptions {
  BackgroundPool& background_pool;
  bool has_background_threads;
  Executor executor;                 // How other threads reach the Gateway's thread.
  InputDeferral defer_client_input;  // May be null.
};

// The volume thread of a gateway. It owns all connections, volumes, sessions and buffers, so the
// writes of all volumes share one stream of batches and commits.
class Gateway {
 public:
  // `client_network` carries NBD, and must outlive the Gateway.
  Gateway(Runtime runtime, Network& client_network, GatewayOptions options,
          GatewayThreadOptions thread);

  // Takes over a connection whose client has named an export. Any thread may call it.
  Task<> adopt_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake);

  // Reports this gateway to the cluster until it is cancelled.
  Task<> send_heartbeats(Address nbd_address);

  ClusterClient& get_cluster() { return cluster_; }

  // Closes all connections and releases all volumes, so that another process can open them at once.
  Task<> stop();

 private:
  void add_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake);
  Task<> serve_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake,
                          ConnectionScope::AuthenticationCallback mark_authenticated);
  Task<Result<std::unique_ptr<nbd::BlockDevice>>> open_device(std::string export_name);
  Task<> run_new_volume(std::shared_ptr<OpenVolume> open_volume);
  Task<> run_volume(std::shared_ptr<OpenVolume> open_volume);

  Task<> monitor_storage_isolation();

  Network& client_network_;
  GatewayOptions options_;
  GatewayThreadOptions thread_;
  ClusterClient cluster_;
  ObjectIo io_;
  StorageAccessProbe storage_probe_{cluster_, io_.nodes.get_failure_detector()};
  IoJobRunner run_job_;
  MapContext maps_;
  SessionTable sessions_;
  WritePath write_path_;
  VolumeReader::Context reads_{maps_};
  VolumeContext volume_context_{options_, maps_, sessions_, write_path_, reads_};
  nbd::ConnectionLimits connection_limits_;
  HashMap<std::string, std::weak_ptr<OpenVolume>> volumes_;  // By OpenVolume::key.
  bool is_stopped_ = false;
  TaskScope volume_tasks_;
  ConnectionScope connections_;
  TaskScope isolation_monitor_;
};

}  // namespace caldera
