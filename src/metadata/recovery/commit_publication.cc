#include "metadata/recovery/commit_publication.h"

#include <algorithm>
#include <array>

#include "metadata/recovery/witnesses.h"
#include "protocol/commit_message.h"

namespace caldera {
namespace {

// A confirmation needs kMinInformedWitnessCount fixed witnesses, so it includes one of this many.
constexpr size_t kRequiredCount = kWitnessCount - kMinInformedWitnessCount + 1;

}  // namespace

void CommitPublication::set_witnesses(const std::vector<NodeId>& fixed_witnesses) {
  CALDERA_ASSERT(fixed_witnesses.size() <= kWitnessCount);
  std::erase_if(witnesses_, [&](const Witness& witness) {
    return std::ranges::count(fixed_witnesses, witness.node) == 0;
  });
  for (const NodeId node : fixed_witnesses) {
    if (std::ranges::count(witnesses_, node, &Witness::node) == 0) {
      witnesses_.push_back({.node = node});
    }
  }
}

void CommitPublication::add_commit(const History& history, uint64_t index, ByteSpan command) {
  CALDERA_ASSERT(commits_.empty() || commits_.back().index < index);
  drop_applied_commits(history);
  commits_.push_back({index, Buffer::copy_from(command)});
  message_.reset();
}

void CommitPublication::drop_applied_commits(const History& history) {
  while (!commits_.empty() &&
         history.predict_position(commits_.front().index) <= history.get_position()) {
    applied_position_ = history.predict_position(commits_.front().index);
    commits_.pop_front();
  }
}

const WitnessedCommits& CommitPublication::get_commits(const History& history) {
  if (message_ && message_position_ == history.get_position()) {
    return *message_;
  }
  drop_applied_commits(history);
  std::vector<ProposedCommit> prefix;
  for (size_t size = 0; const auto& [index, command] : commits_) {
    size += WitnessedCommits::get_entry_size(command.size());
    if (size > kMaxWitnessedCommitsSize) {
      break;
    }
    prefix.push_back({history.predict_position(index), command.get_bytes()});
  }
  message_position_ = history.get_position();
  message_ =
      prefix.empty() ? WitnessedCommits() : WitnessedCommits::make(message_position_, prefix);
  return *message_;
}

uint64_t CommitPublication::get_last_position(const History& history) {
  const uint64_t last_position = get_commits(history).header.last_position;
  return std::max(last_position, applied_position_);
}

std::vector<NodeId> CommitPublication::select_witnesses_to_call(
    uint64_t position, const std::set<NodeId>& busy_nodes) const {
  std::vector<NodeId> nodes;
  const size_t count = std::ranges::count_if(
      witnesses_, [&](const Witness& witness) { return witness.will_cover(position); });
  for (const Witness& witness : witnesses_) {
    if (count + nodes.size() < kRequiredCount && witness.sent_position < position &&
        !busy_nodes.contains(witness.node)) {
      nodes.push_back(witness.node);
    }
  }
  return nodes.empty() || may_cover(position) ? nodes : std::vector<NodeId>();
}

void CommitPublication::start_call(NodeId node, uint64_t position) {
  if (const auto witness = std::ranges::find(witnesses_, node, &Witness::node);
      witness != witnesses_.end()) {
    witness->sent_position = std::max(witness->sent_position, position);
    witness->is_called = true;
  }
}

void CommitPublication::finish_call(NodeId node, uint64_t covered_position) {
  if (const auto witness = std::ranges::find(witnesses_, node, &Witness::node);
      witness != witnesses_.end()) {
    witness->covered_position = std::max(witness->covered_position, covered_position);
    witness->is_called = false;
    if (covered_position < witness->sent_position) {
      std::rotate(witness, witness + 1, witnesses_.end());
    }
  }
}

void CommitPublication::demote_late_witnesses(uint64_t position) {
  std::vector<Witness> late_witnesses;
  const auto is_late = [&](const Witness& witness) {
    return witness.is_called && witness.covered_position < position;
  };
  std::ranges::copy_if(witnesses_, std::back_inserter(late_witnesses), is_late);
  std::erase_if(witnesses_, is_late);
  witnesses_.insert(witnesses_.end(), late_witnesses.begin(), late_witnesses.end());
}

bool CommitPublication::may_cover(uint64_t position) const {
  const auto may_store = [&](const Witness& witness) {
    return witness.will_cover(position) || witness.sent_position < position;
  };
  return std::cmp_greater_equal(std::ranges::count_if(witnesses_, may_store), kRequiredCount);
}

unsigned CommitPublication::count_awaited_calls(uint64_t position) const {
  const uint64_t next_position = get_covered_position() + 1;
  if (position < next_position || !may_cover(position)) {
    return 0;
  }
  return kRequiredCount - std::ranges::count_if(witnesses_, [&](const Witness& witness) {
           return witness.covered_position >= next_position;
         });
}

uint64_t CommitPublication::get_covered_position() const {
  std::array<uint64_t, kWitnessCount> positions{};
  std::ranges::transform(witnesses_, positions.begin(), &Witness::covered_position);
  std::ranges::nth_element(positions, positions.begin() + kRequiredCount - 1, std::greater());
  return positions[kRequiredCount - 1];
}

// A leader that has served after the commits' timeline had all acknowledged ones. It may also have
// logged a restart of their storage nodes, after which they would need another admission.
Result<std::vector<ProposedCommit>> list_lost_commits(const History& history,
                                                      const WitnessedCommits& witnessed) {
  const uint64_t confirmed_position = history.get_confirmed_position();
  if (witnessed.header.last_position <= confirmed_position ||
      !history.is_in_one_timeline(witnessed.header.base_position, confirmed_position)) {
    return std::vector<ProposedCommit>();
  }
  ASSIGN_OR_RETURN(std::vector<ProposedCommit> commits, witnessed.list_commits());
  std::erase_if(
      commits, [&](const ProposedCommit& commit) { return commit.position <= confirmed_position; });
  for (const ProposedCommit& commit : commits) {
    RETURN_IF_ERROR(CommitView::parse(commit.command));
  }
  return commits;
}

}  // namespace caldera
