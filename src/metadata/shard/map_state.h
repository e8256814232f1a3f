// A block map as a shard stores it.
#pragma once

#include <absl/container/btree_map.h>

#include <boost/container/flat_map.hpp>
#include <optional>
#include <vector>

#include "metadata/shard/chunk_table.h"
#include "metadata/shard/copy_on_write_table.h"
#include "metadata/shard/paged_queue.h"
#include "protocol/map_types.h"
#include "protocol/usage.pb.h"
#include "runtime/clock.h"

namespace caldera {

// Blocks that may hide blocks of older runs, which live counts do not yet reflect.
struct OverwriteCounts {
  uint64_t written_block_count = 0;
  uint64_t zeroed_block_count = 0;

  OverwriteCounts& operator+=(const OverwriteCounts& other);
};

struct StoredRun {
  Run run;
  OverwriteCounts overwrites;  // Those of a first run concern its own tail chunks.
};

struct RangeState {
  std::vector<StoredRun> runs;  // Oldest first, and never empty.
  ChunkTable chunks;
  std::vector<proto::PinnedSegment> pinned_segments;  // Each is also in MapState::segments.
  uint64_t edit_count = 0;  // MapState::edit_count as of the last edit of this range.
  // MapState::release_count as of the last compaction that included the oldest run.
  uint64_t compacted_release_count = 0;

  size_t get_item_count() const { return runs.size() + chunks.size() + pinned_segments.size(); }

  // Returns what was destaged since the last compaction that included the oldest run.
  OverwriteCounts get_overwrite_counts() const;

  bool has_lost_data() const {
    return !pinned_segments.empty() || chunks.count_chunks_with_lost_rows() != 0;
  }
};

struct TailSegment {
  Segment segment;
  Version last_version;  // Of the newest tail entry in it.
};

// The progress of copying what a map inherits from its parent.
struct Flattening {
  // The oldest version that is needed, and so the one that inherits the most. It is retained.
  Version version;
  uint64_t next_range_index = 0;
  uint64_t next_block_offset = 0;  // Within that range.
  // For a partial flattening: a version of an ancestor that becomes the parent. It is retained.
  std::optional<MapReference> base;
  ShardId removed_shard;  // If not 0, only the removal of that shard needs the flattening.
};

struct MapState {
  MapId id;
  uint64_t block_count = 0;  // Entries lie below this block.
  uint64_t range_block_count = 0;
  std::optional<MapReference> parent;
  VolumeId pin_owner;        // After a clone or a move: the name of its pin on `parent`, or 0.
  MapId severed_parent_map;  // The former `parent->map` of a severed parent, if known. Otherwise 0.
  MapId first_sibling;       // After a move from format version 5 on: the first map of its import.
  // An upper bound for the number of ancestors, once the flattenings in progress have ended. It
  // omits those from proto::shard_log::ResizeRanges.
  uint32_t chain_depth = 0;
  std::optional<Flattening> flattening;

  bool is_writable = true;  // Whether a volume shows the newest version.
  Epoch epoch;
  SessionId holder;  // The session that may commit under `epoch`, or 0.
  Version version;
  Version destaged_version;
  uint64_t edit_count = 0;
  Instant last_commit_time;      // Its ShardState::apply_time. A checkpoint omits it.
  uint64_t commit_position = 0;  // Of the last commit. A checkpoint omits it.

  // The number of snapshots and child maps that retain each version.
  absl::btree_map<Version, uint32_t> retained_versions;
  // Incremented when a version stops being retained, or the map stops being writable.
  uint64_t release_count = 0;
  // By their version. Only list_version_usage() knows which are current.
  boost::container::flat_map<Version, proto::Measurement> measurements;

  PagedQueue<MapEntry> tail;  // By ascending version, with a gap for each recovery.
  std::vector<TailSegment> segments;
  ChunkTable tail_chunks;
  CopyOnWriteTable<uint64_t, RangeState> ranges;  // By range index.

  // Whether a version was released since the last compaction of the oldest run of `range`.
  bool has_released_versions(const RangeState& range) const {
    return range.compacted_release_count != release_count;
  }

  // Whether every block, run and job stays in its range if `range_block_count` grows.
  bool can_widen_range() const { return block_count <= range_block_count && !flattening; }

  // Whether no volume, snapshot or clone shows the map, so that it only awaits its removal.
  bool is_unused() const { return !is_writable && retained_versions.empty(); }

  // Whether every version shows exactly the parent.
  bool has_no_entries() const { return tail.empty() && ranges.empty(); }

  // Counts the tail entries up to `last_version`.
  size_t count_tail_entries(Version last_version) const;

  // Counts the blocks of all segments and chunks.
  uint64_t get_stored_block_count() const;
};

proto::MapHeader make_map_header(const MapState& map);

// Holds up to `max_entry_count` tail entries after `start_after`, and the objects that they name.
// With a `start_after` of 0, it also holds the pinned segments.
proto::MapRoot make_map_root(const MapState& map, Version start_after, size_t max_entry_count);

// Holds up to `max_item_count` items from `first_item_index` on. See proto::LoadRangeRequest.
proto::Range make_range_message(const RangeState& range, uint64_t range_index,
                                size_t first_item_index, size_t max_item_count);

}  // namespace caldera
