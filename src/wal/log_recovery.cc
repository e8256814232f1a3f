#include "wal/blank_disk.h"
#include "wal/log.h"
#include "wal/manifest.h"

namespace caldera::wal {
namespace {

// Makes `disk` large enough for the superblocks and the zones of an empty log.
Task<Status> ensure_minimum_size(Disk& disk, const LogOptions& options) {
  const uint64_t minimum_size = kSuperblockAreaSize + 2 * uint64_t{options.zone_size};
  if (disk.get_size() >= minimum_size) {
    co_return Status();
  }
  if (options.growth_reserve == 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "disk size {} is below the minimum of {}",
                         disk.get_size(), minimum_size);
  }
  co_return co_await disk.grow(minimum_size);
}

}  // namespace

Task<Result<std::unique_ptr<Log>>> Log::open(Disk& disk, Random& random, LogOptions options) {
  std::optional<Superblock> superblock;
  if (disk.get_size() >= kSuperblockAreaSize) {
    // A killed process may have left writes that are visible but not yet durable.
    CO_RETURN_IF_ERROR(co_await disk.sync());
    CO_ASSIGN_OR_RETURN(superblock,
                        co_await load_superblock(disk, options.owner, options.salvages));
  }
  if (!superblock) {
    CO_RETURN_IF_ERROR(co_await check_disk_is_blank(disk));
    co_return co_await format(disk, random, options);
  }
  std::unique_ptr<Log> log(new Log(disk, random, options, *std::move(superblock)));
  CO_RETURN_IF_ERROR(co_await log->load_checkpoint());
  co_return log;
}

Task<Result<std::unique_ptr<Log>>> Log::format(Disk& disk, Random& random, LogOptions options,
                                               Checkpoint initial) {
  CALDERA_ASSERT(is_valid_zone_size(options.zone_size));
  CO_RETURN_IF_ERROR(co_await ensure_minimum_size(disk, options));
  Superblock superblock{.owner = options.owner, .zone_size = options.zone_size};
  random.generate_secret(superblock.uuid);
  std::unique_ptr<Log> log(new Log(disk, random, options, std::move(superblock)));
  log->is_new_ = true;
  log->renew_nonce();
  CO_RETURN_IF_ERROR(co_await log->commit_checkpoint(std::move(initial)));
  co_return log;
}

Task<Status> Log::load_checkpoint() {
  CO_ASSIGN_OR_RETURN(const proto::Manifest manifest,
                      co_await load_manifest(space_, superblock_, manifest_parts_));
  recorded_disk_size_ = manifest.disk_size();
  CO_RETURN_IF_ERROR(space_.check_former_size(recorded_disk_size_));
  for (const proto::Blob& message : manifest.blobs()) {
    CO_ASSIGN_OR_RETURN(checkpoint_.blobs.emplace_back(), claim_blob(space_, message));
  }
  for (const proto::Zone& message : manifest.zones()) {
    CO_RETURN_IF_ERROR(claim_zone(space_, message, zones_));
  }
  const LogPosition start = manifest.replay_position();
  if (start % kPageSize != 0 || start >= zones_.get_end() ||
      !zones_.contains(start, zones_.get_end() - start)) {
    co_return make_error(ErrorCode::kCorrupt, "manifest has no zones for replay_position {}",
                         start);
  }
  checkpoint_.header = manifest.header();
  checkpoint_.replay_position = start;
  checkpoint_.format_version = superblock_.format_version;
  durable_end_ = manifest.durable_end();
  lacks_redundancy_ = manifest.raises_format_version();
  co_return Status();
}

void Log::renew_nonce() {
  random_.generate_secret(std::as_writable_bytes(std::span(&superblock_.nonce, 1)));
}

}  // namespace caldera::wal
