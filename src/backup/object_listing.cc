#include "backup/object_listing.h"

#include "base/checksum.h"

namespace caldera::backup {

Task<Status> ObjectListing::check_listed(const format::ObjectReference& object) {
  if (!objects_by_sequence_.contains(object.sequence())) {
    CO_ASSIGN_OR_RETURN(EtagsById objects,
                        co_await list_data_objects(repository_, volume_id_, object.sequence()));
    objects_by_sequence_[object.sequence()] = std::move(objects);
  }
  if (!objects_by_sequence_.at(object.sequence()).contains(object.id())) {
    co_return make_error(ErrorCode::kNotFound, "{} is missing",
                         repository_.format_address(format_data_name(volume_id_, object)));
  }
  co_return Status();
}

uint64_t ObjectListing::compute_etag_digest(const format::ObjectReference& object) const {
  const std::string& etag = objects_by_sequence_.at(object.sequence()).at(object.id());
  return compute_checksum(to_bytes(etag), compute_checksum(to_bytes(object.id())));
}

}  // namespace caldera::backup
