#include <algorithm>

#include "wal/log.h"
#include "wal/manifest.h"

namespace caldera::wal {

LogPosition Log::start_checkpoint() {
  seal_batch();
  return end_;
}

Task<Status> Log::commit_checkpoint(Checkpoint checkpoint, std::vector<uint64_t> retained_zones) {
  CO_RETURN_IF_ERROR(status_);
  CALDERA_ASSERT(checkpoint.replay_position >= checkpoint_.replay_position);
  // A new log, or one that has lost an announcement, has no room to announce its next zone.
  if (!is_writable_ && zones_.get_end() < end_ + zones_.get_zone_size() / 2) {
    CO_ASSIGN_OR_RETURN(SharedAllocation zone, space_.allocate(zones_.get_zone_size()));
    zones_.insert_zone(zones_.get_zone_index(zones_.get_end()), std::move(zone));
  }
  proto::Manifest manifest;
  manifest.set_raises_format_version(checkpoint.format_version > get_format_version());
  manifest.set_header(checkpoint.header);
  manifest.set_replay_position(checkpoint.replay_position);
  manifest.set_durable_end(end_);
  manifest.set_disk_size(space_.get_disk().get_size());
  for (const Blob& blob : checkpoint.blobs) {
    *manifest.add_blobs() = encode_blob(blob);
  }
  std::vector<uint64_t> released_zones;
  for (const auto& [index, allocation] : zones_.get_allocations()) {
    if (index >= zones_.get_zone_index(checkpoint.replay_position) ||
        std::ranges::binary_search(retained_zones, index)) {
      *manifest.add_zones() = encode_zone(index, *allocation);
    } else {
      released_zones.push_back(index);
    }
  }

  Superblock superblock = superblock_;
  checkpoint.format_version = std::max(checkpoint.format_version, superblock.format_version);
  superblock.format_version = checkpoint.format_version;
  Result<Blob> stored_manifest = co_await store_manifest(space_, manifest, superblock);
  if (has_error(stored_manifest, ErrorCode::kIo)) {
    fail_log(stored_manifest.error());
  }
  CO_ASSIGN_OR_RETURN(Blob manifest_parts, std::move(stored_manifest));
  CO_RETURN_IF_ERROR(co_await wait_until_durable(manifest.durable_end()));
  if (Status status = co_await switch_superblock(std::move(superblock)); !status) {
    fail_log(status.error());
    co_return status;
  }

  checkpoint_ = std::move(checkpoint);
  manifest_parts_ = std::move(manifest_parts);
  for (const uint64_t index : released_zones) {
    zones_.erase_zone(index);
  }
  is_writable_ = true;
  recorded_disk_size_ = manifest.disk_size();
  lacks_redundancy_ = manifest.raises_format_version();
  space_.start_checkpoint_generation(has_redundancy());
  co_return Status();
}

Task<Status> Log::switch_superblock(Superblock superblock) {
  CO_RETURN_IF_ERROR(co_await space_.get_disk().sync());
  CO_RETURN_IF_ERROR(co_await store_superblock(space_.get_disk(), superblock));
  superblock_ = std::move(superblock);
  co_return Status();
}

}  // namespace caldera::wal
