#pragma once

#include <map>
#include <memory>
#include <vector>

#include "metadata/jobs/job_service.h"
#include "metadata/shard/gateway_links.h"
#include "metadata/shard/shard_options.h"
#include "metadata/shard/shard_view.h"
#include "protocol/cluster_client.h"

namespace caldera {

namespace raft {
class Group;
class Host;
}  // namespace raft
namespace rpc {
class Responder;
class Server;
}  // namespace rpc

class Shard;

// Hosts the shard replicas of one metadata process, and their job services. It routes each request
// by its `shard` field. A request for a shard that is not open fails with kNotLeader.
class ShardServer {
 public:
  // `host` and `cluster` must outlive this object. `server` must be destroyed before it, which
  // cancels the running handlers. `cluster` must track storage nodes.
  ShardServer(rpc::Server& server, raft::Host& host, ClusterClient& cluster, ShardOptions options,
              JobOptions job_options);
  ~ShardServer();

  // Starts this process's replica of `shard`, as the Raft group with the same number, unless it is
  // already open. `members` are the addresses of the group's initial replicas.
  Status open_shard(ShardId shard, std::vector<Address> members);

  // Both return nullptr if `shard` is not open. The result is valid for the lifetime of this
  // object.
  ShardView* find_shard(ShardId shard);
  raft::Group* find_group(ShardId shard);

  // Returns the groups of the open shards.
  std::map<ShardId, raft::Group*> list_groups();

  // Returns the distinct members of the open shards, which include this process.
  std::vector<Address> list_replica_addresses();

  // `shard` must be open. Fails with kNotLeader.
  Result<proto::HistoryStatus> get_history_status(ShardId shard);

  // Empty unless this process has led shard `id` lately.
  GatewayLinks::Summary summarize_gateway_links(ShardId id);

 private:
  Result<Shard*> get_open_shard(ShardId id);
  void route_commit(const rpc::IncomingMessage& request, rpc::Responder responder);
  Result<std::string> confirm_session(ByteSpan request_bytes);
  void register_data_methods();
  void register_management_methods();

  // Registers `handler(Shard&, Request)`, which returns a Task.
  template <typename Request, typename Response, typename Handler>
  void route_method(rpc::Method<Request, Response> method, Handler handler);

  // Registers a method that proposes its request as `command`.
  template <typename Request, typename Response, typename Command>
  void route_command(rpc::Method<Request, Response> method, Command command);

  // Registers a method that calls a function of queries.h after a read barrier.
  template <typename Request, typename Response, typename Query>
  void route_query(rpc::Method<Request, Response> method, Query query);

  rpc::Server& server_;
  raft::Host& host_;
  ClusterClient& cluster_;
  ShardOptions options_;
  JobOptions job_options_;
  std::map<ShardId, std::unique_ptr<Shard>> shards_;
  std::map<ShardId, JobService> job_services_;
};

}  // namespace caldera
