// A leader that cannot reach its group's witnesses commits nothing. A node is therefore asked to
// try them before it is given the leadership.
#pragma once

#include "protocol/cluster_client.h"
#include "protocol/history.pb.h"
#include "protocol/map.pb.h"
#include "protocol/witnessed_commits.h"
#include "rpc/method.h"

namespace caldera {

namespace methods {
// Of one metadata node. kUnavailable: too few of the group's witnesses that count as up answer it.
// Release 0.2.0 lacks it.
inline constexpr rpc::Method<proto::GetHistoryStatusRequest, proto::Empty> kProbeWitnesses{731};
// The same, if too few answer to confirm a history. Release 0.4.0 lacks it.
inline constexpr rpc::Method<proto::GetHistoryStatusRequest, proto::Empty> kProbeWitnessQuorum{739};
}  // namespace methods

// What one storage node has stored of one group.
struct WitnessState {
  static Result<WitnessState> parse(const rpc::Received<proto::ClaimResponse>& response);

  // No change after it has been acknowledged with this witness.
  uint64_t get_last_position() const { return std::max(position, commits.header.last_position); }

  uint64_t position = 0;
  WitnessedCommits commits;
};

// First raises the witness's WitnessedCommits::Header::fence_position, durably.
Task<Result<WitnessState>> load_witness_state(ClusterClient& cluster, ShardId group, NodeId node,
                                              uint64_t fence_position = 0,
                                              Duration timeout = rpc::kDefaultCallTimeout);

// The handlers of methods::kProbeWitnesses and methods::kProbeWitnessQuorum.
Task<Result<proto::Empty>> probe_witnesses(ClusterClient& cluster, ShardId group);
Task<Result<proto::Empty>> probe_witness_quorum(ClusterClient& cluster, ShardId group);

// Asks the metadata node at `address`. False for one that lacks the method.
Task<bool> can_confirm_history(ClusterClient& cluster, ShardId group, Address address);

// Asks the metadata node at `address`. True for one that lacks the method.
Task<bool> may_reach_witnesses(ClusterClient& cluster, ShardId group, Address address);

}  // namespace caldera
