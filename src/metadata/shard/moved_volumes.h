// Recognizes the requests for volumes and attachments that have left a shard.
#pragma once

#include <algorithm>
#include <concepts>
#include <vector>

#include "metadata/shard/shard_state.h"
#include "protocol/backup_job.pb.h"
#include "protocol/usage.pb.h"
#include "protocol/volume_move.h"

namespace caldera {

// The requests that name volumes. The cluster group's own operations never overlap a move.
template <typename Request>
concept VolumeRequest = requires(Request request) { request.targets(0).volume(); } ||
                        std::same_as<Request, proto::AttachRequest> ||
                        std::same_as<Request, proto::ResizeVolumesRequest> ||
                        std::same_as<Request, proto::GetVolumesRequest> ||
                        std::same_as<Request, proto::SetVolumeLimitsRequest> ||
                        std::same_as<Request, proto::ListSnapshotsRequest> ||
                        std::same_as<Request, proto::RecordBackupRequest> ||
                        std::same_as<Request, proto::ListUsageRequest>;

template <VolumeRequest Request>
std::vector<VolumeId> list_named_volumes(const Request& request) {
  std::vector<VolumeId> volumes;
  if constexpr (requires { request.targets(); }) {
    for (const proto::Target& target : request.targets()) {
      volumes.emplace_back(target.volume());
    }
  } else if constexpr (requires { request.items(0).target(); }) {
    for (const auto& item : request.items()) {
      volumes.emplace_back(item.target().volume());
    }
  } else if constexpr (requires { request.items(); }) {
    for (const auto& item : request.items()) {
      volumes.emplace_back(item.volume());
    }
  } else if constexpr (requires { request.volumes(); }) {
    for (const uint64_t volume : request.volumes()) {
      volumes.emplace_back(volume);
    }
  } else {
    volumes.emplace_back(request.volume());
  }
  return volumes;
}

inline bool has_volume_left(const ShardState& state, VolumeId volume) {
  const proto::shard_log::MoveRecord* const move = state.moves.find(volume);
  return move != nullptr && move->destination() != state.shard.value;
}

// The error has a Redirect if all `volumes` are in one shard.
inline Error make_current_redirect(const ShardState& state, const std::vector<VolumeId>& volumes) {
  std::optional<Redirect> redirect;
  for (const VolumeId volume : volumes) {
    const proto::shard_log::MoveRecord* const move = state.moves.find(volume);
    const Redirect next = move == nullptr
                              ? Redirect{state.shard}
                              : Redirect{ShardId(move->destination()), move->operation()};
    if (redirect && redirect->shard != next.shard) {
      return make_redirect_error(std::nullopt, state.shard);
    }
    redirect = next;
  }
  return make_redirect_error(redirect, state.shard);
}

// Fails with kVolumeMoved. The error must pass through Shard::redirect_request().
template <typename Request>
Status check_volumes_present(const ShardState& state, const Request& request) {
  if constexpr (VolumeRequest<Request>) {
    if (!state.moves.empty() &&
        std::ranges::any_of(list_named_volumes(request),
                            [&](VolumeId volume) { return has_volume_left(state, volume); })) {
      return std::unexpected(make_current_redirect(state, list_named_volumes(request)));
    }
  }
  return {};
}

}  // namespace caldera
