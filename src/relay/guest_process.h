// Identifies the process behind a connection, and detects its exit.
#pragma once

#include <string>

#include "base/file_descriptor.h"

namespace caldera::relay {

// Valid for one boot. A field that the kernel does not provide is 0.
struct ProcessId {
  pid_t pid = 0;            // 0 for a process outside `pid_namespace`.
  uint64_t start_time = 0;  // Distinguishes the processes that reuse `pid`.
  uint64_t pid_namespace = 0;
  uint64_t pidfd_inode = 0;  // The same in all namespaces. Requires Linux 6.9.

  bool is_known() const { return start_time != 0 || pidfd_inode != 0; }
  bool is_same_process(const ProcessId& other) const;  // False if either is unknown.
};

struct PeerProcess {
  ProcessId id;
  FileDescriptor pidfd;  // Readable once the process has exited. It may be closed.
};

PeerProcess identify_peer(const FileDescriptor& unix_socket);

// Returns a pidfd. Fails with kNotFound only if the process has certainly exited.
Result<FileDescriptor> open_process(const ProcessId& id);

uint64_t get_pid_namespace();
std::string read_boot_id();

}  // namespace caldera::relay
