#include "simulation/cell_data.h"

#include <algorithm>
#include <array>

#include "protocol/geometry.h"

namespace caldera::simulation {
namespace {

constexpr std::array<uint32_t, kCellsPerBlock> kCellOffsets = {0,    37,   512,  1024,
                                                               1531, 2048, 3001, 3584};

// The first word of the result is `id`.
void fill_cell(uint32_t cell, WriteId id, MutableByteSpan output) {
  std::array<uint32_t, kBlockSize / sizeof(uint32_t)> words;
  const uint32_t step = id == kZeros ? 0 : (id * 0x9e3779b1U + cell) * 0x85ebca6bU | 1;
  for (uint32_t index = 0; index * sizeof(uint32_t) < output.size(); ++index) {
    words[index] = id + index * step;
  }
  copy_bytes(std::as_bytes(std::span(words)).first(output.size()), output);
}

template <typename Span>
Span get_cell_bytes(CellRange range, uint32_t cell, Span data) {
  return data.subspan(get_cell_offset(cell) - range.get_offset(),
                      CellRange{cell, cell + 1}.get_length());
}

}  // namespace

uint64_t CellRange::get_offset() const { return get_cell_offset(begin); }

uint32_t CellRange::get_length() const { return get_cell_offset(end) - get_cell_offset(begin); }

uint64_t get_cell_offset(uint32_t cell) {
  return uint64_t{cell / kCellsPerBlock} * kBlockSize + kCellOffsets[cell % kCellsPerBlock];
}

Buffer encode_cells(CellRange range, WriteId id) {
  Buffer data = Buffer::allocate(range.get_length());
  for (uint32_t cell = range.begin; cell < range.end; ++cell) {
    fill_cell(cell, id, get_cell_bytes(range, cell, data.get_bytes()));
  }
  return data;
}

Result<CellValues> decode_cells(CellRange range, ByteSpan data) {
  CellValues values;
  values.reserve(range.get_cell_count());
  std::array<std::byte, kBlockSize> expected;
  for (uint32_t cell = range.begin; cell < range.end; ++cell) {
    const ByteSpan actual = get_cell_bytes(range, cell, data);
    values.push_back(load_record<WriteId>(actual));
    fill_cell(cell, values.back(), std::span(expected).first(actual.size()));
    if (std::memcmp(actual.data(), expected.data(), actual.size()) != 0) {
      return make_error(ErrorCode::kCorrupt, "cell {} holds bytes that were never written to it",
                        cell);
    }
  }
  return values;
}

// The words of each cell form an arithmetic progression.
bool is_volume_block(ByteSpan block) {
  return std::ranges::all_of(kCellOffsets, [&](uint32_t offset) {
    const auto words = load_record<std::array<uint32_t, 4>>(block.subspan(offset));
    return words[1] - words[0] == words[2] - words[1] && words[1] - words[0] == words[3] - words[2];
  });
}

bool may_need_block(CellRange range, ByteSpan block) {
  for (uint32_t begin = range.begin - range.begin % kCellsPerBlock; begin < range.end;
       begin += kCellsPerBlock) {
    if (decode_cells({begin, begin + kCellsPerBlock}, block)) {
      return true;
    }
  }
  return !is_volume_block(block);
}

}  // namespace caldera::simulation
