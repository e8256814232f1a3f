#include "cli/hypervisor_settings.h"

#include <boost/algorithm/string/replace.hpp>

#include "cli/terminal.h"
#include "nbd/refusal.h"
#include "nbd/wire.h"
#include "protocol/client_tag.h"
#include "protocol/volume_serial.h"
#include "relay/host.h"
#include "relay/online_resize.h"
#include "relay/relay_control.h"
#include "rpc/tls_network.h"

namespace caldera::cli {
namespace {

// QEMU retries its first connection for this long.
constexpr int kOpenTimeoutSeconds = 60;

constexpr Duration kQueryTimeout = 10s;
constexpr uint32_t kMaxDiskIndex = 1000;

// The user under which Debian's libvirt runs QEMU.
constexpr const char* kLibvirtUser = "libvirt-qemu";

std::string escape_xml_attribute(std::string text) {
  boost::replace_all(text, "&", "&amp;");
  boost::replace_all(text, "<", "&lt;");
  boost::replace_all(text, "'", "&apos;");
  return text;
}

// Returns "a" to "z", then "aa", as in the names of Linux disks.
std::string format_disk_letters(size_t index) {
  constexpr size_t kLetterCount = 26;
  std::string letters;
  for (size_t number = index + 1; number > 0; number = (number - 1) / kLetterCount) {
    letters.insert(letters.begin(), static_cast<char>('a' + (number - 1) % kLetterCount));
  }
  return letters;
}

// The raw node lets resize_guest_disks() replace the NBD node.
std::string format_qemu_arguments(const relay::RelayEndpoint& endpoint, size_t index,
                                  const HypervisorDisk& disk) {
  const std::string_view access_option = disk.is_read_only ? "read-only=on" : "discard=unmap";
  const std::string options = fmt::format(
      "driver=nbd,node-name=disk{}-nbd,server.type=unix,server.path={},export={},"
      "reconnect-delay={},open-timeout={},{}",
      index, boost::replace_all_copy(endpoint.socket_path, ",", ",,"), endpoint.export_name,
      relay::kQemuReconnectDelaySeconds, kOpenTimeoutSeconds, access_option);
  return fmt::format(
      "-blockdev {0} -blockdev driver=raw,node-name=disk{1},file=disk{1}-nbd,{2} "
      "-device virtio-blk-pci,drive=disk{1},physical_block_size={3}{4}",
      relay::quote_for_shell(options), index, access_option, nbd::kPreferredBlockSize,
      disk.serial.empty() ? "" : ",serial=" + disk.serial);
}

// The element has no export name, so that it is the same on every host. libvirt 9.0 cannot make
// QEMU wait for a relay that was killed, so the error policy pauses the guest instead.
std::string format_libvirt_disk(const relay::RelayEndpoint& endpoint, size_t index,
                                const HypervisorDisk& disk) {
  return fmt::format(R"(<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='none' discard='unmap' error_policy='stop'/>
  <source protocol='nbd'>
    <host transport='unix' socket='{}'/>
  </source>
  <blockio physical_block_size='{}'/>
  <target dev='vd{}' bus='virtio'/>{}{}
</disk>)",
                     escape_xml_attribute(endpoint.socket_path), nbd::kPreferredBlockSize,
                     format_disk_letters(index),
                     disk.serial.empty() ? "" : fmt::format("\n  <serial>{}</serial>", disk.serial),
                     disk.is_read_only ? "\n  <readonly/>" : "");
}

// Also asks the gateways that the attachment's relays on this host have learned.
Result<HypervisorDisk> query_disk(const std::string& uri, const std::string& authority_certificate,
                                  const std::vector<std::string>& failover_addresses) {
  ASSIGN_OR_RETURN(const nbd::Uri parsed_uri, nbd::parse_uri(uri));
  nbd::KnownGateways gateways{.addresses = failover_addresses};
  bool changes_domain_uri = false;
  for (const bool is_read_only : {false, true}) {
    ASSIGN_OR_RETURN(
        const auto relay,
        relay::Relay::select_for_uri(parsed_uri, is_read_only, /*may_have_older_settings=*/false));
    std::ranges::copy(relay.load_known_gateways(), std::back_inserter(gateways.addresses));
    if (gateways.cluster_tag.empty()) {
      gateways.cluster_tag = relay.load_cluster_tag();
    }
    if (const auto config = relay.load_config(); config && !is_read_only) {
      changes_domain_uri =
          !relay.find_volume_link().empty() && std::ranges::count(config->uris, uri) == 0;
    }
  }
  HypervisorDisk disk{.uri = uri, .failover_addresses = gateways.addresses, .is_new_client = false};
  const auto info = relay::query_export(
      uri, authority_certificate,
      gateways.addresses.empty() ? std::nullopt : std::optional(gateways), kQueryTimeout);
  if (info) {
    disk.is_read_only = (info->descriptor.flags & nbd::kExportReadOnly) != 0;
    disk.serial = is_volume_serial(info->serial) ? info->serial : "";
  } else if (changes_domain_uri) {
    return make_error(ErrorCode::kUnavailable,
                      "the volume's libvirt domain would use this URI, and no gateway has "
                      "confirmed that it is writable: {}",
                      info.error());
  } else {
    print_notice(fmt::format(
        "The settings assume a writable URI, lack a serial number and end with the attachment, "
        "because its gateway did not confirm its flags: {}.",
        info.error()));
  }
  return disk;
}

}  // namespace

