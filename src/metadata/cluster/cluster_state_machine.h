#pragma once

#include <memory>
#include <span>
#include <vector>

#include "metadata/cluster/cluster_state.h"
#include "raft/group.h"
#include "raft/state_machine.h"
#include "runtime/wait.h"

namespace caldera {

// Replicates a ClusterState. The result of a command is a serialized ItemStatus.
class ClusterStateMachine final : public raft::StateMachine {
 public:
  // Valid until the next suspension.
  const ClusterState& get_state() const { return *state_; }

  // Increases with every command or restore that may have changed the nodes or the group layouts,
  // except for those in get_changed_nodes().
  uint64_t get_membership_change_count() const { return membership_change_count_; }

  // An entry for each command since that increase that has changed only one storage node, or only
  // a service (0). Thousands of nodes may register at once.
  std::span<const NodeId> get_changed_nodes() const { return changed_nodes_; }

  // Resumes after the next command or restore, or at `deadline`.
  WaitQueue::Awaiter wait_for_change(Instant deadline = Instant::max()) {
    return state_changed_.wait_until(deadline);
  }

  std::string apply(uint64_t index, std::string_view command) override;
  std::unique_ptr<raft::Checkpoint> capture_checkpoint() override;
  std::unique_ptr<raft::CheckpointRestorer> begin_restore() override;
  FormatVersion get_format_version() const override { return state_->format_version; }
  FormatVersion get_command_version(std::string_view command) const override;
  uint64_t get_confirmed_index() const override {
    return has_had_volume() ? state_->history.get_confirmed_index() : 0;
  }
  raft::ConfirmedIndexes predict_confirmed_indexes(
      std::span<const raft::LoggedCommand> unapplied_commands) const override;

  bool is_provisional() const override {
    const History& history = state_->history;
    if (state_->generation != 0) {
      return history.is_reconciling() &&
             raft::get_generation(history.get_position()) == state_->generation;
    }
    if (has_had_volume()) {
      return false;
    }
    // The first timeline starts directly after the bootstrap.
    const auto& gap_bounds = history.get_record().gap_bounds();
    return gap_bounds.empty()
               ? state_->nodes.get_storage_nodes().empty()
               : history.needs_confirmation() && history.get_confirmed_index() <= gap_bounds[0];
  }

  bool has_had_volume() const { return state_->directory.get_creation_watermark() > VolumeId(1); }

 private:
  class Restorer;

  void record_membership_change(std::optional<NodeId> only_node = std::nullopt);

  // Shared with unfinished checkpoints, and copied before a change while one exists.
  std::shared_ptr<ClusterState> state_ = std::make_shared<ClusterState>();
  uint64_t membership_change_count_ = 0;
  std::vector<NodeId> changed_nodes_;
  WaitQueue state_changed_;
};

std::string encode_cluster_command(proto::ClusterCommand command,
                                   FormatVersion version = kFormatVersion1);

// Replicates `command` in the cluster group, and returns the result of applying it.
Task<Status> propose_cluster_command(raft::Group& group, proto::ClusterCommand command);

}  // namespace caldera
