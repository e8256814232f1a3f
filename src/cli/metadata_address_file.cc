#include "cli/metadata_address_file.h"

#include <mutex>

#include "base/log.h"
#include "cli/terminal.h"
#include "os/files.h"
#include "protocol/group_layout.h"
#include "protocol/metadata_address_store.h"

namespace caldera::cli {
namespace {

std::vector<std::string> format_addresses(const std::vector<Address>& addresses) {
  std::vector<std::string> texts;
  std::ranges::transform(addresses, std::back_inserter(texts), format_address);
  return texts;
}

class MetadataAddressFile {
 public:
  MetadataAddressFile(std::filesystem::path path, std::vector<Address> configured_addresses)
      : path_(std::move(path)), configured_addresses_(std::move(configured_addresses)) {}

  std::vector<Address> load_addresses() {
    try {
      const Json document = Json::parse(read_file(path_).value_or(""));
      if (document.at("configured") == Json(format_addresses(configured_addresses_))) {
        const std::vector<std::string> texts = document.at("learned");
        learned_addresses_ = parse_addresses(texts).value_or(std::vector<Address>());
      }
    } catch (const Json::exception&) {
      learned_addresses_.clear();
    }
    return learned_addresses_;
  }

  void store_addresses(std::vector<Address> addresses) {
    std::erase_if(addresses, [&](const Address& address) {
      return std::ranges::count(configured_addresses_, address) != 0;
    });
    std::ranges::sort(addresses);
    const std::scoped_lock lock(mutex_);
    if (std::exchange(learned_addresses_, addresses) == addresses) {
      return;
    }
    const Json document = {{"configured", format_addresses(configured_addresses_)},
                           {"learned", format_addresses(addresses)}};
    // The caller is an event loop, which must not wait for a disk.
    if (const Status status =
            write_file(path_, document.dump(2), kPrivateFileMode, FileSync::kDeferred);
        !status) {
      log_warning("metadata addresses not stored", {{"error", status.error()}});
    }
  }

 private:
  std::filesystem::path path_;
  std::vector<Address> configured_addresses_;
  std::mutex mutex_;
  std::vector<Address> learned_addresses_;  // Sorted, and without the configured ones.
};

}  // namespace

void enable_metadata_address_file(const std::filesystem::path& config_path,
                                  const NodeConfig& node) {
  const char* const state_directory = std::getenv("STATE_DIRECTORY");
  const std::filesystem::path directory =
      state_directory != nullptr ? state_directory : config_path.parent_path();
  const auto file = std::make_shared<MetadataAddressFile>(
      directory / (node.name + ".addresses.json"), node.access.metadata_addresses);
  MetadataAddressStore::get_instance() = {
      .stored_addresses = file->load_addresses(),
      .store_addresses = std::bind_front(&MetadataAddressFile::store_addresses, file)};
}

}  // namespace caldera::cli
