// Keeps a commit or an edit from referencing a fragment that was lost while no map referenced it,
// which neither reconciliation nor repair has seen. tests/model/incarnations.pml is its model.
#pragma once

#include <set>
#include <span>
#include <string>

#include "metadata/shard/shard_replica.h"
#include "protocol/cluster_client.h"
#include "protocol/commit_message.h"
#include "protocol/new_fragments.h"

namespace caldera {

// Exists for one term as leader. No replica's result depends on it.
//
// A request fails with kBusy if it has a new fragment on a node that is down, or whose current
// incarnation it does not name. Error::detail then has a Challenge, which identifies the state of
// those nodes. The sender verifies its fragments, and repeats the request with that challenge.
//
// Every edit needs a challenge, which expires. A delayed edit thus returns to its sender, which can
// avoid a disk that has failed meanwhile, before the leader knows. No promise depends on that
// timer.
//
// The caller must propose an admitted request before it suspends.
class FragmentAdmission {
 public:
  FragmentAdmission(ShardReplica& replica, const ClusterClient& cluster, uint64_t term)
      : replica_(replica), cluster_(cluster), term_(term) {}

  // Makes `announcement` the node's current incarnation, unless that is neither this one nor its
  // predecessor. Returns the current one. The caller then logs it.
  Incarnation record_announcement(const proto::IncarnationAnnouncement& announcement);

  Status admit_commit(const CommitView& commit) const;

  // Also removes the fields that are no part of the log entry.
  template <typename Request>
  Status admit_edit(Request& request) const {
    const std::set<NodeId> changed_nodes =
        list_changed_nodes(list_new_fragments(request), request.incarnations());
    if (request.has_challenge() || !changed_nodes.empty()) {
      RETURN_IF_ERROR(check_edit_challenge(changed_nodes, request.challenge()));
    }
    request.clear_incarnations();
    request.clear_challenge();
    return {};
  }

 private:
  Incarnation get_incarnation(NodeId node) const;
  bool is_down(NodeId node) const;
  bool has_changed(NodeId node, Incarnation named_incarnation) const;
  std::set<NodeId> list_changed_nodes(
      std::span<const NewFragments> chunks,
      const google::protobuf::RepeatedPtrField<proto::NodeIncarnation>& incarnations) const;
  std::set<NodeId> list_changed_nodes(const CommitView& commit) const;
  std::set<NodeId> list_replaced_disks(const CommitView& commit) const;
  std::string format_node_state(const std::set<NodeId>& nodes) const;
  Status check_edit_challenge(const std::set<NodeId>& changed_nodes, const std::string& text) const;

  ShardReplica& replica_;
  const ClusterClient& cluster_;
  uint64_t term_;
  // These take effect before they are applied. A request that was admitted in between would follow
  // them in the log, and the node's listing of its references could miss it.
  HashMap<NodeId, Incarnation> proposed_incarnations_;
};

}  // namespace caldera
