#include "gateway/write_verification.h"

#include <algorithm>

#include "chunk/stripe_data.h"

namespace caldera {
namespace {

Task<bool> is_fragment_readable(ClusterClient& cluster, const StripeRequest& request,
                                uint32_t index, Duration timeout) {
  const ReadMessage message{
      {request.get_fragment_id(index), request.get_node(index), ReadClass::kForeground},
      {request.ranges.front()}};
  const Result<Buffer> payload = co_await cluster.read_from_node(message, {timeout});
  co_return payload.has_value() && is_payload_intact(request, index, payload->get_bytes());
}

}  // namespace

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
  std::vector<Task<bool>> reads;
  reads.reserve(kFragmentCount);
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    reads.push_back(is_fragment_readable(cluster, request, index, timeout));
  }
  const std::vector<bool> results = co_await wait_for_all(std::move(reads));
  co_return std::ranges::count(results, false) == 0;
}

bool references_write(const Location& current, const Location& written) {
  // After a narrowing, the entry is in the parent map.
  return current.entry.kind == written.entry.kind && current.entry.object == written.entry.object &&
         current.entry.object_offset ==
             written.entry.object_offset + (current.entry.first_block - written.entry.first_block);
}

}  // namespace caldera
