// The commands for a hypervisor. They need no cluster credentials.
#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/hypervisor_settings.h"
#include "cli/size.h"
#include "os/files.h"
#include "os/pid_file.h"
#include "relay/descriptor_store.h"
#include "relay/device_supervisor.h"
#include "relay/guest_records.h"
#include "relay/online_resize.h"
#include "relay/relay_control.h"
#include "relay/relay_process.h"

namespace caldera::cli {
namespace {

struct Arguments {
  relay::Relay relay;
  HypervisorArguments hypervisor;
  std::optional<std::string> authority_path;
  std::vector<std::string> failover_addresses;
  std::optional<std::string> qmp_socket_path;
  std::optional<std::string> domain;
  std::string export_name;
  uint64_t size_bytes = 0;
  bool is_forced = false;
};

struct RelayInfo {
  relay::Relay relay;
  std::string gateway_address;
  std::optional<pid_t> pid;
};

Status run_add(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto settings, HypervisorSettings::create(options, arguments.hypervisor));
  std::string authority_certificate;
  if (arguments.authority_path) {
    ASSIGN_OR_RETURN(authority_certificate, read_file(*arguments.authority_path));
  }
  const std::vector<std::string> uris(std::istream_iterator<std::string>(std::cin), {});
  if (uris.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "expected NBD URIs on stdin");
  }
  ASSIGN_OR_RETURN(const auto disks,
                   query_disks(uris, authority_certificate, arguments.failover_addresses));
  return settings.start_relays_and_print(disks, authority_certificate);
}

TableRow make_relay_row(const RelayInfo& info) {
  return {info.relay.name, info.gateway_address,
          info.pid ? std::to_string(*info.pid) : "not running", info.relay.get_socket_path()};
}

Json make_relay_json(const RelayInfo& info) {
  return {{"name", info.relay.name},
          {"gateway_address", info.gateway_address},
          {"pid", management::to_json_or_null(info.pid)},
          {"socket", info.relay.get_socket_path().string()}};
}

Status run_list(const GlobalOptions& options) {
  std::vector<RelayInfo> relays;
  for (const relay::Relay& relay : relay::Relay::list_all()) {
    const Result<Address> address = relay.load_gateway_address();
    if (!address && !is_present(relay.get_config_path())) {  // It has just removed itself.
      continue;
    }
    RETURN_IF_ERROR(address);
    relays.push_back({relay, format_address(*address), find_pid_file_holder(relay.get_pid_path())});
  }
  print_list(options, relays, {"NAME", "GATEWAY", "PID", "SOCKET"}, make_relay_row,
             make_relay_json);
  return {};
}

Status run_start(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, relay::lock_relay_directory());
  RETURN_IF_ERROR(start_relays(relay::Relay::list_all()));
  return run_list(options);
}

Status run_restart(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, relay::lock_relay_directory());
  RETURN_IF_ERROR(restart_relays(relay::Relay::list_all()));
  return run_list(options);
}

Status run_hold(const GlobalOptions& /*options*/, const Arguments& arguments) {
  return run_descriptor_store(arguments.relay);
}

Status run_relay_resize(const GlobalOptions& /*options*/, const Arguments& arguments) {
  return run_device_resize(arguments.relay, arguments.export_name, arguments.size_bytes);
}

Status run_remove(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, relay::lock_relay_directory());
  RETURN_IF_ERROR(arguments.relay.load_config());
  RETURN_IF_ERROR(stop_relay(arguments.relay, arguments.is_forced));
  remove_relay_files(arguments.relay);
  print_change(options, "Removed", "relay", {arguments.relay.name});
  return {};
}

Status run_in_foreground(const GlobalOptions& /*options*/, const Arguments& arguments) {
  return run_relay(arguments.relay);
}

TableRow make_disk_row(const relay::GuestDisk& disk) {
  return {disk.node_name, format_size(disk.previous_size_bytes), format_size(disk.size_bytes)};
}

Json make_disk_json(const relay::GuestDisk& disk) {
  return {{"node_name", disk.node_name},
          {"previous_size_bytes", disk.previous_size_bytes},
          {"size_bytes", disk.size_bytes}};
}

Status run_resize(const GlobalOptions& options, const Arguments& arguments) {
  relay::QemuMonitor monitor;
  if (arguments.domain && !arguments.qmp_socket_path) {
    monitor = relay::make_libvirt_monitor(*arguments.domain);
  } else if (arguments.qmp_socket_path && !arguments.domain) {
    ASSIGN_OR_RETURN(monitor, relay::connect_to_qmp_socket(*arguments.qmp_socket_path,
                                                           options.get_timeout(2min)));
  } else {
    return make_error(ErrorCode::kInvalidArgument, "expected either --domain or --qmp");
  }
  ASSIGN_OR_RETURN(const auto disks, relay::resize_guest_disks(monitor));
  print_list(options, disks, {"NODE", "PREVIOUS SIZE", "SIZE"}, make_disk_row, make_disk_json);
  return {};
}

}  // namespace

void add_guest_commands(Command& program) {
  Arguments& arguments = program.make_arguments<Arguments>();
  program.add_group("guest", "Act on a virtual machine that runs on this host")
      .add_command("resize", "Show a guest the current sizes of its volumes", run_resize, arguments)
      .add_optional_text("--domain", arguments.domain, "The libvirt domain")
      .add_optional_text("--qmp", arguments.qmp_socket_path, "The Unix socket of a QMP monitor");

  Command group = program.add_group("relay", "Connect the guests of this host to gateways");
  Command add_command =
      group.add_command("add", "Start relays for the URIs on stdin", run_add, arguments)
          .add_optional_text("--format", arguments.hypervisor.format,
                             "What to print: qemu or libvirt")
          .add_optional_text("--authority", arguments.authority_path,
                             "The cluster's authority.crt, for nbds:// URIs");
  add_hypervisor_options(add_command, arguments.hypervisor);
  add_failover_address_option(add_command, arguments.failover_addresses);
  group.add_command("list", "List the relays of this host", run_list);
  group.add_command("start", "Start the relays that are not running", run_start);
  group.add_command("restart", "Restart all relays, and keep their guests running", run_restart);
  group.add_command("remove", "Stop a relay, and delete its files", run_remove, arguments)
      .add_text("NAME", arguments.relay.name, "The relay")
      .add_flag("--force", arguments.is_forced, "Even if a guest is connected");
  group.add_command("run", "Run a relay in the foreground", run_in_foreground, arguments)
      .add_text("NAME", arguments.relay.name, "The relay");
  group.add_command("hold", "Keep a relay's connections open (started by it)", run_hold, arguments)
      .add_text("NAME", arguments.relay.name, "The relay");
  group.add_command("resize", "Grow a relay's device (started by it)", run_relay_resize, arguments)
      .add_text("NAME", arguments.relay.name, "The relay")
      .add_text("EXPORT", arguments.export_name, "The device's export name")
      .add_size("--size", arguments.size_bytes, "The size of its volume", Presence::kRequired);
}

}  // namespace caldera::cli
