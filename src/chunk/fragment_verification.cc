#include "chunk/fragment_verification.h"

#include "chunk/fragment_mask.h"
#include "chunk/stripe_data.h"

namespace caldera {
namespace {

constexpr size_t kMaxConcurrentReadCount = 16 * kFragmentCount;

// As long as that of a put, so that a slow disk that has stored a fragment can also confirm it.
constexpr Duration kVerificationTimeout = 30s;

// A reset connection or an overloaded node must not discard a job's work.
constexpr size_t kMaxAttemptCount = 3;
constexpr Duration kRetryDelay = 100ms;

Task<> verify_fragment(ClusterClient& cluster, ShardId shard, const Chunk& chunk, uint32_t index,
                       Status& status) {
  StripeRequest request{.shard = shard, .chunk = &chunk};
  request.add_range((get_row_count(chunk.block_count) - 1) * kRowSize, kRowSize);
  const ReadMessage message{
      {request.get_fragment_id(index), request.get_node(index), ReadClass::kForeground},
      {request.ranges.front()}};
  const Instant deadline = get_time() + kVerificationTimeout;
  for (size_t attempt_count = 1;; ++attempt_count) {
    const Result<Buffer> row =
        co_await cluster.read_from_node(message, {deadline - get_time(), rpc::Lane::kBulk});
    if (row && is_payload_intact(request, index, row->get_bytes())) {
      co_return;
    }
    if (attempt_count == kMaxAttemptCount || get_time() + kRetryDelay >= deadline) {
      status = make_error(ErrorCode::kUnavailable,
                          "fragment {} of the new chunk {} is no longer readable: node={}: {}",
                          index, chunk.id, request.get_node(index),
                          row ? "checksum mismatch" : row.error().message);
      co_return;
    }
    co_await sleep_for(kRetryDelay);
  }
}

}  // namespace

Task<Status> verify_fragments(ClusterClient& cluster, ShardId shard,
                              std::vector<NewFragments> chunks) {
  Status status;
  TaskScope reads;
  for (const auto& [chunk, fragments] : chunks) {
    for (const uint32_t index : list_fragments(fragments)) {
      reads.spawn(verify_fragment(cluster, shard, chunk, index, status));
    }
    while (status && reads.size() >= kMaxConcurrentReadCount) {
      co_await reads.wait_for_next();
    }
    CO_RETURN_IF_ERROR(status);
  }
  while (status && !reads.empty()) {
    co_await reads.wait_for_next();
  }
  co_return status;
}

}  // namespace caldera
