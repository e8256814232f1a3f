#include "relay/online_resize.h"

#include <boost/algorithm/string/replace.hpp>
#include <map>
#include <set>

#include "relay/relay_files.h"

namespace caldera::relay {
namespace {

// QEMU permits 31 bytes in the name of a node.
constexpr std::string_view kTemporarySuffix = ".new";

// The results of query-named-block-nodes, by name.
using Nodes = std::map<std::string, Json>;

Result<Nodes> query_nodes(const QemuMonitor& run_command) {
  ASSIGN_OR_RETURN(const Json list, run_command("query-named-block-nodes", {{"flat", true}}));
  Nodes nodes;
  for (const Json& node : list) {
    nodes.emplace(node.at("node-name"), node);
  }
  return nodes;
}

uint64_t get_node_size(const Json& node) { return node.at("image").at("virtual-size"); }

// QEMU names a raw node by its options in JSON if they select a part of the node below.
bool is_slice(const Json& raw_node) {
  constexpr std::string_view kOptionsPrefix = "json:";
  const std::string file_name = raw_node.at("file");
  if (!file_name.starts_with(kOptionsPrefix)) {
    return false;
  }
  const Json options = Json::parse(file_name.substr(kOptionsPrefix.size()));
  return options.contains("offset") || options.contains("size");
}

// The destination of a migration keeps the sizes that it started with.
Status check_not_migrating(const QemuMonitor& run_command) {
  static const std::set<std::string> kInactiveStates{"none", "completed", "failed", "cancelled"};
  ASSIGN_OR_RETURN(const Json migration, run_command("query-migrate", Json::object()));
  ASSIGN_OR_RETURN(const Json guest, run_command("query-status", Json::object()));
  if (!kInactiveStates.contains(migration.value("status", "none")) ||
      guest.at("status") == "inmigrate" || guest.at("status") == "postmigrate") {
    return make_error(ErrorCode::kConflict,
                      "the guest is in a migration: run the command where it runs afterwards");
  }
  return {};
}

// blockdev-reopen resets the options that it is not given.
Json copy_node_options(const Json& node) {
  const Json& cache = node.at("cache");
  return {{"driver", node.at("drv")},
          {"node-name", node.at("node-name")},
          {"read-only", node.at("ro")},
          {"cache", {{"direct", cache.at("direct")}, {"no-flush", cache.at("no-flush")}}},
          {"detect-zeroes", node.at("detect_zeroes")},
          {"discard", "unmap"}};
}

// A raw node over an NBD node of a relay.
struct NodePair {
  const QemuMonitor& run_command;
  const Json& device_node;  // `raw_node`, or a filter above it.
  const Json& raw_node;
  const Json& nbd_node;
  nbd::Uri uri;
  std::string unsupported_driver;  // Of another node of the device. Empty if there is none.

  // Connects a node `new_name`, and puts it in the place of `old_name`. QEMU drains the guest's
  // requests for the switch, so the two connections never write at the same time.
  Status replace_nbd_node(const std::string& old_name, const std::string& new_name) const {
    ASSIGN_OR_RETURN(const Nodes nodes, query_nodes(run_command));
    if (nodes.contains(new_name)) {  // From an interrupted call.
      RETURN_IF_ERROR(run_command("blockdev-del", {{"node-name", new_name}}));
    }
    Json nbd_options = copy_node_options(nbd_node);
    nbd_options.update({{"node-name", new_name},
                        {"server", {{"type", "unix"}, {"path", uri.address.host}}},
                        {"export", uri.export_name},
                        {"reconnect-delay", kQemuReconnectDelaySeconds}});
    if (const Result<Json> result = run_command("blockdev-add", nbd_options); !result) {
      return make_error(result.error().code,
                        "{}. The relay denies this once a migration's "
                        "destination has started: run the command where the guest runs afterwards",
                        result.error());
    }
    Json raw_options = copy_node_options(raw_node);
    raw_options["file"] = new_name;
    RETURN_IF_ERROR(run_command("blockdev-reopen", {{"options", Json::array({raw_options})}}));
    RETURN_IF_ERROR(run_command("blockdev-del", {{"node-name", old_name}}));
    return {};
  }

