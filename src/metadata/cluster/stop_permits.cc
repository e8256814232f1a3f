#include "metadata/cluster/stop_permits.h"

#include <algorithm>
#include <ranges>

#include "protocol/stop_permit.h"

namespace caldera {

int64_t get_last_end_time(const StopPermits& permits) {
  return permits.empty() ? 0 : std::ranges::max(std::views::values(permits));
}

void merge_permits(const StopPermits& added, StopPermits& permits) {
  for (const auto& [id, end_time] : added) {
    permits[id] = std::max(permits[id], end_time);
  }
}

void update_permits(const proto::ClusterCommand::SetMaintenance& command, uint64_t permit_id,
                    bool is_named, StopPermits& permits) {
  const proto::SetMaintenanceRequest& request = command.request();
  const auto is_abandoned = [](uint64_t id) { return (id & kAbandonedPermitFlag) != 0; };
  if (request.duration_seconds() == 0 && is_abandoned(permit_id)) {
    if (const auto permit = permits.extract(permit_id & ~kAbandonedPermitFlag)) {
      merge_permits({{permit_id, permit.mapped()}}, permits);
    }
  } else if (request.duration_seconds() == 0) {
    std::erase_if(permits, [&](const auto& permit) {
      if (permit_id == 0) {
        return is_named;
      }
      if ((permit_id & kOperatorPermitFlag) != 0) {
        return is_named && ((permit.first | kRackPermitFlag) == (permit_id | kRackPermitFlag) ||
                            permit.first == 0 || is_abandoned(permit.first));
      }
      return permit.first == permit_id ||
             (is_named && request.ends_other_permits() && is_abandoned(permit.first));
    });
  } else if (is_named) {
    std::erase_if(permits, [&](const auto& permit) { return permit.second <= command.time(); });
    merge_permits({{permit_id, command.time() + request.duration_seconds()}}, permits);
  }
}

StopPermits load_permits(const proto::StorageNodeRecord& record) {
  StopPermits permits;
  for (const proto::StorageNodeRecord::StopPermit& permit : record.stop_permits()) {
    permits[permit.id()] = permit.end_time();
  }
  if (permits.empty() && record.maintenance_end_time() != 0) {
    permits[0] = record.maintenance_end_time();
  }
  return permits;
}

void store_permits(const StopPermits& permits, proto::StorageNodeRecord& record) {
  record.set_maintenance_end_time(get_last_end_time(permits));
  record.clear_stop_permits();
  if (permits.size() == 1 && permits.contains(0)) {
    return;  // The record stays valid in format version 4.
  }
  for (const auto& [id, end_time] : permits) {
    proto::StorageNodeRecord::StopPermit& permit = *record.add_stop_permits();
    permit.set_id(id);
    permit.set_end_time(end_time);
  }
}

}  // namespace caldera
