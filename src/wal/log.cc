// The write path of Log. The rest is in log_recovery.cc, log_replay.cc and log_checkpoint.cc.
#include "wal/log.h"

#include "base/duration_histogram.h"
#include "wal/manifest.h"

namespace caldera::wal {
namespace {

const StageHistogram kWriteStage("log_write");

constexpr uint64_t kMaxRecordSize = kGiB;

}  // namespace

Log::Log(Disk& disk, Random& random, const LogOptions& options, Superblock superblock)
    : random_(random),
      superblock_(std::move(superblock)),
      space_(disk, options.growth_reserve, options.salvages),
      zones_(superblock_.zone_size),
      salvages_(options.salvages) {
  space_.start_checkpoint_generation(has_redundancy());
}

Result<LogPosition> Log::append(std::span<const ByteSpan> parts, ByteSpan bulk_data,
                                Duration max_delay, uint64_t reserved_bytes) {
  RETURN_IF_ERROR(status_);
  if (!is_writable_) {
    return make_error(ErrorCode::kConflict, "log needs a replay, or a checkpoint after damage");
  }
  const uint64_t size = get_payload_size(parts) + bulk_data.size();
  if (size >= kMaxRecordSize) {
    return make_error(ErrorCode::kInvalidArgument, "record size {} is not below {}", size,
                      kMaxRecordSize);
  }
  const Instant deadline = get_cached_time() + max_delay;
  // Stays a zone ahead, so that zones are normally announced long before a batch needs them.
  while (zones_.get_end() <
         end_ + size + get_summary_size_with(parts) + zones_.get_zone_size() + 2 * kPageSize) {
    RETURN_IF_ERROR(add_zone(reserved_bytes));
    request_write(deadline);
  }
  const LogPosition position = add_record(RecordType::kPayload, parts, bulk_data);
  request_write(deadline);
  return position;
}

Status Log::add_zone(uint64_t reserved_bytes) {
  if (const uint64_t free_bytes = space_.get_allocator().get_free_bytes();
      reserved_bytes != 0 && free_bytes < reserved_bytes + zones_.get_zone_size()) {
    return make_error(ErrorCode::kNoSpace, "log is full: free_bytes={} reserved_bytes={}",
                      free_bytes, reserved_bytes);
  }
  ASSIGN_OR_RETURN(SharedAllocation allocation, space_.allocate(zones_.get_zone_size()));
  const uint64_t index = zones_.get_zone_index(zones_.get_end());
  const std::string announcement = encode_zone(index, *allocation).SerializeAsString();
  add_record(RecordType::kZone, {{to_bytes(announcement)}});
  zones_.insert_zone(index, std::move(allocation));
  return {};
}

uint64_t Log::get_summary_size_with(std::span<const ByteSpan> parts) const {
  return (summary_ ? summary_->get_size() : 0) +
         (has_redundancy() ? BatchSummary::get_entry_size(get_payload_size(parts)) : 0);
}

// Recovery must locate a batch, and the header and the summary that start the next one, from
// earlier batches alone. So all of that ends before the end of the zones that they announced.
LogPosition Log::add_record(RecordType type, std::span<const ByteSpan> parts, ByteSpan bulk_data) {
  const RecordHeader header{static_cast<uint32_t>(get_payload_size(parts) + bulk_data.size()),
                            type};
  if (end_ + sizeof(header) + header.length + kPageSize + get_summary_size_with(parts) >
      batch_limit_) {
    seal_batch();
  }
  if (!open_batch_) {
    start_batch(sizeof(header) + header.length);
  }
  const LogPosition position = open_batch_.value().add_record(type, parts, bulk_data);
  if (summary_) {
    summary_->add_record(header, position, parts);
  }
  end_ = position + header.length;
  CALDERA_ASSERT(end_ <= batch_limit_);
  return position;
}

void Log::start_batch(uint64_t record_size) {
  BatchBuilder& batch =
      open_batch_.emplace(end_, sizeof(BatchHeader) + get_summary_size_with({}) + record_size);
  if (summary_) {
    summary_->write_to_batch(batch);
    summary_->restart_at(end_);
  } else if (has_redundancy()) {
    summary_.emplace(end_);
  }
  end_ = batch.get_end();
  batch_limit_ = zones_.get_end();
  CALDERA_ASSERT(end_ <= batch_limit_);
}

void Log::seal_batch() {
  if (open_batch_) {
    sealed_batches_.push_back(std::move(*open_batch_).seal(superblock_.nonce));
    open_batch_.reset();
    open_batch_deadline_ = Instant::max();
    end_ = round_up(end_, kPageSize);
  }
}

void Log::request_write(Instant deadline) {
  open_batch_deadline_ = std::min(open_batch_deadline_, deadline);
  write_starter_.schedule_last();
}

void Log::write_idle_summary() {
  if (end_ == durable_end_ && summary_ && summary_->has_records()) {
    start_batch(0);
    request_write(get_cached_time());
  }
}

void Log::start_next_write() {
  if (is_writing_ || !status_ || end_ == durable_end_) {
    return;
  }
  if (sealed_batches_.empty()) {
    if (get_cached_time() < open_batch_deadline_) {
      write_starter_.schedule_at(open_batch_deadline_);
      return;
    }
    seal_batch();
  }
  is_writing_ = true;
  if (space_.is_growth_pending()) {
    growth_.spawn(submit_after_growth());
  } else {
    submit_batch();
  }
}

Task<> Log::submit_after_growth() {
  if (Status status = co_await space_.apply_growth()) {
    submit_batch();
  } else {
    finish_write(std::move(status));
  }
}

// No checkpoint releases the zones of a batch before it is durable.
void Log::submit_batch() {
  SealedBatch& batch = sealed_batches_.front();
  CALDERA_ASSERT(batch.position == durable_end_);
  const uint64_t size = get_total_size(batch.pages);
  const ZoneTable::Mapping mapping = zones_.map_range(batch.position, size);
  submitted_end_ = batch.position + size;
  write_start_time_ = get_cached_time();
  start_extent_requests(space_.get_disk(), Disk::Command::kDurableWrite, mapping.extents,
                        mapping.offset, std::move(batch.pages), write_completion_);
  sealed_batches_.pop_front();
}

void Log::finish_write(Status status) {
  is_writing_ = false;
  if (!status) {
    fail_log(std::move(status).error());
    return;
  }
  kWriteStage.add(get_cached_time() - write_start_time_);
  durable_end_ = submitted_end_;
  durable_end_changed_.notify_all();
  if (end_ != durable_end_) {
    // The next batch also takes the records of the rest of this loop iteration.
    write_starter_.schedule_last();
  } else if (summary_ && summary_->has_records()) {
    summary_timer_.set_deadline(get_cached_time() + kSummaryDelay);
  }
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

Task<Result<Buffer>> Log::read(LogPosition position, uint32_t length,
                               ReadExtentsFunction read_function) const {
  CALDERA_ASSERT(position + length <= durable_end_);
  if (!zones_.contains(position, length)) {
    co_return make_error(ErrorCode::kNotFound, "log has no zone for position={} length={}",
                         position, length);
  }
  const ZoneTable::Mapping mapping = zones_.map_range(position, length);
  co_return co_await read_function(space_.get_disk(), mapping.extents, mapping.offset, length);
}

}  // namespace caldera::wal
