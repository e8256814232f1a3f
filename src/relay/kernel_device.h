// The block devices of the kernel's NBD client, configured through netlink. All calls block, and
// changes need CAP_SYS_ADMIN.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/clock.h"

namespace caldera::relay {

// Loads the module if necessary. Fails with kUnsupported if the kernel has none.
Status load_nbd_driver();

// Its requests have no timeout, and wait while it has no socket.
class KernelDevice {
 public:
  // `socket` is in the transmission phase, with simple replies. `backend` identifies the device
  // until it is removed, unlike its index, which the kernel reuses.
  static Result<KernelDevice> create(std::string backend, const FileDescriptor& socket,
                                     uint64_t size_bytes, bool is_read_only);

  static std::optional<KernelDevice> find_by_backend(const std::string& backend);

  static std::vector<KernelDevice> list_by_backend_prefix(std::string_view prefix);

  // Whether `path`, such as /dev/nbd3, has the backend of any program.
  static bool has_backend(const std::filesystem::path& path);

  std::filesystem::path get_path() const;
  bool is_present() const;
  Result<uint64_t> read_size() const;

  // Returns a value that changes whenever a request starts or ends, or nullopt if none is in
  // flight.
  std::optional<std::string> read_pending_request_state() const;

  // Linux 6.12 first waits for the requests in flight, uninterruptibly, and meanwhile blocks all
  // other changes of NBD devices. So the process that serves those requests must not call it.
  Status set_size(uint64_t size_bytes) const;

  // Closes the kernel's copy of `socket` if it has not yet noticed the loss of the previous one.
  Status replace_socket(const FileDescriptor& socket) const;

  // Writes the page cache back first. Fails with kConflict if the device is open during all of
  // `timeout`, and then changes nothing.
  Status remove_if_unused(Duration timeout) const;

  // Fails all requests from now on. The device is removed at its last close.
  Status disconnect() const;

 private:
  class Request;

  KernelDevice(uint32_t index, std::string backend) : index_(index), backend_(std::move(backend)) {}

  Status try_remove() const;
  Request make_request(uint8_t command) const;
  Status set_removal_at_last_close(bool is_enabled) const;

  uint32_t index_;
  std::string backend_;
};

}  // namespace caldera::relay
