#pragma once

#include <cstddef>
#include <cstdint>

#include "blockmap/run_writer.h"

namespace caldera {

struct CompactionOptions {
  // The largest chunk that relocation and flattening write. A compaction raises it to twice the
  // job's `small_chunk_block_count`.
  uint32_t output_chunk_block_count = kMaxChunkBlockCount;
  // The data chunks that a flattening publishes in one edit, from format version 3 on.
  uint32_t flatten_step_chunk_count = 32;
  uint32_t pages_per_chunk = RunWriter::kDefaultPagesPerChunk;
  // The entries that are buffered for each input run, and merged between two polls for I/O.
  size_t window_entry_count = 2048;
  // A job passes over the merged entries up to three times. Up to this many are merged only once.
  size_t max_cached_entry_count = 1 << 21;
  // The dead chunks and live counts in one edit, which must fit in a log entry.
  int max_edit_chunk_count = 16384;
};

}  // namespace caldera
