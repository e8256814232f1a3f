#include "gateway/volume_activity.h"

#include <mutex>
#include <ranges>

#include "base/hash_map.h"

namespace caldera {
namespace {

constexpr size_t kMaxReportedVolumeCount = 131'072;  // As many as always fit in a message.

struct Registry {
  struct Entry {
    uint64_t serial = 0;
    std::string name;
  };

  std::mutex mutex;
  HashMap<const VolumeActivity*, Entry> entries;
  uint64_t last_serial = 0;
};

Registry& get_registry() {
  static Registry registry;
  return registry;
}

proto::VolumeActivity::Requests to_proto(const nbd::RequestStatistics& statistics) {
  proto::VolumeActivity::Requests requests;
  requests.set_count(statistics.get_count());
  requests.set_byte_count(statistics.get_byte_count());
  requests.set_nanoseconds(statistics.get_total_duration().count());
  requests.set_stall_nanoseconds(statistics.get_oldest_operation_age(get_cached_time()).count());
  return requests;
}

}  // namespace

VolumeActivity::~VolumeActivity() {
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  registry.entries.erase(this);
}

void VolumeActivity::set_name(const std::string& name) {
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  registry.entries.try_emplace(this, ++registry.last_serial).first->second.name = name;
}

Task<Result<proto::VolumeActivity>> get_volume_activity(
    Instant process_start_time, proto::GetVolumeActivityRequest /*request*/) {
  proto::VolumeActivity response;
  response.set_uptime_nanoseconds((get_time() - process_start_time).count());
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  for (const auto& [activity, entry] :
       registry.entries | std::views::take(kMaxReportedVolumeCount)) {
    proto::VolumeActivity::Volume& volume = *response.add_volumes();
    volume.set_serial(entry.serial);
    volume.set_name(entry.name);
    volume.set_volume(activity->volume);
    volume.set_has_writer(activity->has_writer);
    volume.set_has_only_relays(activity->direct_connection_count == 0);
    *volume.mutable_reads() = to_proto(activity->disk->reads);
    *volume.mutable_writes() = to_proto(activity->disk->writes);
    *volume.mutable_discards() = to_proto(activity->disk->discards);
  }
  co_return response;
}

}  // namespace caldera
