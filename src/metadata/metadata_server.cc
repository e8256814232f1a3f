#include "metadata/metadata_server.h"

#include <algorithm>

#include "base/log.h"
#include "metadata/cluster/cluster_service.h"
#include "metadata/shard/shard_server.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/cluster_methods.h"
#include "rpc/server.h"
#include "runtime/future.h"

namespace caldera {
namespace {

constexpr raft::GroupId kClusterGroupId = 0;

Status validate_options(const MetadataOptions& options) {
  if (std::ranges::count(options.initial_members, options.address) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address {} does not occur exactly once in the metadata addresses {}",
                      options.address, fmt::join(options.initial_members, ", "));
  }
  return validate_shard_count(options.initial_shard_count);
}

proto::GroupHealth make_group_health(const raft::GroupStatus& status) {
  proto::GroupHealth health;
  for (const raft::MemberStatus& member : status.members) {
    if (member.is_voter) {
      proto::GroupHealth::Voter& voter = *health.add_voters();
      voter.set_address(format_address(member.address));
      voter.set_is_reachable(member.is_reachable || member.address == status.leader);
      voter.set_is_recovering(member.is_recovering);
    }
  }
  health.set_leader_address(status.leader ? format_address(*status.leader) : "");
  return health;
}

class MetadataNode {
 public:
  MetadataNode(Runtime runtime, MetadataOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        cluster_(runtime, {.metadata_addresses = options_.initial_members,
                           .refresh_interval = options_.cluster.heartbeat_interval}),
        server_(runtime) {}

  Task<Status> run(Disk& disk) {
    CO_RETURN_IF_ERROR(co_await open_groups(disk));
    server_.handle(methods::kGetGroupHealth, [this](proto::GetGroupHealthRequest request) {
      return get_group_health(ShardId(request.shard()));
    });
    CO_RETURN_IF_ERROR(server_.listen(options_.listen_address.value_or(options_.address)));
    log_info("metadata node started: name={} address={}", options_.name, options_.address);
    TaskScope tasks;
    tasks.spawn(send_heartbeats());
    tasks.spawn(report_failure(follow_shard_list()));
    tasks.spawn(report_failure(wait_for_disk_failure()));
    co_return co_await failure_.wait();
  }

 private:
  Task<Status> open_groups(Disk& disk) {
    options_.raft.address = options_.address;
    CO_ASSIGN_OR_RETURN(host_, co_await raft::Host::open(runtime_, disk, server_, options_.raft));
    CO_ASSIGN_OR_RETURN(cluster_group_, host_->open_group(kClusterGroupId, cluster_machine_,
                                                          options_.initial_members));
    cluster_service_.emplace(
        ClusterContext{*cluster_group_, cluster_machine_, cluster_, options_.cluster}, server_,
        options_.initial_shard_count);
    shard_server_.emplace(
        server_, *host_, cluster_, [this] { return cluster_machine_.get_state().cluster_uuid; },
        options_.shard);
    // These recover without waiting for the cluster group.
    for (const raft::GroupId group : host_->list_stored_groups()) {
      CO_RETURN_IF_ERROR(co_await shard_server_->open_shard(ShardId(group), {}));
    }
    co_return Status();
  }

  // Opens each shard of the cluster state that has a replica on this node.
  Task<Status> follow_shard_list() {
    for (size_t index = 0;; ++index) {
      while (index >= cluster_machine_.get_state().shards.size()) {
        co_await cluster_machine_.wait_for_change();
      }
      const proto::ShardInfo& shard = cluster_machine_.get_state().shards[index];
      std::vector<Address> members;
      for (const std::string& address : shard.replica_addresses()) {
        CO_ASSIGN_OR_RETURN(members.emplace_back(), parse_address(address));
      }
      if (std::ranges::count(members, options_.address) != 0) {
        CO_RETURN_IF_ERROR(co_await shard_server_->open_shard(ShardId(shard.id()), members));
      }
    }
  }

  Task<Status> wait_for_disk_failure() {
    co_return std::unexpected(co_await host_->wait_for_failure());
  }

  Task<> report_failure(Task<Status> task) { failure_.set_value(co_await task); }

  Task<> send_heartbeats() {
    proto::ServiceHeartbeatRequest request;
    request.set_role(proto::ServiceHeartbeatRequest::ROLE_METADATA);
    request.set_name(options_.name);
    request.set_raft_address(format_address(options_.address));
    request.set_host(options_.host);
    request.set_rack(options_.rack);
    while (true) {
      if (const auto response =
              co_await cluster_.get_cluster_group().call(methods::kServiceHeartbeat, request);
          !response) {
        log_warning("heartbeat rejected: error={}", response.error());
      }
      co_await sleep_for(options_.cluster.heartbeat_interval);
    }
  }

  Task<Result<proto::GroupHealth>> get_group_health(ShardId shard) {
    raft::Group* const group =
        shard.value == kClusterGroupId ? cluster_group_.get() : shard_server_->find_group(shard);
    if (group == nullptr) {
      co_return make_error(ErrorCode::kNotLeader, "shard {} is not open", shard);
    }
    CO_RETURN_IF_ERROR(co_await group->read_barrier());
    co_return make_group_health(group->get_status());
  }

  Runtime runtime_;
  MetadataOptions options_;
  Future<Status> failure_;
  ClusterClient cluster_;
  ClusterStateMachine cluster_machine_;
  std::unique_ptr<raft::Host> host_;
  std::unique_ptr<raft::Group> cluster_group_;
  std::optional<ClusterService> cluster_service_;
  std::optional<ShardServer> shard_server_;
  rpc::Server server_;  // Destroyed first, which cancels the handlers that use the other members.
};

}  // namespace

Task<Status> run_metadata_node(Runtime runtime, Disk& disk, MetadataOptions options) {
  CO_RETURN_IF_ERROR(validate_options(options));
  MetadataNode node(runtime, std::move(options));
  co_return co_await node.run(disk);
}

}  // namespace caldera
