#include "cli/deployment/inventory.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>
#include <map>
#include <ranges>

#include "cli/config/host_validation.h"
#include "cli/config/node_config.h"
#include "cli/text_list.h"
#include "management/layout_planner.h"
#include "nbd/wire.h"
#include "os/files.h"
#include "protocol/failure_domain.h"

namespace caldera::cli {
namespace {

using management::NodeRole;

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr size_t kMaxNodeNameLength = 64;  // The limit of a certificate's common name.

template <typename... Arguments>
std::unexpected<Error> make_line_error(std::string_view location,
                                       fmt::format_string<Arguments...> format,
                                       Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, "{}: {}", location,
                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

bool is_list_key(std::string_view key) { return key.ends_with("_addresses"); }

// Whether an unquoted `character` after `word` may be meant to end a value. As a part of it, it
// would silently name another rack, host or directory.
bool is_ambiguous_punctuation(std::string_view word, char character) {
  const std::string_view key = word.substr(0, word.find('='));
  return key != word &&
         (character == ';' || character == '#' || (character == ',' && !is_list_key(key)));
}

// Word processors and web pages substitute these for a quote or a space.
Status check_no_typographic_prefix(std::string_view location, std::string_view text) {
  for (const std::string_view character :
       {"\u2018", "\u2019", "\u201a", "\u201c", "\u201d", "\u201e", "\u00ab", "\u00bb"}) {
    if (text.starts_with(character)) {
      return make_line_error(location, "{} is a typographic quote: expected \" or '", character);
    }
  }
  for (const std::string_view character : {"\u00a0", "\u200b", "\u202f", "\u3000", "\ufeff"}) {
    if (text.starts_with(character)) {
      return make_line_error(location, "{:?} is an invisible character: expected an ASCII space",
                             character);
    }
  }
  return {};
}

// Splits at whitespace outside quotes, and stops at a word that starts with '#'.
Result<std::vector<std::string>> split_words(std::string_view location, std::string_view line) {
  std::vector<std::string> words;
  bool is_in_word = false;
  char open_quote = 0;
  for (; !line.empty(); line.remove_prefix(1)) {
    const char character = line.front();
    if (open_quote == 0) {
      RETURN_IF_ERROR(check_no_typographic_prefix(location, line));
    }
    if (character == '\0') {
      return make_line_error(location, "the line has a NUL byte: expected UTF-8, not UTF-16");
    }
    if (open_quote == 0 && std::isspace(static_cast<unsigned char>(character)) != 0) {
      is_in_word = false;
      continue;
    }
    if (!std::exchange(is_in_word, true)) {
      if (character == '#') {
        break;
      }
      words.emplace_back();
    }
    if (character == open_quote || (open_quote == 0 && (character == '"' || character == '\''))) {
      open_quote = open_quote == 0 ? character : '\0';
    } else if (open_quote == 0 && is_ambiguous_punctuation(words.back(), character)) {
      return make_line_error(location,
                             "setting {:?}: expected a space before the next setting or a comment, "
                             "or quotes around a value with {:?}",
                             words.back() + character, character);
    } else {
      words.back() += character;
    }
  }
  if (open_quote != 0) {
    return make_line_error(location, "the quote {} is not closed", open_quote);
  }
  return words;
}

TomlValue parse_value(std::string_view key, std::string_view text) {
  if (is_list_key(key)) {
    return split_list(text);
  }
  int64_t integer = 0;
  std::from_chars(text.begin(), text.end(), integer);
  return std::to_string(integer) == text ? TomlValue(integer) : TomlValue(std::string(text));
}

bool has_setting(const InventoryNode& node, std::string_view key) {
  return std::ranges::count(node.settings, key, &TomlEntries::value_type::first) > 0;
}

Status add_setting(InventoryNode& node, std::string_view word) {
  const std::string_view key = word.substr(0, word.find('='));
  if (key.empty() || key == word ||
      key.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string_view::npos) {
    return make_line_error(node.location, "setting {:?}: expected KEY=VALUE with a lowercase key",
                           word);
  }
  if (has_setting(node, key)) {
    return make_line_error(node.location, "setting {:?}: key {} is already set", word, key);
  }
  node.settings.emplace_back(key, parse_value(key, word.substr(key.size() + 1)));
  return {};
}

// The directories are those of the package's systemd units.
void add_default_settings(InventoryNode& node) {
  const auto add_default = [&](const std::string& key, const std::string& value) {
    if (!has_setting(node, key)) {
      node.settings.emplace_back(key, value);
    }
  };
  if (node.role == NodeRole::kGateway) {
    add_default("nbd_address", format_address({node.address.host, nbd::kDefaultPort}));
  } else if (node.role != NodeRole::kWorker && !has_setting(node, "device")) {
    add_default("data_dir", "/var/lib/caldera/" + node.name);
  }
  if (node.role == NodeRole::kMetadata && has_setting(node, "api_address")) {
    add_default("api_admin_token_file", "admin.token");
    add_default("api_read_only_token_file", "read-only.token");
    add_default("api_audit_log", fmt::format("/var/log/caldera/{}/audit.log", node.name));
  }
}

Result<InventoryNode> parse_node(const std::string& location, std::span<const std::string> words) {
  if (words.size() < 3) {
    return make_line_error(location, "{:?}: expected NAME ROLE HOST:PORT [KEY=VALUE]...",
                           fmt::to_string(fmt::join(words, " ")));
  }
  InventoryNode node{.location = location, .name = words[0]};
  if (node.name == kClientName || node.name.size() > kMaxNodeNameLength) {
    return make_line_error(location, "name = {:?}: expected at most {} characters, and not {:?}",
                           node.name, kMaxNodeNameLength, kClientName);
  }
  const auto* const role =
      std::ranges::find(management::kAllRoles, words[1], management::format_node_role);
  if (role == management::kAllRoles.end()) {
    return make_line_error(location, "role = {:?}: expected storage, metadata, gateway or worker",
                           words[1]);
  }
  node.role = *role;
  node.address = parse_address(words[2]).value_or(Address());
  if (node.address.port == 0) {
    return make_line_error(location, "address = {:?}: expected HOST:PORT", words[2]);
  }
  if (const Status status = validate_host(node.address.host); !status) {
    return make_line_error(location, "address = {:?}: expected {}", words[2],
                           status.error().message);
  }
  node.settings = {{"name", node.name},
                   {"address", format_address(node.address)},
                   {"credentials", node.name + ".pem"}};
  for (const std::string& word : words.subspan(3)) {
    RETURN_IF_ERROR(add_setting(node, word));
  }
  if (has_setting(node, "metadata_addresses")) {
    return make_line_error(location, "key metadata_addresses is derived from the metadata nodes");
  }
  add_default_settings(node);
  return node;
}

// Applies the checks of `caldera run`, and fills the fields that depend on the role.
Status validate_settings(InventoryNode& node) {
  ASSIGN_OR_RETURN(TomlReader reader,
                   TomlReader::parse_detached(node.location, format_toml(node.settings)));
  const auto adopt_placement = [&](const auto& config) {
    node.host = config.options.host;
    node.rack = config.options.rack;
    node.disk_path = config.disk.path.lexically_normal();
  };
  switch (node.role) {
    case NodeRole::kStorage:
      adopt_placement(read_storage_config(reader));
      break;
    case NodeRole::kMetadata:
      adopt_placement(read_metadata_config(reader));
      break;
    case NodeRole::kGateway:
      read_gateway_config(reader);
      break;
    case NodeRole::kWorker:
      read_worker_config(reader);
      break;
  }
  return reader.finish();
}

// Whichever metadata node leads first creates the shards, so the first `shard_count` is the
// default.
void add_default_shard_count(std::span<InventoryNode> nodes) {
  constexpr std::string_view kKey = "shard_count";
  const auto first = std::ranges::find_if(
      nodes, [&](const InventoryNode& node) { return has_setting(node, kKey); });
  for (InventoryNode& node : nodes) {
    if (first != nodes.end() && node.role == NodeRole::kMetadata && !has_setting(node, kKey)) {
      node.settings.push_back(
          *std::ranges::find(first->settings, kKey, &TomlEntries::value_type::first));
    }
  }
}

// Returns a Unix socket path or an invalid address unchanged.
std::string canonicalize_address(const std::string& text) {
  const Result<Address> address = parse_address(text);
  return address && !address->is_unix_socket()
             ? format_address({canonicalize_domain_name(address->host), address->port})
             : text;
}

// Maps the description of each exclusive resource to the line that uses it.
class ResourceTable {
 public:
  Status claim_resource(const InventoryNode& node, std::string resource) {
    const auto [position, is_new] = locations_.try_emplace(std::move(resource), node.location);
    if (!is_new) {
      return make_line_error(node.location, "{} is already used at {}", position->first,
                             position->second);
    }
    return {};
  }

 private:
  std::map<std::string, std::string> locations_;
};

}  // namespace

const std::string* InventoryNode::find_text(std::string_view key) const {
  const auto position = std::ranges::find(settings, key, &TomlEntries::value_type::first);
  return position == settings.end() ? nullptr : std::get_if<std::string>(&position->second);
}

Result<Inventory> load_inventory(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(std::string contents, read_file(path));
  boost::replace_all(contents, "\r\n", "\n");
  std::ranges::replace(contents, '\r', '\n');
  std::string_view text = contents;
  text.remove_prefix(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  Inventory inventory;
  ResourceTable resources;
  size_t line_number = 0;
  for (const auto line : std::views::split(text, '\n')) {
    const std::string location = fmt::format("{}:{}", path.string(), ++line_number);
    ASSIGN_OR_RETURN(const auto words, split_words(location, std::string_view(line)));
    if (words.empty()) {
      continue;
    }
    ASSIGN_OR_RETURN(InventoryNode node, parse_node(location, words));
    RETURN_IF_ERROR(resources.claim_resource(node, "name " + node.name));
    for (const char* key : {"address", "nbd_address", "api_address"}) {
      if (const std::string* const address = node.find_text(key)) {
        RETURN_IF_ERROR(resources.claim_resource(
            node, fmt::format("address {} of host {}", canonicalize_address(*address),
                              canonicalize_domain_name(node.address.host))));
      }
    }
    if (node.role == NodeRole::kMetadata &&
        inventory.metadata_addresses.size() < management::kFullVoterCount) {
      inventory.metadata_addresses.push_back(format_address(node.address));
    }
    inventory.nodes.push_back(std::move(node));
  }
  if (inventory.metadata_addresses.empty()) {
    return make_line_error(path.string(), "no node has the role metadata");
  }
  DomainSpellings hosts;
  DomainSpellings racks;
  for (InventoryNode& node : inventory.nodes) {
    node.settings.emplace_back("metadata_addresses", inventory.metadata_addresses);
    RETURN_IF_ERROR(validate_settings(node));
    if (!node.disk_path.empty()) {
      for (const auto& [key, name] : {std::pair("host", node.host), {"rack", node.rack}}) {
        if (const Status status = validate_domain_name(key, name); !status) {
          return make_line_error(node.location, "{}", status.error());
        }
      }
      node.host = hosts.unify_name(node.host);
      node.rack = racks.unify_name(node.rack);
      RETURN_IF_ERROR(resources.claim_resource(
          node, fmt::format("disk {} of host {}", node.disk_path.string(), node.host)));
    }
  }
  add_default_shard_count(inventory.nodes);
  return inventory;
}

}  // namespace caldera::cli
