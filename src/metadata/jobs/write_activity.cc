#include "metadata/jobs/write_activity.h"

#include <chrono>
#include <cmath>
#include <utility>

#include "metadata/jobs/compaction_policy.h"

namespace caldera {
namespace {

// Both are intervals of the write clock. A map without samples counts as having been written at the
// shard's mean rate during the second.
constexpr double kRateWindow = 0.1;
constexpr double kPriorWindow = 0.002;

// The usual age of the nodes' space in a cluster view.
constexpr Duration kSpaceReportAge = 1s;
constexpr Duration kSpaceAveragingTime = 1s;
constexpr std::chrono::duration<double> kRateAveragingTime = 5s;
constexpr int kAveragedJobCount = 8;

}  // namespace

void WriteActivity::record_map(const MapState& map) {
  uint64_t dead_block_count = 0;
  uint64_t overwritten_block_count = 0;
  for (const auto& [index, range] : map.ranges) {
    dead_block_count +=
        range->chunks.get_stored_block_count() - range->chunks.get_live_block_count();
    overwritten_block_count += count_overwritten_blocks(*range);
  }
  const Sample sample{map.destaged_version, clock_};
  History& history =
      maps_.try_emplace(map.id, History{sample, sample, sample, map.version}).first->second;
  written_block_count_ += std::exchange(history.is_known, true)
                              ? subtract_saturating(map.tail.size(), history.tail_entry_count)
                              : 0;
  record_size(history, map.get_stored_block_count(), dead_block_count, map.tail.size());
  if (std::exchange(history.version, map.version) != map.version) {
    last_commit_time_ = get_time();
  }
  if (map.destaged_version != history.last_destage.destaged_version) {
    record_destage(history, map.destaged_version,
                   subtract_saturating(overwritten_block_count, history.overwritten_block_count));
  }
  history.overwritten_block_count = overwritten_block_count;
}

void WriteActivity::remove_map(MapId map) {
  if (const auto position = maps_.find(map); position != maps_.end()) {
    record_size(position->second, 0, 0, 0);
    maps_.erase(position);
  }
}

void WriteActivity::record_destage(History& history, Version destaged_version,
                                   uint64_t block_count) {
  written_block_count_ += block_count;
  clock_ += static_cast<double>(block_count) / get_capacity_block_count();
  history.last_destage = {destaged_version, clock_};
  if (clock_ - history.next_window_start.clock >= kRateWindow) {
    history.window_start = std::exchange(history.next_window_start, history.last_destage);
  }
}

void WriteActivity::record_size(History& history, uint64_t stored_block_count,
                                uint64_t dead_block_count, uint64_t tail_entry_count) {
  tail_entry_count_ += tail_entry_count - std::exchange(history.tail_entry_count, tail_entry_count);
  stored_block_count_ +=
      stored_block_count - std::exchange(history.stored_block_count, stored_block_count);
  dead_block_count_ += dead_block_count - std::exchange(history.dead_block_count, dead_block_count);
}

void WriteActivity::record_space_sample(size_t shard_count) {
  shard_count_ = std::max<size_t>(shard_count, 1);
  const Instant now = get_time();
  const double weight =
      size_samples_.empty()
          ? 1
          : 1 - std::exp(-1.0 * (now - size_samples_.back().first) / kSpaceAveragingTime);
  if (!size_samples_.empty()) {
    mean_blocks_per_second_ *= std::exp((size_samples_.back().first - now) / kRateAveragingTime);
  }
  mean_blocks_per_second_ +=
      static_cast<double>(std::exchange(written_block_count_, 0)) / kRateAveragingTime.count();
  size_samples_.emplace_back(now, stored_block_count_);
  while (size_samples_.front().first < now - kSpaceReportAge) {
    size_samples_.pop_front();
  }
  mean_free_fraction_ =
      std::lerp(mean_free_fraction_, cluster_.get_cleaning_free_fraction(), weight);
  mean_reported_block_count_ = std::lerp(mean_reported_block_count_,
                                         static_cast<double>(size_samples_.front().second), weight);
}

void WriteActivity::set_age_estimate(MapId map, proto::RelocationPolicy& policy) const {
  const History& history = maps_.at(map);
  const Sample& start = history.window_start;
  const Sample& last = history.last_destage;
  policy.set_newest_version(last.destaged_version.value);
  policy.set_newest_age(clock_ - last.clock);
  policy.set_age_per_version((last.clock - start.clock + kPriorWindow) /
                             (static_cast<double>(last.destaged_version - start.destaged_version) +
                              kPriorWindow * static_cast<double>(history.stored_block_count + 1)));
}

double WriteActivity::get_space_share() const {
  const uint64_t raw_bytes = to_raw_bytes((stored_block_count_ + 1) * kBlockSize);
  const uint64_t used_bytes = std::max(raw_bytes, cluster_.get_space().used_bytes);
  return std::max(static_cast<double>(raw_bytes) / static_cast<double>(used_bytes),
                  1 / static_cast<double>(shard_count_));
}

double WriteActivity::estimate_free_fraction() const {
  return mean_free_fraction_ - get_write_reserve() -
         (static_cast<double>(stored_block_count_) - mean_reported_block_count_) /
             get_capacity_block_count();
}

void WriteActivity::record_cleaning_duration(Duration duration) {
  mean_cleaning_duration_ += (duration - mean_cleaning_duration_) / kAveragedJobCount;
}

double WriteActivity::get_write_reserve() const {
  const double write_rate = mean_blocks_per_second_ / get_capacity_block_count();
  // Writes would wait for their shares, so those get their space however full the cluster is.
  return std::max(compute_write_reserve(write_rate, share_duration_, /*live_fraction=*/0),
                  compute_write_reserve(write_rate, share_duration_ + mean_cleaning_duration_,
                                        cluster_.get_live_fraction()));
}

double WriteActivity::get_journal_reserve() const {
  return compute_journal_reserve(static_cast<double>(tail_entry_count_) /
                                 get_capacity_block_count());
}

double WriteActivity::get_capacity_block_count() const {
  const uint64_t total_count = to_data_bytes(cluster_.get_space().get_total_bytes()) / kBlockSize;
  return std::max(get_space_share() * static_cast<double>(total_count),
                  static_cast<double>(stored_block_count_ + 1));
}

}  // namespace caldera
