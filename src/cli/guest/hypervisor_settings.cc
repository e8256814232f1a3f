#include "cli/guest/hypervisor_settings.h"

#include <boost/algorithm/string/replace.hpp>

#include "cli/guest/host.h"
#include "cli/guest/online_resize.h"
#include "cli/guest/relay_control.h"
#include "rpc/tls_network.h"

namespace caldera::cli {
namespace {

// QEMU retries its first connection for this long.
constexpr int kOpenTimeoutSeconds = 60;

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
std::string format_qemu_arguments(const RelayEndpoint& endpoint, size_t index) {
  const std::string options = fmt::format(
      "driver=nbd,node-name=disk{}-nbd,server.type=unix,server.path={},export={},"
      "reconnect-delay={},open-timeout={},discard=unmap",
      index, boost::replace_all_copy(endpoint.socket_path, ",", ",,"), endpoint.export_name,
      kQemuReconnectDelaySeconds, kOpenTimeoutSeconds);
  return fmt::format(
      "-blockdev {0} -blockdev driver=raw,node-name=disk{1},file=disk{1}-nbd,discard=unmap "
      "-device virtio-blk-pci,drive=disk{1}",
      quote_for_shell(options), index);
}

// The element has no export name, so that it is the same on every host. libvirt 9.0 cannot make
// QEMU wait for a relay that was killed, so the error policy pauses the guest instead.
std::string format_libvirt_disk(const RelayEndpoint& endpoint, size_t index) {
  return fmt::format(R"(<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='none' discard='unmap' error_policy='stop'/>
  <source protocol='nbd'>
    <host transport='unix' socket='{}'/>
  </source>
  <target dev='vd{}' bus='virtio'/>
</disk>)",
                     escape_xml_attribute(endpoint.socket_path), format_disk_letters(index));
}

Status validate_uri(const std::string& text, const std::string& authority_certificate) {
  ASSIGN_OR_RETURN(const nbd::Uri uri, nbd::parse_uri(text));
  RETURN_IF_ERROR(Relay::from_uri(uri));
  if (uri.uses_tls && !rpc::create_client_tls_starter(authority_certificate)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an nbds:// URI needs --authority with the cluster's authority.crt");
  }
  return {};
}

}  // namespace

Result<HypervisorSettings> HypervisorSettings::create(const GlobalOptions& options,
                                                      const HypervisorArguments& arguments) {
  HypervisorSettings settings;
  settings.is_for_libvirt_ = arguments.format == "libvirt";
  if (options.prints_json || (!settings.is_for_libvirt_ && arguments.format != "qemu")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid --format {:?}: expected qemu or libvirt, without --json",
                      arguments.format.value_or(""));
  }
  if (arguments.user) {
    ASSIGN_OR_RETURN(settings.socket_owner_, find_user_id(*arguments.user));
    if (geteuid() != 0 && settings.socket_owner_ != geteuid()) {
      return make_error(ErrorCode::kPermissionDenied, "--user {} needs root", *arguments.user);
    }
  } else if (const Result<uid_t> id = find_user_id(kLibvirtUser); id && settings.is_for_libvirt_) {
    if (geteuid() == 0) {
      settings.socket_owner_ = *id;
    } else {
      print_notice("These settings are for qemu:///session. For qemu:///system, run this as root.");
    }
  }
  return settings;
}

Status HypervisorSettings::start_relays_and_print(const std::vector<std::string>& uris,
                                                  const std::string& authority_certificate) const {
  for (const std::string& uri : uris) {
    RETURN_IF_ERROR(validate_uri(uri, authority_certificate));
  }
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_relay_directory());
  std::vector<std::string> disks;
  for (const std::string& uri : uris) {
    ASSIGN_OR_RETURN(const auto endpoint, add_relay_uri(uri, authority_certificate, socket_owner_));
    disks.push_back(
        (is_for_libvirt_ ? format_libvirt_disk : format_qemu_arguments)(endpoint, disks.size()));
  }
  print_line(fmt::format("{}", fmt::join(disks, "\n")));
  return {};
}

}  // namespace caldera::cli
