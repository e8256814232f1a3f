#include "base/log.h"
#include "base/protobuf.h"
#include "wal/log.h"
#include "wal/log_reader.h"
#include "wal/manifest.h"
#include "wal/zone_search.h"

namespace caldera::wal {

Task<Result<ReplayOutcome>> Log::replay(RecordHandler handler) {
  LogReader reader(space_.get_disk(), zones_, superblock_.nonce);
  std::optional<ParsedBatch> last_batch;
  for (end_ = checkpoint_.replay_position;;) {
    CO_ASSIGN_OR_RETURN(std::optional<ParsedBatch> batch, co_await read_next_batch(reader));
    if (!batch) {
      break;
    }
    skipped_bytes_ += batch->position - end_ + (batch->is_verified ? 0 : batch->bytes.size());
    for (const ParsedRecord& record : batch->records) {
      const Status status = apply_record(batch->position + record.payload_offset, record, handler);
      CO_RETURN_IF_ERROR(batch->is_verified ? status : Status());
    }
    end_ = batch->position + round_up(batch->bytes.size(), kPageSize);
    last_batch = std::move(batch);
  }
  has_lost_records_ |= end_ < durable_end_ || end_ == zones_.get_end();
  durable_end_ = end_;

  // Nothing is written before the owner has accepted every record.
  CO_RETURN_IF_ERROR(co_await repair_superblocks(space_.get_disk(), superblock_));
  if (has_lost_records_) {
    // The batches after the log's end must never be taken for the successors of new ones.
    renew_nonce();
    has_damaged_batches_ = lacks_redundancy_ = true;
    co_return ReplayOutcome::kDamaged;
  }
  if (last_batch && has_redundancy()) {
    if (last_batch->records.size() == 1 && last_batch->records[0].type == RecordType::kSummary) {
      summary_.emplace(last_batch->position);
    } else {
      lacks_redundancy_ = true;  // A batch does not tell which of its bytes a summary must copy.
    }
  }
  is_writable_ = true;
  co_return ReplayOutcome::kComplete;
}

Task<Result<std::optional<ParsedBatch>>> Log::read_next_batch(LogReader& reader) {
  for (bool has_new_zone = true; has_new_zone;) {
    if (end_ < zones_.get_end()) {
      CO_ASSIGN_OR_RETURN(std::optional<ParsedBatch> batch, co_await reader.read_batch(end_));
      if (!batch) {
        CO_ASSIGN_OR_RETURN(batch, co_await recover_batch(reader, end_));
      }
      if (batch) {
        co_return batch;
      }
    }
    CO_ASSIGN_OR_RETURN(has_new_zone, co_await recover_next_zone(reader));
  }
  co_return std::nullopt;
}

// Returns whether the log continues in a zone that a lost announcement has kept unknown.
Task<Result<bool>> Log::recover_next_zone(const LogReader& reader) {
  if (!salvages_ || !has_lost_records_ || !reader.has_reached_zones_end()) {
    co_return false;
  }
  const uint64_t index = zones_.get_zone_index(zones_.get_end());
  proto::Zone zone;
  zone.set_index(index);
  if (const auto deferred = deferred_zones_.extract(index)) {
    zone.set_extents(deferred.mapped());
  } else {
    log_warning("zone announcement is lost, searching the disk", {{"zone_index", index}});
    CO_ASSIGN_OR_RETURN(const std::optional<Extent> extent,
                        co_await search_for_zone(space_.get_disk(), superblock_, index));
    if (!extent) {
      co_return false;
    }
    append_record(*zone.mutable_extents(), *extent);
  }
  co_return claim_zone(space_, zone, zones_).has_value();
}

// Returns the batch with which the replay continues, given that none is intact at `position`.
Task<Result<std::optional<ParsedBatch>>> Log::recover_batch(LogReader& reader,
                                                            LogPosition position) {
  for (;;) {
    CO_ASSIGN_OR_RETURN(const auto next_position, co_await reader.find_batch_after(position));
    std::optional<ParsedBatch> batch;
    if (next_position) {
      CO_ASSIGN_OR_RETURN(batch, co_await reader.restore_batch_before(*next_position));
    }
    if (salvages_ && (!batch || batch->position != position)) {
      CO_ASSIGN_OR_RETURN(auto corrected, co_await reader.correct_batch(position));
      if (corrected) {
        // Torn tails are common enough that some pass for one inverted bit.
        corrected->is_verified = next_position || position < durable_end_;
        batch = std::move(corrected);
      }
    }
    if (batch && batch->position == position) {
      log_warning("log batch is damaged, and its records were recovered", {{"position", position}});
      has_damaged_batches_ = lacks_redundancy_ = true;
      co_return batch;
    }
    has_lost_records_ |= next_position.has_value();
    if (!salvages_) {
      co_return std::nullopt;
    }
    if (!batch || batch->position < position) {
      CO_ASSIGN_OR_RETURN(batch, co_await reader.salvage_batch(position));
    }
    if (!next_position) {
      has_lost_records_ |= batch.has_value();
      co_return batch;
    }
    if (!batch) {
      CO_ASSIGN_OR_RETURN(batch, co_await reader.read_batch(*next_position));
    }
    if (batch) {
      co_return batch;
    }
    position = *next_position;
  }
}

Status Log::apply_record(LogPosition position, const ParsedRecord& record,
                         const RecordHandler& handler) {
  switch (record.type) {
    case RecordType::kPayload:
      return handler(position, record.payload);
    case RecordType::kZone:
      return apply_announcement(record.payload);
    case RecordType::kSummary:
      return {};
  }
  return make_error(
      ErrorCode::kUnsupported,
      "log record at position {} has the unknown type {}: a newer release may have written it",
      position, std::to_underlying(record.type));
}

Status Log::apply_announcement(ByteSpan payload) {
  ASSIGN_OR_RETURN(const auto zone, parse_message<proto::Zone>(payload));
  const uint64_t next_index = zones_.get_zone_index(zones_.get_end());
  if (zone.index() > next_index && !has_lost_records_) {
    return make_error(ErrorCode::kCorrupt, "log announces zone {}, expected {}", zone.index(),
                      next_index);
  }
  if (zone.index() > next_index) {
    deferred_zones_[zone.index()] = zone.extents();
  }
  // The manifest already lists the zones that were announced before its commit.
  return zone.index() == next_index ? claim_zone(space_, zone, zones_) : Status();
}

}  // namespace caldera::wal
