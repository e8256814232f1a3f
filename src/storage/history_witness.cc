#include "storage/history_witness.h"

#include <algorithm>

namespace caldera::storage {
namespace {

Result<proto::ClaimResponse> compare_claim(const FragmentStore& store,
                                           const proto::HistoryClaim& claim) {
  const NodeIdentity& identity = store.get_identity();
  if (claim.cluster_uuid() != identity.cluster_uuid) {
    return make_error(ErrorCode::kPermissionDenied,
                      "node {} belongs to cluster {:02x}, not to cluster {:02x}", identity.node,
                      fmt::join(to_bytes(identity.cluster_uuid), ""),
                      fmt::join(to_bytes(claim.cluster_uuid()), ""));
  }
  if (claim.group() > kMaxShardCount) {
    return make_error(ErrorCode::kInvalidArgument, "group {} is above {}", claim.group(),
                      kMaxShardCount);
  }
  const uint64_t known_position = store.get_index().get_history_position(ShardId(claim.group()));
  proto::ClaimResponse response;
  response.set_known_position(known_position);
  response.set_is_accepted(
      known_position == claim.verified_position() ||
      (claim.timeline_start() <= known_position && known_position <= claim.position()));
  return response;
}

}  // namespace

Task<Result<proto::ClaimResponse>> evaluate_claim(FragmentStore& store, proto::HistoryClaim claim,
                                                  std::span<const FragmentId> garbage) {
  CO_ASSIGN_OR_RETURN(const proto::ClaimResponse response, compare_claim(store, claim));
  if (response.is_accepted() && claim.position() > response.known_position()) {
    const bool frees_space = std::ranges::any_of(
        garbage, [&](const FragmentId& id) { return store.get_index().get_length(id) != 0; });
    CO_RETURN_IF_ERROR(co_await store.store_history_position(
        ShardId(claim.group()), claim.position(), /*is_urgent=*/false,
        frees_space ? RecordClass::kIndex : RecordClass::kStatus));
  }
  co_return response;
}

Task<Result<rpc::Reply<proto::ClaimResponse>>> answer_claim(FragmentStore& store,
                                                            proto::HistoryClaim claim,
                                                            Buffer payload) {
  CO_ASSIGN_OR_RETURN(const proto::ClaimResponse response, compare_claim(store, claim));
  CO_ASSIGN_OR_RETURN(const WitnessedCommits commits, WitnessedCommits::parse(payload));
  CO_RETURN_IF_ERROR(commits.verify_entries());
  const ShardId group(claim.group());
  const uint64_t fence_position = commits.header.fence_position;
  WitnessedCommits stored = store.get_index().get_witnessed_commits(group);
  if (claim.position() == 0) {
    // A fence that the index has already may not be durable yet.
    if (fence_position > stored.header.fence_position) {
      CO_RETURN_IF_ERROR(
          store.append_witnessed_commits(group, {{.fence_position = fence_position}}));
    }
    if (fence_position != 0) {
      CO_RETURN_IF_ERROR(co_await store.get_log().wait_until_durable(store.get_log().get_end()));
    }
  } else if (response.is_accepted()) {
    if (store.get_format_version() >= kFormatVersion4 &&
        commits.header.base_position > stored.header.fence_position &&
        commits.header.last_position > stored.header.last_position &&
        store.append_witnessed_commits(group, commits)) {
      stored = commits;
    }
    stored.entries = {};
    // The records of `known_position` and of `stored` may not be durable yet.
    CO_RETURN_IF_ERROR(
        co_await store.store_history_position(group, claim.position(), /*is_urgent=*/true));
  } else {
    stored = {};
  }
  co_return rpc::Reply<proto::ClaimResponse>{
      response, stored.header.last_position == 0 ? BufferChain() : stored.encode()};
}

}  // namespace caldera::storage
