// The methods of Shard for the moves of volumes between shards.
#include <algorithm>
#include <utility>
#include <vector>

#include "metadata/shard/move_records.h"
#include "metadata/shard/moved_volumes.h"
#include "metadata/shard/shard.h"
#include "protocol/volume_move.h"

namespace caldera {

Task<Result<proto::BatchResponse>> Shard::export_volumes(
    proto::shard_log::ExportVolumesRequest request) {
  CO_RETURN_IF_ERROR(co_await replica_.activate_format(cluster_.get_format_version()));
  CO_ASSIGN_OR_RETURN(auto response, co_await replica_.propose(commands::kExportVolumes, request));
  std::vector<VolumeId> volumes(request.volumes().begin(), request.volumes().end());
  CO_RETURN_IF_ERROR(co_await wait_until_exported(std::move(volumes)));
  co_return response;
}

// The sender has format version 4, so the cluster has activated it.
Task<Result<proto::Empty>> Shard::import_volumes(proto::shard_log::ImportVolumesRequest request) {
  CO_RETURN_IF_ERROR(co_await replica_.activate_format(kFormatVersion4));
  // The lost states may have had later writes, and the recovery raises the version of each map,
  // which a resuming gateway would take as proof that its unanswered commits were applied.
  if (get_state().history.is_reconciling()) {
    std::ranges::for_each(*request.mutable_volumes(), remove_attachments);
  }
  co_return co_await replica_.propose(commands::kImportVolumes, request);
}

Task<Result<proto::Empty>> Shard::fence_moves(proto::shard_log::FenceMovesRequest request) {
  CO_RETURN_IF_ERROR(co_await replica_.propose(commands::kFenceMoves, request));
  const std::set<VolumeId>& pending = get_state().pending_exports;
  std::vector<VolumeId> volumes(pending.begin(), pending.end());
  CO_RETURN_IF_ERROR(co_await wait_until_exported(std::move(volumes)));
  co_return proto::Empty();
}

// A destination that lacked the volume would answer that it does not exist.
Task<Error> Shard::redirect_request(std::vector<VolumeId> volumes) {
  if (const Status status = co_await wait_until_exported(volumes); !status) {
    co_return status.error();
  }
  co_return make_current_redirect(get_state(), volumes);
}

Task<Status> Shard::wait_until_exported(std::vector<VolumeId> volumes) {
  const auto is_pending = [this](VolumeId id) { return get_state().pending_exports.contains(id); };
  while (std::ranges::any_of(volumes, is_pending)) {
    if (get_leader_term() == 0) {
      co_return make_error(ErrorCode::kUnavailable,
                           "shard {} changed its leader before the move of a volume ended",
                           get_state().shard);
    }
    co_await leases_changed_.wait();
  }
  co_return Status();
}

}  // namespace caldera
