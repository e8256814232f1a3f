// The messages between replicas. Each struct is its own wire format, and each flag is 0 or 1.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "raft/entry.h"
#include "runtime/clock.h"

namespace caldera::raft {

// Tells the recipient that its term is stale.
struct StaleTerm {};

struct VoteRequest {
  uint64_t last_index = 0;
  uint64_t last_term = 0;
  uint64_t target_version = 0;  // Of the candidate's configuration.
  uint64_t is_pre_vote = 0;
};

struct VoteResponse {
  uint64_t candidate_nonce = 0;
  uint16_t is_pre_vote = 0;
  uint16_t is_granted = 0;
  uint16_t blocks_recovery = 0;  // A refusal that prevents a recovery election.
  uint16_t is_disk_damaged = 0;
  // The sender has entries, and none is newer than the candidate's last. Release 0.2.0 sends 0.
  uint32_t is_log_covered = 0;
  // In addition, its own log makes it a voter beside the candidate. Release 0.4.0 sends 0, and
  // reads this as a part of `is_log_covered`.
  uint32_t is_covered_voter = 0;
};

// Without entries, a heartbeat or a probe for the end of the follower's log.
struct AppendRequest {
  uint64_t previous_index = 0;
  uint64_t previous_term = 0;
  uint64_t commit_index = 0;
  uint64_t replicated_index = 0;  // Every member holds the entries up to this one.
  uint64_t read_round = 0;
  uint64_t follower_nonce = 0;  // The boot nonce that the leader knows, or zero.
  uint32_t is_admitted = 0;     // Ends the recovery of the boot `follower_nonce`.
  uint32_t is_idle = 0;         // See ReplicaState.
};

struct AppendResponse {
  uint64_t is_accepted = 0;
  uint64_t match_index = 0;     // For a rejection: the highest index that may match.
  uint64_t previous_index = 0;  // This field and the next two repeat the request.
  uint64_t read_round = 0;
  uint64_t follower_nonce = 0;
  // The follower's last committed entry, unless the request had entries and its boot nonce.
  uint64_t commit_index = 0;
  uint64_t commit_term = 0;
};

struct TimeoutNow {};

// Halts the recipient, whatever its term. The data of its one entry describes the conflict.
struct Conflict {};

// The index of an alternative is its type on the wire.
using MessageBody = std::variant<StaleTerm, VoteRequest, VoteResponse, AppendRequest,
                                 AppendResponse, TimeoutNow, Conflict>;

// Why a replica's disk may be an old copy. Release 0.3.0 sends kOwnRollback for any cause.
using RollbackCause = uint16_t;
inline constexpr RollbackCause kNoRollback = 0;
inline constexpr RollbackCause kOwnRollback = 1;
inline constexpr RollbackCause kOtherGroupRollback = 2;  // Plus the number of that group.

// Describes the sender.
struct MessageHeader {
  uint64_t term = 0;
  uint64_t replica_id = 0;
  uint64_t boot_nonce = 0;
  uint32_t generation = 0;  // Of its log. See generation.h.
  uint8_t is_recovering = 0;
  // It has formed its group, and has never served. Release 0.2.0 reads this as `is_recovering`.
  uint8_t is_provisional = 0;
  RollbackCause rollback_cause = kNoRollback;
};

// What the recipient has measured about its link to the sender. Only timeouts depend on it.
struct LinkConditions {
  Duration round_trip{};
  Duration scheduling_delay{};  // The recent maximum at either end.
  Duration one_way_duration{};  // For how long the sender has acknowledged no message.
};

struct Message {
  template <typename... Bodies>
  bool has_body() const {
    return (std::holds_alternative<Bodies>(body) || ...);
  }

  std::string peer;  // The recipient of an outgoing message, or the sender of an incoming one.
  MessageHeader header;
  MessageBody body;
  std::vector<Entry> entries;
  LinkConditions link;  // Of an incoming message.
  // If not empty, the member through which it has arrived, or through which it is also sent.
  std::string forwarder;
};

// Identifies the leader that has sent `message`. A fork and its group may have the same terms.
inline std::pair<uint64_t, uint64_t> get_leader_key(const Message& message) {
  return {message.header.term, message.header.boot_nonce};
}

// Appends the header and the body of `message` to `bytes`. Its entries travel separately.
void encode_message(uint32_t group, const Message& message, std::string& bytes);

// Replaces the header, the body and the entries of `message` with those at the start of `bytes` and
// `entry_bytes`, and advances both. Returns the group. Fails with kCorrupt.
Result<uint32_t> decode_message(ByteSpan& bytes, ByteSpan& entry_bytes, Message& message);

}  // namespace caldera::raft
