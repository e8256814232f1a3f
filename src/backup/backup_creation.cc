#include "backup/backup_creation.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "backup/object_listing.h"
#include "backup/region_index.h"
#include "backup/volume_history.h"
#include "base/log.h"
#include "runtime/transfer_window.h"

namespace caldera::backup {
namespace {

// A smaller index is part of the manifest, which saves requests for small volumes.
constexpr size_t kMaxInlineIndexSize = kKiB;

// Damage inside the server leaves the ETag unchanged, so each shared pack is downloaded this often.
constexpr Duration kPackVerificationPeriod = 30 * 24h;

// Each pack is due at its own time of the period, which spreads the downloads over the backups.
bool is_verification_due(const format::Pack& pack, int64_t base_time_ms, int64_t time_ms) {
  constexpr int64_t kPeriodMs = kPackVerificationPeriod / 1ms;
  const auto phase_ms =
      static_cast<int64_t>(load_record<uint64_t>(to_bytes(pack.object().id())) % kPeriodMs);
  return (base_time_ms + phase_ms) / kPeriodMs != (time_ms + phase_ms) / kPeriodMs;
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
    // `backup expire` then finds the objects of a first backup that fails.
    if (!backup_.is_incremental() || base_->volume_name() != backup_.volume_name()) {
      CO_RETURN_IF_ERROR(
          co_await repository_.ensure_object(format_name_entry(repository_, backup_), ""));
    }
    CO_ASSIGN_OR_RETURN(leftovers_, co_await list_data_objects(repository_, history_.volume_id,
                                                               backup_.sequence()));
    const uint64_t size_bytes =
        std::max(backup_.size_bytes(), base_ != nullptr ? base_->size_bytes() : 0);
    const uint64_t block_count = divide_round_up(size_bytes, kBlockSize);
    for (uint64_t block = 0; block < block_count; block += kRegionBlockCount) {
      CO_RETURN_IF_ERROR(
          co_await add_region({block, std::min(block + kRegionBlockCount, block_count)}));
    }
    CO_RETURN_IF_ERROR(co_await uploads_.finish_transfers());
    CO_RETURN_IF_ERROR(co_await check_uploads_listed());
    for (const auto& [id, etag] : leftovers_) {
      *manifest_.add_garbage() = make_reference(id);
    }
    remove_lost_backup();
    *manifest_.add_backups() = backup_;
    CO_RETURN_IF_ERROR(co_await expire_displaced_backups());
    if (const size_t size = manifest_.ByteSizeLong(); size > options_.max_manifest_size) {
      co_return make_error(ErrorCode::kNoSpace,
                           "the manifest of volume '{}' would have {} bytes, and the limit is {}: "
                           "expire some of its backups",
                           backup_.volume_name(), size, options_.max_manifest_size);
    }
    co_return std::move(manifest_);
  }

 private:
  struct BaseIndex {
    format::RegionIndex index;
    uint64_t etag_digest = 0;  // Of the listed packs.
    bool has_losses = false;
  };

  struct NewObject {
    std::string id;
    format::Region* pack_region = nullptr;  // In `manifest_`. Null for an index.
  };

  // Removes an earlier backup of the same snapshot. Its predecessor may use its superseded objects.
  void remove_lost_backup() {
    auto& backups = *manifest_.mutable_backups();
    const auto lost =
        std::ranges::find(backups, backup_.snapshot_name(), &format::Backup::snapshot_name);
    if (lost != backups.end()) {
      (lost == backups.begin() ? manifest_.mutable_garbage()
                               : std::prev(lost)->mutable_superseded_objects())
          ->MergeFrom(lost->superseded_objects());
      base_ = nullptr;
      backups.erase(lost);
    }
  }

  // The upload has listed only its own objects, and a backup of a newer snapshot may lack some.
  Task<Status> expire_displaced_backups() {
    const uint32_t keep_count = options_.keep_count.value_or(kMaxBackupCount);
    const format::Backup& newest = find_newest_backup(manifest_);
    if (std::cmp_greater(manifest_.backups_size(), keep_count) &&
        newest.sequence() != backup_.sequence()) {
      const Status status = co_await check_objects_listed(repository_, newest);
      if (is_object_lost(status)) {
        log_warning("newest backup incomplete, expiry skipped", {{"error", status.error()}});
        co_return Status();
      }
      CO_RETURN_IF_ERROR(status);
    }
    expire_oldest_backups(manifest_, keep_count);
    co_return Status();
  }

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

  Task<Result<bool>> is_base_object_listed(const format::ObjectReference& object) {
    const Status status = co_await base_objects_.check_listed(object);
    if (!has_error(status, ErrorCode::kNotFound)) {
      CO_RETURN_IF_ERROR(status);
      co_return true;
    }
    log_warning("base of backup incomplete", {{"error", status.error()}});
    co_return false;
  }

