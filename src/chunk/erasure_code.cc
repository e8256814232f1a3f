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

template <size_t RowCount>
Matrix<RowCount> select_rows(const Matrix<kFragmentCount>& generator, FragmentMask mask) {
  Matrix<RowCount> rows{};
  auto* output = rows.begin();
  for (const uint32_t index : list_fragments(mask)) {
    output = std::copy_n(&generator[index * kDataFragmentCount], kDataFragmentCount, output);
  }
  return rows;
}

CellList list_rows(std::span<uint8_t> matrix) {
  CellList rows;
  for (size_t offset = 0; offset < matrix.size(); offset += kDataFragmentCount) {
    rows.push_back(&matrix[offset]);
  }
  return rows;
}

// The rows of the targets in the generator matrix, times the inverse of the rows of the sources.
CodingTables compute_tables(FragmentMask sources, FragmentMask targets) {
  constexpr size_t kWidth = kDataFragmentCount;
  Matrix<kFragmentCount> generator;
  gf_gen_cauchy1_matrix(generator.data(), kFragmentCount, kWidth);

  Matrix<kWidth> source_rows = select_rows<kWidth>(generator, sources);
  Matrix<kWidth> inverse;
  CALDERA_ASSERT(gf_invert_matrix(source_rows.data(), inverse.data(), kWidth) == 0);

  // Encoding the rows of `inverse` multiplies the matrices.
  Matrix<kParityFragmentCount> target_rows = select_rows<kParityFragmentCount>(generator, targets);
  Matrix<kParityFragmentCount> coefficients{};
  const int target_count = count_fragments(targets);
  CodingTables tables;
  ec_init_tables(kWidth, target_count, target_rows.data(), tables.data());
  ec_encode_data(kWidth, kWidth, target_count, tables.data(), list_rows(inverse).data(),
                 list_rows(coefficients).data());
  ec_init_tables(kWidth, target_count, coefficients.data(), tables.data());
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
