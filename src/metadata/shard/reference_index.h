#pragma once

#include "base/hash_map.h"
#include "metadata/shard/owner_index.h"
#include "protocol/map_types.h"

namespace caldera {

// Finds the referenced object that a fragment belongs to. It is derived from the maps.
class ReferenceIndex {
 public:
  explicit ReferenceIndex(ShardId shard) : shard_(shard) {}

  void add_segment(const Segment& segment, MapId map);
  void remove_segment(const Segment& segment);
  void add_chunk(const Chunk& chunk, ObjectOwner owner);
  void remove_chunk(const Chunk& chunk);

  const ObjectOwner* find_owner(ObjectId object) const { return owners_.find(object); }

  // Returns the segment or chunk that references `fragment`.
  std::optional<ObjectId> find_object(const FragmentId& fragment) const;

  // Has only the nodes with at least one referenced fragment.
  const HashMap<NodeId, uint64_t>& get_fragment_counts() const { return fragment_counts_; }
  uint64_t get_segment_count() const { return segment_count_; }
  uint64_t get_chunk_count() const { return owners_.size() - segment_count_; }
  // Counts the segments and chunks that have missing fragments.
  uint64_t get_incomplete_object_count() const { return incomplete_object_count_; }

 private:
  void add_object(ObjectId id, const Placement& placement, FragmentMask missing, ObjectOwner owner);
  void remove_object(ObjectId id, const Placement& placement, FragmentMask missing);

  ShardId shard_;
  OwnerIndex owners_;
  HashMap<FragmentId, ObjectId> replacement_chunks_;
  // The fragment indexes that a chunk no longer references under its own name.
  HashMap<ObjectId, FragmentMask> replaced_fragments_;
  HashMap<NodeId, uint64_t> fragment_counts_;
  uint64_t segment_count_ = 0;
  uint64_t incomplete_object_count_ = 0;
};

}  // namespace caldera
