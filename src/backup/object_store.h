#pragma once

#include <map>
#include <stop_token>
#include <string>

#include "base/result.h"

namespace caldera::backup {

// The ETag of each entry, which changes with an object's contents. It is empty for a directory.
using EtagsByName = std::map<std::string, std::string>;

// Named objects. Reads and listings show every completed change. The calls block, are
// thread-safe, and return early after a stop request. A failed change may have taken effect.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // For messages. An empty `name` stands for the store.
  virtual std::string format_address(const std::string& name) const = 0;

  // Atomic. Fails with kAlreadyExists, also if a retry finds the object of its first attempt.
  virtual Status create_object(const std::string& name, std::string_view contents,
                               std::stop_token stop) = 0;

  // Also succeeds if the object exists.
  virtual Status replace_object(const std::string& name, std::string_view contents,
                                std::stop_token stop) = 0;

  // Fails with kNotFound only if the object does not exist.
  virtual Result<std::string> read_object(const std::string& name, std::stop_token stop) = 0;

  // Returns the distinct components that follow "`directory`/" in the names of objects.
  virtual Result<EtagsByName> list_directory(const std::string& directory,
                                             std::stop_token stop) = 0;

  // Succeeds if the object does not exist.
  virtual Status delete_object(const std::string& name, std::stop_token stop) = 0;
};

}  // namespace caldera::backup
