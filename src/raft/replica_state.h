#pragma once

#include <string>
#include <vector>

#include "raft/log.h"
#include "raft/options.h"

namespace caldera::raft {

// A message and its entries.
struct Envelope {
  std::string peer;  // The recipient of an outgoing message, or the sender of an incoming one.
  proto::Message message;
  std::vector<Entry> entries;
};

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

  // See Group::set_rolled_back(). A follower copies it from its leader.
  bool is_rolled_back = false;

  // Returns a message without a body that identifies this replica.
  Envelope make_envelope(const std::string& recipient) const {
    Envelope envelope{.peer = recipient};
    envelope.message.set_term(hard_state.term());
    envelope.message.set_replica_id(hard_state.replica_id());
    envelope.message.set_boot_nonce(boot_nonce);
    envelope.message.set_is_recovering(is_recovering);
    envelope.message.set_is_rolled_back(is_rolled_back);
    return envelope;
  }
};

}  // namespace caldera::raft
