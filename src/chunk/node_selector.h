#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "chunk/failure_detector.h"
#include "chunk/node_table.h"
#include "chunk/space_prober.h"
#include "protocol/cluster_client.h"
#include "protocol/map_types.h"

namespace caldera {

// Chooses nodes for new fragments, from the cluster view and from what this thread has observed.
// It writes to a few copysets at a time, so its connections do not grow with the cluster.
class NodeSelector {
 public:
  explicit NodeSelector(ClusterClient& cluster) : cluster_(cluster), failures_(cluster) {}

  // Returns 11 active nodes on distinct hosts, spread over racks, weighted by free space, and in a
  // random order. It never uses `excluded` nodes, and uses suspect nodes only if it must. Fails
  // with kUnavailable if too few hosts are left, or with kNoSpace if too few of them have space.
  Result<Placement> choose_placement(proto::SpaceClass space_class,
                                     std::span<const NodeId> excluded = {});

  // As choose_placement(), but uses an unresponsive node only after it has answered a new probe.
  // The other fragments of the stripe would otherwise be garbage. It also waits for the probes of
  // full nodes before it fails with kNoSpace.
  Task<Result<Placement>> choose_responsive_placement(proto::SpaceClass space_class);

  // While this is set and the racks can hold the live data, a choice fails with kNoSpace
  // instead of taking a fourth node of a rack in place of a full one. The caller then waits for
  // cleaning, so compaction must not set it.
  void set_waits_for_rack_space(bool waits) { waits_for_rack_space_ = waits; }
  bool waits_for_rack_space() const { return waits_for_rack_space_; }

  // Whether get_space() omits space that only stripes with over 3 fragments in a rack can use.
  bool is_limited_by_racks() const;

  bool has_unresponsive_node(const Placement& placement) const;

  // Returns another node for fragment `index` that keeps the rules of choose_placement().
  Result<NodeId> choose_replacement(const Placement& placement, uint32_t index,
                                    proto::SpaceClass space_class,
                                    std::span<const NodeId> excluded = {});

  struct FragmentMove {
    uint32_t index;
    NodeId destination;
  };

  // A moved disk excludes the nodes of two hosts. If fragment `index` has no replacement for that
  // reason, this returns the first of the moves of other fragments that lead to one.
  std::optional<FragmentMove> find_enabling_move(const Placement& placement, uint32_t index,
                                                 proto::SpaceClass space_class);

  // Whether the nodes are active and on distinct hosts, and no rack has both more than 3 of them
  // and more than an even share.
  bool is_well_spread(const Placement& placement) const;

  // Whether over 3 of the nodes are provisional, so that the stripe may vanish with their disks.
  bool depends_on_provisional_nodes(const Placement& placement) const;

  // Whether `node` is down in the view, or recently failed or delayed a request.
  bool is_suspect(NodeId node) const { return failures_.is_suspect(node); }

  // Whether `node` is active and not suspect.
  bool accepts_writes(NodeId node) const;

  // Whether a node of `placement` is known to have no space for client data.
  bool has_full_node(const Placement& placement) const;

  // The bytes of client data that this thread may have in flight to one node, as of get_space().
  uint64_t get_window_bytes() const { return table_.get_window_bytes(); }

  // With fewer than 11 hosts, this is the sum of their space: writes then wait for hosts.
  ClusterSpace get_space() const;

  // See is_outage().
  bool has_outage() const;

  // Makes `node` suspect until it answers a probe, whose delay grows with repeated failures.
  void record_failure(NodeId node) { failures_.record_failure(node); }
  const FailureDetector& get_failure_detector() const { return failures_; }

  // Records the space that `node` has reported to another thread.
  void record_space(NodeId node, const proto::NodeSpace& space) {
    table_.record_space(node, space);
  }

  // Records the result of an append or a put: the node's space, kNoSpace, or a failure.
  void record_write(NodeId node, const Result<proto::NodeSpace>& result,
                    proto::SpaceClass space_class = proto::SPACE_CLASS_USER);

 private:
  struct Candidate {
    NodeLocation location;
    double weight;
    bool is_provisional;
  };

  struct Constraints {
    proto::SpaceClass space_class;
    std::span<const NodeId> excluded;
    uint64_t headroom_bytes = 0;  // If it is not 0, see NodeTable::Node::has_headroom().
    bool allows_suspect = false;
    bool allows_unresponsive = false;
    bool allows_down = false;
    bool allows_full = false;
  };

  struct ActiveCopyset {
    size_t index = 0;
    // It is replaced at `expiry`, or when its free fraction falls below `min_free_fraction`.
    Instant expiry = Instant::min();
    double min_free_fraction = 0;
  };

  // Returns the eligible nodes among `nodes`, best first.
  std::vector<Candidate> rank_candidates(std::span<const NodeId> nodes,
                                         const Constraints& constraints);

  // Each of these completes `selection` if it can.
  void fill_from_nodes(SpreadSelection& selection, std::span<const NodeId> nodes,
                       const Constraints& constraints, size_t max_rack_limit);
  void fill_from_copysets(SpreadSelection& selection, size_t copyset_index,
                          Constraints constraints);
  Status fill_from_cluster(SpreadSelection& selection, Constraints constraints);

  // Replaces the provisional nodes that `selection` adds to `fixed`, if it has over 3 of them and
  // can do without. Fails with kUnavailable if that needs only an excluded node that still works.
  Status limit_provisional_nodes(SpreadSelection fixed, SpreadSelection& selection,
                                 Constraints constraints);
  bool is_provisional(NodeId node) const;

  // Applies set_waits_for_rack_space() to the nodes that `selection` has added to `fixed`.
  Status check_rack_limit(SpreadSelection fixed, const SpreadSelection& selection,
                          Constraints constraints);

  NodeLocation get_location(NodeId node) const;
  std::vector<NodeId> list_active_nodes() const;
  size_t choose_copyset(const Constraints& constraints);
  bool is_eligible(const NodeTable::Node& node, const Constraints& constraints, Instant now) const;
  bool is_known_full(const NodeTable::Node& node) const;
  bool is_rack_suspect(uint32_t rack_index) const;
  double measure_free_fraction(size_t copyset_index, const Constraints& constraints) const;
  size_t find_closest_copyset(const Placement& placement) const;
  size_t get_rack_limit() const;

  ClusterClient& cluster_;
  mutable NodeTable table_;  // Follows the view lazily.
  FailureDetector failures_;
  SpaceProber prober_{cluster_, table_, failures_};
  std::array<ActiveCopyset, 4> active_copysets_;
  bool waits_for_rack_space_ = false;
};

}  // namespace caldera
