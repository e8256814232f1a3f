#pragma once

#include <boost/container/small_vector.hpp>

#include "chunk/erasure_code.h"
#include "chunk/hedging.h"
#include "chunk/node_selector.h"
#include "protocol/storage_methods.h"

namespace caldera {

enum class ReadPriority { kForeground, kBackground, kRepair };

// The same byte ranges of every fragment of a chunk or a segment.
struct StripeRequest {
  ShardId shard;
  const Chunk* chunk = nullptr;  // Exactly one of `chunk` and `segment` is set.
  const Segment* segment = nullptr;
  ReadPriority priority = ReadPriority::kForeground;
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
  FragmentBuffers buffers;
  FragmentMask intact = 0;
  FragmentMask lost = 0;  // Absent or damaged.
  FragmentMask unreachable = 0;

  // Returns kDataLost or kUnavailable, for a read that this data cannot satisfy.
  std::unexpected<Error> make_read_error(const StripeRequest& request) const;
};

// Fetches fragments from storage nodes, and verifies the rows of chunks. A request must stay valid
// until its Task ends.
class StripeReader {
 public:
  StripeReader(ClusterClient& cluster, NodeSelector& nodes) : cluster_(cluster), nodes_(nodes) {}

  // Returns the `required` fragments, or else any 8. It avoids suspect nodes and fragments that are
  // known to be missing, and hedges late reads.
  Task<Result<StripeData>> read_sufficient(const StripeRequest& request, FragmentMask required);

  // Waits for the outcome of all 11 fragments.
  Task<StripeData> read_all(const StripeRequest& request);

 private:
  struct HedgePolicy {
    LatencyEstimator latency;
    HedgeBudget budget;
  };

  HedgePolicy& get_policy(const StripeRequest& request);
  FragmentMask find_avoided_fragments(const StripeRequest& request, FragmentMask fragments) const;
  uint32_t choose_next_fragment(const StripeRequest& request, FragmentMask unread,
                                FragmentMask required) const;
  Task<> read_fragment(const StripeRequest& request, uint32_t index, StripeData& data);
  bool verify_payload(const StripeRequest& request, uint32_t index, ByteSpan payload);
  Task<> report_corruption(NodeId node, FragmentId fragment);

  ClusterClient& cluster_;
  NodeSelector& nodes_;
  HedgePolicy foreground_{LatencyEstimator(10ms), HedgeBudget(0.02, 256)};
  HedgePolicy background_{LatencyEstimator(200ms), HedgeBudget(0.02, 64)};
  HedgePolicy repair_ = background_;        // Its reads have their own queue in each node.
  HashSet<FragmentId> reported_fragments_;  // Those whose report is in flight.
  TaskScope reports_;
};

// Adds the `targets` that `data` lacks, from 8 intact fragments of the chunk, with row checksums.
void reconstruct_rows(const StripeRequest& request, StripeData& data, FragmentMask targets);

}  // namespace caldera
