#include "management/usage_guards.h"

#include <set>

#include "management/clients.h"
#include "management/health.h"
#include "management/membership.h"
#include "management/statistics_client.h"
#include "management/targets.h"
#include "management/volumes.h"
#include "protocol/gateway_group.h"

namespace caldera::management {
namespace {

using VolumeNames = std::map<uint64_t, std::string>;  // By identifier.

// A gateway needs CPU time to notice a closed connection, so the wait counts its responses.
constexpr int kWriterPollCount = 20;
constexpr Duration kWriterPollInterval = 100ms;
constexpr Duration kGatewayQueryTimeout = 1s;
// The time for the relays to reconnect to a gateway that has restarted.
constexpr Duration kReconnectionDelay = 2s;

bool can_poll_again(Context context, int poll_count) {
  return poll_count < kWriterPollCount && get_time() + 2 * kGatewayQueryTimeout < context.deadline;
}

struct WriterSurvey {
  std::vector<std::string> written_volumes;
  std::vector<std::string> silent_gateways;
};

Task<> survey_gateway(StatisticsClient& statistics, NodeInfo gateway, VolumeNames volumes,
                      WriterSurvey& survey) {
  auto activity = co_await statistics.fetch_volume_activity(gateway);
  if (activity && activity->has_uptime_nanoseconds() &&
      Duration(activity->uptime_nanoseconds()) < kReconnectionDelay) {
    co_await sleep_for(kReconnectionDelay - Duration(activity->uptime_nanoseconds()));
    activity = co_await statistics.fetch_volume_activity(gateway);
  }
  if (!activity) {
    survey.silent_gateways.push_back(gateway.name);
    co_return;
  }
  for (const proto::VolumeActivity::Volume& volume : activity->volumes()) {
    if (volume.has_writer() && volumes.contains(volume.volume())) {
      survey.written_volumes.push_back(
          fmt::format("'{}' at {}", volumes.at(volume.volume()), gateway.name));
    }
  }
}

// Asks the gateways that are up and whose name or group is a key of `volumes_by_endpoint`.
Task<Result<WriterSurvey>> survey_writers(
    Context context, const std::map<std::string, VolumeNames>& volumes_by_endpoint) {
  CO_ASSIGN_OR_RETURN(const auto membership, co_await load_gateway_membership(context));
  context.query_timeout = kGatewayQueryTimeout;
  StatisticsClient statistics(context);
  std::map<std::string, VolumeNames> volumes_by_gateway;
  for (const proto::Membership::Service& service : membership.services()) {
    const proto::ServiceHeartbeatRequest& node = service.registration();
    for (const std::string& endpoint : {node.name(), node.group()}) {
      if (const auto entry = volumes_by_endpoint.find(endpoint);
          entry != volumes_by_endpoint.end()) {
        volumes_by_gateway[node.name()].insert(entry->second.begin(), entry->second.end());
      }
    }
  }
  WriterSurvey survey;
  TaskScope queries;
  for (const NodeInfo& node : make_node_list(membership, {})) {
    if (node.role == NodeRole::kGateway && node.is_up && volumes_by_gateway.contains(node.name)) {
      queries.spawn(survey_gateway(statistics, node, volumes_by_gateway.at(node.name), survey));
    }
  }
  co_await queries.join();
  co_return survey;
}

// Returns the gateways among the nodes `names`, and the groups that consist only of them.
std::set<std::string> list_removed_endpoints(const proto::Membership& membership,
                                             const std::vector<std::string>& names) {
  std::set<std::string> removed;
  std::set<std::string> remaining{""};
  for (const proto::Membership::Service& service : membership.services()) {
    const proto::ServiceHeartbeatRequest& node = service.registration();
    if (node.role() == proto::ServiceHeartbeatRequest::ROLE_GATEWAY) {
      const bool is_removed = std::ranges::count(names, node.name()) != 0;
      (is_removed ? removed : remaining).insert({node.name(), node.group()});
    }
  }
  std::erase_if(removed, [&](const std::string& name) { return remaining.contains(name); });
  return removed;
}

// Returns the gateways whose default group has a running member besides the nodes `names`.
std::set<std::string> list_replaceable_gateways(const proto::Membership& membership,
                                                const std::vector<std::string>& names) {
  std::map<std::string, std::string> default_groups;  // By gateway.
  std::set<std::string> remaining_groups;
  for (const proto::Membership::Service& service : membership.services()) {
    const proto::ServiceHeartbeatRequest& node = service.registration();
    if (const std::string group = get_failover_group(node);
        node.role() == proto::ServiceHeartbeatRequest::ROLE_GATEWAY && is_default_group(group)) {
      default_groups[node.name()] = group;
      if (service.is_up() && std::ranges::count(names, node.name()) == 0) {
        remaining_groups.insert(group);
      }
    }
  }
  std::set<std::string> gateways;
  for (const auto& [name, group] : default_groups) {
    if (remaining_groups.contains(group)) {
      gateways.insert(name);
    }
  }
  return gateways;
}

}  // namespace

Task<Status> check_no_writer_connected(Context context, std::vector<std::string> names) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, std::move(names)));
  CO_ASSIGN_OR_RETURN(const auto volumes, co_await get_volumes(context, targets));
  std::map<std::string, VolumeNames> volumes_by_endpoint;
  for (const proto::VolumeInfo& volume : volumes) {
    // A gateway keeps its connections between two leases, as during a tail handover.
    const std::string& endpoint = volume.holder().empty() ? volume.gateway() : volume.holder();
    if (!endpoint.empty()) {
      volumes_by_endpoint[endpoint][volume.volume()] = volume.name();
    }
  }
  for (int poll_count = 1; !volumes_by_endpoint.empty(); ++poll_count) {
    CO_ASSIGN_OR_RETURN(const auto survey, co_await survey_writers(context, volumes_by_endpoint));
    if (survey.written_volumes.empty() && survey.silent_gateways.empty()) {
      break;
    }
    if (can_poll_again(context, poll_count)) {
      co_await sleep_for(kWriterPollInterval);
    } else if (!survey.written_volumes.empty()) {
      co_return make_error(ErrorCode::kConflict,
                           "a writer is connected to {}: stop it first, or detach with --force, "
                           "which fails its I/O",
                           format_name_list(survey.written_volumes));
    } else {
      co_return make_error(ErrorCode::kConflict,
                           "a writer may be connected, because gateway {} is up and does not "
                           "answer at its RPC address: try again, or detach with --force",
                           format_name_list(survey.silent_gateways));
    }
  }
  co_return Status();
}

