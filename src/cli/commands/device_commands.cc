// The commands for the block devices of this host. Only `volume map` and `volume unmap` need
// cluster credentials.
#include <iostream>

#include "cli/cluster_operation.h"
#include "cli/commands/attachment_commands.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/hypervisor_settings.h"
#include "cli/nbd_tls.h"
#include "cli/size.h"
#include "management/clients.h"
#include "management/requests.h"
#include "os/files.h"
#include "protocol/client_tag.h"
#include "protocol/volume_move.h"
#include "relay/device_shutdown.h"
#include "relay/mapped_device.h"

namespace caldera::cli {
namespace {

using relay::MappedDevice;

constexpr const char* kForceDescription = "Also if the device is in use, which fails its I/O";

struct Arguments {
  std::string name;
  management::AttachOptions attach;
  std::optional<std::string> authority_path;
  std::vector<std::string> failover_addresses;
  bool is_forced = false;
};

struct DeviceInfo {
  MappedDevice device;
  std::optional<std::string> kernel_path;  // Absent after a reboot.
  std::optional<uint64_t> size_bytes;
};

DeviceInfo describe_device(const MappedDevice& device) {
  DeviceInfo info{device};
  if (const auto kernel_device = device.find_kernel_device()) {
    info.kernel_path = kernel_device->get_path();
    info.size_bytes = kernel_device->read_size().value_or(0);
  }
  return info;
}

TableRow make_device_row(const DeviceInfo& info) {
  return {info.device.name, info.device.get_path(), info.kernel_path.value_or("-"),
          info.size_bytes ? format_size(*info.size_bytes) : "-"};
}

Json make_device_json(const DeviceInfo& info) {
  return {{"name", info.device.name},
          {"path", info.device.get_path().string()},
          {"device", management::to_json_or_null(info.kernel_path)},
          {"size_bytes", management::to_json_or_null(info.size_bytes)}};
}

Status ensure_and_print_device(const GlobalOptions& options, MappedDevice& device) {
  RETURN_IF_ERROR(device.ensure_device(options.get_timeout(60s)));
  options.prints_json ? print_json(make_device_json(describe_device(device)))
                      : print_line(device.get_path().string());
  return {};
}

Result<FileDescriptor> lock_device(const std::string& name) {
  RETURN_IF_ERROR(management::validate_name("device", name));
  return relay::lock_mapped_devices();
}

Result<std::optional<MappedDevice>> find_record(const std::string& name) {
  Result<MappedDevice> device = MappedDevice::load_record(name);
  if (has_error(device, ErrorCode::kNotFound)) {
    return std::nullopt;
  }
  return device;
}

// The description of an export starts with the current name of its volume.
std::string get_volume_name(const nbd::ExportInfo& info) {
  return info.description.substr(0, info.description.find(' '));
}

// Excludes a device of another cluster. With TLS, the next query does that, so the authority may
// have been replaced.
Status adopt_authority(const GlobalOptions& options, MappedDevice& device) {
  ASSIGN_OR_RETURN(const nbd::Uri uri, nbd::parse_uri(device.uri));
  ASSIGN_OR_RETURN(const std::string authority_certificate, load_authority_certificate(options));
  if (!uri.uses_tls && device.authority_certificate != authority_certificate) {
    return make_error(ErrorCode::kConflict,
                      "'{0}' was mapped with other credentials: use those, or 'caldera device "
                      "remove {0}'",
                      device.name);
  }
  device.authority_certificate = authority_certificate;
  return {};
}

// The gateway supplies the volume's current name.
Status revoke_client(const GlobalOptions& options, const MappedDevice& device) {
  ASSIGN_OR_RETURN(const nbd::Uri uri, nbd::parse_uri(device.uri));
  ASSIGN_OR_RETURN(const ExportName export_name, parse_export_name(uri.export_name));
  const Result<nbd::ExportInfo> info = device.query_gateway(options.get_timeout());
  if (has_error(info, ErrorCode::kPermissionDenied)) {
    return {};
  }
  const ClientId client = get_client_number(export_name.client);
  const Status status =
      info ? run_operation(options, management::revoke_volume_client, get_volume_name(*info),
                           management::ClientReference(
                               client, AttachmentId(qualify_identifier(
                                           export_name.shard, export_name.attachment.value))),
                           /*is_forced=*/true)
           : std::unexpected(info.error());
  if (!status) {
    return make_error(status.error().code,
                      "'{0}' has no device, but its client {1} remains: {2}. Repeat the command, "
                      "or keep that client with 'caldera device remove {0}'",
                      device.name, client, status.error());
  }
  return {};
}

Status unmap_volume(const GlobalOptions& options, MappedDevice device, bool is_forced) {
  RETURN_IF_ERROR(adopt_authority(options, device));
  RETURN_IF_ERROR(device.remove_device(is_forced));
  RETURN_IF_ERROR(revoke_client(options, device));
  return device.remove_record();
}

Status check_reusable(const GlobalOptions& options, const Arguments& arguments,
                      const MappedDevice& device) {
  const Result<nbd::ExportInfo> info = device.query_gateway(options.get_timeout());
  std::string problem;
  if (has_error(info, ErrorCode::kPermissionDenied)) {
    problem = "is revoked";
  } else if (!info) {
    return std::unexpected(info.error());
  } else if (get_volume_name(*info) != arguments.name) {
    problem = fmt::format("belongs to volume '{}'", get_volume_name(*info));
  } else if (((info->descriptor.flags & nbd::kExportReadOnly) != 0) !=
             arguments.attach.is_read_only) {
    problem = arguments.attach.is_read_only ? "is writable" : "is read-only";
  } else {
    return {};
  }
  return make_error(ErrorCode::kConflict, "{} {}: run 'caldera volume unmap {}' first",
                    device.get_path().string(), problem, device.name);
}

Status run_map(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_device(arguments.name));
  RETURN_IF_ERROR(relay::load_nbd_driver());
  ASSIGN_OR_RETURN(std::optional<MappedDevice> previous, find_record(arguments.name));
  if (previous && previous->find_kernel_device()) {
    RETURN_IF_ERROR(adopt_authority(options, *previous));
    RETURN_IF_ERROR(check_reusable(options, arguments, *previous));
    return ensure_and_print_device(options, *previous);
  }
  if (previous) {
    RETURN_IF_ERROR(unmap_volume(options, *previous, /*is_forced=*/false));
  }
  MappedDevice device{.name = arguments.name};
  ASSIGN_OR_RETURN(device.authority_certificate, load_authority_certificate(options));
  // An earlier format cannot revoke a single client.
  RETURN_IF_ERROR(run_operation(options, management::require_active_format, kFormatVersion4,
                                "a mapped device"));
  management::AttachOptions attach_options = arguments.attach;
  attach_options.has_relay = true;
  ASSIGN_OR_RETURN(const auto attachment,
                   attach_volume_from_this_host(options, arguments.name, attach_options));
  device.uri = attachment.uri;
  device.failover_addresses = attachment.failover_addresses;
  const Status status = ensure_and_print_device(options, device);
  if (!status && device.remove_device(/*is_forced=*/true) &&
      run_operation(options, management::revoke_volume_client, arguments.name,
                    management::ClientReference(attachment.client, attachment.id),
                    /*is_forced=*/true)) {
    RETURN_IF_ERROR(device.remove_record());
  }
  return status;
}

Status run_unmap(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_device(arguments.name));
  ASSIGN_OR_RETURN(const MappedDevice device, MappedDevice::load_record(arguments.name));
  RETURN_IF_ERROR(unmap_volume(options, device, arguments.is_forced));
  print_change(options, "Unmapped", "volume", {arguments.name});
  return {};
}

