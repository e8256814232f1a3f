#include "relay/guest_process.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>

#include <sstream>

#include "os/files.h"

namespace caldera::relay {
namespace {

// The headers of Linux 6.1 lack SO_PEERPIDFD and PID_FS_MAGIC.
constexpr int kPeerPidfdOption = 77;
constexpr long kPidFileSystemMagic = 0x50494446;

// Counted from the end of the command name in /proc/PID/stat.
constexpr int kStartTimeFieldNumber = 20;

// Returns 0 if it is unreadable.
uint64_t read_start_time(pid_t pid) {
  const std::string statistics = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  std::istringstream fields(statistics.substr(statistics.rfind(')') + 1));
  std::string skipped_field;
  for (int number = 1; number < kStartTimeFieldNumber; ++number) {
    fields >> skipped_field;
  }
  uint64_t start_time = 0;
  fields >> start_time;
  return start_time;
}

FileDescriptor open_pidfd(pid_t pid) { return FileDescriptor(syscall(SYS_pidfd_open, pid, 0)); }

// Outside the pidfs file system, all pidfds share one inode.
uint64_t get_unique_inode(const FileDescriptor& pidfd) {
  struct statfs file_system{};
  struct stat status{};
  const bool is_unique = fstatfs(pidfd.get_value(), &file_system) == 0 &&
                         file_system.f_type == kPidFileSystemMagic &&
                         fstat(pidfd.get_value(), &status) == 0;
  return is_unique ? status.st_ino : 0;
}

}  // namespace

bool ProcessId::is_same_process(const ProcessId& other) const {
  if (pidfd_inode != 0 && other.pidfd_inode != 0) {
    return pidfd_inode == other.pidfd_inode;
  }
  return start_time != 0 && start_time == other.start_time && pid == other.pid &&
         pid_namespace == other.pid_namespace;
}

PeerProcess identify_peer(const FileDescriptor& unix_socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  getsockopt(unix_socket.get_value(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  int descriptor = -1;
  size = sizeof(descriptor);
  getsockopt(unix_socket.get_value(), SOL_SOCKET, kPeerPidfdOption, &descriptor, &size);
  FileDescriptor pidfd = descriptor >= 0 ? FileDescriptor(descriptor) : open_pidfd(credentials.pid);
  const ProcessId id{.pid = credentials.pid,
                     .start_time = read_start_time(credentials.pid),
                     .pid_namespace = get_pid_namespace(),
                     .pidfd_inode = get_unique_inode(pidfd)};
  return {id, std::move(pidfd)};
}

Result<FileDescriptor> open_process(const ProcessId& id) {
  if (id.start_time == 0 || id.pid_namespace != get_pid_namespace()) {
    return make_error(ErrorCode::kUnsupported, "the process is in another PID namespace");
  }
  FileDescriptor pidfd = open_pidfd(id.pid);
  const int error_number = pidfd.is_open() ? 0 : errno;
  const uint64_t start_time = read_start_time(id.pid);
  pollfd request{.fd = pidfd.get_value(), .events = POLLIN};
  if (error_number == ESRCH || (start_time != 0 && start_time != id.start_time) ||
      poll(&request, 1, 0) > 0) {
    return make_error(ErrorCode::kNotFound, "process {} has exited", id.pid);
  }
  if (error_number != 0) {
    return make_error(ErrorCode::kIo, "cannot open process {}: errno={}", id.pid, error_number);
  }
  return pidfd;
}

uint64_t get_pid_namespace() {
  struct stat status{};
  return stat("/proc/self/ns/pid", &status) == 0 ? status.st_ino : 0;
}

std::string read_boot_id() {
  const std::string text = read_file("/proc/sys/kernel/random/boot_id").value_or("");
  return text.substr(0, text.find('\n'));
}

}  // namespace caldera::relay
