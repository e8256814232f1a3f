#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "metadata/recovery/commit_publication.h"
#include "metadata/recovery/history.h"
#include "protocol/cluster_client.h"
#include "raft/group.h"

namespace caldera {

// The witnesses that must store a change before it is acknowledged.
enum class WitnessRequirement {
  kEnough,   // To detect its loss.
  kRunning,  // The same, or all that are up if these are fewer.
};

// Compares a group's History with the positions on the storage nodes, for one term of its leader.
//
// Replicas that all start on old disks cannot tell, but the group's witnesses can. The guard sends
// them each new position, and asks them after a recovery election. A group that turns out to be
// rolled back halts: it would serve stale data, and acknowledge writes that its current disks do
// not have. The last commits of a shard are the exception: the witnesses store these themselves,
// during the Raft round, and the guard proposes them again if the history lacks them.
class HistoryGuard {
 public:
  struct GuardedGroup {
    ShardId id;  // 0 for the cluster group.
    raft::Group& replica;
    bool requires_witnesses = true;  // See ClusterOptions.
    std::function<const History&()> get_history;
    std::function<Task<Status>(proto::ChangeHistoryRequest)> propose_change;
    // Whether a confirmation must wait for a gateway that may know of a lost commit. Optional.
    std::function<bool()> awaits_gateways;
  };

  // Proposes the start of a timeline, which should be the first command of the term.
  HistoryGuard(GuardedGroup group, ClusterClient& cluster);
  ~HistoryGuard();

  proto::HistoryStatus get_status() const;

  // Both fail with kOverloaded, on which a GroupClient waits for this leader.
  Status check_current() const;
  Status check_not_rolled_back() const;

  // Whether too few witnesses have stored the positions of the last seconds.
  bool is_publication_late() const { return is_publication_late_; }

  // Halts the group. A read barrier must have shown that it lacks a commit that `gateway` has seen.
  void halt_for_lost_commit(const std::string& gateway);

  // Whether commits that the history lacks may still be replayed from the witnesses.
  bool is_replay_pending() const { return is_replay_pending_; }

  // Halts the group if `is_lost`, which tests the last commit to `map` that `gateway` has seen,
  // still holds after the pending replay.
  void check_after_replay(std::string gateway, MapId map, std::function<bool()> is_lost);

  // Sends the new position to the witnesses soon. May be called while a command is applied.
  void notify_change() { position_changed_.notify_all(); }

  // Sends `command` to the witnesses. Must be called for each commit that is proposed, at `index`.
  void publish_commit(uint64_t index, ByteSpan command);

  // Publishes at once, and succeeds when the witnesses have stored `position`, which the history
  // includes. Fails with kUnavailable after a timeout, or when this object is destroyed.
  Task<Status> wait_until_witnessed(uint64_t position, WitnessRequirement requirement);

  // The same for the commits up to `position`, which also succeeds when the witnesses cover them.
  // It publishes the position only if that is impossible, or has not happened after `delay`.
  Task<Status> wait_until_commits_witnessed(uint64_t position, Duration delay = {});

  // The same for the current position, after a management command. A recovery waits for no witness.
  Task<Status> wait_until_change_witnessed(
      WitnessRequirement requirement = WitnessRequirement::kRunning);

  // Whether a management command at `position` needs no wait for WitnessRequirement::kEnough.
  bool is_change_witnessed(uint64_t position) const {
    return !group_.requires_witnesses || group_.get_history().is_reconciling() ||
           position <= get_witnessed_position();
  }

  // Returns the highest position that enough witnesses have stored in this term.
  uint64_t get_witnessed_position() const {
    return publication_->positions[std::to_underlying(WitnessRequirement::kEnough)];
  }

  // The same for the commits alone.
  uint64_t get_witnessed_commit_position() const {
    return std::max(get_witnessed_position(), publication_->covered_position);
  }

  // Returns a claim that covers `known_position`, which `node` has stored. Halts the group if its
  // history lacks that position.
  Result<proto::HistoryClaim> make_claim(NodeId node, uint64_t known_position);

