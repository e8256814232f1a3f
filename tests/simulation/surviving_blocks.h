#pragma once

#include "management/check.h"
#include "nbd/uri.h"
#include "simulation/volume_model.h"
#include "simulation/workload_context.h"

namespace caldera::simulation {

// Reads each block of the volume or snapshot `name`, after the faults have destroyed rows. A block
// must have a content that `model` permits. Its read may fail only if one of those rows
// held such a content or a page of a block map, and if `check` names the block.
Task<Status> verify_surviving_blocks(WorkloadContext& context, std::string name, nbd::Uri uri,
                                     VolumeModel& model, const management::CheckReport& check);

}  // namespace caldera::simulation
