#include "metadata/jobs/write_activity.h"

#include <utility>

namespace caldera {
namespace {

constexpr Duration kRateWindow = 30s;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void WriteActivity::record_version(MapId map, Version version) {
  const Sample sample{version, get_time()};
  History& history = maps_.try_emplace(map, History{sample, sample, sample}).first->second;
  if (version == history.last_commit.version) {
    return;
  }
  history.last_commit = sample;
  last_commit_time_ = sample.time;
  if (sample.time - history.next_window_start.time >= kRateWindow) {
    history.window_start = std::exchange(history.next_window_start, sample);
  }
}

void WriteActivity::set_age_estimate(MapId map, proto::RelocationPolicy& policy) const {
  const auto& [start, next_start, last] = maps_.at(map);
  policy.set_newest_version(last.version.value);
  policy.set_newest_age_seconds(to_seconds(get_time() - last.time));
  if (last.version > start.version) {
    policy.set_seconds_per_version(to_seconds(last.time - start.time) /
                                   static_cast<double>(last.version - start.version));
  }
}

}  // namespace caldera
