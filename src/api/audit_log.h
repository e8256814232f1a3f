#pragma once

#include <filesystem>

#include "api/json_text.h"
#include "protocol/idempotency.pb.h"

namespace caldera::api {

// Returns {"time", "id", "event"} with the members of `details`.
Json make_audit_record(uint64_t id, std::string_view event, const Json& details);
Json make_command_audit_record(const proto::CommandRecord& command);

// Durably appends `record` as one line to the file `path`, which it creates with mode 0600. Blocks
// the thread. Each call opens the file, so renaming it rotates the log. Thread-safe.
Status append_audit_record(const std::filesystem::path& path, const Json& record);

}  // namespace caldera::api
