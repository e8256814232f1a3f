#include "management/attachments.h"

#include <set>

#include "base/percent_encoding.h"
#include "management/gateway_probe.h"
#include "management/membership.h"
#include "management/shard_affinity.h"
#include "management/targets.h"
#include "management/usage_guards.h"
#include "protocol/client_tag.h"
#include "protocol/gateway_group.h"
#include "protocol/volume_serial.h"

namespace caldera::management {
namespace {

struct NbdEndpoint {
  std::string address;
  bool requires_tls = false;
  std::string rpc_address;  // Empty for a gateway group.
  std::string failover_group;
  bool is_up = false;
};

struct Gateways {
  std::map<std::string, NbdEndpoint> endpoints;  // By the name of a gateway or a gateway group.
  // The group of each running gateway that has one, or else the names of the running gateways.
  std::vector<std::string> running_names;
  std::vector<std::string> other_running_names;  // The running gateways, if there is a group.
  size_t shard_count = 0;
};

// The attachment that a target already has.
struct ExistingAttachment {
  std::string gateway;  // Empty if detached.
  bool is_shared = false;
  std::string default_group;  // Empty before format version 5.
  std::string holder;
};

Task<Result<Gateways>> load_gateways(Context context) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership,
                      co_await load_gateway_membership(context));
  Gateways gateways{.shard_count = membership.groups().size() - size_t{1}};
  for (const NodeInfo& node : make_node_list(membership, {})) {
    if (node.role == NodeRole::kGateway && node.is_up) {
      gateways.running_names.push_back(node.name);
    }
  }
  std::vector<std::string> running_groups;
  for (const proto::Membership::Service& service : membership.services()) {
    const proto::ServiceHeartbeatRequest& gateway = service.registration();
    if (gateway.role() == proto::ServiceHeartbeatRequest::ROLE_GATEWAY) {
      gateways.endpoints[gateway.name()] = {gateway.nbd_address(), gateway.requires_nbd_tls(),
                                            gateway.rpc_address(), get_failover_group(gateway),
                                            service.is_up()};
    }
    if (!gateway.group().empty()) {
      gateways.endpoints.try_emplace(gateway.group(), gateway.group_address(),
                                     gateway.requires_nbd_tls());
      if (service.is_up()) {  // A member that is down may have outdated settings.
        gateways.endpoints[gateway.group()] = {gateway.group_address(), gateway.requires_nbd_tls()};
        running_groups.push_back(gateway.group());
      }
    }
  }
  if (!running_groups.empty()) {
    gateways.other_running_names = std::exchange(gateways.running_names, std::move(running_groups));
  }
  co_return gateways;
}

// Listings and error messages print `host`.
Status validate_host(std::string_view host) {
  constexpr size_t kMaxHostSize = 255;
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (host.size() > kMaxHostSize || !std::ranges::all_of(host, is_printable)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid host {:?}: expected at most {} printable ASCII characters", host,
                      kMaxHostSize);
  }
  return {};
}

Status check_gateway_exists(const Gateways& gateways, const std::string& name) {
  if (!gateways.endpoints.contains(name)) {
    return make_error(ErrorCode::kNotFound, "gateway '{}' does not exist", name);
  }
  return {};
}

Result<proto::MoveAttachmentsRequest> make_move_request(const proto::Membership& membership,
                                                        const std::string& gateway) {
  for (const proto::Membership::Service& service : membership.services()) {
    const proto::ServiceHeartbeatRequest& member = service.registration();
    const std::string group = get_failover_group(member);
    if (member.role() != proto::ServiceHeartbeatRequest::ROLE_GATEWAY || member.name() != gateway ||
        group.empty()) {
      continue;
    }
    if (!service.is_up()) {
      return make_error(ErrorCode::kConflict, "gateway '{}' is down", gateway);
    }
    proto::MoveAttachmentsRequest request;
    request.set_group(group);
    request.set_nbd_address(member.nbd_address());
    request.set_is_pinned(true);
    return request;
  }
  return make_error(ErrorCode::kNotFound, "no gateway group has the member '{}'", gateway);
}

