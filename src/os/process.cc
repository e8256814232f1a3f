#include "os/process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/scope_exit.h"
#include "os/files.h"
#include "os/pid_file.h"

namespace caldera {
namespace {

std::vector<char*> make_argument_pointers(const std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  pointers.push_back(nullptr);
  return pointers;
}

void reset_signals(posix_spawnattr_t& attributes) {
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
}

Result<pid_t> start_command(const std::vector<std::string>& arguments) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const ScopeExit release([&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  });
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  reset_signals(attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  const std::vector<char*> pointers = make_argument_pointers(arguments);
  pid_t pid = 0;
  if (const int error =
          posix_spawnp(&pid, pointers.front(), &actions, &attributes, pointers.data(), environ)) {
    return make_system_error(error, "cannot start " + arguments.front());
  }
  return pid;
}

Status wait_for_success(pid_t pid) {
  int status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) < 0) {
    return make_system_error(errno, fmt::format("cannot wait for process {}", pid));
  }
  if (WIFSIGNALED(status)) {
    return make_error(ErrorCode::kIo, "ended by signal {}", WTERMSIG(status));
  }
  if (WEXITSTATUS(status) != 0) {
    return make_error(ErrorCode::kIo, "exit status {}", WEXITSTATUS(status));
  }
  return {};
}

}  // namespace

std::vector<Status> run_commands(const std::vector<std::vector<std::string>>& commands) {
  std::vector<Result<pid_t>> pids;
  std::ranges::transform(commands, std::back_inserter(pids), start_command);
  std::vector<Status> results;
  results.reserve(pids.size());
  for (const Result<pid_t>& pid : pids) {
    results.push_back(pid ? wait_for_success(*pid) : std::unexpected(pid.error()));
  }
  return results;
}

Result<std::string> get_executable_path() {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) {
    return make_system_error(error.value(), "cannot read /proc/self/exe");
  }
  return path.string();
}

Result<ProcessHandle> ProcessHandle::open(pid_t pid) {
  const int descriptor = syscall(SYS_pidfd_open, pid, 0);
  if (descriptor < 0) {
    return make_system_error(errno, fmt::format("cannot open process {}", pid));
  }
  return ProcessHandle(pid, FileDescriptor(descriptor));
}

Result<ProcessHandle> ProcessHandle::spawn(const std::vector<std::string>& arguments,
                                           const std::filesystem::path& log_path) {
  ASSIGN_OR_RETURN(const FileDescriptor log, open_file(log_path, O_WRONLY | O_CREAT | O_APPEND));
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const ScopeExit release([&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  });
  posix_spawn_file_actions_adddup2(&actions, log.get_value(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log.get_value(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");

  reset_signals(attributes);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  const std::vector<char*> pointers = make_argument_pointers(arguments);
  pid_t pid = 0;
  if (const int error =
          posix_spawn(&pid, pointers.front(), &actions, &attributes, pointers.data(), environ)) {
    return make_system_error(error, "cannot start " + arguments.front());
  }
  return open(pid);
}

std::optional<ProcessHandle> ProcessHandle::find_by_pid_file(const std::filesystem::path& path) {
  const std::optional<pid_t> pid = find_pid_file_holder(path);
  if (!pid) {
    return std::nullopt;
  }
  Result<ProcessHandle> process = open(*pid);
  // The second look-up proves that the pid was not reused in between.
  if (!process || find_pid_file_holder(path) != pid) {
    return std::nullopt;
  }
  return *std::move(process);
}

bool ProcessHandle::is_terminating() const {
  constexpr std::string_view kPendingSignalsField = "\nShdPnd:\t";
  const Result<std::string> status = read_file(fmt::format("/proc/{}/status", pid_));
  if (!status || status->contains("\nState:\tZ")) {
    return true;
  }
  const size_t position = status->find(kPendingSignalsField);
  if (position == std::string::npos) {
    return false;
  }
  const uint64_t pending_signals =
      std::strtoull(status->c_str() + position + kPendingSignalsField.size(), nullptr, 16);
  return (pending_signals & 1U << (SIGKILL - 1)) != 0;
}

Status ProcessHandle::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, descriptor_.get_value(), signal_number, nullptr, 0) != 0 &&
      errno != ESRCH) {
    return make_system_error(errno, fmt::format("cannot signal process {}", pid_));
  }
  return {};
}

bool ProcessHandle::wait_for_exit(Duration timeout) const {
  pollfd request{.fd = descriptor_.get_value(), .events = POLLIN};
  return poll(&request, 1, std::max<int64_t>(timeout / 1ms, 0)) > 0;
}

}  // namespace caldera