Task<Status> check_no_active_owner(Context context, const Targets& targets,
                                   std::optional<ClientId> client) {
  for (int poll_count = 1;; ++poll_count) {
    CO_ASSIGN_OR_RETURN(const auto volumes, co_await get_volumes(context, targets));
    std::vector<std::string> owners;
    for (const proto::VolumeInfo& volume : volumes) {
      for (const ClientInfo& info : make_client_list(volume.clients())) {
        if (info.is_owner && !info.is_disconnected && client.value_or(info.client) == info.client) {
          owners.push_back(fmt::format("{} is the owner of '{}'",
                                       format_client(info.client, info.host), volume.name()));
        }
      }
    }
    if (owners.empty()) {
      co_return Status();
    }
    if (!can_poll_again(context, poll_count)) {
      co_return make_error(ErrorCode::kConflict,
                           "{}: stop it first, or detach with --force, which fails its I/O",
                           format_name_list(owners));
    }
    co_await sleep_for(kWriterPollInterval);
  }
}

Task<Status> check_no_volume_attached(Context context, std::vector<std::string> names) {
  CO_ASSIGN_OR_RETURN(const auto membership, co_await load_gateway_membership(context));
  const std::set<std::string> endpoints = list_removed_endpoints(membership, names);
  if (endpoints.empty()) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const std::vector<VolumeInfo> volumes, co_await list_volumes(context));
  const std::set<std::string> replaceable_gateways = list_replaceable_gateways(membership, names);
  std::vector<std::string> attachments;
  for (const VolumeInfo& volume : volumes) {
    // From format version 5, the next attach assigns a volume that has failed over a new gateway.
    const bool has_failed_over = context.cluster.get_format_version() >= kFormatVersion5 &&
                                 volume.holder && std::ranges::count(names, *volume.holder) == 0;
    const bool can_fail_over = replaceable_gateways.contains(volume.gateway.value_or("")) &&
                               !volume.clients.empty() &&
                               std::ranges::all_of(volume.clients, &ClientInfo::can_fail_over);
    if (volume.gateway && endpoints.contains(*volume.gateway) && !has_failed_over &&
        !can_fail_over) {
      attachments.push_back(fmt::format("'{}' at {}", volume.name, *volume.gateway));
    }
  }
  if (!attachments.empty()) {
    co_return make_error(ErrorCode::kConflict,
                         "volumes are still attached: {}. Move them with 'caldera volume attach "
                         "--force', detach them, or remove the gateway with --force",
                         format_name_list(attachments));
  }
  co_return Status();
}

}  // namespace caldera::management
