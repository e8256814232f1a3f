#include "metadata/recovery/history.h"

#include <algorithm>

namespace caldera {
namespace {

// Older gaps count as included. The limit is part of the log format.
constexpr int kMaxGapCount = 1024;

}  // namespace

proto::ChangeHistoryRequest make_phase_change(proto::RecoveryPhase expected,
                                              proto::RecoveryPhase next) {
  proto::ChangeHistoryRequest change;
  change.mutable_phase_change()->set_expected(expected);
  change.mutable_phase_change()->set_next(next);
  return change;
}

uint64_t History::get_timeline_start() const {
  return record_.gap_bounds().empty() ? 0 : *record_.gap_bounds().rbegin();
}

uint64_t History::get_confirmed_index() const {
  return needs_confirmation()
             ? record_.confirmed_index()
             : std::max(get_position() - record_.offset(), record_.position_bound());
}

raft::ConfirmedIndexes History::predict_confirmed_indexes(
    std::span<const raft::LoggedCommand> unapplied_commands,
    const ChangeParser& parse_change) const {
  proto::ChangeHistoryRequest confirmation;
  confirmation.set_needs_confirmation(false);
  History history = *this;
  for (const raft::LoggedCommand& command : unapplied_commands) {
    history.advance_to_index(command.index);
    history.apply_change(parse_change(command.data).value_or(confirmation));
  }
  if (history.is_reconciling()) {
    return {};  // A recovery acts on its commands before any confirmation.
  }
  const uint64_t index = history.get_confirmed_index();
  return {.last_index = index,
          .committed_index = history.record_.has_initial_commit_index()
                                 ? std::min(index, history.record_.initial_commit_index())
                                 : index};
}

bool History::includes_position(uint64_t position) const {
  const auto& bounds = record_.gap_bounds();
  const auto bound = std::ranges::lower_bound(bounds, position);
  const bool is_in_gap = (bound - bounds.begin()) % 2 == 1 && *bound != position;
  return position <= std::max(get_position(), record_.position_bound()) && !is_in_gap;
}

bool History::is_in_one_timeline(uint64_t first, uint64_t last) const {
  const auto& bounds = record_.gap_bounds();
  return first <= last && includes_position(first) && includes_position(last) &&
         (std::ranges::upper_bound(bounds, first) - bounds.begin()) / 2 ==
             (std::ranges::upper_bound(bounds, last) - bounds.begin()) / 2;
}

void History::apply_change(const proto::ChangeHistoryRequest& change) {
  if (change.needs_confirmation() && !needs_confirmation()) {
    // The start of a timeline is already a command of the unconfirmed history.
    record_.set_confirmed_index(change.gap_length() != 0 ? previous_position_ - record_.offset()
                                                         : get_confirmed_index());
    record_.set_confirmed_position(change.gap_length() != 0 ? previous_position_ : get_position());
    if (change.has_initial_commit_index()) {
      record_.set_initial_commit_index(change.initial_commit_index());
    }
  }
  if (change.gap_length() != 0) {
    record_.set_offset(record_.offset() + change.gap_length());
    record_.set_position(get_position() + change.gap_length());
    auto& bounds = *record_.mutable_gap_bounds();
    if (bounds.size() == 2 * kMaxGapCount) {
      bounds.erase(bounds.begin(), bounds.begin() + 2);
    }
    bounds.Add(previous_position_);
    bounds.Add(get_position());
  }
  if (change.has_needs_confirmation()) {
    record_.set_needs_confirmation(change.needs_confirmation());
  }
  if (!needs_confirmation()) {
    record_.clear_initial_commit_index();
  }
  witnessed_position_ = std::max(witnessed_position_, change.witnessed_position());
  if (!change.witness_gateway().empty()) {
    record_.set_witness_gateway(change.witness_gateway());
  }
  const auto& phase_change = change.phase_change();
  const bool is_outdated = phase_change.has_observed_position() &&
                           phase_change.observed_position() < record_.suspension_position();
  if (change.has_phase_change() && phase_change.expected() == get_phase() && !is_outdated) {
    record_.set_phase(phase_change.next());
  }
  if (!is_reclamation_suspended()) {
    record_.clear_source_index();
  }
  if (phase_change.records_suspension()) {
    record_.set_suspension_position(get_position());
  }
}

void History::start_generation(uint32_t generation) {
  record_.Clear();
  record_.set_position(raft::get_first_index(generation));
  record_.set_phase(proto::RECOVERY_PHASE_RECONCILING);
}

}  // namespace caldera
