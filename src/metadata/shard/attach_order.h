// Keeps a late request from undoing an attach that was requested after it.
#pragma once

#include "metadata/shard/shard_state.h"

namespace caldera::commands {

// Not a command. Fails with kConflict if `target` was attached after ShardState::request_index.
Status check_no_later_attach(const ShardState& state, const AttachmentTarget& target);

// As attach_targets() and detach_targets(). A forced attach or a detach fails as a whole if that
// check fails for one of its targets.
Result<proto::AttachResponse> attach_in_order(ShardState& state,
                                              const proto::AttachRequest& request);
Result<proto::BatchResponse> detach_in_order(ShardState& state,
                                             const proto::TargetsRequest& request);

}  // namespace caldera::commands
