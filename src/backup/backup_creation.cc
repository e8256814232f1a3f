#include "backup/backup_creation.h"

#include <algorithm>
#include <map>
#include <set>

#include "backup/region_index.h"
#include "backup/volume_history.h"
#include "base/log.h"
#include "runtime/transfer_window.h"

namespace caldera::backup {
namespace {

// A smaller index is part of the manifest, which saves requests for small volumes.
constexpr size_t kMaxInlineIndexSize = kKiB;

constexpr int kMaxAttemptCount = 5;

template <typename T>
bool is_object_lost(const Result<T>& result) {
  return has_error(result, ErrorCode::kNotFound) || has_error(result, ErrorCode::kCorrupt);
}

// Uploads the objects of the manifest that follows `history`.
class BackupUpload {
 public:
  BackupUpload(Repository& repository, SnapshotSource& source, const VolumeHistory& history,
               const CreationOptions& options)
      : repository_(repository),
        source_(source),
        history_(history),
        options_(options),
        manifest_(make_next_manifest(history)),
        backup_(source.get_description()) {
    manifest_.set_cluster_uuid(repository.get_cluster_uuid());
    backup_.set_sequence(history.get_sequence() + 1);
  }

  Task<Result<format::Manifest>> upload_objects() {
    CO_RETURN_IF_ERROR(co_await load_base());
    CO_ASSIGN_OR_RETURN(
        const auto objects,
        co_await list_data_objects(repository_, history_.volume_id, backup_.sequence()));
    for (const format::ObjectReference& object : objects) {
      leftover_ids_.insert(object.id());
    }
    const uint64_t size_bytes =
        std::max(backup_.size_bytes(), base_ != nullptr ? base_->size_bytes() : 0);
    const uint64_t block_count = divide_round_up(size_bytes, kBlockSize);
    for (uint64_t block = 0; block < block_count; block += kRegionBlockCount) {
      CO_RETURN_IF_ERROR(
          co_await add_region({block, std::min(block + kRegionBlockCount, block_count)}));
    }
    if (base_ == nullptr || base_->volume_name() != backup_.volume_name()) {
      CO_RETURN_IF_ERROR(co_await repository_.ensure_object(
          format_name_directory(repository_, backup_.volume_name()) + "/" +
              format_number(history_.volume_id),
          ""));
    }
    CO_RETURN_IF_ERROR(co_await uploads_.finish_transfers());
    for (const std::string& id : leftover_ids_) {
      *manifest_.add_garbage() = make_reference(id);
    }
    *manifest_.add_backups() = backup_;
    expire_oldest_backups(manifest_, options_.keep_count.value_or(kMaxBackupCount));
    co_return std::move(manifest_);
  }

 private:
  // Without the base's manifest or one of its indexes, the blocks are uploaded again.
  Task<Status> load_base() {
    if (!manifest_.backups().empty()) {
      base_ = manifest_.mutable_backups(manifest_.backups_size() - 1);
      auto manifest = base_->sequence() == history_.get_sequence()
                          ? history_.manifest
                          : co_await load_backup_manifest(repository_, *base_);
      if (is_object_lost(manifest)) {
        log_warning("base of backup unreadable", {{"error", manifest.error()}});
      } else {
        CO_RETURN_IF_ERROR(manifest);
        for (format::Region& region : *manifest->mutable_regions()) {
          base_regions_[region.number()] = std::move(region);
        }
        CO_ASSIGN_OR_RETURN(const bool has_base, co_await source_.select_base(base_));
        backup_.set_is_incremental(has_base && !options_.is_full);
      }
    }
    if (!backup_.is_incremental()) {
      CO_RETURN_IF_ERROR(co_await source_.select_base(nullptr));
    }
    co_return Status();
  }

