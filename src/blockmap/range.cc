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

Result<const Segment*> Range::get_segment(ObjectId id) const {
  for (const PinnedSegment& pin : pinned_segments) {
    if (pin.segment.id == id) {
      return &pin.segment;
    }
  }
  return make_error(ErrorCode::kCorrupt, "a run names segment {}.{}, which its range does not pin",
                    shard, id);
}

size_t Range::estimate_memory_bytes() const {
  size_t size_bytes = sizeof(Range) + chunks.size() * sizeof(*chunks.begin()) +
                      pinned_segments.size() * sizeof(PinnedSegment);
  for (const Run& run : runs) {
    size_bytes += sizeof(run) + run.root.size() + run.page_chunks.size() * sizeof(ObjectId);
  }
  for (const auto& [id, chunk] : chunks) {
    size_bytes += chunk.replacements.size() * sizeof(Chunk::Replacement);
  }
  return size_bytes;
}

Result<Range> parse_range(ShardId shard, const proto::Range& message) {
  Range range{.shard = shard, .edit_count = message.edit_count()};
  for (const proto::Run& run : message.runs()) {
    range.runs.push_back(from_proto(run));
  }
  range.chunks.reserve(message.chunks_size());
  for (const proto::Chunk& chunk : message.chunks()) {
    ASSIGN_OR_RETURN(range.chunks[from_proto(chunk.id())], from_proto(chunk));
  }
  for (const proto::PinnedSegment& pin : message.pinned_segments()) {
    ASSIGN_OR_RETURN(const Segment segment, from_proto(pin.segment()));
    range.pinned_segments.push_back({segment, Version(pin.version())});
  }
  return range;
}

}  // namespace caldera
