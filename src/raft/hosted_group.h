#pragma once

#include <map>
#include <set>

#include "raft/checkpoint_transfer.h"
#include "raft/group.h"
#include "raft/replica.h"
#include "raft/store.h"
#include "raft/transport.h"
#include "runtime/future.h"

namespace caldera::raft {

// What the groups of one Host share.
struct HostContext {
  ReplicaOptions options;
  std::string address;
  Random& random;
  Store& store;
  Transport& transport;
};

// Drives a Replica: connects it to the Store, the Transport, timers and the StateMachine. The
// methods of Group are in hosted_group_requests.cc, hosted_group_generation.cc and
// hosted_group_discard.cc.
class HostedGroup final : public Group, private StoreClient, private TransportClient {
 public:
  // `state_machine` holds the state at the prefix index of `state`. `initial_pieces` are the
  // checkpoint of its initial state.
  HostedGroup(const HostContext& context, GroupId id, StateMachine& state_machine,
              const std::vector<std::string>& initial_members, DurableState state,
              std::vector<std::string> initial_pieces);
  ~HostedGroup() override;

  Task<Result<std::string>> propose(std::string command) override;
  uint64_t start_proposal(std::string_view command, ProposalHandler handler) override;
  Task<Status> read_barrier() override { return wait_for_read_round(/*is_urgent=*/false); }
  Task<Status> urgent_read_barrier() override { return wait_for_read_round(/*is_urgent=*/true); }
  Result<TermReport> report_term() const override;
  FormatVersion get_format_version() const override { return state_machine_.get_format_version(); }
  bool is_leader() const override;
  uint64_t get_term() const override { return replica_.get_state().hard_state.term(); }
  Task<> wait_for_leadership_change() override;
  std::string find_leader() const override;
  Task<> wait_for_other_leader(std::string leader) override;
  void suspect_leader() override;
  Error make_not_leader_error() const override;
  uint64_t get_applied_index() const override { return applied_index_; }
  bool may_follow_recovery() const override;
  uint64_t get_initial_commit_index() const override;
  void set_rolled_back_group(std::optional<GroupId> group) override;
  bool has_conflict_on_disk() const override;
  bool can_answer() const override;
  GroupStatus get_status() const override;
  Task<Status> transfer_leadership(Address target) override;
  Status advance_membership(const MembershipTarget& target) override;
  void discard_if_removed(const MembershipTarget& target) override;
  void abandon_provisional_formation() override;
  bool was_discarded() const override { return replica_.get_state().hard_state.was_discarded(); }
  void set_initial_members(const std::vector<std::string>& addresses) override {
    replica_.set_initial_members(addresses);
  }
  Task<Status> reserve_generation(uint32_t generation) override;
  uint32_t get_reserved_generation() const override {
    return replica_.get_state().hard_state.reserved_generation();
  }
  void set_recorded_generation(uint32_t generation) override;
  std::optional<uint64_t> get_position_limit() const override;
  void complete_fencing(uint32_t generation) override;
  void supersede_generation(uint32_t generation, uint64_t position) override;
  Status renew_generation(uint32_t generation) override;
  StateMachine& get_state_machine() override { return state_machine_; }
  Task<Status> start_generation(GenerationStart start) override;
  void set_leader_hint(std::string leader) override { leader_hint_ = std::move(leader); }

 private:
  struct Proposal {
    uint64_t index;
    Instant start_time;
    ProposalHandler handler;
  };

  // What this replica has learned about the other members while its log has ended in `last_term`.
  struct DivergenceChecks {
    uint64_t last_term = 0;
    std::map<std::string, proto::ReplicaReport> reports;  // By address.
    std::map<std::string, uint64_t> checked_boot_nonces;  // Their election messages need no check.
    std::pair<uint64_t, uint64_t> checked_leader;         // As `checked_leader_`.
    std::pair<uint64_t, uint64_t> ignored_leader;         // Until its history is confirmed.
  };

  void complete_write() override;
  GroupCapture capture_group() override;
  void complete_checkpoint() override;
  void receive_message(const Message& message) override;
  Task<Status> receive_checkpoint_piece(proto::CheckpointPiece piece) override;
  void report_unreachable(const std::string& address) override;
  const proto::Configuration& get_configuration() const override {
    return replica_.get_state().log.get_configuration();
  }
  proto::ReplicaReport make_report() const override;
  void declare_lost(const proto::LostReplicas& replicas) override;
  bool has_log_without_rollback() const override;
  void record_silences(proto::SilenceReport report) override;

  // Returns whether the disk has the format version of `command`, and otherwise starts to raise it.
  bool prepare_to_store(std::string_view command);
  uint64_t append_proposal(std::string_view command, ProposalHandler handler);
  void defer_output();
  Task<Status> wait_for_read_round(bool is_urgent);
  void process_output();
  // Returns whether it has started a write.
  bool send_output(Instant now);
  Instant schedule_application(bool has_new_write, Instant now);
  void apply_entries();
  void coalesce_acknowledgements(const Leadership& leadership, Instant now) const;
  void leave_slow_node(Leadership& leadership, Instant now);
  void finish_proposal(Result<std::string> result);
  void update_leadership();
  void start_checkpoint_transfers(const Leadership& leadership, Instant now);
  Task<> transfer_checkpoint(std::string address);
  void install_checkpoint(ReceivedCheckpoint checkpoint);

