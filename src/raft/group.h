#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/format_version.h"
#include "base/result.h"
#include "raft/generation.h"
#include "runtime/network.h"
#include "runtime/task.h"

namespace caldera::raft {

// Group 0 is the cluster group. A shard's group has the shard's number.
using GroupId = uint32_t;

struct MemberStatus {
  Address address;
  bool is_learner = false;  // It is joining, and quorum sizes do not include it yet.
  // Only the leader knows the remaining fields.
  bool is_reachable = false;
  bool is_recovering = false;  // Not counted in quorums yet, or too far behind to complete one.
  bool is_slow = false;  // Its network is much slower than that of the others, or loses packets.
};

struct GroupStatus {
  std::optional<Address> leader;
  std::vector<MemberStatus> members;
};

// The voters that a group is to have. A target supersedes those with a lower version.
struct MembershipTarget {
  uint64_t version = 0;
  std::vector<Address> voters;  // A leader that leaves prefers the first as its successor.
};

// One replica's part of a read barrier that a client evaluates itself. If a leader reports, and
// `required_follower_count` of its `follower_nonces` report the same term, then the leader has
// applied every command that was answered before the first of these reports.
struct TermReport {
  uint64_t term = 0;
  uint64_t boot_nonce = 0;
  bool is_leader = false;  // The remaining fields are a leader's.
  uint32_t required_follower_count = 0;
  std::vector<uint64_t> follower_nonces;  // The boots that count in its quorums.
};

// Receives the result of StateMachine::apply(). It must not call the Group.
using ProposalHandler = std::move_only_function<void(Result<std::string>)>;

// This process's replica of one Raft group. It must outlive the Tasks that it returns.
//
// Every Task fails with kNotLeader if the operation certainly had no effect; Error::detail then
// holds the leader's address, if one is known. It fails with kUnavailable if leadership was lost
// and the outcome is unknown. None waits indefinitely: a leader without a quorum steps down.
class Group {
 public:
  virtual ~Group() = default;

  // Replicates `command`, and returns the result of StateMachine::apply(). The command is appended
  // before the Task first suspends, so commands apply in the order in which their Tasks started.
  // Cancelling the Task does not withdraw the command. Fails with kOverloaded if too many bytes are
  // uncommitted, and with kInvalidArgument above kMaxCommandSize.
  virtual Task<Result<std::string>> propose(std::string command) = 0;

  // Like propose(), for a command that a guest waits for. It may call `handler` before it returns.
  // While such commands are frequent, other proposals and read barriers wait for the next one.
  // Returns the log index of the command, or 0 if `handler` has received an error.
  virtual uint64_t start_proposal(std::string_view command, ProposalHandler handler) = 0;

  // Succeeds once a quorum has confirmed this leader after the Task started, and every command
  // committed before then is applied. Concurrent calls share one round of messages.
  virtual Task<Status> read_barrier() = 0;

  // Like read_barrier(), for a request that a guest waits for. It does not wait for a proposal.
  virtual Task<Status> urgent_read_barrier() = 0;

  // Sends no message. Fails with kUnavailable if this replica can take no part in such a barrier.
  virtual Result<TermReport> report_term() const = 0;

  // Whether this replica leads and has applied every command of earlier terms.
  virtual bool is_leader() const = 0;

  virtual uint64_t get_term() const = 0;

  // The format version of the applied state.
  virtual FormatVersion get_format_version() const = 0;

  // Resumes after is_leader() has changed. It may have changed back by then, in a later term.
  virtual Task<> wait_for_leadership_change() = 0;

  // Returns the address of the leader, or an empty string. It is that of this replica only if
  // is_leader() holds.
  virtual std::string find_leader() const = 0;

  // Resumes once find_leader() is neither empty nor `leader`.
  virtual Task<> wait_for_other_leader(std::string leader) = 0;

  // Reports that a client waits for the leader, which is then replaced soon if it stays silent.
  virtual void suspect_leader() = 0;

  // Returns the kNotLeader error that propose() returns on a follower.
  virtual Error make_not_leader_error() const = 0;

  virtual uint64_t get_applied_index() const = 0;

