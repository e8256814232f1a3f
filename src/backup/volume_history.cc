#include "backup/volume_history.h"

#include <algorithm>
#include <set>

#include "backup/object_listing.h"
#include "backup/region_index.h"

namespace caldera::backup {
namespace {

// They are deleted after the garbage, so they show that a deletion is unfinished.
std::vector<std::string> list_obsolete_manifests(const VolumeHistory& history) {
  std::vector<std::string> names;
  for (const uint64_t sequence : history.sequences) {
    if (sequence != history.get_sequence() &&
        !std::ranges::binary_search(history.manifest.backups(), sequence, {},
                                    &format::Backup::sequence)) {
      names.push_back(format_manifest_name(history.volume_id, sequence));
    }
  }
  return names;
}

std::unexpected<Error> make_concurrency_error(const Repository& repository, uint64_t volume_id) {
  return make_error(ErrorCode::kBusy, "another writer has changed the backups in {}",
                    repository.format_address(format_manifest_directory(volume_id)));
}

Task<Result<std::set<std::string>>> list_used_objects(Repository& repository,
                                                      const VolumeHistory& history) {
  std::set<std::string> names;
  for (const format::Backup& backup : history.manifest.backups()) {
    CO_ASSIGN_OR_RETURN(const auto manifest, co_await load_backup_manifest(repository, backup));
    for (const format::Region& region : manifest.regions()) {
      if (region.has_object() &&
          !names.insert(format_data_name(history.volume_id, region.object())).second) {
        continue;
      }
      CO_ASSIGN_OR_RETURN(const auto index,
                          co_await load_region_index(repository, history.volume_id, region));
      for (const format::Pack& pack : index.packs()) {
        names.insert(format_data_name(history.volume_id, pack.object()));
      }
    }
  }
  co_return names;
}

// A writer that can still commit has a higher sequence, and uses only objects of the last backup.
Task<Status> delete_unused_objects(Repository& repository, const VolumeHistory& history) {
  CO_ASSIGN_OR_RETURN(const auto used_names, co_await list_used_objects(repository, history));
  CO_ASSIGN_OR_RETURN(const auto sequences,
                      co_await repository.list_numbers(format_data_directory(history.volume_id)));
  for (const uint64_t sequence : sequences) {
    if (sequence > history.get_sequence()) {
      break;
    }
    CO_ASSIGN_OR_RETURN(const auto objects,
                        co_await list_data_objects(repository, history.volume_id, sequence));
    std::vector<std::string> names;
    for (const auto& [id, etag] : objects) {
      if (std::string name =
              format_data_name(history.volume_id, make_object_reference(sequence, id));
          !used_names.contains(name)) {
        names.push_back(std::move(name));
      }
    }
    CO_RETURN_IF_ERROR(co_await repository.delete_objects(std::move(names)));
  }
  co_return Status();
}

// Appends the backups that it has removed to `expired`.
Task<Status> attempt_expiry(Repository& repository, uint32_t keep_count, VolumeHistory& history,
                            std::vector<format::Backup>& expired) {
  format::Manifest manifest = make_next_manifest(history);
  expire_oldest_backups(manifest, keep_count);
  const auto& backups = history.manifest.backups();
  const std::vector<format::Backup> removed(backups.begin(),
                                            backups.end() - manifest.backups_size());
  if (!removed.empty() && keep_count != 0) {
    const uint64_t newest_sequence = find_newest_backup(manifest).sequence();
    for (const format::Backup& kept : manifest.backups()) {
      if (kept.sequence() != newest_sequence && kept.sequence() != backups.rbegin()->sequence()) {
        continue;
      }
      if (Status status = co_await check_objects_listed(repository, kept); !status) {
        status.error().message.insert(
            0,
            fmt::format("no backup expires for {}@{}: ", kept.volume_name(), kept.snapshot_name()));
        co_return status;
      }
    }
  }
  // Only a commit proves that no writer will use the objects of the next sequence.
  CO_ASSIGN_OR_RETURN(
      const auto leftovers,
      co_await list_data_objects(repository, history.volume_id, history.get_sequence() + 1));
  if (!removed.empty() || !leftovers.empty()) {
    CO_RETURN_IF_ERROR(co_await commit_manifest(repository, history, std::move(manifest)));
    expired.insert(expired.end(), removed.begin(), removed.end());
  } else if (history.sequences.empty()) {
    co_return Status();
  } else {
    CO_RETURN_IF_ERROR(co_await confirm_history(repository, history));
  }
  CO_RETURN_IF_ERROR(co_await delete_garbage(repository, history));
  co_return co_await delete_unused_objects(repository, history);
}

// Fails with kBusy if another writer may have deleted an object that the attempt did not find.
Task<Status> expire_history(Repository& repository, uint32_t keep_count, VolumeHistory history,
                            std::vector<format::Backup>& expired) {
  const Status status = co_await attempt_expiry(repository, keep_count, history, expired);
  if (is_object_lost(status)) {
    CO_RETURN_IF_ERROR(co_await confirm_history(repository, history));
  }
  co_return status;
}

}  // namespace

Task<Result<VolumeHistory>> load_history(Repository& repository, uint64_t volume_id) {
  VolumeHistory history{volume_id};
  for (Error error;;) {
    const uint64_t missing_sequence = history.get_sequence();
    CO_ASSIGN_OR_RETURN(history.sequences,
                        co_await repository.list_numbers(format_manifest_directory(volume_id)));
    if (history.sequences.empty()) {
      co_return history;
    }
    if (history.get_sequence() == missing_sequence) {
      co_return std::unexpected(error);
    }
    auto manifest = co_await repository.read_message<format::Manifest>(
        format_manifest_name(volume_id, history.get_sequence()));
    if (!has_error(manifest, ErrorCode::kNotFound)) {
      if (has_error(manifest, ErrorCode::kCorrupt)) {
        manifest.error().message += "; delete that object to continue from the previous backup";
      }
      CO_ASSIGN_OR_RETURN(history.manifest, std::move(manifest));
      co_return history;
    }
    error = std::move(manifest).error();  // A writer may have replaced it.
  }
}

Task<Result<format::Manifest>> load_backup_manifest(Repository& repository, format::Backup backup) {
  const std::string name = format_manifest_name(backup.volume_id(), backup.sequence());
  CO_ASSIGN_OR_RETURN(auto manifest, co_await repository.read_message<format::Manifest>(name));
  backup.clear_superseded_objects();
  if (manifest.backups().empty() ||
      manifest.backups().rbegin()->SerializeAsString() != backup.SerializeAsString()) {
    co_return make_error(ErrorCode::kCorrupt, "{} is not the manifest of {}@{}",
                         repository.format_address(name), backup.volume_name(),
                         backup.snapshot_name());
  }
  co_return manifest;
}

format::Manifest make_next_manifest(const VolumeHistory& history) {
  format::Manifest manifest;
  manifest.set_cluster_uuid(history.manifest.cluster_uuid());
  *manifest.mutable_backups() = history.manifest.backups();
  if (!list_obsolete_manifests(history).empty()) {
    *manifest.mutable_garbage() = history.manifest.garbage();
  }
  return manifest;
}

const format::Backup& find_newest_backup(const format::Manifest& manifest) {
  return *std::ranges::max_element(manifest.backups(), {}, [](const format::Backup& backup) {
    return std::pair(backup.created_at_ms(), backup.sequence());
  });
}

Task<Status> check_objects_listed(Repository& repository, const format::Backup& backup) {
  CO_ASSIGN_OR_RETURN(const auto manifest, co_await load_backup_manifest(repository, backup));
  ObjectListing listing(repository, backup.volume_id());
  for (const format::Region& region : manifest.regions()) {
    CO_ASSIGN_OR_RETURN(const auto index,
                        co_await load_region_index(repository, backup.volume_id(), region));
    uint64_t etag_digest = 0;
    for (const format::Pack& pack : index.packs()) {
      CO_RETURN_IF_ERROR(co_await listing.check_listed(pack.object()));
      etag_digest += listing.compute_etag_digest(pack.object());
    }
    if (region.etag_digest() != etag_digest) {
      for (const format::Pack& pack : index.packs()) {
        CO_RETURN_IF_ERROR(
            co_await repository.read_object(format_data_name(backup.volume_id(), pack.object())));
      }
    }
  }
  co_return Status();
}

void expire_oldest_backups(format::Manifest& manifest, uint32_t keep_count) {
  const auto& backups = manifest.backups();
  int count = 0;
  for (auto oldest = backups.begin(); oldest != backups.end(); ++oldest, ++count) {
    const auto successor_count = std::count_if(oldest + 1, backups.end(), [&](const auto& other) {
      return other.created_at_ms() >= oldest->created_at_ms();
    });
    if (std::cmp_less(successor_count, keep_count)) {
      break;
    }
    manifest.mutable_garbage()->MergeFrom(oldest->superseded_objects());
  }
  manifest.mutable_backups()->DeleteSubrange(0, count);
}

Task<Status> commit_manifest(Repository& repository, VolumeHistory& history,
                             format::Manifest manifest) {
  const uint64_t sequence = history.get_sequence() + 1;
  const Status status = co_await repository.create_object(
      format_manifest_name(history.volume_id, sequence), manifest.SerializeAsString());
  if (has_error(status, ErrorCode::kAlreadyExists)) {
    co_return make_concurrency_error(repository, history.volume_id);
  }
  CO_RETURN_IF_ERROR(status);
  history.sequences.push_back(sequence);
  history.manifest = std::move(manifest);
  co_return co_await confirm_history(repository, history);
}

Task<Status> confirm_history(Repository& repository, VolumeHistory& history) {
  CO_ASSIGN_OR_RETURN(auto sequences, co_await repository.list_numbers(
                                          format_manifest_directory(history.volume_id)));
  if (sequences.empty() || sequences.back() != history.get_sequence()) {
    co_return make_concurrency_error(repository, history.volume_id);
  }
  history.sequences = std::move(sequences);
  co_return Status();
}

Task<Status> delete_garbage(Repository& repository, const VolumeHistory& history) {
  std::vector<std::string> names;
  for (const format::ObjectReference& object : history.manifest.garbage()) {
    CALDERA_ASSERT(object.sequence() <= history.get_sequence());
    names.push_back(format_data_name(history.volume_id, object));
  }
  CO_RETURN_IF_ERROR(co_await repository.delete_objects(std::move(names)));
  co_return co_await repository.delete_objects(list_obsolete_manifests(history));
}

Task<Result<std::vector<format::Backup>>> expire_backups(Repository& repository, uint64_t volume_id,
                                                         uint32_t keep_count) {
  std::vector<format::Backup> expired;
  CO_RETURN_IF_ERROR(co_await change_history(repository, volume_id, [&](VolumeHistory history) {
    return expire_history(repository, keep_count, std::move(history), expired);
  }));
  co_return expired;
}

}  // namespace caldera::backup
