// Disk settings under which a guest sees the restart or failover of a gateway as a pause.
#pragma once

#include <string>
#include <vector>

#include "management/attachments.h"

namespace caldera::cli {

// Returns one line of QEMU arguments for each attachment, quoted for a shell.
Result<std::string> format_qemu_arguments(const std::vector<management::Attachment>& attachments);

// Returns one <disk> element of a libvirt domain for each attachment.
Result<std::string> format_libvirt_disks(const std::vector<management::Attachment>& attachments);

}  // namespace caldera::cli
