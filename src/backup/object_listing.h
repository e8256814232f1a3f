#pragma once

#include <map>
#include <set>

#include "backup/repository.h"

namespace caldera::backup {

using ObjectIdSet = std::set<std::string>;

Task<Result<ObjectIdSet>> list_object_ids(Repository& repository, uint64_t volume_id,
                                          uint64_t sequence);

// Tells which packs and indexes of a volume exist, with one listing for each sequence.
class ObjectListing {
 public:
  ObjectListing(Repository& repository, uint64_t volume_id)
      : repository_(repository), volume_id_(volume_id) {}

  // Fails with kNotFound if `object` is not listed.
  Task<Status> check_listed(const format::ObjectReference& object);

 private:
  Repository& repository_;
  uint64_t volume_id_;
  std::map<uint64_t, ObjectIdSet> ids_by_sequence_;
};

}  // namespace caldera::backup
