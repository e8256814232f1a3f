#pragma once

#include "metadata/shard/move_space.pb.h"
#include "metadata/shard/shard_state.h"

namespace caldera::queries {

Result<proto::MoveSpace> get_move_space(const ShardState& state,
                                        const proto::GetMoveSpaceRequest& request);

}  // namespace caldera::queries
