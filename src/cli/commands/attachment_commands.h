#pragma once

#include "cli/command.h"
#include "management/attachments.h"

namespace caldera::cli {

// Does what `volume attach` does for one volume, and prints its notices.
Result<management::Attachment> attach_volume_from_this_host(
    const GlobalOptions& options, const std::string& name,
    const management::AttachOptions& attach_options);

}  // namespace caldera::cli
