// The checkpoint of a shard: a format version, then length-prefixed CheckpointRecord messages,
// split into pieces at any byte.
#pragma once

#include <memory>

#include "metadata/shard/shard_state.h"
#include "raft/state_machine.h"

namespace caldera {

std::unique_ptr<raft::Checkpoint> make_checkpoint_writer(ShardTables tables);

// `destination` must outlive the result. Its observer is kept.
std::unique_ptr<raft::CheckpointRestorer> make_checkpoint_restorer(ShardState& destination);

}  // namespace caldera
