#include "cli/config/toml_file.h"

#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "cli/config/host_validation.h"
#include "cli/size.h"
#include "os/files.h"

namespace caldera::cli {
namespace {

using TextList = std::vector<std::string>;

std::optional<TomlValue> convert_value(const toml::node& node) {
  if (const auto* text = node.as_string()) {
    return text->get();
  }
  if (const auto* integer = node.as_integer()) {
    return integer->get();
  }
  if (!node.is_array() || !node.is_homogeneous<std::string>()) {
    return std::nullopt;
  }
  TextList texts;
  for (const toml::node& element : *node.as_array()) {
    texts.push_back(element.as_string()->get());
  }
  return texts;
}

std::string format_node(const toml::node& node) {
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return text.str();
}

template <typename T>
std::string format_value(const T& value) {
  return format_node(toml::value<T>(value));
}

std::string format_value(const TextList& texts) {
  TextList elements;
  std::ranges::transform(texts, std::back_inserter(elements), format_value<std::string>);
  return fmt::format("[{}]", fmt::join(elements, ", "));
}

}  // namespace

std::string format_toml(const TomlEntries& entries) {
  std::string text;
  for (const auto& [key, value] : entries) {
    text += fmt::format("{} = {}\n", key,
                        std::visit([](const auto& typed) { return format_value(typed); }, value));
  }
  return text;
}

Status write_toml_file(const std::filesystem::path& path, const TomlEntries& entries) {
  return write_file(path, format_toml(entries));
}

Result<TomlReader> TomlReader::open(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_file(path));
  ASSIGN_OR_RETURN(TomlReader reader, parse_detached(path.string(), text));
  reader.directory_ = path.parent_path();
  return reader;
}

Result<TomlReader> TomlReader::parse_detached(const std::string& source, std::string_view text) {
  TomlReader reader(source);
  try {
    for (const auto& [key, node] : toml::parse(text)) {
      reader.entries_[std::string(key.str())] = {convert_value(node), format_node(node)};
    }
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}:{}: {}", source,
                      error.source().begin.line, error.source().begin.column, error.description());
  }
  return reader;
}

template <typename T>
const T* TomlReader::find_value(const std::string& key) {
  const auto position = entries_.find(key);
  if (position == entries_.end()) {
    return nullptr;
  }
  Entry& entry = position->second;
  entry.is_known = true;
  return entry.value ? std::get_if<T>(&*entry.value) : nullptr;
}

void TomlReader::reject_value(const std::string& key, std::string_view expectation) {
  std::string problem = fmt::format("key {} is missing", key);
  if (const auto position = entries_.find(key); position != entries_.end()) {
    position->second.is_known = true;
    problem = fmt::format("{} = {}", key, position->second.source_text);
  }
  if (first_error_) {
    first_error_ = make_error(ErrorCode::kInvalidArgument, "{}: {}: expected {}", source_, problem,
                              expectation);
  }
}

std::string TomlReader::get_secret(const std::string& key) {
  if (const auto position = entries_.find(key); position != entries_.end()) {
    position->second.source_text = "(hidden)";
  }
  return get_text(key);
}

std::string TomlReader::get_text(const std::string& key) {
  if (const auto* integer = find_value<int64_t>(key)) {
    return std::to_string(*integer);
  }
  const auto* text = find_value<std::string>(key);
  if (text == nullptr || text->empty() || text->contains('\0')) {
    reject_value(key, "a non-empty string");
    return {};
  }
  return *text;
}

uint32_t TomlReader::get_count(const std::string& key, uint32_t minimum, uint32_t maximum) {
  const auto* count = find_value<int64_t>(key);
  if (count == nullptr || *count < minimum || *count > maximum) {
    reject_value(key, fmt::format("an integer from {} to {}", minimum, maximum));
    return 0;
  }
  return *count;
}

uint64_t TomlReader::get_size(const std::string& key, uint64_t minimum) {
  const auto* integer = find_value<int64_t>(key);
  const auto* text = find_value<std::string>(key);
  const Result<uint64_t> size =
      parse_size(integer != nullptr ? std::to_string(*integer) : (text != nullptr ? *text : ""));
  if (!size || *size < minimum) {
    reject_value(key, fmt::format("a size of at least {}, such as \"512M\" or \"1.5T\"",
                                  format_size(minimum)));
    return 0;
  }
  return *size;
}

std::filesystem::path TomlReader::get_path(const std::string& key) {
  const std::string text = get_text(key);
  if (text.starts_with('~') || text.starts_with('$')) {
    reject_value(key, fmt::format("the full path, because {:?} is not expanded", text.front()));
  }
  return directory_.value_or("") / text;
}

std::filesystem::path TomlReader::get_file_path(const std::string& key) {
  std::filesystem::path path = get_path(key);
  if (is_detached()) {
    return path;
  }
  if (const Result<std::string> contents = read_file(path); !contents) {
    reject_value(key, fmt::format("a readable file ({})", contents.error()));
  }
  return path;
}

Address TomlReader::get_tcp_address(const std::string& key) {
  const auto* text = find_value<std::string>(key);
  const Result<Address> address = parse_address(text != nullptr ? *text : "");
  if (!address || address->port == 0) {
    reject_value(key, "\"HOST:PORT\" with a port from 1 to 65535");
    return {};
  }
  if (const Status status = validate_host(address->host); !status) {
    reject_value(key, status.error().message);
    return {};
  }
  return *address;
}

std::vector<Address> TomlReader::get_addresses(const std::string& key) {
  const auto* list = find_value<TextList>(key);
  const auto* single = find_value<std::string>(key);
  std::vector<Address> addresses;
  for (const std::string& text : list != nullptr ? *list : TextList{single ? *single : ""}) {
    const Result<Address> address = parse_address(text);
    if (!address || (!address->is_unix_socket() && address->port == 0) ||
        std::ranges::count(addresses, *address) > 0) {
      reject_value(key, "a list of distinct addresses, such as [\"10.0.0.1:7400\"]");
      return {};
    }
    if (const Status status = validate_host(address->host); !status && !address->is_unix_socket()) {
      reject_value(key, status.error().message);
      return {};
    }
    addresses.push_back(*address);
  }
  return addresses;
}

std::vector<Address> TomlReader::get_tcp_addresses(const std::string& key) {
  std::vector<Address> addresses = get_addresses(key);
  if (std::ranges::any_of(addresses, &Address::is_unix_socket)) {
    reject_value(key, "addresses of the form \"HOST:PORT\"");
  }
  return addresses;
}

Status TomlReader::finish() const {
  // A misspelled key also causes a missing key, and is the more useful of the two to report.
  // Its value may be a secret.
  for (const auto& [key, entry] : entries_) {
    if (!entry.is_known) {
      return make_error(ErrorCode::kInvalidArgument, "{}: unknown key {:?}", source_, key);
    }
  }
  return first_error_;
}

}  // namespace caldera::cli
