// Reads the arguments of a handler, and shapes its result.
#pragma once

#include <map>
#include <queue>

#include "api/handlers.h"
#include "management/json.h"

namespace caldera::api::handlers {

using management::Context;

inline std::optional<std::string> find_text(const Json& arguments, std::string_view name) {
  return arguments.contains(name) ? std::optional(arguments.at(name).get<std::string>())
                                  : std::nullopt;
}

inline std::string get_text(const Json& arguments, std::string_view name) {
  return arguments.at(name);
}

template <typename Integer>
Status read_optional_integer(const Json& arguments, std::string_view name, Integer& value) {
  const uint64_t argument = arguments.value(name, uint64_t{value});
  if (!std::in_range<Integer>(argument)) {
    return make_error(ErrorCode::kInvalidArgument, "parameter {:?} is {}, expected at most {}",
                      name, argument, std::numeric_limits<Integer>::max());
  }
  value = argument;
  return {};
}

template <typename Integer>
Status read_optional_integer(const Json& arguments, std::string_view name,
                             std::optional<Integer>& value) {
  return arguments.contains(name) ? read_optional_integer(arguments, name, value.emplace())
                                  : Status();
}

template <typename T>
Task<Result<Json>> run_without_content(Task<Result<T>> operation) {
  CO_RETURN_IF_ERROR(co_await operation);
  co_return Json();
}

std::string get_page_key(const auto& item) { return item.name; }

inline std::string get_page_key(const management::SnapshotInfo& snapshot) {
  return management::format_snapshot_name({snapshot.volume, snapshot.name});
}

inline std::string get_page_key(const management::VolumeBackupInfo& info) {
  return info.volume + "@" + info.schedule;
}

inline std::string get_page_key(const management::NodeCredential& credential) {
  return credential.node.name;
}

inline bool matches_page(const std::string& key, const std::string& after,
                         const std::string& search) {
  return key > after && key.contains(search);
}

// Returns a filter for keys in any order. It accepts at least those that load_page() needs: the
// page, and the key after it.
inline auto make_page_filter(const Json& arguments) {
  return [limit = arguments.value("limit", kDefaultPageSize), after = arguments.value("after", ""),
          search = arguments.value("search", ""),
          lowest_keys = std::priority_queue<std::string>()](const std::string& key) mutable {
    if (!matches_page(key, after, search)) {
      return false;
    }
    lowest_keys.push(key);
    if (lowest_keys.size() - 1 > limit) {
      lowest_keys.pop();
    }
    return key <= lowest_keys.top();
  };
}

// The cursor is a key, so concurrent changes make a client skip or repeat no other item.
template <typename Item>
Task<Result<Json>> load_page(Task<Result<std::vector<Item>>> listing,
                             Json (*make_json)(const Item&), const Json& arguments) {
  const uint64_t limit = arguments.value("limit", kDefaultPageSize);
  if (limit == 0 || limit > kMaxPageSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "parameter \"limit\" is {}, expected 1 to {}",
                         limit, kMaxPageSize);
  }
  const std::string after = arguments.value("after", "");
  const std::string search = arguments.value("search", "");
  CO_ASSIGN_OR_RETURN(const std::vector<Item> items, co_await listing);
  std::multimap<std::string, const Item*> matches;
  for (const Item& item : items) {
    if (std::string key = get_page_key(item); matches_page(key, after, search)) {
      matches.emplace(std::move(key), &item);
    }
  }
  Json page = Json::array();
  auto position = matches.begin();
  for (; position != matches.end() && page.size() < limit; ++position) {
    page.push_back(make_json(*position->second));
  }
  co_return Json{{"items", std::move(page)},
                 {"next", position == matches.end() ? Json() : Json(std::prev(position)->first)}};
}

}  // namespace caldera::api::handlers
