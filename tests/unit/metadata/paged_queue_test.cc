#include "metadata/shard/paged_queue.h"

#include <gtest/gtest.h>

#include "support/seeded_random.h"

namespace caldera {
namespace {

using Queue = PagedQueue<int, 4>;

TEST(PagedQueueTest, CopiesShareFullPages) {
  Queue original;
  for (int value = 0; value < 10; ++value) {
    original.push_back(value);
  }
  Queue copy = original;
  copy.erase_prefix(5);
  copy.push_back(10);
  EXPECT_EQ(&copy[0], &original[5]);
}

TEST(PagedQueueTest, CopiesMatchIndependentVectors) {
  SeededRandom random(1);
  std::vector<std::pair<Queue, std::vector<int>>> copies(3);
  for (int step = 0; step < 10'000; ++step) {
    auto& [queue, expected] = copies[random.draw_below(copies.size())];
    ASSERT_EQ(std::vector(queue.begin(), queue.end()), expected);
    if (random.draw_bool(0.9)) {
      queue.push_back(step);
      expected.push_back(step);
    } else if (random.draw_bool(0.7)) {
      const size_t count = random.draw_below(expected.size() + 1);
      queue.erase_prefix(count);
      expected.erase(expected.begin(), expected.begin() + static_cast<ptrdiff_t>(count));
    } else {
      std::tie(queue, expected) = copies[random.draw_below(copies.size())];
    }
  }
}

}  // namespace
}  // namespace caldera
