#include "storage/history_witness.h"

namespace caldera::storage {

Task<Result<proto::ClaimResponse>> evaluate_claim(FragmentStore& store, proto::HistoryClaim claim,
                                                  bool is_urgent) {
  const NodeIdentity& identity = store.get_identity();
  if (claim.cluster_uuid() != identity.cluster_uuid) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "node {} belongs to cluster {:02x}, not to cluster {:02x}", identity.node,
                         fmt::join(to_bytes(identity.cluster_uuid), ""),
                         fmt::join(to_bytes(claim.cluster_uuid()), ""));
  }
  if (claim.group() > kMaxShardCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "group {} is above {}", claim.group(),
                         kMaxShardCount);
  }
  const ShardId group(claim.group());
  const uint64_t known_position = store.get_index().get_history_position(group);
  proto::ClaimResponse response;
  response.set_known_position(known_position);
  response.set_is_accepted(
      known_position == claim.verified_position() ||
      (claim.timeline_start() <= known_position && known_position <= claim.position()));
  // The record of `known_position` may not be durable yet.
  if (response.is_accepted() && claim.position() > (is_urgent ? 0 : known_position)) {
    CO_RETURN_IF_ERROR(co_await store.store_history_position(group, claim.position(), is_urgent));
  }
  co_return response;
}

}  // namespace caldera::storage