  void deliver_message(const Message& message);
  void receive_after_divergence_check(const Message& message);
  bool needs_history_check(const Message& message) const;
  Task<> check_history(Message message);
  RollbackCause get_rollback_cause() const;
  void start_fork_abandonment();

  ConfirmedIndexes predict_confirmed_indexes() const;
  DivergenceChecks& get_divergence_checks();
  bool needs_divergence_check(const Message& message);
  Task<> check_divergence(Message message);
  // Returns whether this replica may handle `message`, whose sender has reported `sender`.
  Task<bool> resolve_divergence(const Message& message, const proto::ReplicaReport& sender);
  Task<std::vector<proto::ReplicaReport>> load_member_reports(proto::Configuration configuration);

  void monitor_silent_members(Leadership& leadership, Instant now);
  void inherit_silences(Leadership& leadership, Instant now);
  Task<> probe_silent_member(proto::Member member, std::vector<std::string> forwarders);

  bool is_provisional_formation() const;
  bool admit_history(const Message& message);
  void start_removal_check(std::vector<std::string> addresses);
  Task<> check_removal(std::string address);
  bool may_discard(const proto::ReplicaReport& other) const;
  void discard_requested_state();

  void install_generation(GenerationStart start);
  uint32_t get_own_generation() const {
    return get_generation(replica_.get_state().log.get_last_index());
  }
  uint32_t get_known_generation() const;
  bool has_unrecorded_generation() const;
  bool is_inactive() const;
  void update_activity();
  proto::Predecessor describe_log() const;
  bool admit_generation(const Message& message);
  bool may_announce_generation(const std::string& peer, Instant now);
  Task<> check_predecessor(std::string peer);
  // Returns whether the node at `address` answered.
  Task<bool> yield_to_continued_replica(std::string address);

  bool is_installing() const {
    return received_checkpoint_ || generation_start_ || is_abandoning_ || is_suspended_;
  }
  bool is_leader_in(uint64_t term) const { return is_leader() && get_term() == term; }
  Error make_unknown_outcome_error() const;

  HostContext context_;
  GroupId id_;
  StateMachine& state_machine_;
  Replica replica_;
  uint64_t applied_index_;
  uint64_t last_command_term_ = 0;      // Of the last command that this boot has applied.
  uint64_t announced_leader_term_ = 0;  // Zero if is_leader() was false.
  std::deque<Proposal> proposals_;      // In index order.
  Instant urgent_proposal_time_ = Instant::min();  // Of the last start_proposal().
  Instant output_time_ = Instant::min();           // Nothing is sent or written before it.
  Instant application_time_ = Instant::min();      // When a follower may apply entries again.
  Instant relocation_time_ = Instant::min();       // When a slow leader may start a transfer again.
  WaitQueue output_processed_;
  WaitQueue leadership_changed_;

  // A received checkpoint is installed when the Store next captures this group. The replica is then
  // suspended until that capture is durable, because its next Write cannot follow the old log.
  CheckpointReceiver receiver_;
  std::optional<ReceivedCheckpoint> received_checkpoint_;
  Future<Status> installation_;
  bool is_suspended_ = false;

  // A discard takes effect in the same way.
  std::optional<proto::ReplicaReport> removal_proof_;
  bool is_abandoning_ = false;                   // It takes no message until then.
  Instant removal_check_time_ = Instant::min();  // No check starts before it.
  std::vector<std::string> initial_pieces_;
  std::string leader_hint_;
  bool is_abandoning_fork_ = false;               // Implies `is_abandoning_`.
  std::pair<uint64_t, uint64_t> checked_leader_;  // The term and boot nonce that need no check.
  std::set<std::string> history_check_peers_;
  DivergenceChecks divergence_checks_;
  std::optional<uint64_t> unconfirmed_fork_index_;  // The first index of the fork to abandon.
  // The first entries came from a leader that was not provisional. The state machine still is,
  // until it has caught up.
  bool has_established_log_ = false;

  // So does the start of a generation.
  std::optional<GenerationStart> generation_start_;
  uint32_t announced_generation_ = 0;  // The highest one of any message.
  uint32_t recorded_generation_ = 0;
  uint32_t superseded_generation_ = 0;   // The group has continued without it.
  uint64_t superseding_position_ = 0;    // A later generation may replace it.
  bool had_predecessor_leader_ = false;  // The generation deliberately replaces a running group.
  struct PredecessorCheck {
    bool is_running = false;
    Instant expiry = Instant::min();  // Of the last successful one.
  };
  std::map<std::string, PredecessorCheck> predecessor_checks_;  // By peer.

  proto::SilenceReport silences_;  // The last report that this replica has sent or received.
  Instant silence_report_time_ = Instant::min();
  uint64_t silence_report_term_ = 0;  // The last term in which this replica has led.

  uint64_t started_write_count_ = 0;
  uint64_t durable_write_count_ = 0;

  std::set<std::string> transfer_targets_;
  Callback process_output_;
  Callback apply_entries_;
  Callback timer_;
  Instant leader_deadline_ = Instant::max();  // Of `timer_`, if this replica leads.
  TaskScope transfers_;
  TaskScope silence_probes_;
  TaskScope removal_checks_;
  TaskScope history_checks_;
  TaskScope predecessor_check_tasks_;
};

}  // namespace caldera::raft
