#include "backup/object_listing.h"

namespace caldera::backup {

Task<Result<ObjectIdSet>> list_object_ids(Repository& repository, uint64_t volume_id,
                                          uint64_t sequence) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await list_data_objects(repository, volume_id, sequence));
  ObjectIdSet ids;
  for (const format::ObjectReference& object : objects) {
    ids.insert(object.id());
  }
  co_return ids;
}

Task<Status> ObjectListing::check_listed(const format::ObjectReference& object) {
  if (!ids_by_sequence_.contains(object.sequence())) {
    CO_ASSIGN_OR_RETURN(ObjectIdSet ids,
                        co_await list_object_ids(repository_, volume_id_, object.sequence()));
    ids_by_sequence_[object.sequence()] = std::move(ids);
  }
  if (!ids_by_sequence_.at(object.sequence()).contains(object.id())) {
    co_return make_error(ErrorCode::kNotFound, "{} is missing",
                         repository_.format_address(format_data_name(volume_id_, object)));
  }
  co_return Status();
}

}  // namespace caldera::backup
