#include "metadata/metadata_server.h"

#include <algorithm>

#include "base/log.h"
#include "base/protobuf.h"
#include "metadata/cluster/cluster_service.h"
#include "metadata/cluster/cluster_time.h"
#include "metadata/cluster/group_availability.h"
#include "metadata/cluster/replica_supervisor.h"
#include "metadata/reachability_check.h"
#include "metadata/recovery/cluster_summary.h"
#include "metadata/recovery/confirmed_format.h"
#include "metadata/recovery/generation_fence.h"
#include "metadata/recovery/recovery_methods.h"
#include "metadata/recovery/state_transfer_service.h"
#include "metadata/recovery/witness_probe.h"
#include "metadata/request_forwarding.h"
#include "metadata/shard_server.h"
#include "metadata/storage_measurement.h"
#include "metadata/storage_node_exchange.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/cluster_methods.h"
#include "protocol/forwarding_methods.h"
#include "protocol/history_methods.h"
#include "rpc/revocation_list.h"
#include "rpc/server.h"

namespace caldera {
namespace {

constexpr raft::GroupId kClusterGroupId = 0;
constexpr Duration kLeadershipTransferTimeout = 1s;

Status validate_options(const MetadataOptions& options) {
  if (options.initial_members.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "metadata_addresses is empty");
  }
  return validate_shard_count(options.initial_shard_count);
}

proto::GroupHealth make_group_health(const raft::GroupStatus& status, GatewayLinks::Summary links) {
  proto::GroupHealth health;
  for (const raft::MemberStatus& member : status.members) {
    if (member.is_learner) {
      health.add_learner_addresses(format_address(member.address));
    } else {
      proto::GroupHealth::Voter& voter = *health.add_voters();
      voter.set_address(format_address(member.address));
      voter.set_is_reachable(member.is_reachable || member.address == status.leader);
      voter.set_is_recovering(member.is_recovering);
      voter.set_is_slow(member.is_slow);
      const std::set<std::string>& gateways = links.disconnected_gateways[voter.address()];
      voter.mutable_disconnected_gateways()->Add(gateways.begin(), gateways.end());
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
        supervisor_(
            cluster_, options_.address, options_.cluster.leader_return_delay,
            {.find_group = std::bind_front(&MetadataNode::find_group, this),
             .open_shard = [this](ShardId shard) { return shard_server_->open_shard(shard, {}); },
             .summarize_gateway_links =
                 [this](ShardId shard) { return shard_server_->summarize_gateway_links(shard); },
             .get_cluster_uuid = [this] { return cluster_machine_.get_state().cluster_uuid; }}),
        server_(runtime, {.get_format_version = [this] {
                  return std::max(cluster_machine_.get_format_version(),
                                  cluster_.get_format_version());
                }}) {}

  Task<Status> run(Disk& disk, Future<Status> termination) {
    TaskScope tasks;
    tasks.spawn(report_exit(serve_requests(disk)));
    tasks.spawn(report_exit(transfer_leadership_after(std::move(termination))));
    co_return co_await exit_status_.wait();
  }

 private:
  Task<Status> serve_requests(Disk& disk) {
    CO_RETURN_IF_ERROR(co_await open_groups(disk));
    server_.handle(methods::kGetGroupHealth, [this](proto::GetGroupHealthRequest request) {
      return get_group_health(ShardId(request.shard()));
    });
    server_.handle(methods::kGetHistoryStatus, [this](proto::GetHistoryStatusRequest request) {
      return get_history_status(ShardId(request.shard()));
    });
    server_.handle(methods::kForwardRequest, [this](rpc::Received<proto::ForwardRequest> request) {
      raft::Group* const group = find_group(ShardId(request.body.shard()));
      record_forwarded_heartbeat(request);
      // A path that stalls a guest's request then stalls the responses to the leader too, so the
      // followers replace a leader that receives only small packets.
      rpc::Client& rpc = methods::is_on_data_path(request.body.method_id()) ? host_->get_rpc()
                                                                            : cluster_.get_rpc();
      return forward_request(group, rpc, std::move(request));
    });
    server_.handle(methods::kCheckReachability, [this](proto::CheckReachabilityRequest request) {
      return check_reachability(cluster_machine_.get_state().nodes, cluster_.get_rpc(),
                                std::move(request));
    });
    server_.handle(methods::kMeasureStorageNodes,
                   [this](proto::MeasureStorageNodesRequest request) {
                     return measure_storage_nodes(cluster_machine_.get_state().nodes,
                                                  cluster_.get_rpc(), std::move(request));
                   });
    server_.handle(methods::kAnnounceLeader, [this](proto::AnnounceLeaderRequest request) {
      return record_leader(std::move(request));
    });
    server_.handle(methods::kGetClusterSummary,
                   [this](proto::Empty) { return get_cluster_summary(); });
    server_.handle(methods::kGetKnownStorageNodes,
                   [this](proto::Empty) { return list_known_storage_nodes(cluster_); });
    server_.handle(methods::kProbeWitnesses, [this](proto::GetHistoryStatusRequest request) {
      return probe_witnesses(cluster_, ShardId(request.shard()));
    });
    server_.handle(methods::kProbeWitnessQuorum, [this](proto::GetHistoryStatusRequest request) {
      return probe_witness_quorum(cluster_, ShardId(request.shard()));
    });
    server_.handle(methods::kGetWallTime, report_wall_time);
    server_.handle(methods::kFormCluster, [this](proto::Empty) { return form_cluster(); });
    CO_RETURN_IF_ERROR(server_.listen(options_.listen_address.value_or(options_.address)));
    log_info("metadata node started", {{"name", options_.name},
                                       {"address", options_.address},
                                       {"is_in_metadata_addresses", is_initial_member()}});
    TaskScope tasks;
    tasks.spawn(send_heartbeats());
    tasks.spawn(follow_format_version());
    tasks.spawn(follow_revocations());
    tasks.spawn(load_storage_nodes_from_peers(
        cluster_, [this] { return shard_server_->list_replica_addresses(); }));
    tasks.spawn(store_revocations());
    tasks.spawn(fence_earlier_generations(cluster_,
                                          std::bind_front(&MetadataNode::find_group, this),
                                          options_.cluster.requires_witnesses));
    tasks.spawn(report_exit(supervisor_.run()));
    co_return std::unexpected(co_await host_->wait_for_failure());
  }

  bool is_initial_member() const {
    return std::ranges::count(options_.initial_members, options_.address) != 0;
  }

  Task<Status> open_groups(Disk& disk) {
    options_.raft.address = options_.address;
    options_.raft.wait_until_replicated = nullptr;
    if (options_.initial_members != std::vector{options_.address}) {
      options_.raft.wait_until_replicated = [this] {
        return wait_until_groups_available(cluster_, options_.address);
      };
    }
    CO_ASSIGN_OR_RETURN(host_, co_await raft::Host::open(runtime_, disk, server_, options_.raft));
    CO_ASSIGN_OR_RETURN(const auto revocations, parse_message<rpc::proto::RevocationList>(
                                                    to_bytes(host_->get_stored_revocations())));
    runtime_.network.add_revocations(rpc::decode_revocations(revocations));
    CO_ASSIGN_OR_RETURN(
        cluster_group_,
        host_->open_group(kClusterGroupId, cluster_machine_,
                          is_initial_member() ? options_.initial_members : std::vector<Address>()));
    cluster_service_.emplace(ClusterContext{*cluster_group_, cluster_machine_, cluster_,
                                            options_.cluster, options_.shard.lease_duration},
                             server_, options_.initial_shard_count);
    shard_server_.emplace(server_, *host_, cluster_, options_.shard, options_.jobs);
    state_transfers_.emplace(
        server_,
        StateTransferService::Groups{
            .find_group = std::bind_front(&MetadataNode::find_group, this),
            .open_shard = [this](ShardId shard) { return shard_server_->open_shard(shard, {}); },
            .get_position = std::bind_front(&MetadataNode::get_position, this)});
    // These recover without waiting for the cluster group.
    for (const raft::GroupId group : host_->list_stored_groups()) {
      CO_RETURN_IF_ERROR(shard_server_->open_shard(ShardId(group), {}));
    }
    co_return Status();
  }

  raft::Group* find_group(ShardId id) {
    if (id.value == kClusterGroupId) {
      return cluster_group_.get();
    }
    return shard_server_ ? shard_server_->find_group(id) : nullptr;
  }

  uint64_t get_position(ShardId id) {
    return id == ShardId() ? cluster_machine_.get_state().history.get_position()
                           : shard_server_->find_shard(id)->get_state().history.get_position();
  }

  Task<Status> transfer_leadership_after(Future<Status> termination) {
    const Status status = co_await termination.wait();
    TaskScope transfers;
    transfers.spawn(supervisor_.transfer_all_leadership());
    if (!transfers.empty()) {
      co_await transfers.wait_for_next(get_time() + kLeadershipTransferTimeout);
    }
    co_return status;
  }

  Task<> report_exit(Task<Status> task) { exit_status_.set_value(co_await task); }

  Task<> follow_format_version() {
    for (FormatVersion version = kFormatVersion1;;) {
      version = co_await wait_for_confirmed_format(cluster_, version);
      host_->raise_format_version(version);
    }
  }

  // Unlike the view, the local replica has them without a quorum.
  Task<> follow_revocations() {
    while (true) {
      runtime_.network.add_revocations(cluster_machine_.get_state().revocations);
      co_await cluster_machine_.wait_for_change(Instant::max());
    }
  }

  // A node outside the cluster group has no other copy when it starts without reaching that group.
  Task<> store_revocations() {
    while (true) {
      co_await cluster_.wait_for_view(Instant::max());
      host_->store_revocations(
          rpc::encode_revocations(runtime_.network.get_revocations()).SerializeAsString());
    }
  }

  Task<> send_heartbeats() {
    proto::ServiceHeartbeatRequest request;
    request.set_role(proto::ServiceHeartbeatRequest::ROLE_METADATA);
    request.set_name(options_.name);
    request.set_raft_address(format_address(options_.address));
    request.set_host(options_.host);
    request.set_rack(options_.rack);
    return cluster_.send_service_heartbeats(std::move(request),
                                            options_.cluster.heartbeat_interval);
  }

  // A confirmed leader may have superseded a later generation whose recovery has not finished.
  bool is_of_replaced_generation(const proto::AnnounceLeaderRequest& request) const {
    const auto is_later = [&](uint64_t index) {
      return request.has_generation() && raft::get_generation(index) > request.generation();
    };
    const History& history = cluster_machine_.get_state().history;
    const auto& layouts = cluster_.get_group_layouts();
    if (!request.is_unconfirmed()) {
      return is_later(history.get_position()) && !history.is_reconciling();
    }
    return is_later(history.get_position()) ||
           (!layouts.empty() && is_later(layouts.front().layout_version()));
  }

  Task<Result<proto::Empty>> record_leader(proto::AnnounceLeaderRequest request) {
    if (is_of_replaced_generation(request)) {
      co_return proto::Empty();
    }
    CO_ASSIGN_OR_RETURN(const Address leader, parse_address(request.leader_address()));
    cluster_.get_cluster_group().set_presumed_leader(leader);
    cluster_group_->abandon_provisional_formation();  // The sender's group lacks this node.
    co_return proto::Empty();
  }

  // A node that has failed to reach one replica asks all others to forward its heartbeat.
  void record_forwarded_heartbeat(const rpc::Received<proto::ForwardRequest>& request) {
    if (request.body.method_id() != methods::kServiceHeartbeat.id) {
      return;
    }
    if (const auto heartbeat =
            parse_message<proto::ServiceHeartbeatRequest>(to_bytes(request.body.request()))) {
      cluster_service_->get_heartbeat_senders().record_heartbeat(*heartbeat, request.caller_role);
    }
  }

  Task<Result<proto::ClusterSummary>> get_cluster_summary() {
    proto::ClusterSummary summary = make_cluster_summary(cluster_machine_.get_state());
    cluster_service_->get_heartbeat_senders().add_addresses(summary);
    for (const std::string& uuid : cluster_service_->list_foreign_clusters()) {
      summary.add_foreign_cluster_uuids(uuid);
    }
    co_return summary;
  }

  Task<Result<proto::Empty>> form_cluster() {
    CO_RETURN_IF_ERROR(cluster_service_->request_formation());
    co_return proto::Empty();
  }

  Task<Status> confirm_leadership(ShardId shard) {
    raft::Group* const group = find_group(shard);
    if (group == nullptr) {
      co_return make_error(ErrorCode::kNotLeader, "shard {} is not open", shard);
    }
    co_return co_await group->read_barrier();
  }

  Task<Result<proto::GroupHealth>> get_group_health(ShardId shard) {
    CO_RETURN_IF_ERROR(co_await confirm_leadership(shard));
    co_return make_group_health(find_group(shard)->get_status(),
                                shard_server_->summarize_gateway_links(shard));
  }

  Task<Result<proto::HistoryStatus>> get_history_status(ShardId shard) {
    CO_RETURN_IF_ERROR(co_await confirm_leadership(shard));
    co_return shard.value == kClusterGroupId ? cluster_service_->get_history_status()
                                             : shard_server_->get_history_status(shard);
  }

  Runtime runtime_;
  MetadataOptions options_;
  Future<Status> exit_status_;
  ClusterClient cluster_;
  ReplicaSupervisor supervisor_;
  ClusterStateMachine cluster_machine_;
  std::unique_ptr<raft::Host> host_;
  std::unique_ptr<raft::Group> cluster_group_;
  std::optional<ClusterService> cluster_service_;
  std::optional<ShardServer> shard_server_;
  std::optional<StateTransferService> state_transfers_;
  rpc::Server server_;  // Destroyed first, which cancels the handlers that use the other members.
};

}  // namespace

Task<Status> run_metadata_node(Runtime runtime, Disk& disk, MetadataOptions options,
                               Future<Status> termination) {
  CO_RETURN_IF_ERROR(validate_options(options));
  MetadataNode node(runtime, std::move(options));
  co_return co_await node.run(disk, std::move(termination));
}

}  // namespace caldera
