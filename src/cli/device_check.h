#pragma once

#include <string>

#include "runtime/disk.h"

namespace caldera::cli {

// Fails with kInvalidArgument unless `disk` has a superblock, or is blank at both ends. File
// systems, partition tables, RAID and volume managers all have a signature at one of them.
Task<Status> check_device_holds_no_other_data(Disk& disk, std::string path);

}  // namespace caldera::cli