  // The node is replaced twice, because libvirt relies on its name.
  Result<GuestDisk> resize_disk() const {
    if (raw_node.at("ro")) {  // QEMU does not resize it.
      return GuestDisk{raw_node.at("node-name"), get_node_size(raw_node), get_node_size(raw_node)};
    }
    if (!unsupported_driver.empty()) {
      return make_error(ErrorCode::kUnsupported,
                        "it has a '{}' node, and is unchanged. If that belongs to a block job, "
                        "repeat the command after the job",
                        unsupported_driver);
    }
    if (is_slice(raw_node)) {
      return make_error(ErrorCode::kUnsupported,
                        "it is a slice of its volume, with an offset or a size, and is unchanged");
    }
    std::string name = nbd_node.at("node-name");
    if (name.ends_with(kTemporarySuffix)) {
      name.resize(name.size() - kTemporarySuffix.size());
    } else {
      RETURN_IF_ERROR(replace_nbd_node(name, name + std::string(kTemporarySuffix)));
    }
    RETURN_IF_ERROR(replace_nbd_node(name + std::string(kTemporarySuffix), name));
    ASSIGN_OR_RETURN(const Nodes nodes, query_nodes(run_command));
    GuestDisk disk{raw_node.at("node-name"), get_node_size(raw_node),
                   get_node_size(nodes.at(name))};
    // The size of the raw node is already right. This notifies the filters and the guest.
    RETURN_IF_ERROR(run_command(
        "block_resize", {{"node-name", device_node.at("node-name")}, {"size", disk.size_bytes}}));
    return disk;
  }
};

// `device` is a result of query-blockstats, whose "parent" is the node below.
std::optional<NodePair> find_node_pair(const QemuMonitor& run_command, const Nodes& nodes,
                                       const Json& device) {
  static const std::set<std::string> kFilterDrivers{"copy-on-read", "throttle"};
  const auto get_node = [&](const Json& entry) -> const Json& {
    return nodes.at(entry.at("node-name"));
  };
  const Json* raw_node = nullptr;
  std::string unsupported_driver;
  const Json* entry = &device;
  for (; entry->contains("parent"); entry = &entry->at("parent")) {
    const std::string driver = get_node(*entry).at("drv");
    if (raw_node == nullptr && driver == "raw") {
      raw_node = &get_node(*entry);
    } else if (raw_node != nullptr || !kFilterDrivers.contains(driver)) {
      unsupported_driver = driver;
    }
  }
  if (raw_node == nullptr) {
    return std::nullopt;
  }
  const Json& lower = get_node(*entry);
  // QEMU omits the slash before an empty export name.
  std::string uri_text = lower.at("file");
  boost::replace_first(uri_text, "://?", ":///?");
  const Result<nbd::Uri> uri = nbd::parse_uri(uri_text);
  if (!uri || uri->address.host !=
                  Relay{std::filesystem::path(uri->address.host).stem()}.get_socket_path()) {
    return std::nullopt;
  }
  return NodePair{run_command, get_node(device), *raw_node, lower, *uri, unsupported_driver};
}

}  // namespace

Result<std::vector<GuestDisk>> resize_guest_disks(const QemuMonitor& run_command) try {
  RETURN_IF_ERROR(check_not_migrating(run_command));
  ASSIGN_OR_RETURN(const Nodes nodes, query_nodes(run_command));
  ASSIGN_OR_RETURN(const Json devices, run_command("query-blockstats", Json::object()));
  std::vector<GuestDisk> disks;
  std::vector<std::string> failures;
  for (const Json& device : devices) {
    if (const std::optional<NodePair> pair = find_node_pair(run_command, nodes, device)) {
      if (Result<GuestDisk> disk = pair->resize_disk()) {
        disks.push_back(*std::move(disk));
      } else {
        failures.push_back(fmt::format("cannot resize disk '{}': {}",
                                       pair->raw_node.at("node-name").get<std::string>(),
                                       disk.error()));
      }
    }
  }
  RETURN_IF_ERROR(check_not_migrating(run_command));  // One may have started meanwhile.
  if (!failures.empty()) {
    return make_error(ErrorCode::kConflict, "{}; {} of {} disks succeeded",
                      fmt::join(failures, "; "), disks.size(), disks.size() + failures.size());
  }
  if (disks.empty()) {
    return make_error(ErrorCode::kNotFound, "the guest has no raw disk from a relay in {}",
                      get_relay_directory().string());
  }
  return disks;
} catch (const std::exception& error) {
  return make_error(ErrorCode::kCorrupt, "unexpected reply from QEMU: {}", error.what());
}

}  // namespace caldera::relay
