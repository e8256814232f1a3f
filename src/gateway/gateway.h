#pragma once

#include <memory>
#include <string>

#include "gateway/volume_device.h"
#include "nbd/server.h"

namespace caldera {

// Returns the index of the thread that serves `export_name`. Attachments that were created in
// sequence are spread evenly.
size_t get_owner_thread(std::string_view export_name, size_t thread_count);

// The position of one thread in a gateway that has several.
struct GatewayThreadOptions {
  size_t index;
  size_t count;
  CommitPipeline& shared_pipeline;
  Executor executor;  // How the pipeline reaches the thread.
};

// One thread of a gateway. It has its own connections, sessions and buffers, and serves the exports
// that get_owner_thread() assigns to it.
class Gateway {
 public:
  // `client_network` carries NBD, and must outlive the Gateway. The threads share the buffer and
  // cache sizes of `options` equally.
  Gateway(Runtime runtime, Network& client_network, GatewayOptions options,
          std::optional<GatewayThreadOptions> thread = {});

  // Takes over a connection whose client has named an export.
  void add_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake);

  // Reports this gateway to the cluster until it is cancelled. One thread of a process runs it.
  Task<> send_heartbeats(Address nbd_address);

  ClusterClient& get_cluster() { return cluster_; }

  // Closes all connections and releases all volumes, so that another process can open them at once.
  Task<> stop();

 private:
  Task<> serve_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake);
  Task<Result<std::unique_ptr<nbd::BlockDevice>>> open_device(std::string export_name);
  Task<> run_volume(std::string key, std::shared_ptr<OpenVolume> open_volume);

  Network& client_network_;
  GatewayOptions options_;
  size_t thread_index_;
  size_t thread_count_;
  ClusterClient cluster_;
  ObjectIo io_;
  MapContext maps_;
  SessionTable sessions_;
  std::optional<CommitPipeline> own_pipeline_;
  WritePath write_path_;
  nbd::ConnectionLimits connection_limits_;
  HashMap<std::string, std::weak_ptr<OpenVolume>> volumes_;  // By the export name of client 0.
  TaskScope volume_tasks_;
  TaskScope connections_;
};

}  // namespace caldera
