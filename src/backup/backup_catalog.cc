#include "backup/backup_catalog.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "backup/volume_history.h"
#include "runtime/transfer_window.h"

namespace caldera::backup {
namespace {

constexpr std::string_view kIdPrefix = "id:vol-";
constexpr size_t kMaxConcurrentVolumeCount = 32;

// An older manifest may list backups that have expired since. Their restore then fails.
Task<Result<format::Manifest>> load_readable_manifest(Repository& repository, uint64_t volume_id,
                                                      std::vector<Error>& errors) {
  auto history = co_await load_history(repository, volume_id);
  if (!has_error(history, ErrorCode::kCorrupt)) {
    CO_ASSIGN_OR_RETURN(VolumeHistory loaded, std::move(history));
    co_return std::move(loaded.manifest);
  }
  errors.push_back(history.error());
  CO_ASSIGN_OR_RETURN(const auto sequences,
                      co_await repository.list_numbers(format_manifest_directory(volume_id)));
  for (const uint64_t sequence : std::views::reverse(sequences)) {
    auto manifest = co_await repository.read_message<format::Manifest>(
        format_manifest_name(volume_id, sequence));
    if (!has_error(manifest, ErrorCode::kCorrupt)) {
      co_return manifest;
    }
  }
  co_return format::Manifest();
}

Task<Status> add_backups(Repository& repository, uint64_t volume_id, BackupList& list) {
  CO_ASSIGN_OR_RETURN(format::Manifest manifest,
                      co_await load_readable_manifest(repository, volume_id, list.errors));
  for (format::Backup& backup : *manifest.mutable_backups()) {
    backup.clear_superseded_objects();
    list.backups.push_back(backup);  // A move would keep the memory of the cleared field.
  }
  co_return Status();
}

Task<Result<std::vector<uint64_t>>> find_volume_ids(Repository& repository, std::string volume) {
  if (!volume.starts_with(kIdPrefix)) {
    co_return co_await repository.list_numbers(format_name_directory(repository, volume));
  }
  uint64_t id = 0;
  const char* const end = volume.data() + volume.size();
  if (const auto result = std::from_chars(volume.data() + kIdPrefix.size(), end, id, 16);
      result.ec != std::errc() || result.ptr != end) {
    co_return make_error(ErrorCode::kInvalidArgument, "invalid volume {:?}: expected id:vol-DIGITS",
                         volume);
  }
  co_return std::vector{id};
}

}  // namespace

Task<Result<BackupList>> list_backups(Repository& repository, std::optional<std::string> volume) {
  CO_ASSIGN_OR_RETURN(const auto volume_ids,
                      co_await (volume ? find_volume_ids(repository, *volume)
                                       : repository.list_numbers(kManifestsDirectory)));
  BackupList list;
  TransferWindow window(kMaxConcurrentVolumeCount);
  for (const uint64_t id : volume_ids) {
    CO_RETURN_IF_ERROR(co_await window.start_transfer(1, add_backups(repository, id, list)));
  }
  CO_RETURN_IF_ERROR(co_await window.finish_transfers());
  if (volume && list.backups.empty() && list.errors.empty()) {
    co_return make_error(ErrorCode::kNotFound, "{} has no backup of volume {:?}",
                         repository.format_address(), *volume);
  }
  std::ranges::sort(list.backups, {}, [](const format::Backup& backup) {
    return std::pair(backup.volume_id(), backup.sequence());
  });
  co_return list;
}

Task<Result<uint64_t>> find_only_volume(Repository& repository, std::string volume) {
  CO_ASSIGN_OR_RETURN(const auto volume_ids, co_await find_volume_ids(repository, volume));
  if (volume.starts_with(kIdPrefix)) {
    co_return volume_ids.front();
  }
  std::vector<uint64_t> matches;
  std::vector<uint64_t> empty_ids;  // They may have the objects of a failed backup.
  for (const uint64_t id : volume_ids) {
    CO_ASSIGN_OR_RETURN(const VolumeHistory history, co_await load_history(repository, id));
    if (const auto& backups = history.manifest.backups(); backups.empty()) {
      empty_ids.push_back(id);
    } else if (backups.rbegin()->volume_name() == volume) {
      matches.push_back(id);
    }
  }
  if (matches.empty()) {
    matches = std::move(empty_ids);
  }
  if (matches.empty()) {
    co_return make_error(ErrorCode::kNotFound, "{} has no volume whose newest backup is of {:?}",
                         repository.format_address(), volume);
  }
  if (matches.size() > 1) {
    co_return make_error(ErrorCode::kConflict,
                         "{} volumes are called '{}': select one as id:vol-{:016x}", matches.size(),
                         volume, fmt::join(matches, " or id:vol-"));
  }
  co_return matches.front();
}

Task<Result<format::Backup>> find_backup(Repository& repository, std::string volume,
                                         std::string snapshot) {
  CO_ASSIGN_OR_RETURN(BackupList list, co_await list_backups(repository, volume));
  std::erase_if(list.backups, [&](const format::Backup& backup) {
    return backup.snapshot_name() != snapshot ||
           (!volume.starts_with(kIdPrefix) && backup.volume_name() != volume);
  });
  if (list.backups.size() > 1) {
    co_return make_error(ErrorCode::kConflict,
                         "{} volumes have a backup called {}@{}: select one as id:vol-{:016x}@{} "
                         "or id:vol-{:016x}@{}",
                         list.backups.size(), volume, snapshot, list.backups[0].volume_id(),
                         snapshot, list.backups[1].volume_id(), snapshot);
  }
  if (!list.backups.empty()) {
    co_return list.backups.front();
  }
  if (!list.errors.empty()) {
    co_return std::unexpected(list.errors.front());
  }
  co_return make_error(ErrorCode::kNotFound, "{} has no backup {}@{}", repository.format_address(),
                       volume, snapshot);
}

}  // namespace caldera::backup
