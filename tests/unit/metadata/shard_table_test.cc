#include <gtest/gtest.h>

#include <map>
#include <random>

#include "metadata/shard/copy_on_write_table.h"

namespace caldera {
namespace {

using Table = CopyOnWriteTable<int, int>;
using Model = std::map<int, int>;

void expect_equal(const Table& table, const Model& expected) {
  std::vector<Model::value_type> actual;
  for (const auto& [key, value] : table) {
    actual.emplace_back(key, *value);
  }
  EXPECT_EQ(actual, std::vector(expected.begin(), expected.end()));
  EXPECT_EQ(table.size(), expected.size());
}

class ShardTableTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ShardTableTest, MatchesAnOrderedMapAndLeavesCopiesUnchanged) {
  constexpr int kKeyCount = 2000;
  std::mt19937_64 random(GetParam());
  Table table;
  Model model;
  std::vector<std::pair<Table, Model>> copies;
  for (int step = 0; step < 10'000; ++step) {
    const int key = static_cast<int>(random() % kKeyCount);
    if (random() % 4 == 0) {
      table.erase(key);
      model.erase(key);
    } else if (random() % 2 == 0 && table.contains(key)) {
      table.get_mutable(key) = model.at(key) = step;
    } else {
      table.insert(key, model[key] = step);
    }
    const auto expected = model.upper_bound(key);
    const auto actual = table.upper_bound(key);
    ASSERT_EQ(actual == table.end() ? -1 : actual->first,
              expected == model.end() ? -1 : expected->first);
    if (step % 1000 == 0) {
      copies.emplace_back(table, model);
    }
  }
  expect_equal(table, model);
  for (int key = 0; key < kKeyCount; ++key) {
    table.erase(key);
  }
  expect_equal(table, {});
  for (const auto& [copy, expected] : copies) {
    expect_equal(copy, expected);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShardTableTest, testing::Values(1, 2));

}  // namespace
}  // namespace caldera