  // Whether this leader won a recovery election, or succeeds a leader that may have won one and has
  // committed no command. Too many old disks may then have rolled the log back. Meaningful until
  // the first command of this term is applied.
  virtual bool may_follow_recovery() const = 0;

  // The commit index with which this leader was elected. Requires is_leader().
  virtual uint64_t get_initial_commit_index() const = 0;

  // Tells the leader that the log of `group` is known to lack committed entries. That is its own
  // group, or another one, whose disks it may share. While `group` is set, a replica that restarts
  // ignores all that have not, so a disk that holds those entries keeps them.
  virtual void set_rolled_back_group(std::optional<GroupId> group) = 0;

  // Whether any replica of this process has halted, because committed entries conflict.
  virtual bool has_conflict_on_disk() const = 0;

  // Whether the applied state includes everything committed before this process started. It may
  // still lag the leader. A replica answers no request from its state unless this holds. It
  // turns false if the group halts because its committed entries conflict.
  virtual bool can_answer() const = 0;

  virtual GroupStatus get_status() const = 0;

  // Transfers leadership to the voter at `target`, and succeeds once this replica has stepped down.
  // Proposals fail with kNotLeader meanwhile. Fails with kBusy if `target` is unreachable or
  // recovering, and with kTimeout if it does not take over.
  virtual Task<Status> transfer_leadership(Address target) = 0;

  // Succeeds if exactly the voters of `target` are the committed members. Otherwise it starts the
  // next change that is possible, if any, and fails with kBusy: call it again, on whichever replica
  // leads. New members join as learners, and their processes must open the group too. A voter
  // leaves only after all new ones vote. Fails with kConflict if `target` is superseded. A vacant
  // member, or one that is being replaced, counts as a voter here.
  virtual Status advance_membership(const MembershipTarget& target) = 0;

  // Asks the voters of `target`, which omits this process, for their state. Empties this replica
  // and its state machine if one of them continues its history, and has committed its removal.
  virtual void discard_if_removed(const MembershipTarget& target) = 0;

  // Reports that this process belongs to an existing cluster. Soon empties this replica if it holds
  // a group that has formed and never served, and for group 0 all such replicas of the process.
  virtual void abandon_provisional_formation() = 0;

  // Whether either of the two has ever emptied this replica.
  virtual bool was_discarded() const = 0;

  // Replaces the `initial_members` of Host::open_group().
  virtual void set_initial_members(const std::vector<std::string>& addresses) = 0;

  virtual StateMachine& get_state_machine() = 0;

  // Durably records that a recovery may start `generation`. Fails with kConflict unless that is
  // above get_reserved_generation().
  virtual Task<Status> reserve_generation(uint32_t generation) = 0;
  virtual uint32_t get_reserved_generation() const = 0;

  // Makes this replica the only member of the group, whatever the others have committed, and
  // resumes once that is durable. Only a MembershipTarget above the generation's first index
  // changes the members. Fails with kConflict unless the generation is above all that this replica
  // knows.
  virtual Task<Status> start_generation(GenerationStart start) = 0;

  // Sets the generation that the cluster group has recorded for this group, until the process ends.
  // A replica is inactive, and so cannot lead, while it is of an earlier generation, or has started
  // a later one that has neither served nor gained another voter.
  virtual void set_recorded_generation(uint32_t generation) = 0;

  // Returns the highest position of the earlier history that the new generation may replace, until
  // complete_fencing() is called. The leader sends no message before that.
  virtual std::optional<uint64_t> get_position_limit() const = 0;
  // Both have no effect unless the replica is in `generation`, and has a position limit. The second
  // makes it inactive, because the earlier history has reached `position`.
  virtual void complete_fencing(uint32_t generation) = 0;
  virtual void supersede_generation(uint32_t generation, uint64_t position) = 0;

  // Keeps a restored replica from rejoining the earlier generation for another timeout. Fails with
  // kConflict if it has rejoined, or if `generation` is superseded.
  virtual Status renew_generation(uint32_t generation) = 0;

  // Sets the address, or none, that kNotLeader errors name while this replica knows no leader.
  virtual void set_leader_hint(std::string leader) = 0;
};

}  // namespace caldera::raft
