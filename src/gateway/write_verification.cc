#include "gateway/write_verification.h"

#include "chunk/stripe_data.h"

namespace caldera {

Task<bool> has_all_fragments(ClusterClient& cluster, const Location& written, Duration timeout) {
  StripeRequest request{
      .shard = written.shard, .chunk = written.chunk.get(), .segment = written.segment.get()};
  // A node stores a fragment's bytes in order, so the last ones show the presence of the others.
  if (written.chunk) {
    request.add_range((get_row_count(written.chunk->block_count) - 1) * kRowSize, kRowSize);
  } else {
    request.add_range((written.entry.object_offset + written.entry.block_count - 1) * kCellSize,
                      kCellSize);
  }
  uint32_t intact_count = 0;
  const auto read_fragment = [&](uint32_t index) -> Task<> {
    const ReadMessage message{
        {request.get_fragment_id(index), request.get_node(index), ReadClass::kForeground},
        {request.ranges.front()}};
    const Result<Buffer> payload = co_await cluster.read_from_node(message, {timeout});
    intact_count += payload && is_payload_intact(request, index, payload->get_bytes()) ? 1 : 0;
  };
  TaskScope reads;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    reads.spawn(read_fragment(index));
  }
  co_await reads.join();
  co_return intact_count == kFragmentCount;
}

bool references_write(const Location& current, const Location& written) {
  return current.ancestor_depth == 0 && current.entry.kind == written.entry.kind &&
         current.entry.object == written.entry.object &&
         current.entry.object_offset ==
             written.entry.object_offset + (current.entry.first_block - written.entry.first_block);
}

}  // namespace caldera
