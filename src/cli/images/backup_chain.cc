#include "cli/images/backup_chain.h"

namespace caldera::cli {
namespace {

// Follows symbolic links, so that a link such as "latest" may be in another directory.
Result<std::filesystem::path> resolve_path(const std::filesystem::path& path) {
  std::error_code error;
  auto resolved = std::filesystem::weakly_canonical(std::filesystem::path(".") / path, error);
  if (error) {
    return make_system_error(error.value(), "cannot resolve " + path.string());
  }
  return resolved;
}

Result<BackupReader> open_base(const std::vector<BackupReader>& successors) {
  const BackupReader& backup = successors.back();
  ASSIGN_OR_RETURN(auto path, resolve_path(backup.get_path()));
  path.replace_filename(backup.get_base()->relative_path);
  ASSIGN_OR_RETURN(BackupReader base, BackupReader::open(path.lexically_normal()));
  if (base.get_digest() != backup.get_base()->digest ||
      std::ranges::count(successors, base.get_digest(), &BackupReader::get_digest) > 0) {
    return make_error(ErrorCode::kCorrupt, "{} is a different backup", path.string());
  }
  return base;
}

}  // namespace

Result<BackupChain> BackupChain::open(const std::filesystem::path& path, ProgressBar& progress) {
  BackupChain chain(progress);
  ASSIGN_OR_RETURN(BackupReader newest, BackupReader::open(path));
  chain.backups_.push_back(std::move(newest));
  while (chain.backups_.back().get_base()) {
    Result<BackupReader> base = open_base(chain.backups_);
    if (!base) {
      return make_error(base.error().code, "the chain is broken at the base of {}: {}",
                        chain.backups_.back().get_path().string(), base.error());
    }
    chain.backups_.push_back(*std::move(base));
  }
  for (const BackupReader& backup : chain.backups_) {
    chain.total_bytes_ += backup.get_file_size();
  }
  return chain;
}

Result<BaseReference> BackupChain::make_reference(const std::filesystem::path& path) const {
  ASSIGN_OR_RETURN(const auto base_path, resolve_path(backups_.front().get_path()));
  ASSIGN_OR_RETURN(const auto new_path, resolve_path(path));
  return BaseReference{base_path.lexically_relative(new_path.parent_path()),
                       backups_.front().get_digest()};
}

Result<BackupChain::Extent> BackupChain::read_next_extent() {
  while (pending_extents_.empty()) {
    if (current_index_ == backups_.size()) {
      return Extent();
    }
    BackupReader& backup = backups_[current_index_];
    ASSIGN_OR_RETURN(const auto range, backup.read_next_range());
    progress_->show_progress(std::min(read_bytes_ + backup.get_position(), total_bytes_),
                             total_bytes_);
    if (range) {
      add_visible_extents(*range);
      if (pending_extents_.empty()) {
        return Extent{.is_skipped = true};  // Lets the caller poll for signals.
      }
      continue;
    }
    // A rollback can shrink a volume, and what it cut off stays zero after a later resize.
    superseded_ranges_.add({backup.get_snapshot().size_bytes, management::kMaxVolumeSize});
    read_bytes_ += backup.get_file_size();
    ++current_index_;
  }
  Extent extent = std::move(pending_extents_.back());
  pending_extents_.pop_back();
  return extent;
}

void BackupChain::add_visible_extents(const BackupReader::Range& range) {
  const RangeSet::interval_type interval(range.offset, range.offset + range.length);
  if (!range.data.empty()) {
    RangeSet overlap;  // operator& would copy all of `superseded_ranges_`.
    boost::icl::add_intersection(overlap, superseded_ranges_, interval);
    for (const auto& part : RangeSet(interval) - overlap) {
      pending_extents_.push_back({part.lower(), range.data.get_slice(part.lower() - range.offset,
                                                                     boost::icl::length(part))});
    }
  }
  if (backups_[current_index_].get_base()) {
    superseded_ranges_.add(interval);
  }
}

Status BackupChain::verify_contents() {
  while (current_index_ < backups_.size()) {
    RETURN_IF_ERROR(read_next_extent());
  }
  return {};
}

}  // namespace caldera::cli
