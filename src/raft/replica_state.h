#pragma once

#include <string>

#include "raft/log.h"
#include "raft/message.h"
#include "raft/options.h"

namespace caldera::raft {

// What the roles of one replica share.
struct ReplicaState {
  ReplicaOptions options;
  std::string address;
  uint64_t boot_nonce = 0;
  proto::HardState hard_state;
  Log log;
  uint64_t commit_index = 0;

  // True from boot until a leader admits this replica. Its disk may be an old copy, so it may have
  // forgotten votes and entries, and ordinary quorums must not count it.
  bool is_recovering = true;

  // While true, the disk has lost durable records and stores nothing. The replica takes no entries,
  // and only tells candidates what it still holds.
  bool is_disk_damaged = false;

  // If not empty, describes two committed entries that contradict each other. The replica has then
  // halted, so that neither history overwrites the other or decides what is garbage.
  std::string conflict;

  // See Group::set_rolled_back_group(). A follower copies it from its leader.
  RollbackCause rollback_cause = kNoRollback;

  // An idle group has had no entry and no read barrier for some time, so no gateway uses it. Its
  // heartbeat interval and its timeouts are longer. A follower copies this from its leader.
  bool is_idle = false;

  Duration get_idle_extension() const { return is_idle ? 2 * options.heartbeat_interval : 0s; }
  Duration get_heartbeat_interval() const {
    return options.heartbeat_interval + get_idle_extension();
  }

  Message make_message(const std::string& recipient, const MessageBody& body) const {
    return {.peer = recipient,
            .header = {.term = hard_state.term(),
                       .replica_id = hard_state.replica_id(),
                       .boot_nonce = boot_nonce,
                       .is_recovering = is_recovering},
            .body = body};
  }
};

}  // namespace caldera::raft
