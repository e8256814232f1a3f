// The contract between a Raft group and the state that it replicates.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/format_version.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/clock.h"

namespace caldera::raft {

// The limit for one command and for one checkpoint piece.
inline constexpr size_t kMaxCommandSize = 8 * kMiB;

// The state at the moment of its capture, serialized piece by piece while later commands apply.
// Several may exist at once, and any may be destroyed unfinished.
class Checkpoint {
 public:
  virtual ~Checkpoint() = default;

  // Returns the next piece, or nullopt after the last one. The event loop runs between calls, so a
  // piece should take well under a millisecond to build: 64 to 256 KiB is typical.
  virtual std::optional<std::string> read_piece() = 0;
};

// Builds a state from the pieces of one Checkpoint, beside the current state. Destroying it before
// finish() changes nothing.
class CheckpointRestorer {
 public:
  virtual ~CheckpointRestorer() = default;

  // Receives the pieces in order, with their original boundaries and verified checksums.
  virtual Status add_piece(std::string_view piece) = 0;

  // Replaces the state machine's whole state. No Checkpoint of the old state exists at that time.
  virtual Status finish() = 0;
};

struct LoggedCommand {
  uint64_t index = 0;
  std::string_view data;
};

// Which commands of a log may have been acknowledged. The defaults stand for all of them.
struct ConfirmedIndexes {
  uint64_t last_index = UINT64_MAX;  // None after this one.
  // The commands from this index, exclusive, to `last_index` were not known to be committed when
  // the log's unconfirmed part began. Only an earlier leader can have acknowledged them.
  uint64_t committed_index = UINT64_MAX;
};

class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies a committed command, and returns the result for its proposer. It must be deterministic
  // and must not call Group::propose(). `index` increases, with gaps. After a restart, the commands
  // since the last checkpoint are applied again, to the restored state.
  virtual std::string apply(uint64_t index, std::string_view command) = 0;

  // Must be cheap: it copies references, not contents.
  virtual std::unique_ptr<Checkpoint> capture_checkpoint() = 0;

  virtual std::unique_ptr<CheckpointRestorer> begin_restore() = 0;

  // The format versions of the state, and of `command`. A replica raises its disk to that version
  // before it stores either, and stops if this release does not support it.
  virtual FormatVersion get_format_version() const { return kFormatVersion1; }
  virtual FormatVersion get_command_version(std::string_view /*command*/) const {
    return kFormatVersion1;
  }

  // The index of the last applied command that stored data may depend on, or 0. A history that has
  // forked from old or blank disks has no such command of its own, so a forced quorum can drop it.
  // An upper bound replaces an index that is unknown, and may exceed the applied index.
  virtual uint64_t get_confirmed_index() const { return 0; }

  // Returns upper bounds for the log that continues the applied state with `unapplied_commands`.
  virtual ConfirmedIndexes predict_confirmed_indexes(
      std::span<const LoggedCommand> /*unapplied_commands*/) const {
    return {};
  }

  // Whether the group has served nothing since it formed, or since its generation started.
  virtual bool is_provisional() const { return false; }
};

inline std::vector<std::string> read_all_pieces(Checkpoint& checkpoint) {
  std::vector<std::string> pieces;
  while (std::optional<std::string> piece = checkpoint.read_piece()) {
    pieces.push_back(*std::move(piece));
  }
  return pieces;
}

// Frees each piece after its use, so that the new state reuses its memory.
inline Status restore_state_machine(StateMachine& state_machine, std::vector<std::string> pieces) {
  const std::unique_ptr<CheckpointRestorer> restorer = state_machine.begin_restore();
  for (std::string& piece : pieces) {
    RETURN_IF_ERROR(restorer->add_piece(std::string(std::move(piece))));
  }
  return restorer->finish();
}

}  // namespace caldera::raft