  Task<Result<format::RegionIndex>> load_base_index(const format::Region& region) {
    auto index = co_await load_region_index(repository_, history_.volume_id, region);
    if (is_object_lost(index)) {
      log_warning("base of backup unreadable", {{"error", index.error()}});
      co_return format::RegionIndex();
    }
    co_return index;
  }

  Task<Status> add_region(BlockInterval blocks) {
    const uint64_t number = blocks.first_block / kRegionBlockCount;
    CO_ASSIGN_OR_RETURN(auto changes, co_await source_.compare_blocks(blocks));
    auto base_region = base_regions_.extract(number);
    if (std::ranges::none_of(changes, &ComparedExtent::is_changed) &&
        (base_region.empty() || backup_.is_incremental())) {
      if (base_region) {
        *manifest_.add_regions() = std::move(base_region.mapped());
      }
      co_return Status();
    }
    format::RegionIndex base_index;
    if (base_region) {
      CO_ASSIGN_OR_RETURN(base_index, co_await load_base_index(base_region.mapped()));
      if (base_region.mapped().has_object()) {
        *base_->add_superseded_objects() = base_region.mapped().object();
      }
    }
    RegionPlan plan = plan_region(base_index, std::exchange(changes, {}));
    for (format::ObjectReference& pack : plan.superseded_packs) {
      *base_->add_superseded_objects() = std::move(pack);
    }
    for (int index = plan.first_new_pack; index < plan.index.packs_size(); ++index) {
      CO_RETURN_IF_ERROR(co_await add_pack(blocks.first_block, *plan.index.mutable_packs(index)));
    }
    co_return plan.index.packs().empty() ? Status()
                                         : co_await add_index(number, std::move(plan.index));
  }

  // The identifier determines the contents, so another attempt finds the same pack.
  Task<Status> add_pack(uint64_t first_block, format::Pack& pack) {
    std::vector<BlockInterval> extents;
    for (const PackExtent& extent : decode_extents(pack)) {
      const uint64_t block = first_block + extent.region_offset;
      extents.push_back({block, block + extent.block_count});
    }
    const std::string id = repository_.derive_id(
        fmt::format("pack {} {} {} {} {}", repository_.get_cluster_uuid(), backup_.snapshot_name(),
                    backup_.created_at_ms(), first_block, pack.SerializeAsString()));
    *pack.mutable_object() = make_reference(id);
    const uint64_t size = uint64_t{pack.block_count()} * kBlockSize;
    backup_.set_copied_bytes(backup_.copied_bytes() + size);
    if (options_.report_progress) {
      options_.report_progress(extents.front().first_block * kBlockSize, backup_.size_bytes());
    }
    if (leftover_ids_.erase(id) != 0) {
      co_return Status();
    }
    Semaphore::Permit permit = co_await repository_.get_window().acquire(size);
    co_return co_await uploads_.start_transfer(
        size, upload_pack(format_data_name(history_.volume_id, pack.object()), std::move(extents),
                          std::move(permit)));
  }

  Task<Status> upload_pack(std::string name, std::vector<BlockInterval> extents,
                           Semaphore::Permit /*permit*/) {
    CO_ASSIGN_OR_RETURN(std::string data, co_await source_.read_blocks(std::move(extents)));
    co_return co_await repository_.ensure_object(std::move(name), std::move(data));
  }

  Task<Status> add_index(uint64_t number, format::RegionIndex index) {
    format::Region& region = *manifest_.add_regions();
    region.set_number(number);
    std::string contents = index.SerializeAsString();
    if (contents.size() <= kMaxInlineIndexSize) {
      *region.mutable_index() = std::move(index);
      co_return Status();
    }
    const std::string id = repository_.derive_id(fmt::format("index {} {}", number, contents));
    *region.mutable_object() = make_reference(id);
    if (leftover_ids_.erase(id) != 0) {
      co_return Status();
    }
    const uint64_t size = contents.size();
    co_return co_await uploads_.start_transfer(
        size, repository_.ensure_object(format_data_name(history_.volume_id, region.object()),
                                        std::move(contents)));
  }

