// How blocks are laid out in the fragments of segments and chunks.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/units.h"
#include "protocol/identifiers.h"

namespace caldera {

inline constexpr uint32_t kBlockSize = 4096;
inline constexpr uint32_t kDataFragmentCount = 8;
inline constexpr uint32_t kParityFragmentCount = 3;
inline constexpr uint32_t kFragmentCount = kDataFragmentCount + kParityFragmentCount;

// Segment: block N is one stripe, with cell I at byte N * kCellSize of fragment I.
inline constexpr uint32_t kCellSize = kBlockSize / kDataFragmentCount;

// Chunk: each fragment is an array of rows, and block N is row N % row_count of fragment
// N / row_count. A row is 4096 bytes followed by their checksum. Blocks past the end are zeros.
inline constexpr uint32_t kRowSize = kBlockSize + sizeof(uint32_t);
inline constexpr uint32_t kMaxChunkBlockCount = 32 * kMiB / kBlockSize;

constexpr uint32_t get_row_count(uint32_t chunk_block_count) {
  return divide_round_up(chunk_block_count, kDataFragmentCount);
}

// Binds row checksums to their chunk and fragment index. A repair does not change it.
uint32_t compute_fragment_seed(ShardId shard, ObjectId chunk, uint32_t fragment_index);

// Stores the checksum at the end of `row`, which has kRowSize bytes.
void write_row_checksum(MutableByteSpan row, uint32_t fragment_seed, uint32_t row_index);
bool is_row_intact(ByteSpan row, uint32_t fragment_seed, uint32_t row_index);

}  // namespace caldera
