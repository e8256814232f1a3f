#pragma once

#include "chunk/hedging.h"
#include "chunk/late_nodes.h"
#include "chunk/node_selector.h"
#include "chunk/stripe_data.h"

namespace caldera {

inline constexpr Duration kForegroundReadTimeout = 5s;

// Fetches fragments from storage nodes, and verifies the rows of chunks. A request must stay valid
// until its Task ends.
class StripeReader {
 public:
  StripeReader(ClusterClient& cluster, NodeSelector& nodes) : cluster_(cluster), nodes_(nodes) {}

  // Returns the `required` fragments, or else any 8. It avoids late or suspect nodes and fragments
  // that are known to be missing, and hedges late reads. If too few fragments are intact, it
  // returns what is left of the damaged ones too.
  Task<StripeData> read_sufficient(const StripeRequest& request, FragmentMask required);

  // Waits for the outcome of all 11 fragments, with what is left of the damaged ones.
  Task<StripeData> read_all(const StripeRequest& request);

  // Makes the fragments on `nodes` unreachable at once, instead of after a timeout.
  void exclude_nodes(HashSet<NodeId> nodes) { excluded_nodes_ = std::move(nodes); }

  // Counts the fragments that were unreachable although their node is up.
  uint64_t get_transient_failure_count() const { return transient_failure_count_; }

  // The hedging policy, which RowReader shares. try_hedge() charges the budget unless all
  // `late_fragments` are avoided. record_overtaken_read() makes the node of fragment `index` late
  // if that read has been pending for much longer than its hedge took.
  FragmentMask find_avoided_fragments(const StripeRequest& request, FragmentMask fragments);
  Duration get_hedge_delay(const StripeRequest& request);
  bool try_hedge(const StripeRequest& request, FragmentMask late_fragments);
  void record_request(const StripeRequest& request);
  void record_latency(const StripeRequest& request, Duration latency);
  void record_error(NodeId node, const Error& error);
  void record_overtaken_read(const StripeRequest& request, uint32_t index,
                             Duration pending_duration, Duration hedge_latency);

 private:
  struct HedgePolicy {
    LatencyEstimator latency;
    HedgeBudget budget;
    LateNodes late_nodes{latency};
  };

  HedgePolicy& get_policy(ReadPriority priority);
  uint32_t choose_next_fragment(const StripeRequest& request, FragmentMask unread,
                                FragmentMask required);
  Task<bool> is_read_late(NodeId node, ReadMessage message, ReadPriority priority,
                          Duration transfer_allowance);
  Task<> salvage_fragments(const StripeRequest& request, FragmentMask required, StripeData& data);
  Task<> read_fragment(const StripeRequest& request, uint32_t index, bool is_salvage,
                       StripeData& data);
  void start_corruption_report(const StripeRequest& request, uint32_t index);
  Task<> report_corruption(NodeId node, FragmentId fragment);

  ClusterClient& cluster_;
  NodeSelector& nodes_;
  HedgePolicy foreground_{LatencyEstimator(10ms), HedgeBudget(0.02, 256)};
  HedgePolicy background_{LatencyEstimator(200ms), HedgeBudget(0.02, 64)};
  // Its reads have their own queue in each node.
  HedgePolicy repair_{LatencyEstimator(200ms), HedgeBudget(0.02, 64)};
  HashSet<NodeId> excluded_nodes_;
  uint64_t transient_failure_count_ = 0;
  HashSet<FragmentId> reported_fragments_;  // Those whose report is in flight.
  TaskScope reports_;
};

}  // namespace caldera
