#pragma once

#include <array>
#include <span>
#include <vector>

#include "chunk/object_io.h"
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
    kFirstSurvival,
    kRepeatedSurvival,
    kLifetimeCount,
  };

  // The chunks of one lifetime class. All but the last have `chunk_block_count` blocks.
  struct Output {
    uint64_t total_block_count = 0;
    uint32_t chunk_block_count = 0;
    uint64_t copied_block_count = 0;
    uint64_t redirected_block_count = 0;
    Buffer unwritten_chunk;
    std::vector<MapEntry> unwritten_entries;  // The previous location of each of its blocks.
    std::vector<WrittenChunk> chunks;
  };

  // Consecutive live blocks of a victim, or a block of a pinned segment.
  struct Extent {
    MapEntry entry;
    Output* output = nullptr;
    std::vector<Buffer> blocks;
  };

  static Lifetime classify_blocks(const Chunk& chunk, bool is_snapshot_only);
  std::optional<Extent> find_extent(std::span<const MapEntry> entries, size_t index);
  Task<Status> copy_pending_extents();
  Task<Status> read_extents(std::vector<Extent*> extents);
  Task<Result<std::vector<Buffer>>> read_blocks(std::span<Extent* const> extents);
  Task<Status> append_extent(const Extent& extent);
  Task<Status> write_chunk(Output& output, size_t size);
  bool is_skipped(const MapEntry& entry, uint64_t block) const;

  ObjectIo& io_;
  Session& session_;
  const Range& range_;
  RelocatorOptions options_;
  HashMap<ObjectId, const Chunk*> victims_;
  HashMap<ObjectId, HashSet<uint32_t>> skipped_offsets_;
  std::array<Output, kLifetimeCount> outputs_;
  std::array<Output*, kLifetimeCount> lifetime_outputs_ = {};  // Small classes share an output.
  std::vector<Extent> pending_extents_;
  uint64_t pending_block_count_ = 0;
};

}  // namespace caldera