  // Sends `request` with a claim, and returns the response's payload if `node` has accepted it.
  template <typename Request>
  Task<Result<Buffer>> call_with_claim(NodeId node,
                                       rpc::Method<Request, proto::ClaimResponse> method,
                                       Request request, BufferChain payload = {},
                                       rpc::Lane lane = rpc::Lane::kBulk) {
    uint64_t known_position = 0;
    for (int attempt = 0; attempt < kMaxClaimAttemptCount; ++attempt) {
      CO_ASSIGN_OR_RETURN(*request.mutable_claim(), make_claim(node, known_position));
      CO_RETURN_IF_ERROR(check_current());
      CO_ASSIGN_OR_RETURN(const auto response, co_await cluster_.call_node(
                                                   node, method, request, payload, {.lane = lane}));
      if (response.body.is_accepted()) {
        co_return response.payload;
      }
      known_position = response.body.known_position();
    }
    co_return make_error(ErrorCode::kBusy, "newer claims have overtaken the request to node {}",
                         node);
  }

 private:
  static constexpr int kMaxClaimAttemptCount = 4;

  struct Publication {
    std::array<uint64_t, 2> positions{};  // The highest one that meets each WitnessRequirement.
    uint64_t covered_position = 0;        // See CommitPublication.
    bool is_ended = false;
    WaitQueue changed;
  };

  static Task<Status> wait_for_position(std::shared_ptr<Publication> publication, uint64_t position,
                                        WitnessRequirement requirement, bool accepts_commits);

  Task<> guard_history();
  Task<> start_timeline(bool needs_confirmation);
  Task<> record_member_changes(std::vector<Address> members);
  Task<> detect_later_generation();
  Task<> commit_change(proto::ChangeHistoryRequest change);
  Task<> set_needs_confirmation(bool needs_confirmation);
  Task<> halt_if_rolled_back(NodeId node, uint64_t known_position);
  Task<> wait_for_witnesses();
  bool update_awaited_witnesses(const std::set<NodeId>& confirming_nodes);
  Task<> query_witness(NodeId node, std::set<NodeId>& confirming_nodes);
  Task<> wait_for_other_groups();
  Task<> replay_lost_commits();
  Task<> run_deferred_checks();
  Task<> publish_positions();
  Task<> publish_position(NodeId node);
  void publish_awaited_position();
  void publish_commits();
  void request_publication(uint64_t position);
  bool may_publish_commits() const;
  void update_witnessed_position();
  bool is_node_up(NodeId node) const;
  void update_publication_lag();
  Task<> transfer_leadership();
  Task<> transfer_unconfirmed_leadership();
  using SuccessorProbe = Task<bool> (*)(ClusterClient&, ShardId, Address);
  Task<> transfer_to_random_member(SuccessorProbe probe);
  void advance_state(proto::HistoryStatus::State state);

  GuardedGroup group_;
  ClusterClient& cluster_;
  proto::HistoryStatus status_;                     // The state, and the witness of a rollback.
  std::map<NodeId, uint64_t> published_positions_;  // What each witness has accepted.
  std::set<NodeId> called_nodes_;                   // Witnesses with a call in flight.
  // For each witness that lacks the position: the publication rounds since it last stored one.
  // Unlike a time, it does not grow while this process is paused.
  std::map<NodeId, uint64_t> missed_round_counts_;
  bool is_publication_late_ = group_.requires_witnesses;
  std::vector<NodeId> witnesses_;
  uint64_t viewless_round_count_ = 0;  // In which a position was awaited without a cluster view.
  // Any position that this term publishes includes those of earlier terms.
  uint64_t awaited_position_ = 0;
  CommitPublication commits_;
  WitnessedCommits lost_commits_;  // The latest ones that a confirmation has found.
  bool is_replay_pending_ = false;
  std::map<std::pair<std::string, MapId>, std::function<bool()>> deferred_checks_;  // By gateway.
  const std::shared_ptr<Publication> publication_ = std::make_shared<Publication>();
  Callback publish_callback_{[this] { publish_awaited_position(); }};
  Callback commit_callback_{[this] { publish_commits(); }};
  WaitQueue position_changed_;
  TaskScope rollback_checks_;
  TaskScope leadership_transfer_;
  TaskScope tasks_;
};

}  // namespace caldera
