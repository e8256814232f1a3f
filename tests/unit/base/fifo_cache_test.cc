#include "base/fifo_cache.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace caldera {
namespace {

using Cache = FifoCache<int, int>;

// Inserts the keys of [first_key, end_key) that are absent, and returns their number.
int count_misses(Cache& cache, int first_key, int end_key) {
  int miss_count = 0;
  for (int key = first_key; key < end_key; ++key) {
    if (cache.find(key) == nullptr) {
      cache.insert(key, key);
      ++miss_count;
    }
  }
  return miss_count;
}

TEST(FifoCacheTest, EvictsAnUnusedValueFirst) {
  Cache cache(2);
  cache.insert(1, 10);
  cache.insert(2, 20);
  EXPECT_EQ(*cache.find(1), 10);
  cache.insert(3, 30);
  EXPECT_EQ(cache.find(2), nullptr);
  EXPECT_EQ(cache.size(), 2);
}

TEST(FifoCacheTest, ScanDoesNotEvictReusedValues) {
  Cache cache(1000);
  count_misses(cache, 0, 800);
  count_misses(cache, 0, 800);
  count_misses(cache, 1000, 20'000);
  EXPECT_EQ(count_misses(cache, 0, 800), 0);
}

TEST(FifoCacheTest, NewWorkingSetReplacesAnOldOne) {
  Cache cache(1000);
  for (const int first_key : {0, 5000}) {
    for (int pass = 0; pass < 10; ++pass) {
      count_misses(cache, first_key, first_key + 800);
    }
    EXPECT_EQ(count_misses(cache, first_key, first_key + 800), 0);
  }
}

TEST(FifoCacheTest, KeepsOnlyTheNewestValueAboveItsCapacity) {
  Cache cache(10);
  cache.insert(1, 10, 5);
  cache.insert(2, 20, 50);
  EXPECT_EQ(cache.size(), 1);
  EXPECT_EQ(*cache.find(2), 20);
}

TEST(FifoCacheTest, NeverReturnsAnErasedOrReplacedValue) {
  std::mt19937 random(1);
  Cache cache(100);
  std::map<int, int> model;
  for (int step = 0; step < 300'000; ++step) {
    const int key = static_cast<int>(random() % 200);
    if (const auto choice = random() % 100; choice < 50) {
      cache.insert(key, model[key] = step, 1 + random() % 4, random() % 2);
    } else if (choice < 70) {
      cache.erase(key);
      model.erase(key);
    } else if (choice == 70) {
      for (int other_key = key + 1; other_key < 200; ++other_key) {
        cache.erase(other_key);
      }
      model.erase(model.upper_bound(key), model.end());
      cache.set_capacity(4 + random() % 500);
    } else if (const int* const value = cache.find(key)) {
      ASSERT_EQ(*value, model.at(key));
    }
    ASSERT_LE(cache.get_weight(), cache.get_capacity());
  }
}

}  // namespace
}  // namespace caldera
