#include "metadata/cluster/registry_capacity.h"

#include "rpc/method.h"

namespace caldera {
namespace {

// The rest of a message is for the group layouts, and for registrations that are in progress.
constexpr size_t kMaxRegistrySize = rpc::kMaxBodySize / 2;
constexpr size_t kRecordOverhead = 96;  // The numbers and flags that describe a node.

size_t get_record_size(const proto::RegisterStorageNodeRequest& node) {
  return kRecordOverhead + node.name().size() + node.host().size() + node.rack().size() +
         node.address().size();
}

size_t get_record_size(const proto::ServiceHeartbeatRequest& service) {
  return kRecordOverhead + service.ByteSizeLong();
}

Status check_free_size(const NodeRegistry& registry, const std::string& name, size_t size) {
  for (const auto& [id, record] : registry.get_storage_nodes()) {
    size += get_record_size(record.registration());
  }
  for (const auto& [key, service] : registry.get_services()) {
    size += get_record_size(service);
  }
  if (size > kMaxRegistrySize) {
    return make_error(
        ErrorCode::kNoSpace,
        "cannot register '{}': the node registry would have {} bytes, above its limit of {}", name,
        size, kMaxRegistrySize);
  }
  return {};
}

}  // namespace

Status check_registry_capacity(const NodeRegistry& registry,
                               const proto::RegisterStorageNodeRequest& request) {
  const size_t size = get_record_size(request);
  const proto::StorageNodeRecord* const known = registry.find_storage_node(request.name());
  return known != nullptr && known->registration().disk_uuid() == request.disk_uuid() &&
                 size <= get_record_size(known->registration())
             ? Status()
             : check_free_size(registry, request.name(), size);
}

Status check_registry_capacity(const NodeRegistry& registry,
                               const proto::ServiceHeartbeatRequest& request) {
  const size_t size = get_record_size(request);
  const auto known = registry.get_services().find(get_service_key(request));
  return known != registry.get_services().end() && size <= get_record_size(known->second)
             ? Status()
             : check_free_size(registry, request.name(), size);
}

}  // namespace caldera
