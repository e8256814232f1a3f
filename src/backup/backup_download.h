#pragma once

#include <deque>
#include <functional>
#include <set>

#include "backup/repository.h"
#include "base/buffer.h"
#include "runtime/task_scope.h"

namespace caldera::backup {

// Reads one backup, from its own manifest and indexes. It downloads each of its packs once.
class BackupDownload {
 public:
  struct Extent {
    uint64_t offset = 0;
    Buffer data;
  };

  // Starts to read ahead.
  BackupDownload(Repository& repository, format::Backup backup);

  // Returns the extents of another pack, or none at the end. They are disjoint, and all other bytes
  // are zero.
  Task<Result<std::vector<Extent>>> read_next_pack();

  // The position in the volume, for a progress bar.
  uint64_t get_offset() const { return offset_; }

 private:
  struct PendingPack {
    uint64_t region_number = 0;
    format::Pack pack;
    std::optional<Result<std::string>> data;
  };

  Task<Status> start_downloads();
  Task<> download_pack(PendingPack& pending);
  Task<> record_end();

  Repository& repository_;
  format::Backup backup_;
  uint64_t offset_ = 0;
  std::deque<PendingPack> packs_;
  std::optional<Status> end_status_;  // Present once no further download will start.
  WaitQueue changed_;
  TaskScope tasks_;
};

// Downloads and authenticates every object of `backup`, except for those in `verified_names`, to
// which it adds the others.
Task<Status> verify_backup(Repository& repository, format::Backup backup,
                           std::set<std::string>& verified_names);

// Fails with kNotFound unless the name of the backup's volume leads to it.
Task<Status> verify_name_entry(Repository& repository, format::Backup backup);

}  // namespace caldera::backup