Status check_compatible(const Target& target, const ExistingAttachment& existing,
                        const AttachOptions& options) {
  if (options.gateway && *options.gateway != existing.gateway) {
    return make_error(ErrorCode::kConflict,
                      "'{}' is attached at gateway '{}': detach it first, or force the attach",
                      target.name, existing.gateway);
  }
  if (options.is_shared != existing.is_shared && (options.is_shared || !options.is_read_only)) {
    return make_error(
        ErrorCode::kConflict,
        "'{}' is attached at gateway '{}' as {}: detach it first, or force the attach", target.name,
        existing.gateway, existing.is_shared ? "shared" : "not shared");
  }
  return {};
}

// Where there are few gateways, each gets an equal run of consecutive targets, which tend to share
// a shard. The first volume's identifier rotates the runs, so volumes attached one by one are
// spread too. Where there are many, each shard's volumes take turns on the gateways of that shard.
Result<std::string> select_running_gateway(const Gateways& gateways, const Targets& targets,
                                           size_t index, const std::string& fenced_gateway) {
  const std::vector<std::string>& names = gateways.running_names;
  if (names.empty()) {
    return make_error(ErrorCode::kConflict, "cannot attach '{}': no gateway is running",
                      targets[index].name);
  }
  const GatewayRange range =
      get_shard_gateways(targets[index].shard, gateways.shard_count, names.size());
  const size_t position = range.count == names.size()
                              ? targets.front().id.volume() + index * names.size() / targets.size()
                              : range.first_index + targets[index].id.volume() % range.count;
  // A gateway that is being fenced may have failed too recently to be reported down.
  const std::string& name = names[position % names.size()];
  return name != fenced_gateway ? name : names[(position + 1) % names.size()];
}

bool is_gateway_removed(const Gateways& gateways, const ExistingAttachment& existing) {
  return !existing.default_group.empty() && !gateways.endpoints.contains(existing.gateway);
}

// Returns the member of the default group of `existing` that replaces its removed gateway. The
// holder is preferred, because it forwards no connection.
Result<std::string> select_replacement_gateway(const Gateways& gateways, const Target& target,
                                               const ExistingAttachment& existing,
                                               const AttachOptions& options) {
  std::vector<std::string> names;
  for (const auto& [name, endpoint] : gateways.endpoints) {
    if (endpoint.is_up && endpoint.failover_group == existing.default_group &&
        options.gateway.value_or(name) == name) {
      names.push_back(name);
    }
  }
  if (names.empty()) {
    return make_error(ErrorCode::kConflict,
                      "'{}' is attached at the removed gateway '{}', and needs a running gateway "
                      "of the group {}: detach it first, or force the attach",
                      target.name, existing.gateway, existing.default_group);
  }
  return std::ranges::count(names, existing.holder) != 0 ? existing.holder
                                                         : names[target.id.volume() % names.size()];
}

Result<std::vector<Attachment>> assign_gateways(const Gateways& gateways, const Targets& targets,
                                                std::span<const ExistingAttachment> existing,
                                                const AttachOptions& options) {
  if (options.gateway) {
    RETURN_IF_ERROR(check_gateway_exists(gateways, *options.gateway));
  }
  std::vector<Attachment> attachments(targets.size());
  for (size_t index = 0; index < targets.size(); ++index) {
    std::string& gateway = attachments[index].gateway;
    attachments[index].name = targets[index].name;
    if (!existing[index].gateway.empty() && !options.is_forced) {
      gateway = existing[index].gateway;
      if (is_gateway_removed(gateways, existing[index])) {
        ASSIGN_OR_RETURN(gateway, select_replacement_gateway(gateways, targets[index],
                                                             existing[index], options));
      }
      RETURN_IF_ERROR(
          check_compatible(targets[index], {gateway, existing[index].is_shared}, options));
    } else if (options.gateway) {
      gateway = *options.gateway;
    } else {
      ASSIGN_OR_RETURN(gateway,
                       select_running_gateway(gateways, targets, index, existing[index].gateway));
    }
    RETURN_IF_ERROR(check_gateway_exists(gateways, gateway));
  }
  return attachments;
}

using Reachabilities = std::map<std::string, Status>;  // By the name of a gateway or a group.

