// The trash keeps a volume with its snapshots until it is restored or expires.
#pragma once

#include "management/volumes.h"

namespace caldera::management {

inline constexpr uint32_t kDefaultTrashSeconds = 7 * 24 * 3600;

struct TrashEntry {
  std::string name;  // VOLUME:ID, which is unique.
  std::string former_name;
  WallTime deletion_time;
  WallTime expiry_time;
  VolumeInfo volume;  // Under the name that the cluster stores.
};

// Frees the names at once. kConflict: a volume is protected, or it or a snapshot is attached.
Task<Status> move_to_trash(Context context, std::vector<std::string> names, uint32_t keep_seconds);

// Sorted by name.
Task<Result<std::vector<TrashEntry>>> list_trash(Context context);

// An entry is named VOLUME:ID, or VOLUME. kConflict: several entries have that former name.
Task<Status> restore_from_trash(Context context, std::string entry,
                                std::optional<std::string> new_name);
Task<Status> delete_from_trash(Context context, std::vector<std::string> entries);

// As restore_from_trash(), but also fails as check_rename_keeps_schedules() does.
Task<Status> restore_within_schedules(Context context, std::string entry,
                                      std::optional<std::string> new_name);

}  // namespace caldera::management
