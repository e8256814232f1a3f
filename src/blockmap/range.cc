#include "blockmap/range.h"

namespace caldera {

Result<const Chunk*> Range::get_chunk(ObjectId id) const {
  const auto position = chunks.find(id);
  if (position == chunks.end()) {
    return make_error(ErrorCode::kCorrupt, "a run names chunk {}.{}, which is not in its range",
                      shard, id);
  }
  return &position->second;
}

Result<Range> parse_range(ShardId shard, const proto::Range& message) {
  Range range{.shard = shard};
  for (const proto::Run& run : message.runs()) {
    range.runs.push_back(from_proto(run));
  }
  range.chunks.reserve(message.chunks_size());
  for (const proto::Chunk& chunk : message.chunks()) {
    ASSIGN_OR_RETURN(range.chunks[from_proto(chunk.id())], from_proto(chunk));
  }
  return range;
}

}  // namespace caldera
