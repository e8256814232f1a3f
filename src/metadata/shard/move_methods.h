#pragma once

#include "metadata/shard/move_space.pb.h"
#include "metadata/shard/shard_log.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::shard_log::ExportVolumesRequest, proto::BatchResponse>
    kExportVolumes{550};
inline constexpr rpc::Method<proto::shard_log::ImportVolumesRequest, proto::Empty> kImportVolumes{
    551};
inline constexpr rpc::Method<proto::shard_log::FenceMovesRequest, proto::Empty> kFenceMoves{552};
inline constexpr rpc::Method<proto::shard_log::FlattenChildrenRequest, proto::Empty>
    kFlattenChildren{553};
inline constexpr rpc::Method<proto::GetMoveSpaceRequest, proto::MoveSpace> kGetMoveSpace{554};

}  // namespace caldera::methods
