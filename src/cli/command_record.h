// Describes this process for the cluster's audit log.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "protocol/idempotency.pb.h"

namespace caldera::cli {

// Returns printable ASCII, or an empty string if the name is unknown.
std::string get_host_name();

// Returns the login name, which survives sudo, or else the user's number.
std::string get_user_name();

// Keeps the first 16 KiB of `arguments`.
std::shared_ptr<const proto::CommandRecord> make_command_record(
    const std::vector<std::string>& arguments);

}  // namespace caldera::cli
