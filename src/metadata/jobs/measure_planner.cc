#include "metadata/jobs/measure_planner.h"

#include <algorithm>

#include "protocol/volume_move.h"
#include "runtime/scheduler.h"

namespace caldera {
namespace {

// A map is measured after the first duration without a write, or after the second with writes.
constexpr Duration kIdleDelay = 2s;
constexpr Duration kMaxDelay = 600s;
constexpr Duration kRetryDelay = 30s;

// A job is followed by a pause of this many times its duration, for its map and for its shard.
constexpr int kMapPauseFactor = 50;
constexpr int kShardPauseFactor = 20;
constexpr int kLossPauseFactor = 2;  // Replaces both, because a reported loss waits for the job.
constexpr Duration kMaxShardPause = 60s;
// An idle shard answers polls once a second, so shorter pauses accumulate first.
constexpr Duration kShardPauseCredit = 2s;

constexpr size_t kMaxMeasurementCount = 64;

// The copy that a move has reserved cannot start before the first measurement. The end of a
// flattening drops the figures of the former parent.
bool lacks_figures(const MapState& map) {
  if (map.measurements.empty()) {
    return is_qualified_identifier(map.pin_owner.value) || map.first_sibling != MapId();
  }
  return !has_current_parent(map, map.measurements.begin()->second);
}

}  // namespace

void MeasurePlanner::record_map_change(MapId id) {
  if (id != claimed_map_ && !pending_maps_.contains(id)) {
    enqueue_map(id, kIdleDelay, get_time() + kMaxDelay);
  }
}

void MeasurePlanner::set_scopes(MeasurementScopes scopes) {
  for (const auto& [id, scope] : scopes) {
    // A new loss ends the pauses that earlier jobs have caused.
    if (scope.counts_lost_blocks && !counts_lost_blocks(id)) {
      resume_time_ = std::min(resume_time_, get_time());
      if (const auto pending = pending_maps_.find(id); pending != pending_maps_.end()) {
        queue_.erase({pending->second.due_time, id});
        pending_maps_.erase(pending);
      }
    }
    record_map_change(id);
  }
  scopes_ = std::move(scopes);
}

bool MeasurePlanner::counts_lost_blocks(MapId id) const {
  const auto position = scopes_.find(id);
  return position != scopes_.end() && position->second.counts_lost_blocks;
}

std::optional<proto::MeasureJob> MeasurePlanner::claim_job() {
  const Instant now = get_time();
  if (state_.format_version < kFormatVersion2 || claimed_map_ != MapId() || now < resume_time_) {
    return std::nullopt;
  }
  while (!queue_.empty() && queue_.begin()->first <= now) {
    const MapId id = queue_.extract(queue_.begin()).value().second;
    const PendingMap pending = pending_maps_.at(id);
    pending_maps_.erase(id);
    const MapState* const map = state_.maps.find(id);
    if (map == nullptr) {
      continue;
    }
    const auto position = scopes_.find(id);
    const MeasurementScope scope =
        position == scopes_.end() ? MeasurementScope() : position->second;
    const bool is_urgent = scope.counts_lost_blocks || lacks_figures(*map);
    if (map->version != pending.version && now < pending.deadline && !is_urgent) {
      enqueue_map(id, kIdleDelay, pending.deadline);
    } else if (auto job = make_measure_job(*map, kMaxMeasurementCount, scope);
               !job.measurements().empty()) {
      claimed_map_ = id;
      claim_time_ = now;
      return job;
    }
  }
  return std::nullopt;
}

void MeasurePlanner::release_job(MapId id, bool has_failed) {
  const Instant now = get_time();
  const Duration duration = now - claim_time_;
  claimed_map_ = MapId();
  const bool is_urgent = counts_lost_blocks(id);
  resume_time_ =
      std::max(resume_time_, now - kShardPauseCredit) +
      std::min((is_urgent ? kLossPauseFactor : kShardPauseFactor) * duration, kMaxShardPause);
  enqueue_map(id,
              std::clamp((is_urgent ? kLossPauseFactor : kMapPauseFactor) * duration,
                         has_failed && !is_urgent ? kRetryDelay : kIdleDelay, kMaxDelay),
              now + kMaxDelay);
}

void MeasurePlanner::enqueue_map(MapId id, Duration delay, Instant deadline) {
  if (const MapState* const map = state_.maps.find(id)) {
    pending_maps_[id] = {map->version, deadline, get_time() + delay};
    queue_.emplace(pending_maps_[id].due_time, id);
  }
}

}  // namespace caldera
