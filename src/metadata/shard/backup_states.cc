#include "metadata/shard/backup_states.h"

#include <ranges>

#include "metadata/shard/queries.h"
#include "protocol/import_name.h"
#include "protocol/trash_name.h"

namespace caldera {
namespace {

void describe_snapshot(const SnapshotState& snapshot, proto::ScheduledSnapshot& output) {
  output.set_name(snapshot.name);
  output.set_created_at_ms(snapshot.created_at_ms);
}

}  // namespace

BackupPosition find_backup_position(const VolumeState& volume, uint64_t schedule,
                                    uint32_t repository) {
  BackupPosition position;
  for (const SnapshotState& snapshot : std::views::reverse(volume.snapshots)) {
    if (snapshot.schedule != schedule) {
      continue;
    }
    if (snapshot.backup_repository == repository) {
      position.last = &snapshot;
      break;
    }
    position.next = &snapshot;
    ++position.pending_count;
  }
  return position;
}

Result<proto::Empty> commands::record_backup(ShardState& state,
                                             const proto::RecordBackupRequest& request) {
  if (const VolumeId id(request.volume()); state.volumes.contains(id)) {
    auto& snapshots = state.volumes.get_mutable(id).snapshots.get<SnapshotsByName>();
    if (const auto position = snapshots.find(request.snapshot().name());
        position != snapshots.end() &&
        position->created_at_ms == request.snapshot().created_at_ms()) {
      snapshots.modify(position, [&](SnapshotState& snapshot) {
        snapshot.backup_repository = request.repository();
      });
    }
  }
  return proto::Empty();
}

Result<proto::ListBackupStatesResponse> queries::list_backup_states(
    const ShardState& state, const proto::ListBackupStatesRequest& request, size_t page_size) {
  // Comparing a schedule costs far less than listing an item.
  constexpr size_t kComparisonsPerItem = 32;
  proto::ListBackupStatesResponse response;
  const auto add_volume = [&](VolumeId id, const VolumeState& volume) {
    const BackupPosition position =
        find_backup_position(volume, request.schedule(), request.repository());
    // An import deletes the snapshots of its incomplete data.
    if (!is_trash_name(volume.name) && !is_import_name(volume.name) &&
        (position.next != nullptr || volume.name.starts_with(request.volume_prefix()))) {
      proto::BackupState& output = *response.add_states();
      output.set_volume(id.value);
      output.set_volume_name(volume.name);
      output.set_pending_count(position.pending_count);
      if (position.last != nullptr) {
        describe_snapshot(*position.last, *output.mutable_last());
      }
      if (position.next != nullptr) {
        describe_snapshot(*position.next, *output.mutable_next());
      }
    }
    return 1 + volume.snapshots.size() / kComparisonsPerItem;
  };
  response.set_next_start_after(
      visit_page(state.volumes, VolumeId(request.start_after()), page_size, add_volume));
  return response;
}

}  // namespace caldera
