#include "metadata/cluster/node_registry.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "protocol/disk_ownership.h"
#include "protocol/failure_domain.h"
#include "protocol/stop_permit.h"
#include "runtime/network.h"

namespace caldera {
namespace {

// Keeps the part of `common` that is also in `permits`. An absent `common` has every permit.
void intersect_permits(const StopPermits& permits, std::optional<StopPermits>& common) {
  if (!common) {
    common = permits;
  }
  std::erase_if(*common, [&](const auto& permit) { return !permits.contains(permit.first); });
  for (auto& [permit_id, end_time] : *common) {
    end_time = std::min(end_time, permits.at(permit_id));
  }
}

using Service = proto::ServiceHeartbeatRequest;

constexpr size_t kMaxFieldLength = 255;
constexpr size_t kMaxServiceCount = 65536;
constexpr uint32_t kMaxDiskSerial = (1U << kDiskSerialBits) - 1;
constexpr uint32_t kMaxHostId = (1U << (32 - kDiskSerialBits)) - 1;

Status validate_field(std::string_view field, std::string_view value, size_t min_length) {
  if (value.size() < min_length || value.size() > kMaxFieldLength) {
    return make_error(ErrorCode::kInvalidArgument, "the length {} of {} is not between {} and {}",
                      value.size(), field, min_length, kMaxFieldLength);
  }
  return {};
}

// Every client parses the addresses in the cluster view, so an invalid one must not enter it.
Status validate_address(std::string_view field, std::string_view value) {
  RETURN_IF_ERROR(validate_field(field, value, 1));
  RETURN_IF_ERROR(parse_address(value));
  return {};
}

Status validate_registration(const proto::RegisterStorageNodeRequest& request) {
  RETURN_IF_ERROR(validate_field("disk_uuid", request.disk_uuid(), 1));
  RETURN_IF_ERROR(validate_field("name", request.name(), 1));
  RETURN_IF_ERROR(validate_field("host", request.host(), 1));
  RETURN_IF_ERROR(validate_field("rack", request.rack(), 0));
  return validate_address("address", request.address());
}

Status check_same_name_and_host(const proto::RegisterStorageNodeRequest& previous,
                                const proto::RegisterStorageNodeRequest& request) {
  if (previous.name() != request.name() || previous.host() != request.host()) {
    return make_error(ErrorCode::kConflict,
                      "the disk of storage node '{}' on host '{}' cannot register as '{}' on host "
                      "'{}' before 'caldera cluster finalize-upgrade'",
                      previous.name(), previous.host(), request.name(), request.host());
  }
  return {};
}

Status validate_registration(const Service& request) {
  RETURN_IF_ERROR(validate_field("name", request.name(), 1));
  RETURN_IF_ERROR(validate_field("host", request.host(), 0));
  RETURN_IF_ERROR(validate_field("rack", request.rack(), 0));
  RETURN_IF_ERROR(validate_field("rpc_address", request.rpc_address(), 0));
  switch (request.role()) {
    case Service::ROLE_GATEWAY:
      if (!request.group().empty()) {
        RETURN_IF_ERROR(validate_field("group", request.group(), 1));
        RETURN_IF_ERROR(validate_address("group_address", request.group_address()));
      }
      return validate_address("nbd_address", request.nbd_address());
    case Service::ROLE_METADATA:
      return validate_address("raft_address", request.raft_address());
    case Service::ROLE_WORKER:
      return {};
    default:
      return make_error(ErrorCode::kInvalidArgument, "role {} is unknown",
                        std::to_underlying(request.role()));
  }
}

}  // namespace

const proto::StorageNodeRecord* NodeRegistry::find_storage_node(const std::string& name) const {
  const auto position = current_nodes_by_name_.find(name);
  return position == current_nodes_by_name_.end() ? nullptr : &nodes_.at(position->second);
}

const proto::StorageNodeRecord* NodeRegistry::find_disk(const std::string& disk_uuid) const {
  const auto position = newest_nodes_by_disk_.find(disk_uuid);
  return position == newest_nodes_by_disk_.end() ? nullptr : &nodes_.at(position->second);
}

std::vector<NodeId> NodeRegistry::list_previous_disks(const proto::StorageNodeRecord& node) const {
  const auto belongs_to_node = [&](const proto::RegisterStorageNodeRequest& disk) {
    const proto::StorageNodeRecord* const successor = find_storage_node(disk.name());
    return is_disk_of_node({disk.name(), disk.host()},
                           {node.registration().name(), node.registration().host()},
                           successor == nullptr ? "" : successor->registration().host());
  };
  std::vector<NodeId> disks;
  for (const auto& [id, record] : nodes_) {
    if (record.is_replaced() && !node.is_replaced() && belongs_to_node(record.registration())) {
      disks.push_back(id);
    }
  }
  return disks;
}

Status NodeRegistry::register_storage_node(const proto::RegisterStorageNodeRequest& request,
                                           FormatVersion version) {
  RETURN_IF_ERROR(validate_registration(request));
  adopt_stored_node(request);
  const proto::StorageNodeRecord* const known = find_disk(request.disk_uuid());
  if (known != nullptr && version < kFormatVersion2) {
    RETURN_IF_ERROR(check_same_name_and_host(known->registration(), request));
  }
  StopPermits permits = collect_inherited_permits(request);
  // The permits of a replaced disk have passed to its successor, and may have ended there.
  if (known != nullptr && !known->is_replaced()) {
    merge_permits(load_permits(*known), permits);
  }
  proto::StorageNodeRecord record;
  // A shard never reverts a retirement, so a retired node returns under a new identifier.
  if (known == nullptr || (known->is_replaced() && known->state() == proto::NODE_STATE_RETIRED)) {
    const bool keeps_host =
        known != nullptr && get_host_id(NodeId(known->id())) > last_skipped_host_;
    ASSIGN_OR_RETURN(const NodeId id,
                     allocate_node_id(!keeps_host ? choose_host_id(request.host())
                                                  : get_host_id(NodeId(known->id()))));
    record.set_id(id.value);
  } else {
    record = *known;
    if (!record.is_replaced()) {
      current_nodes_by_name_.erase(record.registration().name());
    }
    record.set_is_replaced(false);
  }
  if (const auto current = current_nodes_by_name_.extract(request.name())) {
    proto::StorageNodeRecord& replaced = nodes_.at(current.mapped());
    replaced.set_is_replaced(true);
    if (version < kFormatVersion2) {
      replaced.set_state(proto::NODE_STATE_RETIRED);
    }
  }
  if (version >= kFormatVersion5) {
    store_permits(permits, record);
  }
  *record.mutable_registration() = request;
  restore_storage_node(record);
  return {};
}

bool NodeRegistry::replaces_disk(const proto::RegisterStorageNodeRequest& request,
                                 NodeId stored_node) const {
  const proto::StorageNodeRecord* const current = find_storage_node(request.name());
  if (current == nullptr) {
    return false;
  }
  const auto is_other_disk = [&](const proto::StorageNodeRecord& record) {
    return record.registration().name() == request.name() &&
           record.registration().disk_uuid() != request.disk_uuid();
  };
  // The disk may repeat a request that has committed, and whose response it has not received.
  return is_other_disk(*current) ||
         (stored_node != NodeId(current->id()) &&
          std::ranges::any_of(std::views::values(nodes_), is_other_disk));
}

Status NodeRegistry::validate_new_domains(const proto::RegisterStorageNodeRequest& request) const {
  for (const auto& [key, name] : {std::pair("host", request.host()), {"rack", request.rack()}}) {
    const auto has_name = [&](const auto& entry) {
      return entry.second.registration().host() == name ||
             entry.second.registration().rack() == name;
    };
    if (Status status = validate_domain_name(key, name);
        !status && std::ranges::none_of(nodes_, has_name)) {
      return status;
    }
  }
  return {};
}

// A HostId from which a disk has moved to another host is not used again: no stripe could have
// fragments on both that disk and the new one.
HostId NodeRegistry::choose_host_id(const std::string& host_name) const {
  const auto is_on_host = [&](const auto& entry) {
    return entry.second.registration().host() == host_name;
  };
  HostId host = last_skipped_host_ + 1;
  for (auto first = nodes_.lower_bound(make_node_id(host, 0)); first != nodes_.end();
       host = host + 1) {
    const auto last = nodes_.upper_bound(make_node_id(host, kMaxDiskSerial));
    if (std::all_of(std::exchange(first, last), last, is_on_host)) {
      break;
    }
  }
  return host;
}

Result<NodeId> NodeRegistry::allocate_node_id(HostId host) const {
  uint32_t serial = 1;
  while (serial <= kMaxDiskSerial && nodes_.contains(make_node_id(host, serial))) {
    ++serial;
  }
  if (host.value > kMaxHostId || serial > kMaxDiskSerial) {
    return make_error(ErrorCode::kNoSpace,
                      "no node identifier is left: the limits are {} hosts and {} disks on each",
                      kMaxHostId, kMaxDiskSerial);
  }
  return make_node_id(host, serial);
}

void NodeRegistry::restore_storage_node(const proto::StorageNodeRecord& record) {
  const NodeId id(record.id());
  const proto::RegisterStorageNodeRequest& registration = record.registration();
  nodes_[id] = record;
  newest_nodes_by_disk_[registration.disk_uuid()] = id;
  if (!record.is_replaced()) {
    current_nodes_by_name_[registration.name()] = id;
  }
}

Result<std::set<NodeId>> NodeRegistry::find_node_ids(const NameList& names) const {
  std::set<NodeId> ids;
  for (const std::string& name : names) {
    const proto::StorageNodeRecord* const record = find_storage_node(name);
    if (record == nullptr) {
      return make_error(ErrorCode::kNotFound, "storage node '{}' does not exist", name);
    }
    ids.emplace(record->id());
  }
  return ids;
}

RackSpread NodeRegistry::get_active_spread(const std::set<NodeId>& excluded) const {
  RackSpread spread;
  for (const auto& [id, record] : nodes_) {
    if (record.state() == proto::NODE_STATE_ACTIVE && !record.is_replaced() &&
        !excluded.contains(id)) {
      spread.add_host(record.registration().rack(), record.registration().host());
    }
  }
  return spread;
}

Status NodeRegistry::check_assumed_nodes(const proto::AssumedNodes& assumed,
                                         const NameList& names) const {
  ASSIGN_OR_RETURN(const std::set<NodeId> named_ids, find_node_ids(names));
  for (const uint32_t node : assumed.active_nodes()) {
    const auto position = nodes_.find(NodeId(node));
    if (position == nodes_.end()) {
      return make_error(ErrorCode::kConflict, "storage node {} is unknown: try again", node);
    }
    const auto& [id, record] = *position;
    const bool has_new_maintenance = record.maintenance_end_time() > assumed.time() &&
                                     std::ranges::count(assumed.maintenance_nodes(), node) == 0;
    if (!named_ids.contains(id) && (record.state() != proto::NODE_STATE_ACTIVE ||
                                    record.is_replaced() || has_new_maintenance)) {
      return make_error(ErrorCode::kConflict,
                        "storage node '{}' was drained, replaced or put into maintenance "
                        "concurrently: try again",
                        record.registration().name());
    }
  }
  return {};
}

Status NodeRegistry::start_drain(const proto::DrainNodesRequest& request) {
  ASSIGN_OR_RETURN(std::set<NodeId> ids, find_node_ids(request.names()));
  std::erase_if(ids, [&](NodeId id) { return nodes_.at(id).state() != proto::NODE_STATE_ACTIVE; });
  const bool survives_rack_failure = get_active_spread({}).can_survive_rack_failure();
  if (const Status status = get_active_spread(ids).check_placement(survives_rack_failure);
      !status && !ids.empty()) {
    return make_error(ErrorCode::kConflict, "cannot drain: afterwards, {}", status.error());
  }
  for (const NodeId id : ids) {
    nodes_.at(id).set_state(proto::NODE_STATE_DRAINING);
  }
  return {};
}

Status NodeRegistry::cancel_drain(const proto::CancelDrainRequest& request) {
  ASSIGN_OR_RETURN(const std::set<NodeId> ids, find_node_ids(request.names()));
  for (const NodeId id : ids) {
    if (const proto::StorageNodeRecord& record = nodes_.at(id); record.is_retiring()) {
      return make_error(ErrorCode::kConflict,
                        "storage node '{}' is already drained: to use it again, stop it, remove it "
                        "and start it",
                        record.registration().name());
    }
  }
  for (const NodeId id : ids) {
    nodes_.at(id).set_state(proto::NODE_STATE_ACTIVE);
  }
  return {};
}

// An unknown name is no error, so that a repeated request succeeds.
Status NodeRegistry::remove_nodes(const proto::RemoveNodesRequest& request) {
  for (const std::string& name : request.names()) {
    const proto::StorageNodeRecord* const record = find_storage_node(name);
    if (record != nullptr && record->state() != proto::NODE_STATE_RETIRED) {
      return make_error(ErrorCode::kConflict,
                        "storage node '{}' may hold fragments: drain it first", name);
    }
  }
  for (const std::string& name : request.names()) {
    if (const auto current = current_nodes_by_name_.extract(name)) {
      nodes_.at(current.mapped()).set_is_replaced(true);
    }
    services_.erase({Service::ROLE_GATEWAY, name});
    services_.erase({Service::ROLE_WORKER, name});
  }
  return {};
}

Status NodeRegistry::check_metadata_maintenance(
    const proto::ClusterCommand::SetMaintenance& command, FormatVersion version) const {
  const proto::SetMaintenanceRequest& request = command.request();
  if (request.metadata_names().empty()) {
    return {};
  }
  RETURN_IF_ERROR(
      require_format_version(version, kFormatVersion4, "the maintenance of a metadata node"));
  for (const std::string& name : request.metadata_names()) {
    if (!services_.contains({Service::ROLE_METADATA, name})) {
      return make_error(ErrorCode::kNotFound, "metadata node '{}' does not exist", name);
    }
  }
  for (const auto& [name, permits] : metadata_permits_) {
    if (request.duration_seconds() != 0 && get_last_end_time(permits) > command.time() &&
        std::ranges::count(request.metadata_names(), name) == 0 &&
        std::ranges::count(request.assumed_nodes().maintenance_metadata_names(), name) == 0) {
      return make_error(ErrorCode::kConflict,
                        "metadata node '{}' entered maintenance concurrently: try again", name);
    }
  }
  return {};
}

Status NodeRegistry::set_maintenance(const proto::ClusterCommand::SetMaintenance& command,
                                     FormatVersion version) {
  const proto::SetMaintenanceRequest& request = command.request();
  ASSIGN_OR_RETURN(const std::set<NodeId> ids, find_node_ids(request.names()));
  RETURN_IF_ERROR(check_metadata_maintenance(command, version));
  const bool is_start = request.duration_seconds() != 0;
  for (const auto& [name, id] : current_nodes_by_name_) {
    if (is_start && nodes_.at(id).maintenance_end_time() > command.time() && !ids.contains(id) &&
        std::ranges::count(request.assumed_names(), name) == 0) {
      return make_error(ErrorCode::kConflict,
                        "storage node '{}' entered maintenance concurrently: try again", name);
    }
  }
  const uint64_t permit_id = version >= kFormatVersion5 ? request.permit_id() : 0;
  for (auto& [id, node] : nodes_) {
    if (const bool is_named = ids.contains(id); is_named || !node.stop_permits().empty()) {
      StopPermits permits = version < kFormatVersion3 ? StopPermits() : load_permits(node);
      update_permits(command, permit_id, is_named, permits);
      store_permits(permits, node);
    }
  }
  for (const std::string& name : request.metadata_names()) {
    metadata_permits_.try_emplace(name);
  }
  for (auto& [name, permits] : metadata_permits_) {
    const bool is_named = std::ranges::count(request.metadata_names(), name) != 0;
    update_permits(command, permit_id, is_named, permits);
  }
  std::erase_if(metadata_permits_, [](const auto& entry) { return entry.second.empty(); });
  return {};
}

std::map<std::string, int64_t> NodeRegistry::get_metadata_maintenance() const {
  std::map<std::string, int64_t> end_times;
  for (const auto& [name, permits] : metadata_permits_) {
    NameList aliases;
    *aliases.Add() = name;
    add_metadata_aliases(aliases);
    for (const std::string& alias : aliases) {
      end_times[alias] = std::max(end_times[alias], get_last_end_time(permits));
    }
  }
  return end_times;
}

void NodeRegistry::add_metadata_aliases(NameList& names) const {
  std::set<std::string> addresses;
  for (const std::string& name : names) {
    if (const auto entry = services_.find({Service::ROLE_METADATA, name});
        entry != services_.end()) {
      addresses.insert(entry->second.raft_address());
    }
  }
  for (const auto& [key, service] : services_) {
    if (key.first == Service::ROLE_METADATA && addresses.contains(service.raft_address()) &&
        std::ranges::count(names, service.name()) == 0) {
      *names.Add() = service.name();
    }
  }
}

StopPermits NodeRegistry::collect_inherited_permits(
    const proto::RegisterStorageNodeRequest& request) const {
  std::optional<StopPermits> host_permits;
  std::optional<StopPermits> rack_permits;
  const std::string rack = canonicalize_domain_name(request.rack());
  for (const auto& [id, node] : nodes_) {
    if (node.is_replaced() || node.state() == proto::NODE_STATE_RETIRED) {
      continue;
    }
    if (node.registration().host() == request.host()) {
      intersect_permits(load_permits(node), host_permits);
    }
    if (!(rack_permits && rack_permits->empty()) &&
        canonicalize_domain_name(node.registration().rack()) == rack) {
      StopPermits node_permits = load_permits(node);
      std::erase_if(node_permits,
                    [](const auto& permit) { return (permit.first & kRackPermitFlag) == 0; });
      intersect_permits(node_permits, rack_permits);
    }
  }
  StopPermits permits = host_permits.value_or(StopPermits());
  merge_permits(rack_permits.value_or(StopPermits()), permits);
  if (const proto::StorageNodeRecord* const predecessor = find_storage_node(request.name())) {
    merge_permits(load_permits(*predecessor), permits);
  }
  return permits;
}

void NodeRegistry::set_rebalancing(bool is_running) {
  for (auto& [id, record] : nodes_) {
    record.set_is_rebalancing(is_running && record.state() == proto::NODE_STATE_ACTIVE);
  }
}

void NodeRegistry::set_substitution_time(const proto::ClusterCommand::SetSubstitutionTime& command,
                                         FormatVersion version) {
  if (const auto position = nodes_.find(NodeId(command.node())); position != nodes_.end()) {
    position->second.set_substitution_time(command.time());
    if (version >= kFormatVersion3) {
      position->second.set_substitution_age(command.age());
    }
  }
}

void NodeRegistry::begin_retirement(const proto::ClusterCommand::BeginRetirement& command,
                                    FormatVersion version) {
  for (const uint32_t node : command.nodes()) {
    const auto position = nodes_.find(NodeId(node));
    if (position != nodes_.end() &&
        (position->second.state() == proto::NODE_STATE_DRAINING ||
         (position->second.is_replaced() && version >= kFormatVersion3))) {
      resume_retirement(position->first);
    }
  }
}

void NodeRegistry::record_retirement(NodeId node, uint32_t shard_count,
                                     uint32_t total_shard_count) {
  const auto position = nodes_.find(node);
  if (position == nodes_.end()) {
    return;
  }
  proto::StorageNodeRecord& record = position->second;
  if (record.is_retiring() && shard_count == total_shard_count) {
    record.set_state(proto::NODE_STATE_RETIRED);
  }
  if (record.state() == proto::NODE_STATE_RETIRED) {
    record.set_retired_shard_count(std::max(record.retired_shard_count(), shard_count));
  }
}

Status NodeRegistry::register_service(const Service& request) {
  RETURN_IF_ERROR(validate_registration(request));
  const ServiceKey key = get_service_key(request);
  if (services_.size() >= kMaxServiceCount && !services_.contains(key)) {
    return make_error(ErrorCode::kNoSpace, "cannot register '{}': the limit is {} services",
                      request.name(), kMaxServiceCount);
  }
  services_[key] = request;
  return {};
}

}  // namespace caldera