  // Omits the packs that the repository has lost.
  Task<Result<BaseIndex>> load_base_index(const format::Region& region) {
    if (region.has_object()) {
      CO_ASSIGN_OR_RETURN(const bool is_listed, co_await is_base_object_listed(region.object()));
      if (!is_listed) {
        co_return BaseIndex{.has_losses = true};
      }
    }
    auto index = co_await load_region_index(repository_, history_.volume_id, region);
    if (is_object_lost(index)) {
      log_warning("base of backup unreadable", {{"error", index.error()}});
      co_return BaseIndex{.has_losses = true};
    }
    CO_RETURN_IF_ERROR(index);
    BaseIndex base;
    base.index.set_copy_credit(index->copy_credit());
    for (format::Pack& pack : *index->mutable_packs()) {
      CO_ASSIGN_OR_RETURN(const bool is_listed, co_await is_base_object_listed(pack.object()));
      if (is_listed) {
        *base.index.add_packs() = std::move(pack);
      }
      base.has_losses |= !is_listed;
    }
    if (backup_.is_incremental()) {
      CO_RETURN_IF_ERROR(co_await remove_damaged_packs(region.etag_digest(), base));
    }
    co_return base;
  }

  uint64_t compute_etag_digest(const format::RegionIndex& index, int pack_count) const {
    uint64_t digest = 0;
    for (const format::Pack& pack : index.packs() | std::views::take(pack_count)) {
      digest += base_objects_.compute_etag_digest(pack.object());
    }
    return digest;
  }

  Task<Status> remove_damaged_packs(uint64_t expected_digest, BaseIndex& base) {
    base.etag_digest = compute_etag_digest(base.index, base.index.packs_size());
    std::set<std::string> damaged_ids;
    TransferWindow downloads(Repository::kWindowSize);
    for (const format::Pack& pack : base.index.packs()) {
      if (base.etag_digest != expected_digest ||
          is_verification_due(pack, base_->created_at_ms(), backup_.created_at_ms())) {
        const uint64_t size = uint64_t{pack.block_count()} * kBlockSize;
        Semaphore::Permit permit = co_await repository_.get_window().acquire(size);
        CO_RETURN_IF_ERROR(co_await downloads.start_transfer(
            size, verify_pack(pack.object(), damaged_ids, std::move(permit))));
      }
    }
    CO_RETURN_IF_ERROR(co_await downloads.finish_transfers());
    for (format::Pack& pack : std::exchange(*base.index.mutable_packs(), {})) {
      if (damaged_ids.contains(pack.object().id())) {
        *base_->add_superseded_objects() = pack.object();
        base.has_losses = true;
      } else {
        *base.index.add_packs() = std::move(pack);
      }
    }
    co_return Status();
  }

  // A server may answer each read of a damaged object with an error of its own. So any failure
  // counts as damage, unless the server fails a listing too.
  Task<Status> verify_pack(const format::ObjectReference& pack, std::set<std::string>& damaged_ids,
                           Semaphore::Permit /*permit*/) {
    const auto contents =
        co_await repository_.read_object(format_data_name(history_.volume_id, pack));
    if (!contents) {
      CO_RETURN_IF_ERROR(
          co_await repository_.list_directory(format_manifest_directory(history_.volume_id)));
      log_warning("base of backup unreadable", {{"error", contents.error()}});
      damaged_ids.insert(pack.id());
    }
    co_return Status();
  }

  // A proxy may answer an upload with a success of its own.
  Task<Status> check_uploads_listed() {
    ObjectListing listing(repository_, history_.volume_id);
    for (const auto& [id, pack_region] : new_objects_) {
      const format::ObjectReference object = make_reference(id);
      const Status status = co_await listing.check_listed(object);
      if (has_error(status, ErrorCode::kNotFound)) {
        co_return make_error(ErrorCode::kBusy, "{} lacks an object that was uploaded",
                             repository_.format_address(format_data_directory(history_.volume_id)));
      }
      CO_RETURN_IF_ERROR(status);
      if (pack_region != nullptr) {
        pack_region->set_etag_digest(pack_region->etag_digest() +
                                     listing.compute_etag_digest(object));
      }
    }
    co_return Status();
  }

