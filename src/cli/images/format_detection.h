#pragma once

#include "cli/images/large_files.h"

namespace caldera::cli {

// Fails with kInvalidArgument, and names the next step, if `file` has the signature of a format
// that would import as an unusable disk.
Status check_image_is_raw(const InputFile& file);

}  // namespace caldera::cli
