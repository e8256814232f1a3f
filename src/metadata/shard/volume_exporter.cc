#include "metadata/shard/volume_exporter.h"

#include <utility>

#include "base/log.h"
#include "metadata/shard/move_methods.h"
#include "metadata/shard/move_records.h"

namespace caldera {
namespace {

constexpr Duration kRetryDelay = 50ms;

// With one more volume, a request still fits in a log entry.
constexpr size_t kFullRequestSize = 1 * kMiB;

}  // namespace

VolumeExporter::VolumeExporter(ShardReplica& replica, ClusterClient& cluster, HistoryGuard& guard,
                               WaitQueue& state_changed)
    : replica_(replica),
      state_(replica.get_state()),
      cluster_(cluster),
      guard_(guard),
      state_changed_(state_changed) {
  tasks_.spawn(run_loop());
}

Task<> VolumeExporter::run_loop() {
  while (true) {
    for (const VolumeId volume : state_.pending_exports) {
      const ShardId destination(state_.moves.get(volume).destination());
      if (state_.is_drained(volume) && served_destinations_.insert(destination).second) {
        tasks_.spawn(serve_destination(destination));
      }
    }
    co_await state_changed_.wait();
  }
}

Task<> VolumeExporter::serve_destination(ShardId destination) {
  co_await yield_to_ready_tasks();
  for (auto request = make_import_request(destination); !request.volumes().empty();
       request = make_import_request(destination)) {
    if (const Status status = co_await send_volumes(destination, std::move(request)); !status) {
      log_warning(
          "volume export will be retried",
          {{"shard", state_.shard}, {"destination", destination}, {"error", status.error()}});
      co_await sleep_for(kRetryDelay);
    }
  }
  served_destinations_.erase(destination);
}

// Without the witnesses, a rollback of this shard could revive the volume and lose its pins. The
// destination likewise answers only once its witnesses know of the import.
Task<Status> VolumeExporter::send_volumes(ShardId destination,
                                          proto::shard_log::ImportVolumesRequest request) {
  proto::shard_log::ConfirmExports confirmation;
  for (const proto::shard_log::MovedVolume& moved : request.volumes()) {
    proto::shard_log::ConfirmExports::Item& item = *confirmation.add_items();
    item.set_volume(moved.volume().id());
    item.set_operation(moved.volume().last_operation());
  }
  CO_RETURN_IF_ERROR(guard_.check_current());
  CO_RETURN_IF_ERROR(co_await guard_.wait_until_change_witnessed(WitnessRequirement::kEnough));
  CO_RETURN_IF_ERROR(
      co_await cluster_.call_shard(destination, methods::kImportVolumes, std::move(request)));
  CO_RETURN_IF_ERROR(co_await replica_.propose(commands::kConfirmExports, confirmation));
  co_return Status();
}

proto::shard_log::ImportVolumesRequest VolumeExporter::make_import_request(
    ShardId destination) const {
  proto::shard_log::ImportVolumesRequest request;
  size_t size = 0;
  for (const VolumeId volume : state_.pending_exports) {
    const proto::shard_log::MoveRecord& move = state_.moves.get(volume);
    if (move.destination() == destination.value && state_.is_drained(volume) &&
        size < kFullRequestSize) {
      proto::shard_log::MovedVolume& moved = *request.add_volumes() = move.exported();
      // The lost states may have had writes instead of this export, so its guests must restart.
      if (state_.history.is_reconciling()) {
        remove_attachments(moved);
      }
      size += move.exported().ByteSizeLong();
    }
  }
  return request;
}

}  // namespace caldera
