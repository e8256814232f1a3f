#include "relay/relay_files.h"

#include <fmt/ranges.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include <iterator>
#include <sstream>

#include "base/checksum.h"
#include "nbd/wire.h"
#include "os/files.h"
#include "protocol/export_name.h"
#include "protocol/volume_move.h"
#include "protocol/volume_serial.h"
#include "relay/json.h"

namespace caldera::relay {
namespace {

Result<RelayConfig> read_config(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_file(path));
  try {
    const Json config = Json::parse(text);
    return RelayConfig{.uris = config.at("uris"),
                       .authority_certificate = config.at("authority_certificate"),
                       .socket_owner = config.at("socket_owner")};
  } catch (const Json::exception&) {  // Its message may quote a secret.
    return make_error(ErrorCode::kCorrupt, "{} is damaged: delete it, and attach the volume again",
                      path.string());
  }
}

// The first URI is that of the attachment for which the relay was created.
Result<std::string> read_attachment_secret(const std::filesystem::path& config_path) {
  ASSIGN_OR_RETURN(const RelayConfig config, read_config(config_path));
  ASSIGN_OR_RETURN(const nbd::Uri uri, config.find_uri("1"));
  ASSIGN_OR_RETURN(const ExportName name, parse_export_name(uri.export_name));
  return name.secret;
}

std::string format_relay_name(uint32_t digest, ExportName name, bool is_read_only) {
  name = get_original_name(std::move(name));
  return fmt::format("{:08x}-{}-{}{}", digest, name.shard, name.attachment,
                     is_read_only ? "-ro" : "");
}

// Unlike a checksum, it reveals no bits of `text`.
uint32_t compute_secure_digest(const std::string& text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return load_record<nbd::BigUint32>(std::as_bytes(std::span(digest)));
}

// The name comes from a client, and is stored in the file of guests.
bool has_valid_device_token(std::string_view export_name) {
  const size_t index = export_name.find(kDeviceTokenSeparator);
  return index == std::string_view::npos ||
         (export_name.size() == index + 1 + kDeviceTokenLength &&
          export_name.find_first_not_of("0123456789abcdef", index + 1) == std::string_view::npos);
}

}  // namespace

std::filesystem::path get_relay_directory() {
  if (const char* path = std::getenv("CALDERA_RELAY_DIRECTORY"); path != nullptr && *path != 0) {
    return path;
  }
  const char* const home = std::getenv("HOME");
  return geteuid() == 0 || home == nullptr
             ? kSystemRelayDirectory
             : std::filesystem::path(home) / ".local/state/caldera-relay";
}

Result<FileDescriptor> lock_relay_directory() {
  const std::filesystem::path path = get_relay_directory();
  if (!path.is_absolute()) {
    return make_error(ErrorCode::kInvalidArgument, "the relay directory {} is not an absolute path",
                      path.string());
  }
  if (!is_present(path)) {
    RETURN_IF_ERROR(ensure_directory(path));
    if (chmod(path.c_str(), 0711) != 0) {  // The owner of a socket must reach it, with any umask.
      return make_file_error("change the mode of", path);
    }
  }
  return lock_directory(path);
}

Result<nbd::Uri> RelayConfig::find_uri(const std::string& export_name) const {
  const std::string number_text = export_name.substr(0, export_name.find(kDeviceTokenSeparator));
  for (size_t number = uris.size(); number > 0; --number) {
    if (export_name.empty() ||
        (number_text == std::to_string(number) && has_valid_device_token(export_name))) {
      return nbd::parse_uri(uris[number - 1]);
    }
  }
  return make_error(ErrorCode::kNotFound,
                    "unknown export name: use the settings that were printed on this host");
}

Result<Relay> Relay::from_uri(const nbd::Uri& uri, bool is_read_only) {
  ASSIGN_OR_RETURN(const ExportName name, parse_export_name(uri.export_name));
  return Relay{format_relay_name(compute_secure_digest(name.secret + format_address(uri.address)),
                                 name, is_read_only)};
}

Result<Relay> Relay::from_uri_address(const nbd::Uri& uri, bool is_read_only) {
  ASSIGN_OR_RETURN(const ExportName name, parse_export_name(uri.export_name));
  return Relay{format_relay_name(compute_checksum(to_bytes(format_address(uri.address))), name,
                                 is_read_only)};
}

