#include "metadata/shard/reference_index.h"

namespace caldera {

void ReferenceIndex::add_segment(const Segment& segment, MapId map) {
  add_object(segment.id, segment.placement, segment.missing_fragments,
             {map, ObjectOwner::kTailSegments});
  ++segment_count_;
}

void ReferenceIndex::remove_segment(const Segment& segment) {
  remove_object(segment.id, segment.placement, segment.missing_fragments);
  --segment_count_;
}

void ReferenceIndex::add_chunk(const Chunk& chunk, ObjectOwner owner) {
  add_object(chunk.id, chunk.placement, chunk.missing_fragments, owner);
  for (const Chunk::Replacement& replacement : chunk.replacements) {
    replacement_chunks_[{replacement.object, shard_, replacement.index}] = chunk.id;
    replaced_fragments_[chunk.id] |= 1U << replacement.index;
  }
}

void ReferenceIndex::remove_chunk(const Chunk& chunk) {
  remove_object(chunk.id, chunk.placement, chunk.missing_fragments);
  for (const Chunk::Replacement& replacement : chunk.replacements) {
    replacement_chunks_.erase({replacement.object, shard_, replacement.index});
  }
  replaced_fragments_.erase(chunk.id);
}

std::optional<ObjectId> ReferenceIndex::find_object(const FragmentId& fragment) const {
  if (const auto chunk = replacement_chunks_.find(fragment); chunk != replacement_chunks_.end()) {
    return chunk->second;
  }
  if (fragment.shard != shard_ || fragment.index >= kFragmentCount ||
      owners_.find(fragment.object) == nullptr) {
    return std::nullopt;
  }
  const auto replaced = replaced_fragments_.find(fragment.object);
  if (replaced != replaced_fragments_.end() && (replaced->second >> fragment.index & 1U) != 0) {
    return std::nullopt;
  }
  return fragment.object;
}

void ReferenceIndex::add_object(ObjectId id, const Placement& placement, FragmentMask missing,
                                ObjectOwner owner) {
  owners_.insert(id, owner);
  incomplete_object_count_ += missing != 0 ? 1 : 0;
  for (const NodeId node : placement) {
    ++fragment_counts_[node];
  }
}

void ReferenceIndex::remove_object(ObjectId id, const Placement& placement, FragmentMask missing) {
  owners_.erase(id);
  incomplete_object_count_ -= missing != 0 ? 1 : 0;
  for (const NodeId node : placement) {
    if (--fragment_counts_[node] == 0) {
      fragment_counts_.erase(node);
    }
  }
}

}  // namespace caldera
