// The write path of Log. Recovery and checkpoints are in log_recovery.cc and log_checkpoint.cc.
#include "wal/log.h"

#include "base/duration_histogram.h"
#include "wal/extent_io.h"
#include "wal/log_reader.h"
#include "wal/manifest.h"

namespace caldera::wal {
namespace {

const StageHistogram kWriteStage("log_write");

constexpr uint64_t kMaxRecordSize = kGiB;

}  // namespace

Log::Log(Disk& disk, Random& random, const LogOptions& options, Superblock superblock)
    : random_(random),
      superblock_(std::move(superblock)),
      space_(disk, options.growth_reserve),
      zones_(superblock_.zone_size),
      start_writer_([this] {
        if (writer_.empty()) {
          writer_.spawn(write_batches());
        }
      }) {}

Result<LogPosition> Log::append(std::span<const ByteSpan> parts) {
  RETURN_IF_ERROR(status_);
  if (!is_writable_) {
    return make_error(ErrorCode::kConflict, "log needs a replay, or a checkpoint after damage");
  }
  const uint64_t size = get_payload_size(parts);
  if (size >= kMaxRecordSize) {
    return make_error(ErrorCode::kInvalidArgument, "record size {} is not below {}", size,
                      kMaxRecordSize);
  }
  // Stays a zone ahead, so that zones are normally announced long before a batch needs them.
  while (zones_.get_end() < end_ + size + zones_.get_zone_size() + 2 * kPageSize) {
    RETURN_IF_ERROR(add_zone());
  }
  return add_record(RecordType::kPayload, parts);
}

Status Log::add_zone() {
  ASSIGN_OR_RETURN(SharedAllocation allocation, space_.allocate(zones_.get_zone_size()));
  const uint64_t index = zones_.get_zone_index(zones_.get_end());
  const std::string announcement = encode_zone(index, *allocation).SerializeAsString();
  add_record(RecordType::kZone, {{to_bytes(announcement)}});
  zones_.insert_zone(index, std::move(allocation));
  return {};
}

// Recovery must locate a batch, and the header of the next one, from earlier batches alone. So a
// batch ends before the end of the zones that they announced.
LogPosition Log::add_record(RecordType type, std::span<const ByteSpan> parts) {
  const uint64_t size = sizeof(RecordHeader) + get_payload_size(parts);
  if (end_ + size + kPageSize > batch_limit_) {
    seal_batch();
  }
  if (!open_batch_) {
    open_batch_.emplace(end_);
    batch_limit_ = zones_.get_end();
    start_writer_.schedule_last();
  }
  const LogPosition position = open_batch_->add_record(type, parts);
  end_ = open_batch_->get_end();
  CALDERA_ASSERT(end_ <= batch_limit_);
  return position;
}

void Log::seal_batch() {
  if (open_batch_) {
    sealed_batches_.push_back(std::move(*open_batch_).seal(superblock_.nonce));
    open_batch_.reset();
    end_ = round_up(end_, kPageSize);
  }
}

Task<> Log::write_batches() {
  if (sealed_batches_.empty()) {
    seal_batch();
  }
  while (status_ && !sealed_batches_.empty()) {
    SealedBatch batch = std::move(sealed_batches_.front());
    sealed_batches_.pop_front();
    if (Status status = co_await write_batch(std::move(batch)); !status) {
      fail_log(std::move(status.error()));
    }
  }
  // The next batch also takes the records of the rest of this loop iteration.
  if (status_ && open_batch_) {
    start_writer_.schedule_last();
  }
}

Task<Status> Log::write_batch(SealedBatch batch) {
  CO_RETURN_IF_ERROR(co_await space_.apply_growth());
  const uint64_t size = get_total_size(batch.pages);
  const ZoneTable::Mapping mapping = zones_.map_range(batch.position, size);
  const Instant start_time = get_time();
  CO_RETURN_IF_ERROR(co_await write_extents(space_.get_disk(), mapping.extents, mapping.offset,
                                            std::move(batch.pages), Disk::Durability::kDurable));
  kWriteStage.add(get_time() - start_time);
  durable_end_ = batch.position + size;
  durable_end_changed_.notify_all();
  co_return Status();
}

Task<Status> Log::wait_until_durable(LogPosition position) {
  while (durable_end_ < position) {
    CO_RETURN_IF_ERROR(status_);
    co_await durable_end_changed_.wait();
  }
  co_return Status();
}

Task<Error> Log::wait_for_failure() {
  while (status_) {
    co_await failed_.wait();
  }
  co_return status_.error();
}

void Log::fail_log(Error error) {
  if (status_) {
    status_ = std::unexpected(std::move(error));
  }
  durable_end_changed_.notify_all();
  failed_.notify_all();
}

Task<Result<Buffer>> Log::read(LogPosition position, uint32_t length) const {
  CALDERA_ASSERT(position + length <= durable_end_);
  return read_log_range(space_.get_disk(), zones_, position, length);
}

}  // namespace caldera::wal
