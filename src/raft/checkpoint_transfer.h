// Streams a state machine to a follower whose next entry has been discarded.
#pragma once

#include <memory>
#include <optional>

#include "raft/state_machine.h"
#include "raft/transport.h"

namespace caldera::raft {

// Sends the pieces of `checkpoint`, one at a time, and then `prefix`. Each message is a copy of
// `identity`, which names the group, the term and the transfer.
Task<Status> send_checkpoint(Transport& transport, std::string address,
                             proto::CheckpointPiece identity,
                             std::unique_ptr<Checkpoint> checkpoint, proto::LogPrefix prefix);

// A checkpoint whose pieces have all arrived.
struct ReceivedCheckpoint {
  uint64_t term = 0;
  proto::LogPrefix prefix;
  std::unique_ptr<CheckpointRestorer> restorer;
};

// Assembles one transfer at a time. The first piece of a transfer abandons the previous one.
class CheckpointReceiver {
 public:
  explicit CheckpointReceiver(StateMachine& state_machine) : state_machine_(state_machine) {}

  // Returns the checkpoint if `piece` ends it. Fails with kConflict if `piece` is out of sequence.
  Result<std::optional<ReceivedCheckpoint>> add_piece(const proto::CheckpointPiece& piece);

 private:
  StateMachine& state_machine_;
  std::unique_ptr<CheckpointRestorer> restorer_;
  uint64_t transfer_id_ = 0;
  uint64_t next_piece_index_ = 0;
};

}  // namespace caldera::raft
