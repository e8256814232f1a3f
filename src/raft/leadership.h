#pragma once

#include <optional>
#include <vector>

#include "raft/election.h"
#include "raft/follower_progress.h"

namespace caldera::raft {

// The leader role of a replica for one term. Replication and commitment are in leadership.cc;
// membership changes and leadership transfer are in leadership_membership.cc.
class Leadership {
 public:
  // Appends the first entry of the term. `state` must outlive this object.
  // `vote_duration` is the time from the start of the term until the deciding vote.
  Leadership(ReplicaState& state, const Election& election, Election::Outcome outcome,
             Duration vote_duration, Instant now);

  // Until an entry of this term is committed, the commit index and the configuration may be stale.
  uint64_t get_first_index() const { return first_index_; }
  bool has_committed_entry() const { return state_.commit_index >= first_index_; }

  uint64_t get_initial_commit_index() const { return initial_commit_index_; }

  // The term of the entry before the first one. Absent after a recovery election.
  std::optional<uint64_t> get_predecessor_term() const { return predecessor_term_; }

  const std::vector<FollowerProgress>& get_followers() const { return followers_; }
  const FollowerProgress* find_follower(std::string_view address) const;

  // Each returns the index to wait for. See Group for the errors.
  Result<uint64_t> propose(std::string_view command);
  Result<uint64_t> add_learner(const std::string& address, bool replaces_no_voter = false);
  Result<uint64_t> promote_learner(const std::string& address, Instant now);
  Result<uint64_t> remove_member(const std::string& address);

  // See Group::advance_membership().
  Status advance_membership(uint64_t target_version, const std::vector<std::string>& voters,
                            Instant now);

  Status start_transfer(const std::string& target, Instant now);
  bool is_transferring() const { return transfer_.has_value(); }

  // Returns a round that get_confirmed_read_round() reaches once a quorum has answered a message
  // that is sent after this call.
  uint64_t request_read_round();
  uint64_t get_confirmed_read_round() const { return confirmed_read_round_; }

  // Whether a quorum is this replica and any get_quorum_size() - 1 followers that count in quorums.
  bool has_ordinary_quorum() const { return is_self_trusted_ && !counts_replacements_; }

  void handle_response(const Message& message, Instant now);

  // Replaces the time for which the member at `address` counts as silent, which leads to its
  // vacancy.
  void set_silence_duration(std::string_view address, Duration duration);

  // Records that the leader's own log is durable up to `index`.
  void set_durable_index(uint64_t index, Instant now);

  // Starts the membership changes that are needed, and adds the due messages to `messages`.
  void advance_replication(Instant now, std::vector<Message>& messages);
  Instant get_deadline() const;

  bool has_lost_quorum(Instant now) const { return now >= get_quorum_deadline(); }

  // How many eager followers must still answer before the next entry commits, plus one if the own
  // disk must. Zero if no entry waits, or if its commit is late.
  unsigned count_awaited_acknowledgements(Instant now) const;

  // The highest index that every member holds.
  uint64_t get_replicated_index() const;

 private:
  struct Transfer {
    std::string target;
    Instant deadline;
    bool is_target_notified = false;
  };

  uint64_t append_entry(EntryType type, std::string_view data = {});
  void adopt_boot(FollowerProgress& follower, const MessageHeader& header);
  uint64_t get_min_commit_index() const;
  void update_quorum_state(Instant now);
  void select_eager_followers();
  Duration get_eager_timeout() const;
  Instant get_send_time(const FollowerProgress& follower) const;
  Instant get_quorum_deadline() const {
    return quorum_time_ + 2 * state_.options.election_timeout + state_.get_idle_extension() +
           slow_disk_extension_;
  }

  // Returns the highest `field` that a quorum has reached.
  template <typename T>
  T get_quorum_value(T FollowerProgress::* field, T own_value) const;

  Status check_not_transferring() const;
  Status check_configuration_committed() const;
  Result<uint64_t> set_member(const proto::Member& member);
  Status remove_leaving_voter(const std::vector<std::string>& voters, Instant now);
  uint64_t append_configuration(const proto::Configuration& configuration);
  void adopt_configuration();
  bool may_vacate(const FollowerProgress& follower) const;
  std::optional<proto::Member> find_member_change(Instant now) const;
  void maintain_members(Instant now);
  void advance_transfer(Instant now, std::vector<Message>& messages);

  ReplicaState& state_;
  // These three follow the last configuration.
  std::vector<FollowerProgress> followers_;
  size_t quorum_size_ = 0;
  bool has_unconfirmed_removal_ = false;

  uint64_t first_index_;
  uint64_t initial_commit_index_ = state_.commit_index;
  std::optional<uint64_t> predecessor_term_;
  uint64_t durable_index_ = 0;
  bool is_self_trusted_;
  // True from an election that replacements completed until the trusted voters form a quorum. A
  // quorum then consists of trusted members that include every voter that was not declared lost. It
  // commits no command: a later election would ignore the copies on replacements.
  bool counts_replacements_;
  uint64_t read_round_ = 0;
  uint64_t confirmed_read_round_ = 0;
  bool is_read_round_requested_ = false;
  Instant quorum_time_;    // When a quorum last answered.
  Instant advance_time_;   // Of the last call of advance_replication().
  Instant activity_time_;  // When an entry, a read round or a member was last awaited.
  // Since when entries or a read round have been waiting without progress.
  std::optional<Instant> stall_start_;
  Duration mean_commit_latency_{};  // An exponential moving average of those waits.
  // A follower answers only after its pending writes. After a slow election, the leader waits this
  // much longer for a quorum, until a commit is fast.
  Duration slow_disk_extension_{};
  uint64_t last_index_at_commit_ = 0;  // The end of the log at the latest commit.
  std::optional<Transfer> transfer_;
};

}  // namespace caldera::raft
