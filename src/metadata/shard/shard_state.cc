#include "metadata/shard/shard_state.h"

namespace caldera {

bool ShardState::is_garbage(const FragmentId& fragment) const {
  return fragment.shard == shard && !references.find_object(fragment) &&
         is_settled(fragment.object);
}

bool ShardState::is_settled(ObjectId object) const {
  const SessionState* const session = sessions.find(object.session);
  return session != nullptr ? object.sequence < session->watermark
                            : object.session.value <= applied_index;
}

const Chunk* ShardState::find_chunk(ObjectId id) const {
  const ObjectOwner* const owner = references.find_owner(id);
  if (owner == nullptr || owner->table == ObjectOwner::kTailSegments) {
    return nullptr;
  }
  const MapState& map = maps.get(owner->map);
  return owner->table == ObjectOwner::kTailChunks ? map.tail_chunks.find(id)
                                                  : map.ranges.get(owner->table).chunks.find(id);
}

}  // namespace caldera
