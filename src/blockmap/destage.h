#pragma once

#include "blockmap/run_reader.h"
#include "chunk/object_io.h"

namespace caldera {

// Moves the whole tail of a map that no gateway holds into chunks and runs. Fails with kFenced if a
// gateway opens the map first.
Task<Status> destage_detached_map(ObjectIo& io, Session& session, MapId map);

}  // namespace caldera
