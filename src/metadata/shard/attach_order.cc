#include "metadata/shard/attach_order.h"

#include <algorithm>

#include "metadata/shard/commands.h"
#include "protocol/request_id.h"

namespace caldera::commands {
namespace {

struct LastAttach {
  uint64_t request_index = 0;
  AttachmentId attachment;  // 0 after a detach.
};

LastAttach find_last_attach(const ShardState& state, const AttachmentTarget& target) {
  const VolumeState* const volume = state.volumes.find(target.volume);
  if (volume == nullptr) {
    return {};
  }
  if (target.snapshot.empty()) {
    return {volume->attach_index, volume->attachment};
  }
  const SnapshotState* const snapshot = volume->find_snapshot(target.snapshot);
  return snapshot == nullptr ? LastAttach()
                             : LastAttach{snapshot->attach_index, snapshot->attachment};
}

void record_attach(ShardState& state, const AttachmentTarget& target) {
  VolumeState& volume = state.volumes.get_mutable(target.volume);
  uint64_t& index = target.snapshot.empty()
                        ? volume.attach_index
                        : volume.get_mutable_snapshot(target.snapshot).attach_index;
  index = std::max(index, state.request_index);
}

}  // namespace

Status check_no_later_attach(const ShardState& state, const AttachmentTarget& target) {
  if (is_after_request(find_last_attach(state, target).request_index, state.request_index)) {
    return make_error(ErrorCode::kConflict, "a later request has attached '{}'",
                      state.format_target(target));
  }
  return {};
}

Result<proto::AttachResponse> attach_in_order(ShardState& state,
                                              const proto::AttachRequest& request) {
  if (request.force()) {
    for (const proto::AttachRequest::Item& item : request.items()) {
      RETURN_IF_ERROR(check_no_later_attach(state, from_proto(item.target())));
    }
  }
  ASSIGN_OR_RETURN(proto::AttachResponse response, attach_targets(state, request));
  for (int index = 0; index < request.items_size(); ++index) {
    if (response.attachments(index).status().error_code() == 0) {
      record_attach(state, from_proto(request.items(index).target()));
    }
  }
  return response;
}

Result<proto::BatchResponse> detach_in_order(ShardState& state,
                                             const proto::TargetsRequest& request) {
  for (const proto::Target& message : request.targets()) {
    const AttachmentTarget target = from_proto(message);
    if (find_last_attach(state, target).attachment != AttachmentId()) {
      RETURN_IF_ERROR(check_no_later_attach(state, target));
    }
  }
  return detach_targets(state, request);
}

}  // namespace caldera::commands