Status run_add(const GlobalOptions& options, const Arguments& arguments) {
  MappedDevice device{.name = arguments.name};
  if (arguments.authority_path) {
    ASSIGN_OR_RETURN(device.authority_certificate, read_file(*arguments.authority_path));
  }
  const std::vector<std::string> uris(std::istream_iterator<std::string>(std::cin), {});
  if (uris.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "expected one NBD URI on stdin, but got {}",
                      uris.size());
  }
  device.uri = uris.front();
  device.failover_addresses = arguments.failover_addresses;
  RETURN_IF_ERROR(validate_failover_addresses(device.failover_addresses));
  RETURN_IF_ERROR(validate_relay_uri(device.uri, device.authority_certificate));
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_device(arguments.name));
  ASSIGN_OR_RETURN(const std::optional<MappedDevice> previous, find_record(arguments.name));
  if (previous && previous->find_kernel_device()) {
    if (previous->uri != device.uri) {
      return make_error(ErrorCode::kConflict,
                        "{} has another URI: run 'caldera device remove {}' first",
                        device.get_path().string(), device.name);
    }
    device.export_name = previous->export_name;
    // OpenStack repeats the command with the authority that it stored at the attach.
    if (device.authority_certificate != previous->authority_certificate) {
      RETURN_IF_ERROR(
          device.select_authority(previous->authority_certificate, options.get_timeout(60s)));
    }
  }
  const Status status = ensure_and_print_device(options, device);
  if (!status && !device.find_kernel_device()) {
    RETURN_IF_ERROR(device.remove_record());
  }
  return status;
}

