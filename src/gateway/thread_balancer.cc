#include "gateway/thread_balancer.h"

#include <algorithm>
#include <numeric>

namespace caldera {
namespace {

// A thread that exceeds kMaxUtilization in consecutive samples shares its load with another one.
constexpr size_t kOverloadedSampleCount = 2;
// That is an active thread if one has at least this much less load, and otherwise an inactive one.
constexpr double kMinUtilizationGap = 0.25;
constexpr double kMaxMovedGapFraction = 0.6;

// A thread is vacated once the others could have taken its load for this many samples, and stayed
// below this.
constexpr size_t kRedundantSampleCount = 15;
constexpr double kMaxMergedUtilization = 0.72;
static_assert(kMaxMergedUtilization < ThreadBalancer::kMaxUtilization);

// Small requests cost only this part of their load on a thread that wakes up and sends batches
// anyway. If a merge is undone within that many samples, the next one assumes no such saving.
constexpr double kMarginalLoadFraction = 0.55;
constexpr size_t kProbationSampleCount = 10;

constexpr size_t kMaxMissedIntervalCount = 30;
constexpr double kSampleWeight = 1.0 / 8;

}  // namespace

size_t ThreadBalancer::choose_thread() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::min_element(threads_, {}, &Thread::get_rank) - threads_.begin();
}

std::vector<ThreadBalancer::Migration> ThreadBalancer::plan_migrations(
    size_t thread_index, double utilization, std::span<const double> volume_loads) {
  const double total_load = std::reduce(volume_loads.begin(), volume_loads.end());
  VolumeShares shares;
  shares.reserve(volume_loads.size());
  for (const double load : volume_loads) {
    shares.emplace_back(load == 0 ? 0 : load / total_load, shares.size());
  }
  std::ranges::sort(shares, std::greater());

  const std::scoped_lock lock(mutex_);
  // The target of migrations that were all abandoned has no volume, and so takes no sample.
  for (Thread& other : threads_) {
    if (++other.missed_sample_count > kMaxMissedIntervalCount * threads_.size()) {
      other = {};
    }
  }
  Thread& thread = threads_[thread_index];
  thread.missed_sample_count = 0;
  thread.is_active = true;
  thread.utilization = utilization;
  thread.probation_sample_count -= thread.probation_sample_count > 0 ? 1 : 0;
  thread.mean_utilization += (utilization - thread.mean_utilization) * kSampleWeight;
  thread.overloaded_sample_count =
      utilization > kMaxUtilization ? thread.overloaded_sample_count + 1 : 0;
  return thread.overloaded_sample_count >= kOverloadedSampleCount
             ? split_load(thread, shares)
             : try_vacate_thread(thread_index, shares);
}

void ThreadBalancer::deactivate_thread(size_t thread_index) {
  const std::scoped_lock lock(mutex_);
  threads_[thread_index] = {};
}

size_t ThreadBalancer::count_active_threads() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count_if(threads_, &Thread::is_active);
}

// The busiest volume stays, because a migration stalls its requests.
std::vector<ThreadBalancer::Migration> ThreadBalancer::split_load(Thread& source,
                                                                  const VolumeShares& shares) {
  const auto has_room = [&](const Thread& thread) {
    return thread.utilization + kMinUtilizationGap <= source.utilization;
  };
  const auto target = std::ranges::min_element(threads_, {}, [&](const Thread& thread) {
    return std::tuple(!has_room(thread), !thread.is_active, thread.utilization);
  });
  if (!has_room(*target) || shares.empty()) {
    return {};
  }
  const double max_moved_load = (source.utilization - target->utilization) * kMaxMovedGapFraction;
  double moved_load = 0;
  std::vector<Migration> migrations;
  for (const auto& [share, volume_index] : std::span(shares).subspan(1)) {
    if (const double load = share * source.utilization;
        load > 0 && moved_load + load <= max_moved_load) {
      moved_load += load;
      migrations.push_back({volume_index, static_cast<size_t>(target - threads_.begin())});
    }
  }
  if (!migrations.empty()) {
    has_merge_failed_ |= source.probation_sample_count > 0;
    // Both means start high, so that a thread is not vacated in the pauses of a bursty load.
    *target = {true, target->utilization + moved_load, source.utilization};
    source = {true, source.utilization - moved_load, source.utilization};
  }
  return migrations;
}

std::vector<ThreadBalancer::Migration> ThreadBalancer::try_vacate_thread(
    size_t thread_index, const VolumeShares& shares) {
  Thread& source = threads_[thread_index];
  std::vector<Thread> merged = threads_;
  merged[thread_index] = {};
  std::vector<Migration> migrations;
  for (const auto& [share, volume_index] : shares) {
    const auto target = std::ranges::min_element(merged, {}, &Thread::get_rank);
    target->mean_utilization +=
        share * source.mean_utilization * (has_merge_failed_ ? 1 : kMarginalLoadFraction);
    target->probation_sample_count = kProbationSampleCount;
    target->redundant_sample_count /= 2;
    if (!target->is_active || target->mean_utilization > kMaxMergedUtilization) {
      source.redundant_sample_count = 0;
      return {};
    }
    migrations.push_back({volume_index, static_cast<size_t>(target - merged.begin())});
  }
  if (++source.redundant_sample_count < kRedundantSampleCount) {
    return {};
  }
  threads_ = std::move(merged);
  has_merge_failed_ = false;
  return migrations;
}

}  // namespace caldera
