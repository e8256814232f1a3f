#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "raft/election.h"
#include "raft/election_timer.h"
#include "raft/leadership.h"
#include "runtime/random.h"

namespace caldera::raft {

// What survives a restart, apart from the state machine's checkpoint.
struct DurableState {
  proto::HardState hard_state;
  Log log;
  uint64_t commit_index = 0;  // A lower bound.
};

// A change to the DurableState: `entries` replace the log from `first_index` on.
struct Write {
  proto::HardState hard_state;
  uint64_t first_index = 0;
  std::vector<Entry> entries;
  uint64_t commit_index = 0;
};

struct Output {
  std::optional<Write> write;
  std::vector<Message> messages;  // They need not wait for `write`.
};

// The Raft protocol for one replica of one group, as a state machine without I/O.
//
// After any number of inputs, and at get_deadline(), the driver calls take_output(). It stores the
// writes in order, and applies the entries up to the commit index. Messages may be lost, repeated
// and reordered. Elections are in replica_election.cc, and conflicts in replica_conflict.cc.
class Replica {
 public:
  Replica(const ReplicaOptions& options, std::string address,
          const std::vector<std::string>& initial_members, DurableState durable_state,
          Random& random, Instant now);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  const ReplicaState& get_state() const { return state_; }

  // Returns nullptr unless this replica leads. The pointer is valid until the next input.
  Leadership* get_leadership() { return leadership_ ? &*leadership_ : nullptr; }
  const Leadership* get_leadership() const { return leadership_ ? &*leadership_ : nullptr; }

  // Empty if unknown.
  const std::string& get_leader_address() const { return leader_address_; }

  // The commit index when recovery ended. It covers everything committed before this boot.
  uint64_t get_recovery_index() const { return recovery_index_; }

  void receive_message(const Message& message, Instant now);

  // Reports that the oldest outstanding Write is durable.
  void complete_write(Instant now);

  // Reports a broken connection. If `address` is the leader, an election starts without a timeout.
  void report_unreachable(const std::string& address, Instant now);

  // Reports that a client waits for the leader. See ElectionTimer.
  void suspect_leader(Instant now) { election_timer_.suspect_leader(now); }

  // Lets the current recovery election end without `replica_id`. It has no effect on a later one.
  void declare_lost(uint64_t replica_id);

  void set_initial_members(const std::vector<std::string>& addresses);

  // An inactive replica steps down, and is no candidate.
  void set_inactive(bool is_inactive, Instant now);

  // These change the hard state, which the next Write stores.
  void reserve_generation(uint32_t generation);
  void raise_min_target_version(uint64_t version);
  void forget_predecessor();
  void clear_position_limit();

  void set_confirmed_index(uint64_t index) { state_.log.retain_terms_from(index); }
  void enable_term_ranges() { state_.log.enable_term_ranges(); }
  void set_disk_damaged(bool is_damaged) { state_.is_disk_damaged = is_damaged; }
  void set_rollback_cause(RollbackCause cause) { state_.rollback_cause = cause; }

  // Offers a checkpoint that the leader of `term` has sent. Returns true if it has replaced the
  // log: the driver must then restore it, and store it before the next Write.
  bool install_checkpoint(uint64_t term, const proto::LogPrefix& prefix);

  // Makes this an empty replica with a new identity, which refuses candidates up to
  // `removal_version`. Requires that it does not lead. The driver must store the new state before
  // the next Write.
  void discard_state(uint64_t removal_version);

  // As discard_state(), for a history that has never served. It also forgets the term, which would
  // disturb the group that this replica joins next.
  void abandon_history(bool may_form_group);

  // The same, but keeps the replica id: the disk was an old copy, and now is a still older one.
  void abandon_fork();

  // Makes this the only member, with a log and a term that start at `first_index`. The driver must
  // store the new state before the next Write.
  void start_generation(uint64_t first_index, proto::Predecessor predecessor, Instant now);

  // A later generation replaces a history that was rolled back, and both histories of a conflict.
  void accept_new_generation() {
    state_.conflict.clear();
    state_.rollback_cause = kNoRollback;
  }

  // Frees the applied entries that are written, except those kept for lagging followers.
  void discard_entries(uint64_t applied_index, bool is_sending_checkpoint, Instant now);

  Output take_output(Instant now);
  Instant get_deadline() const;

 private:
  enum class Phase { kNone, kPreVote, kVote };

  struct PendingWrite {
    uint64_t term;
    uint64_t first_index;
    uint64_t last_index;
    uint64_t byte_count;
    Instant start_time;
    std::vector<Message> messages;  // Released when the write is durable.
  };

  void become_follower(Instant now);
  void set_term(uint64_t term);
  void handle_append(const Message& message, Instant now);
  void confirm_read_round(const Message& message, Instant now);
  uint64_t store_entries(uint64_t previous_index, const std::vector<Entry>& entries);
  uint64_t get_match_hint(uint64_t previous_index) const;
  void finish_recovery();
  std::optional<Write> take_write(Instant now);
  bool is_disk_stalled(Instant now) const;

  std::string find_conflict(const Message& message) const;
  void halt_replica(std::string conflict, const std::string& peer, Instant now);
  void send_conflict(const std::string& address);
  void broadcast_conflict(Instant now);

  const proto::Configuration* find_voting_configuration() const;
  uint64_t get_vote_comparison_index() const;
  void start_round(Phase phase, Instant now, uint64_t term_increment = 1);
  void handle_vote_request(const Message& message, Instant now);
  void handle_vote_response(const Message& message, Instant now);
  bool has_live_leader(Instant now) const;

  ReplicaState state_;
  Random& random_;
  proto::Configuration initial_configuration_;
  uint64_t recovery_index_ = 0;

  std::string leader_address_;
  uint64_t replicated_index_ = 0;
  uint64_t read_round_ = 0;  // Of the last append.

  Phase phase_ = Phase::kNone;
  bool is_inactive_ = false;
  ElectionTimer election_timer_;
  uint64_t empty_term_count_ = 0;  // The terms that have started since the last entry.
  Instant vote_start_time_;        // Of the last round in Phase::kVote.
  std::optional<Election> election_;
  std::optional<Leadership> leadership_;

  uint64_t written_index_;  // The entries up to this one have been part of a Write.
  uint64_t written_commit_index_ = 0;
  Instant write_time_;
  bool needs_write_ = false;
  std::deque<PendingWrite> pending_writes_;
  uint64_t pending_write_bytes_ = 0;
  std::vector<Message> deferred_messages_;  // They wait until the current state is durable.
  std::vector<Message> ready_messages_;
};

}  // namespace caldera::raft
