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

// The records that a move between shards also uses.
proto::shard_log::VolumeRecord encode_volume_record(VolumeId id, const VolumeState& volume);
proto::shard_log::AttachmentRecord encode_attachment_record(AttachmentId id,
                                                            const AttachmentState& attachment);
void insert_volume_record(ShardState& state, const proto::shard_log::VolumeRecord& record);
void insert_attachment_record(ShardState& state, const proto::shard_log::AttachmentRecord& record);

}  // namespace caldera
