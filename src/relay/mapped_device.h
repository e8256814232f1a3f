// A mapped device is a KernelDevice on a relay's socket. Its record, the file devices/NAME in the
// relay directory, also outlives a reboot, so that its client can still be revoked.
#pragma once

#include "nbd/client.h"
#include "relay/kernel_device.h"
#include "relay/relay_files.h"

namespace caldera::relay {

// udev opens a device after each of its changes, and after each close by a writer.
inline constexpr Duration kLastCloseTimeout = 5s;

// Creates the directory of the records, and excludes other commands for the lifetime of the result.
// Fails with kPermissionDenied unless the caller is root. All changes below require it.
Result<FileDescriptor> lock_mapped_devices();

struct MappedDevice {
  // Fails with kNotFound.
  static Result<MappedDevice> load_record(const std::string& name);

  // Sorted by name.
  static Result<std::vector<MappedDevice>> load_all_records();

  // The symbolic link /dev/caldera/NAME, which exists while the kernel has the device.
  std::filesystem::path get_path() const;

  std::optional<KernelDevice> find_kernel_device() const;

  // Asks the gateways that its relay knows. Fails with kPermissionDenied if `uri` is revoked, and
  // with kUnavailable.
  Result<nbd::ExportInfo> query_gateway(Duration timeout) const;

  // Keeps `authority_certificate` if it verifies a gateway, and otherwise replaces it with
  // `previous_certificate` if that does. Fails with kUnavailable if neither does.
  Status select_authority(const std::string& previous_certificate, Duration timeout);

  // Stores the record, and starts the relay. Creates the device unless it exists, and returns once
  // it has its link and the volume's current size.
  Status ensure_device(Duration timeout);

  // Removes the device and its link, which releases the volume. The record remains. Fails with
  // kConflict if the device is open, unless `is_forced`, which fails its requests.
  Status remove_device(bool is_forced) const;

  Status remove_record() const;

  std::string name;  // A valid volume name.
  std::string uri;
  std::string authority_certificate;
  std::string export_name;  // On the relay's socket. Each KernelDevice gets another.
  std::vector<std::string> failover_addresses;  // For a new relay. The record lacks them.
};

// Returns the device that is, or was last, connected to `relay` with `export_name`.
std::optional<KernelDevice> find_kernel_device(const Relay& relay, const std::string& export_name);

// Returns the mapped devices that the kernel has, with or without a record.
std::vector<KernelDevice> list_kernel_devices();

}  // namespace caldera::relay