// Probes those of `names` that are not in `reachabilities`, and returns all reachable `names`.
Task<std::vector<std::string>> find_reachable_gateways(Network& network, const Gateways& gateways,
                                                       std::vector<std::string> names,
                                                       Reachabilities& reachabilities) {
  constexpr size_t kMaxConcurrentProbeCount = 256;
  const auto run_probe = [](Task<Status> probe, Status& result) -> Task<> {
    result = co_await probe;
  };
  TaskScope probes;
  for (const std::string& name : names) {
    if (const auto [entry, is_new] = reachabilities.try_emplace(name); is_new) {
      const NbdEndpoint& endpoint = gateways.endpoints.at(name);
      probes.spawn(
          run_probe(probe_gateway(network, endpoint.address, endpoint.rpc_address), entry->second));
    }
    while (probes.size() >= kMaxConcurrentProbeCount) {
      co_await probes.wait_for_next();
    }
  }
  co_await probes.join();
  std::erase_if(names, [&](const std::string& name) { return !reachabilities.at(name); });
  co_return names;
}

// As assign_gateways(). If the client cannot reach one of those, the choice is repeated among the
// gateways that it can reach, if there are any.
Task<Result<std::vector<Attachment>>> assign_reachable_gateways(
    Gateways gateways, const Targets& targets, std::span<const ExistingAttachment> existing,
    const AttachOptions& options) {
  CO_ASSIGN_OR_RETURN(auto attachments, assign_gateways(gateways, targets, existing, options));
  if (options.client_network == nullptr) {
    co_return attachments;
  }
  Network& network = *options.client_network;
  Reachabilities reachabilities;
  std::vector<std::string> names;
  std::ranges::transform(attachments, std::back_inserter(names), &Attachment::gateway);
  const size_t reachable_count =
      (co_await find_reachable_gateways(network, gateways, names, reachabilities)).size();
  if (reachable_count < names.size() && !options.gateway) {
    // A group's address is briefly unreachable in a failover, so its members are no substitute.
    names =
        co_await find_reachable_gateways(network, gateways, gateways.running_names, reachabilities);
    if (!names.empty()) {
      gateways.running_names = std::move(names);
      CO_ASSIGN_OR_RETURN(attachments, assign_gateways(gateways, targets, existing, options));
    }
  }
  for (Attachment& attachment : attachments) {
    attachment.reachability = reachabilities.at(attachment.gateway);
  }
  co_return attachments;
}

std::string format_uri(const NbdEndpoint& endpoint, std::string_view export_name) {
  const std::string& address = endpoint.address;
  return address.starts_with('/')
             ? fmt::format("nbd+unix:///{}?socket={}", export_name, percent_encode_path(address))
             : fmt::format("{}://{}/{}", endpoint.requires_tls ? "nbds" : "nbd", address,
                           export_name);
}

// A gateway whose `nbd_tls` has changed cannot forward a connection to a holder in the old mode.
const std::string& select_uri_gateway(const Gateways& gateways, const std::string& name,
                                      const ExistingAttachment& existing) {
  const auto holder = gateways.endpoints.find(existing.holder);
  return holder != gateways.endpoints.end() && !existing.default_group.empty() &&
                 holder->second.is_up && holder->second.failover_group == existing.default_group &&
                 holder->second.requires_tls != gateways.endpoints.at(name).requires_tls
             ? existing.holder
             : name;
}

std::vector<std::string> list_failover_gateways(const Gateways& gateways, const std::string& name,
                                                const ExistingAttachment& existing) {
  constexpr size_t kMaxAddressCount = 8;
  const NbdEndpoint& endpoint = gateways.endpoints.at(name);
  const std::string& group =
      is_default_group(endpoint.failover_group) ? endpoint.failover_group : existing.default_group;
  std::vector<std::string> names;
  for (const auto& [other_name, other] : gateways.endpoints) {
    if (!is_default_group(group) || names.size() == kMaxAddressCount) {
      break;
    }
    if (other.is_up && other.failover_group == group && other_name != name &&
        other.requires_tls == endpoint.requires_tls) {
      names.push_back(other_name);
    }
  }
  return names;
}