  format::ObjectReference make_reference(const std::string& id) const {
    format::ObjectReference reference;
    reference.set_sequence(backup_.sequence());
    reference.set_id(id);
    return reference;
  }

  Repository& repository_;
  SnapshotSource& source_;
  const VolumeHistory& history_;
  const CreationOptions& options_;
  format::Manifest manifest_;
  format::Backup backup_;
  format::Backup* base_ = nullptr;  // In `manifest_`.
  std::map<uint64_t, format::Region> base_regions_;
  std::set<std::string> leftover_ids_;  // Of earlier attempts, and unused so far.
  TransferWindow uploads_{Repository::kWindowSize};
};

// Returns the backup of `snapshot`, or null.
Result<const format::Backup*> find_existing_backup(const Repository& repository,
                                                   const VolumeHistory& history,
                                                   const format::Backup& snapshot) {
  if (history.get_sequence() != 0 &&
      history.manifest.cluster_uuid() != repository.get_cluster_uuid()) {
    return make_error(ErrorCode::kConflict,
                      "{} has the backups of another cluster: use another prefix",
                      repository.format_address());
  }
  const auto& backups = history.manifest.backups();
  const auto existing =
      std::ranges::find(backups, snapshot.snapshot_name(), &format::Backup::snapshot_name);
  if (existing == backups.end()) {
    return nullptr;
  }
  if (!is_same_snapshot(*existing, snapshot)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} has a backup of an earlier snapshot called {}@{}: use another name",
                      repository.format_address(), snapshot.volume_name(),
                      snapshot.snapshot_name());
  }
  return &*existing;
}

Task<Result<CreatedBackup>> attempt_backup(Repository& repository, SnapshotSource& source,
                                           const CreationOptions& options) {
  const format::Backup& snapshot = source.get_description();
  CO_ASSIGN_OR_RETURN(VolumeHistory history,
                      co_await load_history(repository, snapshot.volume_id()));
  CO_ASSIGN_OR_RETURN(const format::Backup* backup,
                      find_existing_backup(repository, history, snapshot));
  if (backup != nullptr) {
    if (options.is_full && backup->is_incremental()) {
      co_return make_error(ErrorCode::kAlreadyExists,
                           "{}@{} already has an incremental backup: take a new snapshot",
                           snapshot.volume_name(), snapshot.snapshot_name());
    }
    CO_RETURN_IF_ERROR(co_await confirm_history(repository, history));
  } else {
    if (std::cmp_greater_equal(history.manifest.backups_size(), kMaxBackupCount)) {
      co_return make_error(ErrorCode::kNoSpace, "volume '{}' has the limit of {} backups",
                           snapshot.volume_name(), kMaxBackupCount);
    }
    auto manifest = co_await BackupUpload(repository, source, history, options).upload_objects();
    if (!has_error(manifest, ErrorCode::kUnavailable)) {
      CO_RETURN_IF_ERROR(co_await source.check_snapshots_exist());
    }
    CO_RETURN_IF_ERROR(manifest);
    CO_RETURN_IF_ERROR(co_await commit_manifest(repository, history, *std::move(manifest)));
    backup = &*history.manifest.backups().rbegin();
  }
  Status cleanup = co_await delete_garbage(repository, history);
  co_return CreatedBackup{*backup, std::move(cleanup)};
}

}  // namespace

Task<Result<CreatedBackup>> create_backup(Repository& repository, SnapshotSource& source,
                                          CreationOptions options) {
  CALDERA_ASSERT(!repository.get_cluster_uuid().empty() && options.keep_count != 0);
  for (int attempt_count = 1;; ++attempt_count) {
    Result<CreatedBackup> result = co_await attempt_backup(repository, source, options);
    if (!has_error(result, ErrorCode::kBusy) || attempt_count == kMaxAttemptCount) {
      co_return result;
    }
  }
}

}  // namespace caldera::backup
