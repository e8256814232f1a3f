#include "blockmap/packed_table.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/units.h"

namespace caldera {
namespace {

// A column's encoding byte is its bit width, plus this flag.
constexpr uint8_t kDictionaryFlag = 0x80;

// A wider code could span 9 bytes, so it is stored in 64 aligned bits.
constexpr uint8_t kMaxUnalignedBitWidth = 56;
constexpr uint8_t kMaxDictionaryBitWidth = 5;

// Follows the last column, so that any code can be loaded as one word.
constexpr size_t kPaddingSize = sizeof(uint64_t);

using RowCount = uint16_t;

bool has_dictionary(uint8_t encoding) { return (encoding & kDictionaryFlag) != 0; }
uint8_t get_bit_width(uint8_t encoding) { return encoding & ~kDictionaryFlag; }

bool is_valid_encoding(uint8_t encoding) {
  return has_dictionary(encoding) ? get_bit_width(encoding) <= kMaxDictionaryBitWidth
                                  : encoding <= kMaxUnalignedBitWidth || encoding == 64;
}

size_t get_values_size(uint8_t encoding) {
  return sizeof(uint64_t) << (has_dictionary(encoding) ? get_bit_width(encoding) : 0);
}

size_t get_codes_size(uint8_t encoding, size_t row_count) {
  return divide_round_up(row_count * get_bit_width(encoding), 8);
}

size_t get_column_size(uint8_t encoding, size_t row_count) {
  return get_values_size(encoding) + get_codes_size(encoding, row_count);
}

}  // namespace

bool PackedTableBuilder::ColumnStatistics::add_value(uint64_t value) {
  const auto previous_bit_width = std::bit_width(maximum - minimum);
  minimum = std::min(minimum, value);
  maximum = std::max(maximum, value);
  // Unlike a search, a count has no unpredictable branch.
  if (distinct_values.size() <= kMaxDictionarySize &&
      std::ranges::count(distinct_values, value) == 0) {
    distinct_values.push_back(value);
    return true;
  }
  return std::bit_width(maximum - minimum) != previous_bit_width;
}

uint8_t PackedTableBuilder::ColumnStatistics::choose_encoding(size_t row_count) const {
  const uint8_t bit_width = std::bit_width(maximum - minimum);
  const uint8_t offsets = bit_width > kMaxUnalignedBitWidth ? 64 : bit_width;
  if (distinct_values.size() > kMaxDictionarySize) {
    return offsets;
  }
  const uint8_t dictionary = kDictionaryFlag | std::bit_width(distinct_values.size() - 1);
  return get_column_size(dictionary, row_count) < get_column_size(offsets, row_count) ? dictionary
                                                                                      : offsets;
}

bool PackedTableBuilder::try_add_row(std::span<const uint64_t> row) {
  std::array<std::array<uint64_t, 3>, kMaxColumnCount> previous;
  bool is_wider = false;
  for (size_t index = 0; ColumnStatistics & column : columns_) {
    previous[index] = {column.minimum, column.maximum, column.distinct_values.size()};
    is_wider |= column.add_value(row[index++]);
  }
  if ((is_wider || cells_.size() >= fitting_row_count_ * row.size()) &&
      !check_size(get_row_count() + 1)) {
    for (size_t index = 0; ColumnStatistics & column : columns_) {
      const auto [minimum, maximum, distinct_count] = previous[index++];
      column.minimum = minimum;
      column.maximum = maximum;
      column.distinct_values.resize(distinct_count);
    }
    return false;
  }
  cells_.insert(cells_.end(), row.begin(), row.end());
  return true;
}

// Returns whether `row_count` rows fit, and updates `fitting_row_count_`.
bool PackedTableBuilder::check_size(size_t row_count) {
  constexpr size_t kMaxRowCount = std::numeric_limits<RowCount>::max();
  size_t size = sizeof(RowCount) + columns_.size() + kPaddingSize;
  size_t row_bit_count = 1;
  for (const ColumnStatistics& column : columns_) {
    const uint8_t encoding = column.choose_encoding(row_count);
    size += get_column_size(encoding, row_count);
    row_bit_count += get_bit_width(encoding);
  }
  // Each column's codes are rounded up to a byte.
  const size_t spare_bit_count = 8 * subtract_saturating(max_size_bytes_, size + columns_.size());
  const bool fits = size <= max_size_bytes_ && row_count <= kMaxRowCount;
  fitting_row_count_ =
      fits ? std::min(row_count + spare_bit_count / row_bit_count, kMaxRowCount) : 0;
  return fits;
}

void PackedTableBuilder::finish(std::string& output) {
  CALDERA_ASSERT(!empty());
  append_record(output, static_cast<RowCount>(get_row_count()));
  for (const ColumnStatistics& column : columns_) {
    append_record(output, column.choose_encoding(get_row_count()));
  }
  for (size_t column = 0; column < columns_.size(); ++column) {
    append_column(column, output);
  }
  output.append(kPaddingSize, '\0');
  cells_.clear();
  std::ranges::fill(columns_, ColumnStatistics());
}

void PackedTableBuilder::append_column(size_t column, std::string& output) const {
  const ColumnStatistics& statistics = columns_[column];
  const auto& dictionary = statistics.distinct_values;
  const uint8_t encoding = statistics.choose_encoding(get_row_count());
  for (size_t index = 0; index < get_values_size(encoding) / sizeof(uint64_t); ++index) {
    append_record(output, has_dictionary(encoding)
                              ? dictionary[std::min(index, dictionary.size() - 1)]
                              : statistics.minimum);
  }
  const size_t bit_width = get_bit_width(encoding);
  const size_t end_offset = output.size() + get_codes_size(encoding, get_row_count());
  size_t offset = output.size();
  output.resize(end_offset + sizeof(uint64_t));
  uint64_t pending_bits = 0;
  size_t pending_bit_count = 0;
  for (size_t index = column; bit_width > 0 && index < cells_.size(); index += columns_.size()) {
    const uint64_t code = has_dictionary(encoding)
                              ? std::ranges::find(dictionary, cells_[index]) - dictionary.begin()
                              : cells_[index] - statistics.minimum;
    pending_bits |= code << pending_bit_count;
    std::memcpy(&output[offset], &pending_bits, sizeof(pending_bits));
    const size_t byte_count = (pending_bit_count + bit_width) / 8;
    offset += byte_count;
    pending_bit_count = (pending_bit_count + bit_width) % 8;
    pending_bits = byte_count == sizeof(pending_bits) ? 0 : pending_bits >> 8 * byte_count;
  }
  output.resize(end_offset);
}

Result<PackedTable> PackedTable::parse(ByteSpan bytes, size_t column_count) {
  size_t offset = sizeof(RowCount) + column_count;
  if (bytes.size() < offset) {
    return make_error(ErrorCode::kCorrupt, "table size={} is below its header size {}",
                      bytes.size(), offset);
  }
  PackedTable table;
  table.data_ = bytes.data();
  table.row_count_ = load_record<RowCount>(bytes);
  for (size_t column = 0; column < column_count; ++column) {
    const auto encoding = static_cast<uint8_t>(bytes[sizeof(RowCount) + column]);
    if (!is_valid_encoding(encoding)) {
      return make_error(ErrorCode::kCorrupt, "column={} has unknown encoding={}", column, encoding);
    }
    table.columns_[column] = {
        .values_offset = static_cast<uint32_t>(offset),
        .codes_offset = static_cast<uint32_t>(offset + get_values_size(encoding)),
        .bit_width = get_bit_width(encoding),
        .has_dictionary = has_dictionary(encoding)};
    offset += get_column_size(encoding, table.row_count_);
  }
  if (table.row_count_ == 0 || offset + kPaddingSize > bytes.size()) {
    return make_error(ErrorCode::kCorrupt, "table has row_count={} and needs {} of its {} bytes",
                      table.row_count_, offset + kPaddingSize, bytes.size());
  }
  return table;
}

uint32_t PackedTable::find_floor_row(uint64_t key) const {
  uint32_t row = 0;
  for (uint32_t count = row_count_; count > 1; count -= count / 2) {
    row += get_cell(row + count / 2, 0) <= key ? count / 2 : 0;
  }
  return row;
}

}  // namespace caldera