void add_failover_address_option(Command& command, std::vector<std::string>& addresses) {
  command.add_repeated_text("--failover-address", addresses,
                            "One of the attach's failover_addresses, in case the URI's is down");
}

Status validate_failover_addresses(const std::vector<std::string>& addresses) {
  for (const std::string& address : addresses) {
    if (address.starts_with('/') || address.find_first_of(" \t\r\n") != std::string::npos ||
        !parse_address(address)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid --failover-address {:?}: expected HOST:PORT", address);
    }
  }
  return {};
}

Status validate_relay_uri(const std::string& text, const std::string& authority_certificate) {
  ASSIGN_OR_RETURN(const nbd::Uri uri, nbd::parse_uri(text));
  RETURN_IF_ERROR(parse_export_name(uri.export_name));
  if (uri.uses_tls && !rpc::create_client_tls_starter(authority_certificate)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an nbds:// URI needs --authority with the cluster's authority.crt");
  }
  return {};
}

Result<std::vector<HypervisorDisk>> query_disks(
    const std::vector<std::string>& uris, const std::string& authority_certificate,
    const std::vector<std::string>& failover_addresses) {
  RETURN_IF_ERROR(validate_failover_addresses(failover_addresses));
  for (const std::string& uri : uris) {
    RETURN_IF_ERROR(validate_relay_uri(uri, authority_certificate));
  }
  std::vector<HypervisorDisk> disks;
  for (const std::string& uri : uris) {
    ASSIGN_OR_RETURN(disks.emplace_back(),
                     query_disk(uri, authority_certificate, failover_addresses));
  }
  return disks;
}

void add_hypervisor_options(Command& command, HypervisorArguments& arguments) {
  command
      .add_optional_text("--user", arguments.user,
                         "The user that runs QEMU (default: you, or libvirt-qemu for libvirt)")
      .add_optional_count("--disk-index", arguments.disk_index,
                          "The index of the first disk in its guest (default: 0, which is vda)", 0,
                          kMaxDiskIndex);
}

Result<HypervisorSettings> HypervisorSettings::create(const GlobalOptions& options,
                                                      const HypervisorArguments& arguments) {
  HypervisorSettings settings;
  settings.is_for_libvirt_ = arguments.format == "libvirt";
  settings.first_disk_index_ = arguments.disk_index.value_or(0);
  if (options.prints_json || (!settings.is_for_libvirt_ && arguments.format != "qemu")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid --format {:?}: expected qemu or libvirt, without --json",
                      arguments.format.value_or(""));
  }
  if (arguments.user) {
    ASSIGN_OR_RETURN(settings.socket_owner_, relay::find_user_id(*arguments.user));
    if (geteuid() != 0 && settings.socket_owner_ != geteuid()) {
      return make_error(ErrorCode::kPermissionDenied, "--user {} needs root", *arguments.user);
    }
  } else if (const Result<uid_t> id = relay::find_user_id(kLibvirtUser);
             id && settings.is_for_libvirt_) {
    if (geteuid() == 0) {
      settings.socket_owner_ = *id;
    } else {
      print_notice("These settings are for qemu:///session. For qemu:///system, run this as root.");
    }
  }
  return settings;
}

Status HypervisorSettings::start_relays_and_print(const std::vector<HypervisorDisk>& disks,
                                                  const std::string& authority_certificate) const {
  for (const HypervisorDisk& disk : disks) {
    RETURN_IF_ERROR(validate_relay_uri(disk.uri, authority_certificate));
  }
  ASSIGN_OR_RETURN(const FileDescriptor lock, relay::lock_relay_directory());
  std::vector<std::string> settings;
  for (const HypervisorDisk& disk : disks) {
    ASSIGN_OR_RETURN(const nbd::Uri uri, nbd::parse_uri(disk.uri));
    // No host has settings of an earlier release for the first client of an attachment.
    ASSIGN_OR_RETURN(const ExportName name, parse_export_name(uri.export_name));
    const bool may_have_older_settings =
        !disk.is_new_client || get_client_number(name.client) != ClientId();
    ASSIGN_OR_RETURN(const auto relay,
                     relay::Relay::select_for_uri(uri, disk.is_read_only, may_have_older_settings));
    ASSIGN_OR_RETURN(auto endpoint,
                     add_uri_to_relay(relay, disk.uri, authority_certificate, socket_owner_));
    ASSIGN_OR_RETURN(const auto named_relay, relay::Relay::from_uri(uri, disk.is_read_only));
    ASSIGN_OR_RETURN(endpoint.socket_path, link_relay_socket(relay, named_relay));
    relay.add_known_gateways(disk.failover_addresses);
    // Any format creates the link, because a domain may migrate to this host.
    if (!disk.serial.empty()) {
      relay.store_cluster_tag(nbd::extract_cluster_tag(disk.serial));
      const Result<std::string> link_path =
          link_volume_socket(relay, disk.serial, disk.is_read_only);
      if (is_for_libvirt_ && link_path) {
        endpoint.socket_path = *link_path;
      } else if (is_for_libvirt_) {
        print_notice(fmt::format("The element ends with the attachment: {}.", link_path.error()));
      }
    }
    const size_t index = first_disk_index_ + settings.size();
    settings.push_back(
        (is_for_libvirt_ ? format_libvirt_disk : format_qemu_arguments)(endpoint, index, disk));
  }
  print_line(fmt::format("{}", fmt::join(settings, "\n")));
  return {};
}

}  // namespace caldera::cli
