#include "gateway/buffer_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace caldera {
namespace {

constexpr double kMinStartPressure = 0.4;
constexpr double kMaxStartPressure = 0.8;
constexpr Duration kInflowDecayTime = 1min;

// The change of the journal's target for each written block. It grows more slowly, because cleaning
// must first free that space.
constexpr double kShrinkRate = 0.5;
constexpr double kGrowthRate = 0.1;

}  // namespace

BufferBudget::BufferBudget(uint64_t buffer_block_count, uint64_t max_journal_block_count)
    : buffer_block_count_(buffer_block_count),
      max_journal_block_count_(max_journal_block_count),
      journal_(compute_journal_budget({}, max_journal_block_count)) {}

double BufferBudget::get_share(const TailUsage& usage, double journal_block_count) const {
  return std::max(
      static_cast<double>(usage.buffered_block_count) / static_cast<double>(buffer_block_count_),
      static_cast<double>(usage.entry_count) / journal_block_count);
}

double BufferBudget::get_fill(const TailUsage& usage) const {
  return get_share(usage, journal_.max_block_count);
}

double BufferBudget::get_pressure(const TailUsage& usage) const {
  return get_share(usage, journal_.target_block_count);
}

double BufferBudget::get_start_pressure() const {
  return std::clamp(kPacingFill - peak_inflow_, kMinStartPressure, kMaxStartPressure);
}

void BufferBudget::record_destage(double inflow) {
  peak_inflow_ = std::clamp(inflow, peak_inflow_, kPacingFill);
}

void BufferBudget::update(const ClusterSpace& space, const TailUsage& usage, Duration elapsed) {
  peak_inflow_ *= std::exp(-1.0 * elapsed / kInflowDecayTime);
  const auto written_count = static_cast<double>(std::exchange(written_block_count_, 0));
  const JournalBudget goal = compute_journal_budget(space, max_journal_block_count_);
  double target = goal.target_block_count;
  if (target > journal_.target_block_count && !is_above_high_watermark(space)) {
    target = std::min(target, journal_.target_block_count + kGrowthRate * written_count);
  } else if (!is_critical(space)) {
    // The unused part of the target can go at once.
    const double used_target = static_cast<double>(usage.entry_count) / get_start_pressure();
    target = std::max(
        target, std::min(journal_.target_block_count, used_target) - kShrinkRate * written_count);
  }
  const double max_count = goal.max_block_count * std::max(target / goal.target_block_count, 1.0);
  journal_ = {target, std::min(max_count, static_cast<double>(max_journal_block_count_))};
}

}  // namespace caldera
