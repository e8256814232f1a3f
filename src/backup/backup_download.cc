#include "backup/backup_download.h"

#include <algorithm>

#include "backup/region_index.h"
#include "backup/volume_history.h"
#include "runtime/transfer_window.h"

namespace caldera::backup {
namespace {

constexpr size_t kMaxPendingPackCount = Repository::kWindowSize / kBlockSize / kMaxPackBlockCount;

Task<Result<std::string>> read_pack(Repository& repository, uint64_t volume_id, format::Pack pack) {
  const std::string name = format_data_name(volume_id, pack.object());
  CO_ASSIGN_OR_RETURN(std::string data, co_await repository.read_object(name));
  if (data.size() != uint64_t{pack.block_count()} * kBlockSize) {
    co_return make_error(ErrorCode::kCorrupt, "{} has {} bytes, expected {} blocks",
                         repository.format_address(name), data.size(), pack.block_count());
  }
  co_return data;
}

Task<Status> verify_pack(Repository& repository, uint64_t volume_id, format::Pack pack,
                         std::set<std::string>& verified_names) {
  CO_RETURN_IF_ERROR(co_await read_pack(repository, volume_id, pack));
  verified_names.insert(format_data_name(volume_id, pack.object()));
  co_return Status();
}

}  // namespace

BackupDownload::BackupDownload(Repository& repository, format::Backup backup)
    : repository_(repository), backup_(std::move(backup)) {
  tasks_.spawn(record_end());
}

Task<Result<std::vector<BackupDownload::Extent>>> BackupDownload::read_next_pack() {
  while (packs_.empty() ? !end_status_ : !packs_.front().data) {
    co_await changed_.wait();
  }
  CO_RETURN_IF_ERROR(end_status_.value_or(Status()));
  std::vector<Extent> extents;
  if (packs_.empty()) {
    co_return extents;
  }
  PendingPack& pending = packs_.front();
  CO_ASSIGN_OR_RETURN(const std::string contents, std::move(pending.data).value());
  const Buffer data = Buffer::copy_from(to_bytes(contents));
  for (const PackExtent& extent : decode_extents(pending.pack)) {
    offset_ = (pending.region_number * kRegionBlockCount + extent.region_offset) * kBlockSize;
    if (offset_ >= backup_.size_bytes() || extent.block_count == 0 ||
        uint64_t{extent.pack_offset} + extent.block_count > pending.pack.block_count()) {
      co_return make_error(ErrorCode::kCorrupt, "the backup's extent at offset {} is invalid",
                           offset_);
    }
    const uint64_t length =
        std::min(uint64_t{extent.block_count} * kBlockSize, backup_.size_bytes() - offset_);
    extents.push_back({offset_, data.get_slice(size_t{extent.pack_offset} * kBlockSize, length)});
  }
  CALDERA_ASSERT(!extents.empty());
  packs_.pop_front();
  changed_.notify_all();
  co_return extents;
}

Task<Status> BackupDownload::start_downloads() {
  CO_ASSIGN_OR_RETURN(const auto manifest, co_await load_backup_manifest(repository_, backup_));
  for (const format::Region& region : manifest.regions()) {
    CO_ASSIGN_OR_RETURN(const auto index,
                        co_await load_region_index(repository_, backup_.volume_id(), region));
    for (const format::Pack& pack : index.packs()) {
      while (packs_.size() >= kMaxPendingPackCount) {
        co_await changed_.wait();
      }
      tasks_.spawn(download_pack(packs_.emplace_back(region.number(), pack)));
    }
  }
  co_return Status();
}

Task<> BackupDownload::download_pack(PendingPack& pending) {
  pending.data = co_await read_pack(repository_, backup_.volume_id(), pending.pack);
  changed_.notify_all();
}

Task<> BackupDownload::record_end() {
  end_status_ = co_await start_downloads();
  changed_.notify_all();
}

Task<Status> verify_backup(Repository& repository, format::Backup backup,
                           std::set<std::string>& verified_names) {
  const uint64_t volume_id = backup.volume_id();
  CO_ASSIGN_OR_RETURN(const auto manifest, co_await load_backup_manifest(repository, backup));
  TransferWindow window(kMaxPendingPackCount);
  for (const format::Region& region : manifest.regions()) {
    CO_ASSIGN_OR_RETURN(const auto index,
                        co_await load_region_index(repository, volume_id, region));
    for (const format::Pack& pack : index.packs()) {
      if (!verified_names.contains(format_data_name(volume_id, pack.object()))) {
        CO_RETURN_IF_ERROR(co_await window.start_transfer(
            1, verify_pack(repository, volume_id, pack, verified_names)));
      }
    }
  }
  co_return co_await window.finish_transfers();
}

Task<Status> verify_name_entry(Repository& repository, format::Backup backup) {
  const std::string entry = format_name_entry(repository, backup);
  CO_ASSIGN_OR_RETURN(const auto ids, co_await repository.list_numbers(
                                          format_name_directory(repository, backup.volume_name())));
  if (!std::ranges::binary_search(ids, backup.volume_id())) {
    co_return make_error(ErrorCode::kNotFound,
                         "{} is missing, so only id:vol-{:016x} names the volume until its next "
                         "full backup",
                         repository.format_address(entry), backup.volume_id());
  }
  co_return Status();
}

}  // namespace caldera::backup