Task<Result<std::vector<Attachment>>> attach_targets(Context context, const Targets& targets,
                                                     std::vector<ExistingAttachment> existing,
                                                     AttachOptions options) {
  CO_RETURN_IF_ERROR(validate_host(options.host));
  CO_ASSIGN_OR_RETURN(const Gateways gateways, co_await load_gateways(context));
  CO_ASSIGN_OR_RETURN(auto attachments,
                      co_await assign_reachable_gateways(gateways, targets, existing, options));
  if (options.is_forced) {
    existing.assign(targets.size(), {});
  }
  std::string secrets(2 * targets.size() * kAttachmentSecretSize, '\0');
  context.cluster.get_runtime().random.generate_secret(std::as_writable_bytes(std::span(secrets)));
  proto::AttachRequest prototype;
  prototype.set_is_shared(options.is_shared);
  prototype.set_force(options.is_forced);
  prototype.set_is_read_only(options.is_read_only);
  prototype.set_host(options.host);
  CO_RETURN_IF_ERROR(co_await call_in_batches(
      context, targets, methods::kAttach, prototype,
      [&](proto::AttachRequest& request, size_t index) {
        auto& item = *request.add_items();
        *item.mutable_target() = targets[index].id;
        item.set_gateway(attachments[index].gateway);
        if (const std::string& group = gateways.endpoints.at(item.gateway()).failover_group;
            is_default_group(group) && context.cluster.get_format_version() >= kFormatVersion5) {
          item.set_default_group(group);
          // A relay whose URI names another gateway does not depend on this one either.
          item.set_can_fail_over(
              options.has_relay &&
              (select_uri_gateway(gateways, item.gateway(), existing[index]) != item.gateway() ||
               !list_failover_gateways(gateways, item.gateway(), existing[index]).empty()));
        }
        if (is_gateway_removed(gateways, existing[index])) {
          item.set_removed_gateway(existing[index].gateway);
        }
        item.set_secret(secrets.substr(index * kAttachmentSecretSize, kAttachmentSecretSize));
        item.set_client_key(secrets.substr((targets.size() + index) * kAttachmentSecretSize,
                                           kAttachmentSecretSize));
      },
      [&](const proto::AttachResponse& response, int position, size_t index) -> Status {
        const auto& result = response.attachments(position);
        RETURN_IF_ERROR(check_item_status(targets[index], result.status()));
        // Another attach may have run since `existing` was read.
        RETURN_IF_ERROR(
            check_compatible(targets[index], {result.gateway(), result.is_shared()}, options));
        // The response to a repeated request names the gateway that the first attempt chose.
        RETURN_IF_ERROR(check_gateway_exists(gateways, result.gateway()));
        attachments[index].gateway = result.gateway();
        const std::string& uri_gateway =
            select_uri_gateway(gateways, result.gateway(), existing[index]);
        attachments[index].id =
            AttachmentId(qualify_identifier(targets[index].shard, result.attachment()));
        attachments[index].client = get_client_number(ClientId(result.client()));
        if (result.has_owner()) {
          attachments[index].owner = ClientId(result.owner());
        }
        if (context.cluster.get_format_version() >= kFormatVersion4) {
          const proto::Target& target = targets[index].id;
          attachments[index].serial =
              target.snapshot().empty()
                  ? format_volume_serial(context.cluster.get_cluster_uuid(), target.volume())
                  : "";
          for (const auto& name : list_failover_gateways(gateways, uri_gateway, existing[index])) {
            attachments[index].failover_addresses.push_back(gateways.endpoints.at(name).address);
          }
        }
        const ExportName name{targets[index].shard, AttachmentId(result.attachment()),
                              result.secret(), ClientId(result.client())};
        const FormatVersion version = context.cluster.get_format_version();
        // Release 0.4.0 would start a second relay for an attachment's name in another shard.
        attachments[index].uri =
            format_uri(gateways.endpoints.at(uri_gateway),
                       format_export_name(
                           version < kFormatVersion5 ? get_original_name(name) : name, version));
        return {};
      }));
  co_return attachments;
}

}  // namespace

Task<Result<std::vector<Attachment>>> attach_volumes(Context context,
                                                     std::vector<std::string> names,
                                                     AttachOptions options) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, std::move(names)));
  if (options.is_read_only) {  // A leader of release 0.3.0 would ignore the field.
    CO_RETURN_IF_ERROR(
        co_await require_active_format(context, kFormatVersion4, "a read-only client"));
  }
  CO_ASSIGN_OR_RETURN(const auto volumes, co_await get_volumes(context, targets));
  std::vector<ExistingAttachment> existing;
  existing.reserve(volumes.size());
  for (const proto::VolumeInfo& volume : volumes) {
    existing.push_back(
        {volume.gateway(), volume.is_shared(), volume.default_group(), volume.holder()});
  }
  co_return co_await attach_targets(context, targets, std::move(existing), std::move(options));
}

