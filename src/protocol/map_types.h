// The parts of a block map that shards store and that gateways and workers load.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/geometry.h"
#include "protocol/identifiers.h"
#include "protocol/map.pb.h"

namespace caldera {

// The node of each fragment index.
using Placement = std::array<NodeId, kFragmentCount>;

bool has_distinct_hosts(const Placement& placement);

// Bit I stands for fragment index I.
using FragmentMask = uint16_t;

enum class EntryKind : uint8_t {
  kZero = 0,     // The blocks read as zeros, and hide the parent map.
  kJournal = 1,  // One block in a segment. In a run, the segment is a proto::PinnedSegment.
  kChunk = 2,    // Consecutive blocks of a chunk.
  kUnknown = 3,  // Stands for the entries of an unreadable page of a chunk. It is never stored.
};

// Maps a range of a volume's blocks to a location, from `version` on.
struct MapEntry {
  uint64_t first_block = 0;
  Version version;
  ObjectId object;             // The segment or chunk.
  uint32_t object_offset = 0;  // The index of `first_block` among the object's blocks.
  uint32_t block_count = 0;
  uint32_t checksum = 0;  // For kJournal: the CRC32C of the block.
  EntryKind kind = EntryKind::kZero;
  std::array<uint8_t, 3> reserved = {};

  uint64_t get_end_block() const { return first_block + block_count; }

  // Returns the part of this entry within [begin_block, end_block), which must overlap it.
  MapEntry get_overlap(uint64_t begin_block, uint64_t end_block) const;

  friend bool operator==(const MapEntry&, const MapEntry&) = default;
};
static_assert(sizeof(MapEntry) == 48);

// How an object's blocks are arranged in its fragments: a value of proto::ObjectLayout.
enum class ObjectLayout : uint8_t { kVersion1 = proto::OBJECT_LAYOUT_1 };

// An append-only journal object. It is referenced while the tail has an entry in it.
struct Segment {
  ObjectId id;
  Placement placement;
  uint32_t block_count = 0;  // The committed length. A shorter fragment counts as missing.
  FragmentMask missing_fragments = 0;
  ObjectLayout layout = ObjectLayout::kVersion1;

  friend bool operator==(const Segment&, const Segment&) = default;
};

// An immutable coded object that holds data blocks of one range of one map, or pages of one run.
struct Chunk {
  // A fragment that was written under another name than the chunk's, by a retry or a repair.
  struct Replacement {
    uint32_t index = 0;
    ObjectId object;

    friend bool operator==(const Replacement&, const Replacement&) = default;
  };

  ObjectId id;
  Placement placement;
  uint32_t block_count = 0;
  std::vector<Replacement> replacements;

  // For data: a version in the interval of the one run that may reference this chunk, or of the
  // chunk's last tail entry. A compaction assigns the newest version that it scanned to its output.
  Version version;
  uint32_t live_block_count = 0;  // An upper bound, from the last scan.
  uint8_t relocation_count = 0;   // The lifetime class that a compaction assigned, or 0.
  FragmentMask missing_fragments = 0;
  ObjectLayout layout = ObjectLayout::kVersion1;
  bool has_lost_rows = false;  // The last repair found a row that it could not reconstruct.

  FragmentId get_fragment_id(ShardId shard, uint32_t index) const;
  void replace_fragment(uint32_t index, NodeId node, ObjectId object);

  friend bool operator==(const Chunk&, const Chunk&) = default;
};

// An immutable sorted list of the entries of one range whose versions are in
// (base_version, last_version]. The runs of a range have disjoint intervals.
struct Run {
  Version base_version;
  Version last_version;
  uint64_t entry_count = 0;
  std::vector<ObjectId> page_chunks;  // Empty if `root` holds all entries.
  std::string root;                   // Interpreted by blockmap/ alone.

  bool contains(Version version) const { return base_version < version && version <= last_version; }

  friend bool operator==(const Run&, const Run&) = default;
};

// The first version of a map with a parent. It has no entries until flattening adds the parent's
// blocks, which therefore are older than every write and part of every snapshot.
inline constexpr Version kInheritedVersion(1);

// A retained version of a map.
struct MapReference {
  ShardId shard;
  MapId map;
  Version version;

  // For a parent: a recovery of its shard has lost the version.
  bool is_severed() const { return map == MapId(); }

  friend auto operator<=>(const MapReference&, const MapReference&) = default;
};

// One entry of a commit. The shard turns it into a MapEntry.
struct CommitEntry {
  uint64_t first_block = 0;
  uint32_t block_count = 0;
  uint32_t object_offset = 0;
  uint32_t checksum = 0;
  uint16_t chunk_index = 0;  // For kChunk: an index into MapCommit.chunks.
  EntryKind kind = EntryKind::kZero;
  uint8_t reserved = 0;
};
static_assert(sizeof(CommitEntry) == 24);

// Conversions to and from messages. Parsing fails with kCorrupt if a size or an index is invalid,
// and with kUnsupported if a layout is unknown.
proto::ObjectId to_proto(ObjectId id);
proto::Segment to_proto(const Segment& segment);
proto::Chunk to_proto(const Chunk& chunk);
proto::Run to_proto(const Run& run);
proto::MapReference to_proto(const MapReference& reference);
ObjectId from_proto(const proto::ObjectId& message);
Result<Segment> from_proto(const proto::Segment& message);
Result<Chunk> from_proto(const proto::Chunk& message);
Run from_proto(const proto::Run& message);
MapReference from_proto(const proto::MapReference& message);

}  // namespace caldera
