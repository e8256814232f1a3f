#include "cli/hypervisor_settings.h"

#include <boost/algorithm/string/replace.hpp>

#include "nbd/uri.h"

namespace caldera::cli {
namespace {

// Once this has passed without a connection, the guest gets I/O errors.
constexpr int kReconnectDelaySeconds = 86400;

// QEMU retries its first connection for this long.
constexpr int kOpenTimeoutSeconds = 60;

// Where libvirt looks for ca-cert.pem by default.
constexpr std::string_view kCertificateDirectory = "/etc/pki/qemu";

std::string escape_qemu_value(std::string text) {
  boost::replace_all(text, ",", ",,");
  boost::replace_all(text, "'", R"('\'')");
  return text;
}

std::string escape_xml_attribute(std::string text) {
  boost::replace_all(text, "&", "&amp;");
  boost::replace_all(text, "<", "&lt;");
  boost::replace_all(text, "'", "&apos;");
  return text;
}

std::string format_qemu_server(const Address& address) {
  const std::string host = escape_qemu_value(address.host);
  return address.is_unix_socket()
             ? fmt::format("server.type=unix,server.path={}", host)
             : fmt::format("server.type=inet,server.host={},server.port={},server.keep-alive=on",
                           host, address.port);
}

std::string format_libvirt_host(const Address& address) {
  const std::string host = escape_xml_attribute(address.host);
  return address.is_unix_socket() ? fmt::format("<host transport='unix' socket='{}'/>", host)
                                  : fmt::format("<host name='{}' port='{}'/>", host, address.port);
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

}  // namespace

Result<std::string> format_qemu_arguments(const std::vector<management::Attachment>& attachments) {
  std::vector<std::string> lines;
  for (const management::Attachment& attachment : attachments) {
    ASSIGN_OR_RETURN(const nbd::Uri uri, nbd::parse_uri(attachment.uri));
    const std::string tls_object =
        fmt::format("-object tls-creds-x509,id=tls{},endpoint=client,dir={} ", lines.size(),
                    kCertificateDirectory);
    const std::string tls_option = fmt::format(",tls-creds=tls{}", lines.size());
    lines.push_back(fmt::format(
        "{5}-blockdev 'driver=nbd,node-name=disk{0},{1}{6},export={2},reconnect-delay={3},"
        "open-timeout={4},discard=unmap' -device virtio-blk-pci,drive=disk{0}",
        lines.size(), format_qemu_server(uri.address), uri.export_name, kReconnectDelaySeconds,
        kOpenTimeoutSeconds, uri.uses_tls ? tls_object : "", uri.uses_tls ? tls_option : ""));
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

Result<std::string> format_libvirt_disks(const std::vector<management::Attachment>& attachments) {
  std::vector<std::string> disks;
  for (const management::Attachment& attachment : attachments) {
    ASSIGN_OR_RETURN(const nbd::Uri uri, nbd::parse_uri(attachment.uri));
    disks.push_back(fmt::format(R"(<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='none' discard='unmap'/>
  <source protocol='nbd' name='{}'{}>
    {}
    <reconnect delay='{}'/>
  </source>
  <target dev='vd{}' bus='virtio'/>
</disk>)",
                                uri.export_name, uri.uses_tls ? " tls='yes'" : "",
                                format_libvirt_host(uri.address), kReconnectDelaySeconds,
                                format_disk_letters(disks.size())));
  }
  return fmt::format("{}", fmt::join(disks, "\n"));
}

}  // namespace caldera::cli
