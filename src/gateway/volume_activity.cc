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

void increase_value(std::atomic<uint64_t>& value, uint64_t amount) {
  value.store(value.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
}

}  // namespace

RequestStatistics::InFlightRequest::InFlightRequest(RequestStatistics& statistics)
    : statistics_(statistics) {
  if (statistics_.in_flight_count_++ == 0) {
    statistics_.progress_time_.store(start_time_, std::memory_order_relaxed);
  }
}

RequestStatistics::InFlightRequest::~InFlightRequest() {
  if (--statistics_.in_flight_count_ == 0) {
    statistics_.progress_time_.store(Instant::max(), std::memory_order_relaxed);
  }
}

Duration RequestStatistics::InFlightRequest::record_completion(uint64_t byte_count) {
  const Instant end_time = get_time();
  const Duration duration = end_time - start_time_;
  increase_value(statistics_.count_, 1);
  increase_value(statistics_.byte_count_, byte_count);
  increase_value(statistics_.nanoseconds_, duration.count());
  statistics_.progress_time_.store(end_time, std::memory_order_relaxed);
  return duration;
}

proto::VolumeActivity::Requests RequestStatistics::to_proto() const {
  proto::VolumeActivity::Requests requests;
  requests.set_count(count_.load(std::memory_order_relaxed));
  requests.set_byte_count(byte_count_.load(std::memory_order_relaxed));
  requests.set_nanoseconds(nanoseconds_.load(std::memory_order_relaxed));
  const Instant now = get_time();
  const Instant progress_time = std::min(now, progress_time_.load(std::memory_order_relaxed));
  requests.set_stall_nanoseconds((now - progress_time).count());
  return requests;
}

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
    proto::GetVolumeActivityRequest /*request*/) {
  proto::VolumeActivity response;
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  for (const auto& [activity, entry] :
       registry.entries | std::views::take(kMaxReportedVolumeCount)) {
    proto::VolumeActivity::Volume& volume = *response.add_volumes();
    volume.set_serial(entry.serial);
    volume.set_name(entry.name);
    volume.set_volume(activity->volume);
    volume.set_has_writer(activity->has_writer);
    *volume.mutable_reads() = activity->reads.to_proto();
    *volume.mutable_writes() = activity->writes.to_proto();
    *volume.mutable_discards() = activity->discards.to_proto();
  }
  co_return response;
}

}  // namespace caldera
