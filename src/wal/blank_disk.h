// Only a blank disk is formatted without an operator's command. docs/formats/wal.md defines it.
#pragma once

#include "runtime/disk.h"

namespace caldera::wal {

inline constexpr std::string_view kNotBlankDetail = "disk_not_blank";

// Fails with kInvalidArgument and kNotBlankDetail if `disk` holds data or has an unreadable sector.
Task<Status> check_disk_is_blank(Disk& disk);

// Durably makes `disk` blank. If it is interrupted, the disk is unchanged or cannot be opened.
Task<Status> erase_disk(Disk& disk);

}  // namespace caldera::wal
