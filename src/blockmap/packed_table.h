// Tables of integers in bit-packed columns, which are searched without being decoded.
// docs/formats/runs.md specifies the bytes.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace caldera {

inline constexpr size_t kMaxColumnCount = 7;

// Collects rows until their encoding would exceed a size limit.
class PackedTableBuilder {
 public:
  PackedTableBuilder(size_t column_count, size_t max_size_bytes)
      : columns_(column_count), max_size_bytes_(max_size_bytes) {}

  // Returns false, and adds nothing, if `row` does not fit.
  bool try_add_row(std::span<const uint64_t> row);

  bool empty() const { return cells_.empty(); }

  // Appends the encoding of at least one row to `output`, and empties the builder.
  void finish(std::string& output);

 private:
  static constexpr size_t kMaxDictionarySize = 32;

  // What the size of a column's encoding depends on.
  struct ColumnStatistics {
    uint64_t minimum = std::numeric_limits<uint64_t>::max();
    uint64_t maximum = 0;
    // One element above kMaxDictionarySize means that there are too many for a dictionary.
    boost::container::static_vector<uint64_t, kMaxDictionarySize + 1> distinct_values;

    // Returns whether the width of either encoding may have grown.
    bool add_value(uint64_t value);
    uint8_t choose_encoding(size_t row_count) const;
  };

  size_t get_row_count() const { return cells_.size() / columns_.size(); }
  bool check_size(size_t row_count);
  void append_column(size_t column, std::string& output) const;

  std::vector<ColumnStatistics> columns_;
  size_t max_size_bytes_;
  size_t fitting_row_count_ = 0;  // So many rows fit, unless a column gets wider.
  std::vector<uint64_t> cells_;   // Row by row.
};

// A view of an encoded table.
class PackedTable {
 public:
  // Fails with kCorrupt if the table is empty or extends past `bytes`.
  static Result<PackedTable> parse(ByteSpan bytes, size_t column_count);

  uint32_t get_row_count() const { return row_count_; }

  uint64_t get_cell(uint32_t row, size_t column) const {
    const Column& layout = columns_[column];
    const uint32_t bit_offset = row * layout.bit_width;
    const uint64_t word = load_word(layout.codes_offset + bit_offset / 8) >> bit_offset % 8;
    const uint64_t code = layout.bit_width == 64 ? word : word & ((1ULL << layout.bit_width) - 1);
    return layout.has_dictionary ? load_word(layout.values_offset + code * sizeof(uint64_t))
                                 : load_word(layout.values_offset) + code;
  }

  // Returns the last row whose first column, which must be ascending, is at most `key`, or else 0.
  uint32_t find_floor_row(uint64_t key) const;

 private:
  struct Column {
    uint32_t values_offset = 0;
    uint32_t codes_offset = 0;
    uint8_t bit_width = 0;
    bool has_dictionary = false;
  };

  uint64_t load_word(size_t offset) const {
    return load_record<uint64_t>({data_ + offset, sizeof(uint64_t)});
  }

  const std::byte* data_ = nullptr;
  uint32_t row_count_ = 0;
  std::array<Column, kMaxColumnCount> columns_;
};

}  // namespace caldera
