#pragma once

#include "cli/images/large_files.h"

namespace caldera::cli {

// Fails with kInvalidArgument, and names the next step, if `file` has the signature of a format
// that would import as an unusable disk.
Status check_image_is_raw(const InputFile& file);

// The same, for the first and the last 512 bytes of an image. Either may be empty.
Status check_sectors_are_raw(std::string_view image_name, std::string header, std::string footer);

}  // namespace caldera::cli
