#pragma once

#include "blockmap/map_context.h"
#include "protocol/usage.pb.h"

namespace caldera {

// Scans the versions that `job` names in `shard`, and reads no data blocks. It omits a version that
// is released, or whose volume is opened, during its scan. Fails with kUnavailable if the lookup of
// one GiB times out.
Task<Result<proto::RecordUsageRequest>> measure_map(ObjectIo& io, ShardId shard,
                                                    const proto::MeasureJob& job);

}  // namespace caldera
