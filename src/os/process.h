#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "runtime/clock.h"

namespace caldera {

// Returns the path of the running program.
Result<std::string> get_executable_path();

// Runs `commands` concurrently, and returns whether each has exited with status 0. They read
// /dev/null, and write to the stderr of this process. Their programs are searched in PATH.
std::vector<Status> run_commands(const std::vector<std::vector<std::string>>& commands);

// A handle to a process, which stays bound to it even if its pid is reused.
class ProcessHandle {
 public:
  // Starts `arguments` in a new session. It inherits no descriptor: stdin is /dev/null, and stdout
  // and stderr are appended to `log_path`.
  static Result<ProcessHandle> spawn(const std::vector<std::string>& arguments,
                                     const std::filesystem::path& log_path);

  // Returns the process that holds the pid file `path`.
  static std::optional<ProcessHandle> find_by_pid_file(const std::filesystem::path& path);

  pid_t get_pid() const { return pid_; }

  // Whether the process has been killed or has exited. It may still hold its files and sockets.
  bool is_terminating() const;

  // Has no effect if the process has exited.
  Status send_signal(int signal_number) const;

  // Returns whether all threads of the process have exited, at the latest after `timeout`.
  bool wait_for_exit(Duration timeout) const;

 private:
  ProcessHandle(pid_t pid, FileDescriptor descriptor)
      : pid_(pid), descriptor_(std::move(descriptor)) {}

  static Result<ProcessHandle> open(pid_t pid);

  pid_t pid_;
  FileDescriptor descriptor_;
};

}  // namespace caldera