  Task<Status> add_region(BlockInterval blocks) {
    const uint64_t number = blocks.first_block / kRegionBlockCount;
    CO_ASSIGN_OR_RETURN(auto changes, co_await source_.compare_blocks(blocks));
    auto base_region = base_regions_.extract(number);
    BaseIndex base;
    if (base_region) {
      CO_ASSIGN_OR_RETURN(base, co_await load_base_index(base_region.mapped()));
    }
    if (std::ranges::none_of(changes, &ComparedExtent::is_changed) && !base.has_losses &&
        (base_region.empty() || backup_.is_incremental())) {
      if (base_region) {
        base_region.mapped().set_etag_digest(base.etag_digest);
        *manifest_.add_regions() = std::move(base_region.mapped());
      }
      co_return Status();
    }
    if (base_region && base_region.mapped().has_object()) {
      *base_->add_superseded_objects() = base_region.mapped().object();
    }
    RegionPlan plan = plan_region(base.index, std::exchange(changes, {}));
    for (format::ObjectReference& pack : plan.superseded_packs) {
      *base_->add_superseded_objects() = std::move(pack);
    }
    if (plan.index.packs().empty()) {
      co_return Status();
    }
    format::Region& region = *manifest_.add_regions();
    region.set_number(number);
    region.set_etag_digest(compute_etag_digest(plan.index, plan.first_new_pack));
    for (int index = plan.first_new_pack; index < plan.index.packs_size(); ++index) {
      CO_RETURN_IF_ERROR(co_await add_pack(region, *plan.index.mutable_packs(index)));
    }
    co_return co_await add_index(region, std::move(plan.index));
  }

  // The identifier determines the contents, so another attempt finds the same pack.
  Task<Status> add_pack(format::Region& region, format::Pack& pack) {
    const uint64_t first_block = region.number() * kRegionBlockCount;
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
    new_objects_.push_back({id, &region});
    const bool is_leftover = leftovers_.erase(id) != 0;
    Semaphore::Permit permit = co_await repository_.get_window().acquire(size);
    co_return co_await uploads_.start_transfer(
        size, upload_pack(format_data_name(history_.volume_id, pack.object()), std::move(extents),
                          is_leftover, std::move(permit)));
  }

  Task<Status> upload_pack(std::string name, std::vector<BlockInterval> extents, bool is_leftover,
                           Semaphore::Permit /*permit*/) {
    if (is_leftover) {
      if (const auto stored = co_await repository_.read_object(name); !is_object_lost(stored)) {
        CO_RETURN_IF_ERROR(stored);
        co_return Status();
      }
    }
    CO_ASSIGN_OR_RETURN(std::string data, co_await source_.read_blocks(std::move(extents)));
    co_return co_await repository_.ensure_object(std::move(name), std::move(data));
  }

  Task<Status> add_index(format::Region& region, format::RegionIndex index) {
    std::string contents = index.SerializeAsString();
    if (contents.size() <= kMaxInlineIndexSize) {
      *region.mutable_index() = std::move(index);
      co_return Status();
    }
    const std::string id =
        repository_.derive_id(fmt::format("index {} {}", region.number(), contents));
    *region.mutable_object() = make_reference(id);
    new_objects_.push_back({id});
    leftovers_.erase(id);
    const uint64_t size = contents.size();
    co_return co_await uploads_.start_transfer(
        size, repository_.ensure_object(format_data_name(history_.volume_id, region.object()),
                                        std::move(contents)));
  }

  format::ObjectReference make_reference(const std::string& id) const {
    return make_object_reference(backup_.sequence(), id);
  }

  Repository& repository_;
  SnapshotSource& source_;
  const VolumeHistory& history_;
  const CreationOptions& options_;
  format::Manifest manifest_;
  format::Backup backup_;
  format::Backup* base_ = nullptr;  // In `manifest_`.
  std::map<uint64_t, format::Region> base_regions_;
  ObjectListing base_objects_{repository_, history_.volume_id};
  EtagsById leftovers_;                 // Of earlier attempts, and unused so far.
  std::vector<NewObject> new_objects_;  // The objects of this sequence that the backup uses.
  TransferWindow uploads_{Repository::kWindowSize};
};

// Returns the backup of `snapshot`, or null.
Result<const format::Backup*> find_existing_backup(const Repository& repository,
                                                   const VolumeHistory& history,
                                                   const format::Backup& snapshot) {
  RETURN_IF_ERROR(check_same_cluster(repository, history.manifest.cluster_uuid(),
                                     repository.get_cluster_uuid()));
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
                                           const CreationOptions& options, VolumeHistory history) {
  const format::Backup& snapshot = source.get_description();
  CO_ASSIGN_OR_RETURN(const format::Backup* backup,
                      find_existing_backup(repository, history, snapshot));
  if (backup != nullptr) {
    const Status status = co_await check_objects_listed(repository, *backup);
    CO_RETURN_IF_ERROR(co_await confirm_history(repository, history));
    if (is_object_lost(status)) {
      log_warning("lost backup is replaced", {{"error", status.error()}});
      backup = nullptr;
    } else {
      CO_RETURN_IF_ERROR(status);
    }
  }
  if (backup != nullptr) {
    if (options.is_full && backup->is_incremental()) {
      co_return make_error(ErrorCode::kAlreadyExists,
                           "{}@{} already has an incremental backup: take a new snapshot",
                           snapshot.volume_name(), snapshot.snapshot_name());
    }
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
  co_return co_await change_history(
      repository, source.get_description().volume_id(), [&](VolumeHistory history) {
        return attempt_backup(repository, source, options, std::move(history));
      });
}

}  // namespace caldera::backup
