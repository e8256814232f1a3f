// Reads of the same ranges of an object's fragments, and what can be decoded from their results.
#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "chunk/erasure_code.h"
#include "protocol/storage_methods.h"
#include "runtime/clock.h"

namespace caldera {

enum class ReadPriority { kForeground, kBackground, kRepair };

// Which blocks a read returns as empty Buffers, instead of failing. kLost: see is_lasting_error().
enum class SkippedBlocks { kNone, kLost, kLostOrUnavailable };

// The same byte ranges of every fragment of a chunk or a segment.
struct StripeRequest {
  ShardId shard;
  const Chunk* chunk = nullptr;  // Exactly one of `chunk` and `segment` is set.
  const Segment* segment = nullptr;
  ReadPriority priority = ReadPriority::kForeground;
  SkippedBlocks skipped_blocks = SkippedBlocks::kNone;
  boost::container::small_vector<ByteRange, 1> ranges;  // For a chunk: whole rows.
  uint32_t length = 0;                                  // The total of `ranges`.

  // The bytes that the caller reads at the same time, which may be sent before these.
  uint64_t concurrent_bytes = 0;

  // Appends a range, which must follow the others.
  void add_range(uint32_t offset, uint32_t range_length);

  NodeId get_node(uint32_t index) const;
  FragmentId get_fragment_id(uint32_t index) const;
  FragmentMask get_missing_fragments() const;
};

// The outcome of a StripeRequest, for each fragment that answered or failed.
struct StripeData {
  FragmentBuffers buffers;  // Those of `damaged` fragments are unverified, or empty.
  FragmentMask intact = 0;
  FragmentMask damaged = 0;  // Absent, or not intact in all ranges.
  FragmentMask unreachable = 0;
  FragmentMask down = 0;   // The unreachable ones whose nodes are down in the cluster view.
  Duration max_latency{};  // Of the fragments that answered.

  FragmentMask get_received_fragments() const;

  // Returns the error for a row or a block that has only the cells `usable`: kUnavailable if the
  // unreachable fragments could complete the cells `required`, and otherwise kDataLost. The detail
  // of kDataLost identifies the object and its placement, whichever fragments have answered.
  std::unexpected<Error> make_read_error(const StripeRequest& request, FragmentMask usable,
                                         FragmentMask required) const;

  // Whether background work should go on without the block that failed with `error`: it is lost, or
  // damage has made it depend on nodes that are down, and that repair would otherwise replace.
  bool is_lasting_error(const Error& error) const;
};

// Whether the fragments `required` are among `available`, or can be reconstructed from them.
constexpr bool is_sufficient(FragmentMask available, FragmentMask required) {
  return (required & ~available) == 0 || count_fragments(available) >= kDataFragmentCount;
}

// Adds the error of one of several concurrent reads to `status`. The same loss takes precedence in
// any order of the calls.
void merge_read_error(Status& status, Error error);

// Whether `payload` has the requested length and, for a chunk, only intact rows.
bool is_payload_intact(const StripeRequest& request, uint32_t index, ByteSpan payload);

// Returns, for each requested row of a chunk, the fragments in which it is intact.
std::vector<FragmentMask> find_intact_cells(const StripeRequest& request, const StripeData& data);

// Adds the `targets` that `data` lacks, from 8 intact fragments of the chunk, with row checksums.
void reconstruct_rows(const StripeRequest& request, StripeData& data, FragmentMask targets);

// As reconstruct_rows(), for any `data`: each row is reconstructed from its own intact cells, if it
// has 8. Returns, for each row, the fragments in which it is now intact.
std::vector<FragmentMask> salvage_rows(const StripeRequest& request, StripeData& data,
                                       FragmentMask targets);

}  // namespace caldera
