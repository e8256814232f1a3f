// The workload's unit of data. A block is divided into 8 cells, at both sector boundaries and odd
// offsets. Each request covers whole cells, and each cell's bytes identify the write that stored
// it.
#pragma once

#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"

namespace caldera::simulation {

inline constexpr uint32_t kCellsPerBlock = 8;

// Identifies a write among all writes of a run.
using WriteId = uint32_t;
inline constexpr WriteId kZeros = 0;

// The WriteId of each cell of a range.
using CellValues = std::vector<WriteId>;

struct CellRange {
  uint32_t get_cell_count() const { return end - begin; }
  bool contains(uint32_t cell) const { return begin <= cell && cell < end; }
  uint64_t get_offset() const;
  uint32_t get_length() const;

  uint32_t begin = 0;
  uint32_t end = 0;
};

uint64_t get_cell_offset(uint32_t cell);

Buffer encode_cells(CellRange range, WriteId id);

// Fails with kCorrupt if a cell holds neither zeros nor the bytes that a write produced for it.
Result<CellValues> decode_cells(CellRange range, ByteSpan data);

// Whether `block` decodes at some block index.
bool is_volume_block(ByteSpan block);

// Whether a request for `range` may need `block`: it decodes at one of the range's block indexes,
// or it is a page of a map.
bool may_need_block(CellRange range, ByteSpan block);

}  // namespace caldera::simulation
