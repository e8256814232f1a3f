#pragma once

#include <memory>
#include <span>

#include "protocol/cluster_client.h"
#include "protocol/map_types.h"

namespace caldera {

// Chooses nodes for new fragments, from the cluster view and from what this thread has observed.
class NodeSelector {
 public:
  explicit NodeSelector(ClusterClient& cluster);
  ~NodeSelector();

  // Returns 11 active nodes on distinct hosts, spread over racks, weighted by free space, and in a
  // random order. It never uses `excluded` nodes, and uses suspect nodes only if it must. Fails
  // with kUnavailable if too few hosts are left, or with kNoSpace if too few of them have space.
  Result<Placement> choose_placement(proto::SpaceClass space_class,
                                     std::span<const NodeId> excluded = {});

  // Returns a node for fragment `index` that keeps the rules of choose_placement().
  Result<NodeId> choose_replacement(const Placement& placement, uint32_t index,
                                    proto::SpaceClass space_class);

  // Whether `node` is down in the view, or recently failed or delayed a request.
  bool is_suspect(NodeId node) const;

  // Whether `node` is active and not suspect.
  bool accepts_writes(NodeId node) const;

  // The free share of the space that SPACE_CLASS_USER may use, in [0, 1], over the nodes that are
  // up.
  double get_free_space_fraction() const;

  // Makes `node` suspect for a time that grows with repeated failures.
  void record_failure(NodeId node);

  // Records the result of an append or a put: the node's space, kNoSpace, or a failure.
  void record_write(NodeId node, const Result<rpc::Received<proto::WriteResponse>>& result);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace caldera
