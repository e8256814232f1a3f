#include "chunk/erasure_code.h"

#include <isa-l/erasure_code.h>

#include "base/assert.h"
#include "base/hash_map.h"

namespace caldera {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;

template <size_t RowCount>
using Matrix = std::array<uint8_t, RowCount * kDataFragmentCount>;
using CodingTables =
    std::array<uint8_t, kParityFragmentCount * kDataFragmentCount * kTableBytesPerCoefficient>;
using CellList = boost::container::static_vector<uint8_t*, kFragmentCount>;

// The rows of the targets in the generator matrix, times the inverse of the rows of the sources.
CodingTables compute_tables(FragmentMask sources, FragmentMask targets) {
  constexpr size_t kWidth = kDataFragmentCount;
  Matrix<kFragmentCount> generator;
  gf_gen_cauchy1_matrix(generator.data(), kFragmentCount, kWidth);

  Matrix<kWidth> source_rows;
  auto* output = source_rows.begin();
  for (const uint32_t source : list_fragments(sources)) {
    output = std::copy_n(&generator[source * kWidth], kWidth, output);
  }
  Matrix<kWidth> inverse;
  CALDERA_ASSERT(gf_invert_matrix(source_rows.data(), inverse.data(), kWidth) == 0);

  Matrix<kParityFragmentCount> coefficients{};
  output = coefficients.begin();
  for (const uint32_t target : list_fragments(targets)) {
    for (size_t column = 0; column < kWidth; ++column, ++output) {
      for (size_t term = 0; term < kWidth; ++term) {
        *output ^= gf_mul(generator[target * kWidth + term], inverse[term * kWidth + column]);
      }
    }
  }
  CodingTables tables;
  ec_init_tables(kWidth, count_fragments(targets), coefficients.data(), tables.data());
  return tables;
}

// The cache is bounded by the 165 source sets times their 7 target sets.
CodingTables& get_tables(FragmentMask sources, FragmentMask targets) {
  thread_local HashMap<uint32_t, CodingTables> cache;
  const auto [position, is_new] = cache.try_emplace(uint32_t{sources} << kFragmentCount | targets);
  if (is_new) {
    position->second = compute_tables(sources, targets);
  }
  return position->second;
}

CellList select_cells(const Stripe& stripe, FragmentMask mask) {
  CellList cells;
  for (const uint32_t index : list_fragments(mask)) {
    cells.push_back(reinterpret_cast<uint8_t*>(stripe[index]));
  }
  return cells;
}

}  // namespace

void encode_stripe(const Stripe& stripe, size_t length) {
  reconstruct_stripe(stripe, length, kDataFragmentMask, kAllFragmentsMask);
}

void reconstruct_stripe(const Stripe& stripe, size_t length, FragmentMask sources,
                        FragmentMask targets) {
  CALDERA_ASSERT(count_fragments(sources) == kDataFragmentCount);
  CALDERA_ASSERT((sources | targets) <= kAllFragmentsMask);
  targets &= ~sources;
  if (targets != 0) {
    ec_encode_data(length, kDataFragmentCount, count_fragments(targets),
                   get_tables(sources, targets).data(), select_cells(stripe, sources).data(),
                   select_cells(stripe, targets).data());
  }
}

}  // namespace caldera
