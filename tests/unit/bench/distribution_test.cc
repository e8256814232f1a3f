#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <set>

#include "base/histogram.h"
#include "bench/zipf.h"

namespace caldera::bench {
namespace {

class FixedRandom final : public Random {
 public:
  uint64_t operator()() override { return engine_(); }
  void generate_secret(MutableByteSpan /*output*/) override { FAIL(); }

 private:
  std::mt19937_64 engine_;
};

TEST(ZipfTest, RankFrequenciesFollowThePowerLaw) {
  constexpr int kDrawCount = 200'000;
  for (const double exponent : {0.8, 0.99, 1.0, 1.2}) {
    FixedRandom random;
    const ScatteredZipf zipf(100, exponent);
    std::vector<double> counts(101);
    for (int draw = 0; draw < kDrawCount; ++draw) {
      ++counts.at(zipf.draw_rank(random));
    }
    double total_weight = 0;
    for (int rank = 1; rank <= 100; ++rank) {
      total_weight += std::pow(rank, -exponent);
    }
    for (const int rank : {1, 2, 10, 100}) {
      const double expected = kDrawCount * std::pow(rank, -exponent) / total_weight;
      EXPECT_NEAR(counts[rank], expected, 4 * std::sqrt(expected));
    }
  }
}

TEST(ZipfTest, EveryIndexIsDrawn) {
  FixedRandom random;
  const ScatteredZipf zipf(64, 0.5);
  std::set<uint64_t> indexes;
  for (int draw = 0; draw < 10'000; ++draw) {
    indexes.insert(zipf.draw_index(random));
  }
  EXPECT_EQ(indexes.size(), 64);
  EXPECT_EQ(*indexes.rbegin(), 63);
}

TEST(HistogramTest, QuantileIsACloseUpperBound) {
  Histogram histogram;
  for (uint64_t value = 1; value <= 100'000; ++value) {
    histogram.add(value);
  }
  for (const double fraction : {0.001, 0.5, 0.99}) {
    const auto quantile = static_cast<double>(histogram.get_quantile(fraction));
    EXPECT_GE(quantile, fraction * 100'000);
    EXPECT_LE(quantile, fraction * 100'000 * (1 + 1.0 / 64));
  }
  EXPECT_EQ(histogram.get_quantile(1), 100'000);
}

}  // namespace
}  // namespace caldera::bench
