#pragma once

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

}  // namespace caldera::methods