Status run_remove(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_device(arguments.name));
  ASSIGN_OR_RETURN(const MappedDevice device, MappedDevice::load_record(arguments.name));
  RETURN_IF_ERROR(device.remove_device(arguments.is_forced));
  RETURN_IF_ERROR(device.remove_record());
  print_change(options, "Removed", "device", {arguments.name});
  return {};
}

Status run_list(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const auto devices, MappedDevice::load_all_records());
  std::vector<DeviceInfo> infos;
  std::ranges::transform(devices, std::back_inserter(infos), describe_device);
  print_list(options, infos, {"NAME", "PATH", "DEVICE", "SIZE"}, make_device_row, make_device_json);
  return {};
}

// The default timeout is systemd's for the stop of a service.
Status run_shutdown(const GlobalOptions& options) {
  return relay::shut_down_devices(options.get_timeout(90s));
}

}  // namespace

void add_volume_device_commands(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  group.add_command("map", "Make a volume a block device, and print its path", run_map, arguments)
      .add_text("NAME", arguments.name, "The volume")
      .add_optional_text("--gateway", arguments.attach.gateway,
                         "The gateway or gateway group (default: any gateway)")
      .add_flag("--read-only", arguments.attach.is_read_only, "The device cannot write");
  group.add_command("unmap", "Remove a volume's device, and its client", run_unmap, arguments)
      .add_text("NAME", arguments.name, "The name that the volume had when it was mapped")
      .add_flag("--force", arguments.is_forced, kForceDescription);
}

void add_device_commands(Command& program) {
  Command group = program.add_group("device", "Manage this host's devices without credentials");
  Arguments& arguments = group.make_arguments<Arguments>();
  Command add_command =
      group.add_command("add", "Make the URI on stdin a block device", run_add, arguments)
          .add_text("NAME", arguments.name, "Its name in /dev/caldera")
          .add_optional_text("--authority", arguments.authority_path,
                             "The cluster's authority.crt, for an nbds:// URI");
  add_failover_address_option(add_command, arguments.failover_addresses);
  group.add_command("list", "List the mapped devices of this host", run_list);
  group.add_command("remove", "Remove a device, and keep its URI valid", run_remove, arguments)
      .add_text("NAME", arguments.name, "The device")
      .add_flag("--force", arguments.is_forced, kForceDescription);
  group.add_command("shutdown", "Unmount and remove all devices (started by systemd)",
                    run_shutdown);
}

}  // namespace caldera::cli
