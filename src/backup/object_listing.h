#pragma once

#include <map>

#include "backup/repository.h"

namespace caldera::backup {

// Tells which packs and indexes of a volume exist, with one listing for each sequence.
class ObjectListing {
 public:
  ObjectListing(Repository& repository, uint64_t volume_id)
      : repository_(repository), volume_id_(volume_id) {}

  // Fails with kNotFound if `object` is not listed.
  Task<Status> check_listed(const format::ObjectReference& object);

  // Returns the term of `object` in Region.etag_digest. Requires a successful check_listed().
  uint64_t compute_etag_digest(const format::ObjectReference& object) const;

 private:
  Repository& repository_;
  uint64_t volume_id_;
  std::map<uint64_t, EtagsById> objects_by_sequence_;
};

}  // namespace caldera::backup
