#pragma once

#include <filesystem>

#include "api/json_text.h"

namespace caldera::api {

// Durably appends `record` as one line to the file `path`, which it creates with mode 0600. Blocks
// the thread. Each call opens the file, so renaming it rotates the log.
Status append_audit_record(const std::filesystem::path& path, const Json& record);

}  // namespace caldera::api
