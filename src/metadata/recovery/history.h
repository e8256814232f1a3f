#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>

#include "metadata/recovery/history_log.pb.h"
#include "raft/generation.h"
#include "raft/state_machine.h"

namespace caldera {

// As raft::get_first_index(), for counters that must remain exact as JSON numbers.
constexpr uint64_t get_first_identifier(uint32_t generation) { return uint64_t{generation} << 40; }

proto::ChangeHistoryRequest make_phase_change(proto::RecoveryPhase expected,
                                              proto::RecoveryPhase next);

// The states that a group has passed through, as a part of its replicated state.
//
// The position of a command is its log index plus an offset. Each leader starts a timeline by
// adding a random amount to the offset. Two histories that continue from the same disks therefore
// have disjoint positions from then on. In format version 1 the offset stays 0.
class History {
 public:
  History() = default;
  explicit History(proto::HistoryRecord record)
      : record_(std::move(record)), restored_position_(std::max<uint64_t>(get_position(), 1)) {}

  const proto::HistoryRecord& get_record() const { return record_; }

  // Of the last command.
  uint64_t get_position() const { return record_.position(); }
  uint64_t get_timeline_start() const;
  bool includes_position(uint64_t position) const;
  // Whether the history has every position from `first` to `last`.
  bool is_in_one_timeline(uint64_t first, uint64_t last) const;
  // Returns the position of the command at `index`, unless a timeline starts before it is applied.
  uint64_t predict_position(uint64_t index) const { return index + record_.offset(); }

  // `position` is that of a change that this replica has applied, or 0. Returns the position that
  // the witnesses must store to cover that change and the checkpoint, or 0 if they are known to.
  uint64_t get_unwitnessed_position(uint64_t position) const {
    position = std::max(position, restored_position_);
    return position > witnessed_position_ ? position : 0;
  }
  uint64_t get_witnessed_position() const { return witnessed_position_; }

  // Whether all replicas may have started on old disks, and no storage node has ruled that out.
  bool needs_confirmation() const { return record_.needs_confirmation(); }
  // The log index of the last command after which that was false.
  uint64_t get_confirmed_index() const;
  uint64_t get_confirmed_position() const {
    return needs_confirmation() ? record_.confirmed_position() : get_position();
  }

  // Returns the change that a command makes to the history, or std::nullopt if that is unknown.
  using ChangeParser = std::function<std::optional<proto::ChangeHistoryRequest>(std::string_view)>;

  // Implements raft::StateMachine::predict_confirmed_indexes().
  raft::ConfirmedIndexes predict_confirmed_indexes(
      std::span<const raft::LoggedCommand> unapplied_commands,
      const ChangeParser& parse_change) const;

  proto::RecoveryPhase get_phase() const { return record_.phase(); }
  bool is_reconciling() const { return get_phase() == proto::RECOVERY_PHASE_RECONCILING; }
  bool is_reclamation_suspended() const { return get_phase() != proto::RECOVERY_PHASE_NONE; }

  // One of them precedes each command. Format version 1 skips those that a halted group proposes:
  // without timelines, they would let it reach the positions that it has lost.
  void advance_to_index(uint64_t index) {
    previous_position_ = get_position();
    record_.set_position(index + record_.offset());
    record_.clear_position_bound();
  }
  void skip_index(uint64_t index) { include_until(std::min(record_.position_bound(), index - 1)); }

  // For a checkpoint of release 0.1.0, whose position is unknown, but not above `bound`.
  void include_until(uint64_t bound) { record_.set_position_bound(bound); }

  void apply_change(const proto::ChangeHistoryRequest& change);

  // Continues at the first index of `generation`, and includes all lower positions: the operator
  // has given up the states that they identify.
  void start_generation(uint32_t generation);

  // Returns HistoryRecord::source_index for the generation that the current command starts.
  // Repeated recoveries from the shard's own replicas keep that of the first.
  uint64_t get_source_index(bool is_restore) const {
    return record_.has_source_index() && !is_restore ? record_.source_index()
                                                     : previous_position_ - record_.offset();
  }
  void set_source_index(uint64_t index) { record_.set_source_index(index); }

 private:
  proto::HistoryRecord record_;
  uint64_t previous_position_ = 0;  // Valid while a command is applied.
  uint64_t restored_position_ = 0;
  uint64_t witnessed_position_ = 0;
};

}  // namespace caldera
