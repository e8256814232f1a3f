#pragma once

#include <map>

#include "protocol/cluster.pb.h"
#include "protocol/identifiers.h"
#include "protocol/shard.pb.h"
#include "rpc/server.h"
#include "support/simulator.h"

namespace caldera {

// Serves the cluster view and the sessions of one shard. Its public state survives crashes of its
// process, and tests may change it at any time.
class FakeMetadata {
 public:
  static constexpr ShardId kShard{1};
  static constexpr std::chrono::milliseconds kLeaseDuration = 2s;

  explicit FakeMetadata(Process& host_process);

  // For further handlers, which last until the process crashes.
  rpc::Server& get_server() { return process.get_role<rpc::Server>(); }

  Process& process;
  proto::ClusterView view;
  std::function<void()> before_view_request;  // May update `view`.
  proto::GetClusterViewRequest last_view_request;
  std::map<SessionId, uint64_t> open_sessions;  // With their last reported watermarks.

 private:
  std::unique_ptr<rpc::Server> create_server(Runtime runtime);
  Task<Result<proto::ClusterView>> handle_get_view(proto::GetClusterViewRequest request);
  Task<Result<proto::OpenSessionResponse>> handle_open(proto::OpenSessionRequest request);
  Task<Result<proto::RenewSessionResponse>> handle_renew(proto::RenewSessionRequest request);
  Task<Result<proto::Empty>> handle_close(proto::CloseSessionRequest request);

  uint64_t session_count_ = 0;
};

}  // namespace caldera
