#pragma once

#include <boost/icl/interval_set.hpp>

#include "cli/images/backup_file.h"
#include "cli/images/progress_bar.h"
#include "management/image_import.h"

namespace caldera::cli {

// A backup with its bases, down to a full one. It is read once, from the newest file to the oldest,
// and yields only the newest data of each range.
class BackupChain final : public management::ImageSource {
 public:
  // Fails if a file is missing or truncated, or is not the one that its successor extends.
  static Result<BackupChain> open(const std::filesystem::path& path, ProgressBar& progress);

  // Newest first.
  const std::vector<BackupReader>& get_backups() const { return backups_; }

  // Returns the reference to this chain for a new backup at `path`.
  Result<BaseReference> make_reference(const std::filesystem::path& path) const;

  uint64_t get_size() const override { return backups_.front().get_snapshot().size_bytes; }
  Result<Extent> read_next_extent() override;

  // Reads every byte, as a restore does.
  Status verify_contents();

 private:
  using RangeSet =
      boost::icl::interval_set<uint64_t, std::less, boost::icl::right_open_interval<uint64_t>>;

  explicit BackupChain(ProgressBar& progress) : progress_(&progress) {}

  void add_visible_extents(const BackupReader::Range& range);

  ProgressBar* progress_;
  std::vector<BackupReader> backups_;
  size_t current_index_ = 0;
  RangeSet superseded_ranges_;  // Those that a file before `current_index_` has defined.
  std::vector<Extent> pending_extents_;
  uint64_t read_bytes_ = 0;
  uint64_t total_bytes_ = 0;
};

}  // namespace caldera::cli
