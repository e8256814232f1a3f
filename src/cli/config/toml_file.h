// Reads and writes the flat TOML files that configure Caldera. Only toml_file.cc includes toml++,
// which is slow to compile.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"
#include "runtime/network.h"

namespace caldera::cli {

using TomlValue = std::variant<std::string, int64_t, std::vector<std::string>>;
using TomlEntries = std::vector<std::pair<std::string, TomlValue>>;

std::string format_toml(const TomlEntries& entries);
Status write_toml_file(const std::filesystem::path& path, const TomlEntries& entries);

// Each getter marks its key as known. If the key is missing or invalid, it records the error for
// finish() and returns an empty value. Errors name the file, the key and the value.
class TomlReader {
 public:
  static Result<TomlReader> open(const std::filesystem::path& path);

  // Reads the configuration of another machine, whose files are not accessible. Errors name
  // `source`, and relative paths stay relative.
  static Result<TomlReader> parse_detached(const std::string& source, std::string_view text);
  bool is_detached() const { return !directory_.has_value(); }

  bool contains(const std::string& key) const { return entries_.contains(key); }

  std::string get_text(const std::string& key);    // Not empty. An integer is text too.
  std::string get_secret(const std::string& key);  // The same, but no error shows the value.
  uint32_t get_count(const std::string& key, uint32_t minimum, uint32_t maximum);

  // Accepts an integer, or a string for parse_size().
  uint64_t get_size(const std::string& key, uint64_t minimum);

  // A relative path starts at the directory of the file.
  std::filesystem::path get_path(const std::string& key);
  std::filesystem::path get_file_path(const std::string& key);  // Readable, unless is_detached().

  Address get_tcp_address(const std::string& key);

  // The lists have at least one element and no duplicates. A single string is a list too.
  std::vector<Address> get_tcp_addresses(const std::string& key);
  std::vector<Address> get_addresses(const std::string& key);  // Also Unix sockets.

  // Records that the value of `key` is not `expectation`, such as "an integer".
  void reject_value(const std::string& key, std::string_view expectation);

  // Fails with kInvalidArgument if a key was never requested, or if a getter failed.
  Status finish() const;

 private:
  struct Entry {
    std::optional<TomlValue> value;  // Empty for the TOML types that no setting has.
    std::string source_text;
    bool is_known = false;
  };

  explicit TomlReader(std::string source) : source_(std::move(source)) {}

  // Returns nullptr if `key` is missing or has another type.
  template <typename T>
  const T* find_value(const std::string& key);

  std::string source_;
  std::optional<std::filesystem::path> directory_;
  std::map<std::string, Entry> entries_;
  Status first_error_;
};

// Returns what `read_settings` reads from the file `path`, which must have no other keys.
template <typename Settings>
Result<Settings> load_toml_file(const std::filesystem::path& path,
                                Settings (*read_settings)(TomlReader&)) {
  ASSIGN_OR_RETURN(TomlReader reader, TomlReader::open(path));
  Settings settings = read_settings(reader);
  RETURN_IF_ERROR(reader.finish());
  return settings;
}

}  // namespace caldera::cli
