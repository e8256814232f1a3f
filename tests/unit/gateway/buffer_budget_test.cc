#include "gateway/buffer_budget.h"

#include <gtest/gtest.h>

namespace caldera {
namespace {

constexpr uint64_t kTotalBlockCount = 1'000'000;
constexpr uint64_t kBufferBlockCount = 100'000;

ClusterSpace make_space(double free_percent, uint64_t live_percent) {
  const uint64_t total_bytes = to_raw_bytes(kTotalBlockCount * kBlockSize);
  const auto available_bytes = static_cast<uint64_t>(total_bytes * free_percent / 100);
  return {.used_bytes = total_bytes - available_bytes,
          .available_bytes = available_bytes,
          .live_bytes = total_bytes / 100 * live_percent};
}

double get_target(const BufferBudget& budget) {
  return 1 / budget.get_pressure({.entry_count = 1});
}

class BufferBudgetTest : public testing::Test {
 protected:
  // Fills the journal up to the start pressure in `space`.
  void fill_journal(const ClusterSpace& space) {
    budget_.update(space, {}, 0s);
    usage_.entry_count = static_cast<uint64_t>(get_target(budget_) * budget_.get_start_pressure());
  }

  BufferBudget budget_{kBufferBlockCount, 3 * kBufferBlockCount};
  TailUsage usage_;
};

TEST_F(BufferBudgetTest, JournalShrinksWithTheWritesAndBlocksNone) {
  fill_journal(make_space(14, 70));
  const double target = get_target(budget_);
  budget_.record_write(1000);
  budget_.update(make_space(3, 85), usage_, 250ms);
  EXPECT_NEAR(get_target(budget_), target - 500, 2);
  EXPECT_LT(budget_.get_fill(usage_), BufferBudget::kPacingFill);
}

// The deletion of a snapshot creates spare space long before cleaning has freed it.
TEST_F(BufferBudgetTest, JournalGrowsSlowlyWhileLittleIsFree) {
  fill_journal(make_space(3, 85));
  const double target = get_target(budget_);
  budget_.record_write(1000);
  budget_.update(make_space(3, 70), usage_, 250ms);
  EXPECT_NEAR(get_target(budget_), target + 100, 2);
  budget_.update(make_space(30, 70), usage_, 250ms);
  EXPECT_NEAR(get_target(budget_), 0.15 * kTotalBlockCount, 2);
}

TEST_F(BufferBudgetTest, JournalShrinksAtOnceWhenSpaceIsCritical) {
  fill_journal(make_space(14, 70));
  budget_.update(make_space(0.5, 95), usage_, 250ms);
  EXPECT_GT(budget_.get_fill(usage_), 1);
}

TEST_F(BufferBudgetTest, DestagingStartsEarlierAfterASlowDestage) {
  const double initial_pressure = budget_.get_start_pressure();
  budget_.record_destage(0.3);
  budget_.record_destage(0.01);
  EXPECT_DOUBLE_EQ(budget_.get_start_pressure() + 0.3, BufferBudget::kPacingFill);
  budget_.update({}, {}, 10min);
  EXPECT_EQ(budget_.get_start_pressure(), initial_pressure);
}

}  // namespace
}  // namespace caldera
