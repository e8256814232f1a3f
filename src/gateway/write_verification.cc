#include "gateway/write_verification.h"

#include <algorithm>

#include "chunk/stripe_data.h"

namespace caldera {
namespace {

// A rewrite avoids a hung node. The longer timeout of its copies lets slow disks pass.
constexpr Duration kVerificationTimeout = 1s;
constexpr Duration kCopyVerificationTimeout = 30s;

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

SharedVerification::SharedVerification(Location written, Duration store_duration, bool is_copy)
    : written_(std::move(written)),
      timeout_(is_copy ? kCopyVerificationTimeout : kVerificationTimeout + 2 * store_duration) {}

Task<bool> SharedVerification::verify_fragments(ClusterClient& cluster) {
  if (!result_) {
    result_.emplace();
    const bool is_intact = co_await has_all_fragments(cluster, written_, timeout_);
    result_->set_value(is_intact);
  }
  co_return co_await result_->wait();
}

bool references_write(const Location& current, const Location& written) {
  // After a narrowing, the entry is in the parent map.
  return current.entry.kind == written.entry.kind && current.entry.object == written.entry.object &&
         current.entry.object_offset ==
             written.entry.object_offset + (current.entry.first_block - written.entry.first_block);
}

}  // namespace caldera
