#pragma once

#include <array>
#include <span>
#include <vector>

#include "chunk/object_io.h"
#include "runtime/semaphore.h"
#include "worker/live_counts.h"

namespace caldera {

struct RelocatorOptions {
  bool is_writable = false;  // Of the map.
  uint32_t max_chunk_block_count = 0;
  // A lifetime class with fewer blocks gets no chunk of its own.
  uint32_t min_chunk_block_count = 0;
  // Also copies the blocks of pinned segments, and skips those that need an unreachable node.
  bool is_salvage = false;
};

// Copies the live blocks of victim chunks to new chunks, in address order. Blocks with different
// expected lifetimes go to different chunks. A lost block is skipped, and keeps its location.
//
// The caller passes all windows that `counts` has counted to copy_blocks(), calls finish_copying(),
// and then passes the same windows to redirect_entries(). The arguments must outlive this object.
class Relocator {
 public:
  Relocator(ObjectIo& io, Session& session, const Range& range, const LiveCounts& counts,
            std::span<const Chunk* const> victims, RelocatorOptions options);

  // The live blocks of `chunk` that have not been copied. Requires finish_copying().
  uint32_t get_remaining_block_count(const Chunk& chunk) const;

  // Both fail as BlockReader and ChunkWriter do.
  Task<Status> copy_blocks(std::span<const MapEntry> entries);
  Task<Status> finish_copying();

  // Returns `entries` with the new locations. An entry is split where its blocks change chunks.
  std::vector<MapEntry> redirect_entries(std::span<const MapEntry> entries);

  // The new chunks, which stay reserved while this object exists.
  std::vector<Chunk> get_written_chunks() const;

  bool has_skipped_blocks() const { return !skipped_offsets_.empty(); }

 private:
  // The value is also the `relocation_count` of the class's chunks.
  enum Lifetime : uint8_t {
    kSnapshotOnly,  // These blocks become garbage together, with their snapshot.
    kHot,           // From victims that lost their other blocks much faster than the rest.
    kCold,
    kLifetimeCount,
  };

  // The chunks of one lifetime class. All but the last have `chunk_block_count` blocks.
  struct Output {
    uint64_t total_block_count = 0;
    uint32_t chunk_block_count = 0;
    uint64_t redirected_block_count = 0;
    std::vector<Buffer> unwritten_blocks;
    std::vector<MapEntry> unwritten_entries;  // The previous location of each of them.
    size_t detached_block_count = 0;          // The other unwritten blocks are slices of responses.
    std::vector<WrittenChunk> chunks;
  };

  // Consecutive live blocks of a victim, or a block of a pinned segment.
  struct Extent {
    MapEntry entry;
    Output* output = nullptr;
    size_t first_block_index = 0;  // In `pending_blocks_`.
  };

  Lifetime classify_blocks(const Chunk& chunk, bool is_snapshot_only) const;
  static void detach_blocks(Output& output);
  void join_small_output(Lifetime first, Lifetime second, uint64_t min_block_count);
  std::optional<Extent> find_extent(std::span<const MapEntry> entries, size_t index);
  Task<Status> copy_pending_extents();
  Task<Status> read_extents(std::span<const Extent* const> extents);
  Task<Result<std::vector<Buffer>>> read_blocks(std::span<const Extent* const> extents);
  Task<Status> write_chunk(Output& output);
  bool is_skipped(const MapEntry& entry, uint64_t block) const;

  ObjectIo& io_;
  Session& session_;
  const Range& range_;
  RelocatorOptions options_;
  HashMap<ObjectId, const Chunk*> victims_;
  double mean_gain_ = 0;  // The victims' dead blocks for each live block.
  HashMap<ObjectId, HashSet<uint32_t>> skipped_offsets_;
  std::array<Output, kLifetimeCount> outputs_;
  std::array<Output*, kLifetimeCount> lifetime_outputs_ = {};  // Small classes share an output.
  std::vector<Extent> pending_extents_;
  std::vector<Buffer> pending_blocks_;
  Semaphore read_window_;  // In blocks.
};

}  // namespace caldera
