#include "gateway/thread_balancer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

namespace caldera {
namespace {

using testing::UnorderedElementsAre;

// Models 4 threads, whose utilization is `fixed_load` plus the loads of their volumes.
class ThreadBalancerTest : public testing::Test {
 protected:
  static constexpr size_t kThreadCount = 4;

  // Returns the number of migrations.
  size_t run_samples(const std::vector<double>& loads, size_t sample_count) {
    owners.resize(loads.size(), balancer.choose_thread());
    size_t migration_count = 0;
    for (size_t step = 0; step < sample_count * kThreadCount; ++step) {
      const size_t thread = step % kThreadCount;
      std::vector<size_t> volumes;
      std::vector<double> thread_loads;
      for (size_t volume = 0; volume < loads.size(); ++volume) {
        if (owners[volume] == thread) {
          volumes.push_back(volume);
          thread_loads.push_back(loads[volume]);
        }
      }
      if (volumes.empty()) {
        balancer.deactivate_thread(thread);
        continue;
      }
      const double utilization =
          std::min(1.0, std::reduce(thread_loads.begin(), thread_loads.end(), fixed_load));
      for (const auto [index, target] :
           balancer.plan_migrations(thread, utilization, thread_loads)) {
        owners[volumes[index]] = target;
        ++migration_count;
      }
    }
    return migration_count;
  }

  std::vector<size_t> count_volumes() const {
    std::vector<size_t> counts(kThreadCount);
    std::ranges::for_each(owners, [&](size_t thread) { ++counts[thread]; });
    return counts;
  }

  ThreadBalancer balancer{kThreadCount};
  std::vector<size_t> owners;
  double fixed_load = 0;
};

TEST_F(ThreadBalancerTest, UsesAsFewThreadsAsTheLoadNeeds) {
  EXPECT_EQ(run_samples(std::vector(8, 0.09), 100), 0);
  run_samples(std::vector(8, 0.4), 10);
  EXPECT_THAT(count_volumes(), UnorderedElementsAre(2, 2, 2, 2));
  run_samples(std::vector(8, 0.15), 100);
  EXPECT_THAT(count_volumes(), UnorderedElementsAre(4, 4, 0, 0));
  run_samples(std::vector(8, 0.0), 100);
  EXPECT_THAT(count_volumes(), UnorderedElementsAre(8, 0, 0, 0));
  EXPECT_EQ(balancer.choose_thread(), owners[0]);
}

TEST_F(ThreadBalancerTest, MergesThreadsWhoseFixedCostsAddUpToAnOverload) {
  fixed_load = 0.2;
  run_samples(std::vector(8, 0.4), 10);
  run_samples(std::vector(8, 0.06), 200);
  EXPECT_THAT(count_volumes(), UnorderedElementsAre(8, 0, 0, 0));
}

TEST_F(ThreadBalancerTest, LeavesASaturatingVolumeAloneOnItsThread) {
  run_samples({1, 0.01, 0.02}, 5);
  EXPECT_THAT(owners, testing::ElementsAre(0, 1, 1));
}

TEST_F(ThreadBalancerTest, StopsMigratingUnderAnySteadyLoad) {
  for (int percent = 1; percent <= 150; ++percent) {
    std::vector<double> loads;
    for (int rank = 1; rank <= 20; ++rank) {
      loads.push_back(percent / 100.0 / rank);
    }
    run_samples(loads, 100);
    EXPECT_EQ(run_samples(loads, 100), 0) << "percent=" << percent;
  }
}

}  // namespace
}  // namespace caldera
