#include "protocol/spanning_groups.h"

#include <algorithm>

#include "base/bytes.h"
#include "protocol/request_id.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

Task<Status> run_with_permit(Semaphore& semaphore, Task<Status> task) {
  const Semaphore::Permit permit = co_await semaphore.acquire();
  co_return co_await task;
}

}  // namespace

SpanningGroups::SpanningGroups(const proto::VolumeGroupList& all_groups,
                               const std::function<bool(const std::string&)>& is_selected) {
  for (const proto::VolumeGroup& group : all_groups.groups()) {
    proto::VolumeGroup selected;
    selected.set_name(group.name());
    for (int index = 0; index < group.volumes_size(); ++index) {
      if (is_selected(group.volumes(index))) {
        selected.add_volumes(group.volumes(index));
        *selected.add_locations() = group.locations(index);
      }
    }
    if (std::ranges::any_of(selected.locations(), [&](const proto::VolumeLocation& location) {
          return location.shard() != selected.locations(0).shard();
        })) {
      groups_.push_back(std::move(selected));
    }
  }
}

Task<Status> SpanningGroups::run_for_each(
    std::function<Task<Status>(const proto::VolumeGroup&)> make_task) const {
  Semaphore semaphore(kMaxConcurrentGroupCount);
  std::vector<Task<Status>> tasks;
  tasks.reserve(groups_.size());
  for (const proto::VolumeGroup& group : groups_) {
    tasks.push_back(run_with_permit(semaphore, make_task(group)));
  }
  co_return co_await run_all(std::move(tasks));
}

HashMap<uint64_t, std::string> index_group_names(const proto::VolumeGroupList& groups) {
  HashMap<uint64_t, std::string> names;
  for (const proto::VolumeGroup& group : groups.groups()) {
    for (const proto::VolumeLocation& location : group.locations()) {
      names[location.volume()] = group.name();
    }
  }
  return names;
}

uint64_t hash_members(proto::VolumeGroup group) {
  group.clear_name();
  return load_record<uint64_t>(to_bytes(compute_fingerprint(group.SerializeAsString())));
}

proto::ChangeVolumesRequest make_group_snapshot_request(const proto::VolumeGroup& group,
                                                        const std::string& snapshot) {
  proto::ChangeVolumesRequest request;
  *request.mutable_names() = group.volumes();
  request.mutable_snapshot()->set_name(snapshot);
  return request;
}

}  // namespace caldera
