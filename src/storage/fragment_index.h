#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/hash_map.h"
#include "protocol/storage_methods.h"
#include "protocol/witnessed_commits.h"
#include "storage/fragment_table.h"
#include "wal/zone_table.h"

namespace caldera::storage {

struct ChunkFragment {
  wal::ExtentList extents;
  uint32_t length = 0;
  uint32_t seed = 0;  // Of its row checksums.
};

// The data of one append, which lies in the log. It starts where the previous extent ends.
struct SegmentExtent {
  wal::LogPosition position = 0;
  uint32_t end_offset = 0;  // Within the fragment.
  uint32_t checksum = 0;
};
static_assert(sizeof(SegmentExtent) == 16);

// Never empty.
using SegmentFragment = std::vector<SegmentExtent>;

// An append and the position of its data.
struct LocatedExtent {
  AppendExtent extent;
  wal::LogPosition position = 0;
};

LocatedExtent locate_extent(const FragmentId& id, const SegmentFragment& segment, size_t index);

// Returns the index of the extent that holds the byte at `offset`, or segment.size().
size_t find_extent_index(const SegmentFragment& segment, uint32_t offset);

// The locations of a node's fragments. Every change is idempotent, so a log can be replayed over a
// checkpoint that already reflects a part of it. Pointers are valid until the next change.
class FragmentIndex {
 public:
  using ChunkTable = FragmentTable<ChunkFragment, 128>;
  using SegmentTable = FragmentTable<SegmentFragment, 1>;

  explicit FragmentIndex(uint32_t zone_size) : zone_size_(zone_size) {}

  const ChunkTable& get_chunks() const { return chunks_; }
  const SegmentTable& get_segments() const { return segments_; }
  const ChunkFragment* find_chunk(const FragmentId& id) const { return chunks_.find_fragment(id); }
  const SegmentFragment* find_segment(const FragmentId& id) const {
    return segments_.find_fragment(id);
  }

  // Whether the chunk still owns `extents`. After its deletion they may hold other data.
  bool is_chunk_at(const FragmentId& id, const wal::ExtentList& extents) const {
    const ChunkFragment* const chunk = find_chunk(id);
    return chunk != nullptr && chunk->extents == extents;
  }

  // Returns 0 for an absent fragment.
  uint32_t get_length(const FragmentId& id) const;

  // Returns up to `limit` fragments, in ascending order.
  std::vector<FragmentLength> list_fragments(std::optional<FragmentId> start_after,
                                             size_t limit) const;

  // Replaces any fragment of that name.
  void insert_chunk(const FragmentId& id, ChunkFragment chunk);

  // Extends the segment if the extent starts at its end, and moves the extent if the segment
  // already has it. Otherwise does nothing.
  void apply_extent(const LocatedExtent& located);

  // Returns the disk extents that the fragment owned, which the caller must free.
  wal::ExtentList erase_fragment(const FragmentId& id);

  size_t get_fragment_count() const { return chunks_.size() + segments_.size(); }

  // The newest position of each metadata group that the node has accepted.
  const std::map<ShardId, uint64_t>& get_history_positions() const { return history_positions_; }
  uint64_t get_history_position(ShardId group) const;
  void raise_history_position(ShardId group, uint64_t position);
  void clear_history_positions() {
    history_positions_.clear();
    witnessed_commits_.clear();
  }

  // A group keeps only its fence once its position includes the commits.
  const std::map<ShardId, WitnessedCommits>& get_witnessed_commits() const {
    return witnessed_commits_;
  }
  WitnessedCommits get_witnessed_commits(ShardId group) const;
  // Also raises the position to their base, which covers the commits that they replace.
  void merge_witnessed_commits(ShardId group, const WitnessedCommits& commits);

  // Gives each shard without a position, as after release 0.1.0, that of its newest session here.
  void infer_history_positions();

  // The bytes that fragments occupy.
  uint64_t get_used_bytes() const { return used_bytes_; }

  // The disk extents of chunks plus the extents of segments.
  uint64_t get_extent_count() const { return extent_count_; }

  // The bytes that copying the segment data out of the zone would append to the log.
  uint64_t get_live_bytes(uint64_t zone_index) const;

 private:
  // Adds the extent to the totals if `sign` is 1, and subtracts it if `sign` is -1.
  void account_extent(const LocatedExtent& located, int sign);

  uint32_t zone_size_;
  ChunkTable chunks_;
  SegmentTable segments_;
  HashMap<uint64_t, uint64_t> live_bytes_by_zone_;
  std::map<ShardId, uint64_t> history_positions_;
  std::map<ShardId, WitnessedCommits> witnessed_commits_;
  uint64_t used_bytes_ = 0;
  uint64_t extent_count_ = 0;
};

}  // namespace caldera::storage
