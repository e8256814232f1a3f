#pragma once

#include <memory>
#include <string>

#include "nbd/client.h"
#include "runtime/semaphore.h"
#include "simulation/volume_model.h"
#include "simulation/workload_context.h"

namespace caldera::simulation {

// The NBD connections of one direct client of a volume. It checks every reply against the model.
class AttachmentLoad {
 public:
  struct Target {
    std::string volume;
    nbd::Uri uri;
    bool is_shared = false;
    uint32_t generation = 0;  // Higher for each later client of the volume.
  };

  AttachmentLoad(WorkloadContext& context, std::shared_ptr<VolumeModel> model, Target target);

  const Target& get_target() const { return target_; }

  // Sends random requests on several connections, which it keeps replacing, until stop().
  void start();

  // Drops all connections, with their requests in flight.
  void stop() { tasks_.cancel_all(); }

  // Between these calls, requests may be refused. Afterwards, new requests must be refused.
  void begin_revocation() { is_revocation_requested_ = true; }
  void finish_revocation();

  // The alternative to finish_revocation() after which reads may still succeed.
  void finish_handover();

  // Writes `range` on a new connection. Returns whether the write was acknowledged.
  Task<bool> write_once(CellRange range);

 private:
  struct Connection {
    std::unique_ptr<nbd::Client> client;
    VolumeModel::WriterRank rank = 0;
    uint32_t cell_count = 0;
    bool has_failed = false;
  };

  enum class Access { kReadOnly, kReadWrite };

  Task<std::unique_ptr<Connection>> open_connection();
  Task<> replace_connections(Access access);
  Task<> use_connection(std::unique_ptr<Connection> connection, Access access, Instant end_time);
  Task<> send_requests(Connection& connection, Access access, uint32_t request_count);
  Task<> query_block_status();
  CellRange draw_range(uint32_t cell_count);
  Task<> send_read(Connection& connection, CellRange range);
  Task<bool> send_write(Connection& connection, nbd::Command command, CellRange range);

  // Returns what the reply to a write says about its effect, and records an error without a cause.
  VolumeModel::Outcome classify_reply(const Result<Buffer>& reply, CellRange range,
                                      VolumeModel::WriterRank rank);

  WorkloadContext& context_;
  std::shared_ptr<VolumeModel> model_;
  Target target_;
  Semaphore connect_lock_{1};  // Makes the order of connections equal on both sides.
  uint32_t connection_count_ = 0;
  VolumeModel::WriterRank highest_sent_rank_ = 0;
  VolumeModel::WriterRank highest_acknowledged_rank_ = 0;
  bool is_revocation_requested_ = false;
  bool is_fenced_ = false;
  bool is_revoked_ = false;
  TaskScope tasks_;
};

}  // namespace caldera::simulation