Result<Relay> Relay::select_for_uri(const nbd::Uri& uri, bool is_read_only,
                                    bool may_have_older_settings) {
  ASSIGN_OR_RETURN(const ExportName name, parse_export_name(uri.export_name));
  ASSIGN_OR_RETURN(const Relay relay, from_uri(uri, is_read_only));
  ASSIGN_OR_RETURN(const Relay older_relay, from_uri_address(uri, is_read_only));
  for (const Relay& candidate : {relay, older_relay}) {
    for (const auto& path : {candidate.get_config_path(), candidate.get_removed_config_path()}) {
      if (is_present(path)) {
        ASSIGN_OR_RETURN(const std::string secret, read_attachment_secret(path));
        return secret == name.secret ? candidate : relay;
      }
    }
  }
  return may_have_older_settings ? older_relay : relay;
}

std::vector<Relay> Relay::list_all(const char* extension) {
  std::vector<Relay> relays;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(get_relay_directory(), error)) {
    if (entry.path().extension() == extension) {
      relays.push_back({entry.path().stem()});
    }
  }
  std::ranges::sort(relays, {}, &Relay::name);
  return relays;
}

Result<RelayConfig> Relay::load_config() const {
  if (name.contains('/') || !is_present(get_config_path())) {
    return make_error(ErrorCode::kNotFound, "relay {:?} does not exist in {}", name,
                      get_relay_directory().string());
  }
  return read_config(get_config_path());
}

Status Relay::store_config(const RelayConfig& config) const {
  const Json document = {{"uris", config.uris},
                         {"authority_certificate", config.authority_certificate},
                         {"socket_owner", config.socket_owner}};
  return write_file(get_config_path(), document.dump(2, ' ', false, Json::error_handler_t::replace),
                    kPrivateFileMode);
}

Result<Address> Relay::load_gateway_address() const {
  ASSIGN_OR_RETURN(const RelayConfig config, load_config());
  ASSIGN_OR_RETURN(const nbd::Uri uri, config.find_uri());
  return uri.address;
}

std::vector<std::string> Relay::load_known_gateways() const {
  std::istringstream lines(read_file(get_gateways_path()).value_or(""));
  return {std::istream_iterator<std::string>(lines), {}};
}

void Relay::store_known_gateways(const std::vector<std::string>& addresses) const {
  std::ignore = write_file(get_gateways_path(), fmt::format("{}\n", fmt::join(addresses, "\n")),
                           kPrivateFileMode, FileSync::kDeferred);
}

void Relay::add_known_gateways(const std::vector<std::string>& addresses) const {
  std::vector<std::string> known_addresses = load_known_gateways();
  const size_t previous_count = known_addresses.size();
  for (const std::string& address : addresses) {
    if (std::ranges::count(known_addresses, address) == 0) {
      known_addresses.push_back(address);
    }
  }
  if (known_addresses.size() > previous_count) {
    store_known_gateways(known_addresses);
  }
}

std::string Relay::load_cluster_tag() const {
  return read_file(get_cluster_tag_path()).value_or("");
}

void Relay::store_cluster_tag(const std::string& tag) const {
  std::ignore = write_file(get_cluster_tag_path(), tag, kPrivateFileMode, FileSync::kDeferred);
}

std::vector<std::filesystem::path> Relay::list_socket_links() const {
  std::vector<std::filesystem::path> links;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(get_relay_directory(), error)) {
    if (entry.is_symlink(error) &&
        std::filesystem::read_symlink(entry.path(), error) == get_socket_path().filename()) {
      links.push_back(entry.path());
    }
  }
  return links;
}

std::filesystem::path Relay::find_volume_link() const {
  for (const std::filesystem::path& link : list_socket_links()) {
    if (const std::string stem = link.stem(); is_volume_serial(stem.substr(0, stem.find('-')))) {
      return link;
    }
  }
  return {};
}

Status Relay::set_socket_owner(uid_t owner) const {
  if (lchown(get_socket_path().c_str(), owner, static_cast<gid_t>(-1)) != 0) {
    return make_file_error("change the owner of", get_socket_path());
  }
  return {};
}

void Relay::remove_process_files() const {
  for (const auto& path : {get_socket_path(), get_log_path(), get_pid_path()}) {
    unlink(path.c_str());
  }
}

void Relay::remove_files() const {
  remove_process_files();
  for (const std::filesystem::path& link : list_socket_links()) {
    unlink(link.c_str());
  }
  for (const auto& path :
       {get_descriptor_store_path(), get_gateways_path(), get_cluster_tag_path(), get_guests_path(),
        get_legacy_guests_path(), get_removed_config_path(), get_config_path()}) {
    unlink(path.c_str());
  }
}

}  // namespace caldera::relay
