// Blocking access to the other programs on a hypervisor.
#pragma once

#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/clock.h"

namespace caldera::relay {

std::string quote_for_shell(const std::string& text);

// Returns the stdout of a program in PATH, which inherits stderr. Fails unless it exits with 0.
Result<std::string> run_program(const std::vector<std::string>& arguments);

// Fails with kInvalidArgument if `path` is too long for a Unix socket.
Status validate_socket_path(const std::filesystem::path& path);

// Each read and write of the result fails after `timeout`, unless that is 0.
Result<FileDescriptor> connect_unix_socket(const std::filesystem::path& path, Duration timeout);

// Fails with kNotFound.
Result<uid_t> find_user_id(const std::string& name);

}  // namespace caldera::relay