Task<Result<std::vector<Attachment>>> attach_snapshots(Context context,
                                                       std::vector<SnapshotName> names,
                                                       AttachOptions options) {
  CO_RETURN_IF_ERROR(validate_snapshot_names(names));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_snapshots(context, std::move(names)));
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await get_snapshots(context, targets));
  std::vector<ExistingAttachment> existing;
  existing.reserve(snapshots.size());
  for (const proto::SnapshotInfo& snapshot : snapshots) {
    existing.push_back({.gateway = snapshot.gateway(), .default_group = snapshot.default_group()});
  }
  options.is_shared = false;
  co_return co_await attach_targets(context, targets, std::move(existing), std::move(options));
}

Task<Result<std::vector<std::string>>> list_running_gateways(Context context) {
  CO_ASSIGN_OR_RETURN(Gateways gateways, co_await load_gateways(context));
  std::vector<std::string> names;
  for (const bool is_unix_socket : {false, true}) {
    for (const auto* candidates : {&gateways.running_names, &gateways.other_running_names}) {
      for (const std::string& name : *candidates) {
        if (gateways.endpoints[name].address.starts_with('/') == is_unix_socket &&
            std::ranges::count(names, name) == 0) {
          names.push_back(name);
        }
      }
    }
  }
  co_return names;
}

Task<Status> move_volumes(Context context, std::vector<std::string> names, std::string gateway) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, std::move(names)));
  CO_ASSIGN_OR_RETURN(const proto::Membership membership,
                      co_await load_gateway_membership(context));
  CO_ASSIGN_OR_RETURN(const auto request, make_move_request(membership, gateway));
  CO_ASSIGN_OR_RETURN(const auto volumes, co_await get_volumes(context, targets));
  std::set<std::string> endpoints{request.group()};
  if (is_default_group(request.group())) {
    CO_RETURN_IF_ERROR(
        co_await require_active_format(context, kFormatVersion4, "a move without a gateway group"));
    for (const proto::Membership::Service& service : membership.services()) {
      if (get_failover_group(service.registration()) == request.group()) {
        endpoints.insert(service.registration().name());
      }
    }
  }
  for (const proto::VolumeInfo& volume : volumes) {
    if (!endpoints.contains(volume.gateway()) && volume.default_group() != request.group() &&
        !context.is_replay()) {
      co_return make_error(ErrorCode::kConflict, "'{}' is not attached at gateway group '{}'",
                           volume.name(), request.group());
    }
  }
  Status status = co_await apply_to_targets(context, targets, methods::kMoveAttachments, request);
  if (has_error(status, ErrorCode::kConflict) && is_default_group(request.group())) {
    status.error().message =
        fmt::format("a move to gateway '{}' needs a volume that a relay has opened: {}", gateway,
                    status.error().message);
  }
  co_return status;
}

Task<Status> detach_volumes(Context context, std::vector<std::string> names) {
  CO_RETURN_IF_ERROR(validate_volume_names(names));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, std::move(names)));
  co_return co_await apply_to_targets(context, targets, methods::kDetach);
}

Task<Status> detach_unused_volumes(Context context, std::vector<std::string> names) {
  CO_RETURN_IF_ERROR(validate_volume_names(names));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  CO_RETURN_IF_ERROR(co_await check_no_writer_connected(context, names));
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, std::move(names)));
  CO_RETURN_IF_ERROR(co_await check_no_active_owner(context, targets));
  proto::TargetsRequest request;
  request.set_requires_no_owner(true);  // A client may acquire the lock after the checks.
  co_return co_await apply_to_targets(context, targets, methods::kDetach, request);
}

Task<Status> detach_snapshots(Context context, std::vector<SnapshotName> names) {
  CO_RETURN_IF_ERROR(validate_snapshot_names(names));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_snapshots(context, std::move(names)));
  CO_RETURN_IF_ERROR(co_await get_snapshots(context, targets));
  co_return co_await apply_to_targets(context, targets, methods::kDetach);
}

}  // namespace caldera::management
