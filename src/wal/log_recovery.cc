#include "base/protobuf.h"
#include "wal/log.h"
#include "wal/log_reader.h"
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
    CO_ASSIGN_OR_RETURN(superblock, co_await load_superblock(disk, options.owner));
  } else if (disk.get_size() > 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "disk of {} bytes holds no superblock",
                         disk.get_size());
  }
  if (!superblock) {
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
  CO_ASSIGN_OR_RETURN(SharedAllocation zone, log->space_.allocate(options.zone_size));
  log->zones_.insert_zone(0, std::move(zone));
  CO_RETURN_IF_ERROR(co_await log->commit_checkpoint(std::move(initial)));
  co_return log;
}

Task<Status> Log::load_checkpoint() {
  CO_ASSIGN_OR_RETURN(const proto::Manifest manifest,
                      co_await load_manifest(space_, superblock_, manifest_parts_));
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
  co_return Status();
}

Task<Result<ReplayOutcome>> Log::replay(RecordHandler handler) {
  LogReader reader(space_.get_disk(), zones_, superblock_.nonce);
  for (end_ = checkpoint_.replay_position;;) {
    CO_ASSIGN_OR_RETURN(const std::optional<Buffer> batch, co_await reader.read_batch(end_));
    if (!batch) {
      break;
    }
    CO_RETURN_IF_ERROR(apply_batch(end_, batch->get_bytes(), handler));
    end_ += round_up(batch->size(), kPageSize);
  }
  if (!zones_.contains(end_, kPageSize)) {
    co_return make_error(ErrorCode::kCorrupt, "log has no zone for its end at position {}", end_);
  }
  CO_ASSIGN_OR_RETURN(const bool has_later_batch, co_await reader.has_batch_after(end_));
  is_writable_ = !has_later_batch && end_ >= durable_end_;
  durable_end_ = end_;
  if (is_writable_) {
    co_return ReplayOutcome::kComplete;
  }
  // The batches after the damage must never be taken for the successors of new ones.
  renew_nonce();
  co_return ReplayOutcome::kDamaged;
}

Status Log::apply_batch(LogPosition position, ByteSpan batch, const RecordHandler& handler) {
  ASSIGN_OR_RETURN(const auto records, parse_batch_records(batch));
  for (const ParsedRecord& record : records) {
    if (record.type == RecordType::kPayload) {
      RETURN_IF_ERROR(handler(position + record.payload_offset, record.payload));
      continue;
    }
    ASSIGN_OR_RETURN(const auto zone, parse_message<proto::Zone>(record.payload));
    const uint64_t next_index = zones_.get_zone_index(zones_.get_end());
    if (record.type != RecordType::kZone || zone.index() > next_index) {
      return make_error(ErrorCode::kCorrupt, "record is invalid: position={} type={} zone={}",
                        position, std::to_underlying(record.type), zone.index());
    }
    // The manifest already lists the zones that were announced before its commit.
    if (zone.index() == next_index) {
      RETURN_IF_ERROR(claim_zone(space_, zone, zones_));
    }
  }
  return {};
}

void Log::renew_nonce() {
  random_.generate_secret(std::as_writable_bytes(std::span(&superblock_.nonce, 1)));
}

}  // namespace caldera::wal
