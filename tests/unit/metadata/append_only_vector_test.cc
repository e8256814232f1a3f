#include "metadata/shard/append_only_vector.h"

#include <gtest/gtest.h>

namespace caldera {
namespace {

TEST(AppendOnlyVectorTest, CopiesShareElementsAndStayIndependent) {
  AppendOnlyVector<int> original;
  original.push_back(1);
  AppendOnlyVector<int> copy = original;
  copy.push_back(2);
  EXPECT_EQ(copy.begin(), original.begin());
  EXPECT_EQ(original, AppendOnlyVector(std::vector{1}));
  original.push_back(3);
  EXPECT_EQ(original, AppendOnlyVector(std::vector{1, 3}));
  EXPECT_EQ(copy, AppendOnlyVector(std::vector{1, 2}));
}

}  // namespace
}  // namespace caldera
