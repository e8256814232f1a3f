#pragma once

#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "metadata/recovery/history.h"
#include "protocol/identifiers.h"
#include "protocol/witnessed_commits.h"

namespace caldera {

// Tracks which fixed witnesses have stored the commits that a shard's leader has proposed, and
// chooses those to call. It performs no I/O. See journal/parallel-witnesses.md.
//
// Each message has all commits that the leader has not applied, so a witness needs only its last
// one. A witness **covers** a commit if it has stored that commit or a position that includes it.
class CommitPublication {
 public:
  // Sets the fixed witnesses that are up. Keeps what is known of those that remain.
  void set_witnesses(const std::vector<NodeId>& fixed_witnesses);

  // Must be called for each commit of the term, in log order.
  void add_commit(const History& history, uint64_t index, ByteSpan command);

  // Returns the unapplied commits, as far as they fit in one message.
  const WitnessedCommits& get_commits(const History& history);

  // Returns the position of the last commit that a call would cover now.
  uint64_t get_last_position(const History& history);

  // Returns the witnesses to call so that enough will cover `position`, or none if too few can.
  // `busy_nodes` have a call in flight. A witness is called once for each position.
  std::vector<NodeId> select_witnesses_to_call(uint64_t position,
                                               const std::set<NodeId>& busy_nodes) const;

  // `position` is what the call covers if it succeeds. `covered_position` is 0 after a failure.
  void start_call(NodeId node, uint64_t position);
  void finish_call(NodeId node, uint64_t covered_position);

  // Prefers other witnesses to those that have not answered their call for `position`.
  void demote_late_witnesses(uint64_t position);

  // Whether the calls in flight, and those to other witnesses, may cover `position`.
  bool may_cover(uint64_t position) const;

  // Returns how many more replies the oldest uncovered commit up to `position` needs, or 0.
  unsigned count_awaited_calls(uint64_t position) const;

  // Returns the highest position up to which every confirmation meets a witness of each commit.
  uint64_t get_covered_position() const;

 private:
  struct Commit {
    uint64_t index = 0;
    Buffer command;
  };

  struct Witness {
    bool will_cover(uint64_t position) const {
      return (is_called ? sent_position : covered_position) >= position;
    }

    NodeId node;
    uint64_t sent_position = 0;
    uint64_t covered_position = 0;
    bool is_called = false;
  };

  void drop_applied_commits(const History& history);

  std::deque<Commit> commits_;
  uint64_t applied_position_ = 0;            // Of the last commit that has left `commits_`.
  std::optional<WitnessedCommits> message_;  // Of `commits_`, at `message_position_`.
  uint64_t message_position_ = 0;
  std::vector<Witness> witnesses_;  // The preferred ones first.
};

// Returns the commits of `witnessed` that a rollback may have removed from `history`, which awaits
// its confirmation. Fails with kCorrupt if there are some, but they are damaged.
Result<std::vector<ProposedCommit>> list_lost_commits(const History& history,
                                                      const WitnessedCommits& witnessed);

}  // namespace caldera
