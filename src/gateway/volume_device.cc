#include "gateway/volume_device.h"

#include <algorithm>

#include "base/block_pool.h"
#include "gateway/epoch_confirmation.h"
#include "nbd/wire.h"
#include "runtime/background_yield.h"

namespace caldera {
namespace {

// A block status request advances in steps of this many blocks, and ends early once it has seen as
// many map entries.
constexpr uint64_t kAllocationStepBlockCount = 8192;

}  // namespace

VolumeDevice::VolumeDevice(std::shared_ptr<OpenVolume> open_volume, ClientId client,
                           const proto::OpenAttachmentResponse& description)
    : open_volume_(std::move(open_volume)),
      info_{.description =
                description.name() + (is_client_displaced(description.displaced_clients(), client)
                                          ? nbd::kDisplacedSuffix
                                          : ""),
            .size_bytes = description.size_bytes(),
            .is_read_only = description.has_snapshot_version(),
            .allows_multiple_connections =
                description.is_shared() || description.has_snapshot_version(),
            .disk = open_volume_->activity.disk},
      connection_{.client = client,
                  .is_displaced = is_client_displaced(description.displaced_clients(), client)} {
  if (!connection_.is_displaced && open_volume_->arbiter.has_successor(client)) {
    info_.description += open_volume_->volume.get_writing_client() == client
                             ? nbd::kWriterSuccessorSuffix
                             : nbd::kSuccessorSuffix;
  }
  open_volume_->activity.set_name(description.name());
  open_volume_->activity.volume = description.volume();
}

VolumeDevice::~VolumeDevice() {
  if (std::exchange(connection_.has_written, false)) {
    open_volume_->arbiter.record_close(connection_);
  }
  if (connection_.is_linked()) {
    connection_.unlink();
    publish_writer_presence();
  }
}

Task<Status> VolumeDevice::begin_transmission() {
  CO_RETURN_IF_ERROR(co_await open_volume_->arbiter.add_connection(connection_));
  publish_writer_presence();
  co_return Status();
}

void VolumeDevice::publish_writer_presence() {
  open_volume_->activity.has_writer = open_volume_->arbiter.has_connected_writer();
}

Result<nbd::VersionReply> VolumeDevice::query_version() {
  if (info_.allows_multiple_connections) {
    return BlockDevice::query_version();
  }
  connection_.query_time = get_time();
  if (!std::exchange(connection_.is_relayed_guest, true)) {
    publish_writer_presence();
  }
  ASSIGN_OR_RETURN(const Version version, open_volume_->volume.get_current_version());
  return nbd::VersionReply{
      .version = open_volume_->writer.is_idle() ? version.value : nbd::kUnstableVersion,
      .write_age_us = open_volume_->arbiter.get_last_write_age() / 1us,
      .is_write_age_unknown = open_volume_->arbiter.is_last_write_age_unknown() ? 1U : 0U};
}

Task<Status> VolumeDevice::claim_disk(Duration request_age) {
  if (info_.allows_multiple_connections) {
    co_return co_await BlockDevice::claim_disk(request_age);
  }
  const Status status = co_await open_volume_->arbiter.elect_claimant(connection_, request_age);
  publish_writer_presence();
  co_return status;
}

Result<uint64_t> VolumeDevice::fence_predecessor(uint64_t predecessor_id) {
  if (!info_.allows_multiple_connections) {
    return BlockDevice::fence_predecessor(predecessor_id);
  }
  if (predecessor_id != 0) {
    open_volume_->arbiter.fence_connection(predecessor_id);
  }
  return connection_.id;
}

// An identifier is random, because a recovery of the metadata can repeat epochs.
Result<uint64_t> VolumeDevice::register_sender(uint64_t sender_id) {
  if (!info_.allows_multiple_connections) {
    return BlockDevice::register_sender(sender_id);
  }
  Random& random = open_volume_->volume.get_map_context().io.cluster.get_runtime().random;
  sender_.id = sender_id;
  while (sender_.id == 0) {
    random.generate_secret(std::as_writable_bytes(std::span(&sender_.id, 1)));
  }
  return sender_.id;
}

Result<uint64_t> VolumeDevice::exchange_base_version(uint64_t base_version) {
  if (!info_.allows_multiple_connections) {
    return BlockDevice::exchange_base_version(base_version);
  }
  const Version last_version = open_volume_->volume.get_write_records().get_last_version();
  sender_.base_version = std::min(Version(base_version), last_version);
  return last_version.value;
}

void VolumeDevice::record_modification_request() {
  if (!connection_.has_written) {
    open_volume_->arbiter.record_first_request(connection_.client);
  }
}

void VolumeDevice::record_acknowledgement(Instant arrival_time) {
  open_volume_->arbiter.record_acknowledgement(arrival_time);
}

nbd::LivenessCheck VolumeDevice::get_liveness_check() const {
  return info_.allows_multiple_connections ? nbd::LivenessCheck::kNone
                                           : open_volume_->arbiter.get_liveness_check(connection_);
}

Duration VolumeDevice::admit_request(uint32_t payload_size) {
  RateLimiter& limiter = open_volume_->volume.get_limiter();
  return limiter.is_limited() ? limiter.admit_request(payload_size, get_time()) : Duration();
}

Task<> VolumeDevice::wait_for_admission(uint32_t payload_size, Duration delay) {
  return open_volume_->volume.get_limiter().wait_for_admission(payload_size, delay);
}

Buffer VolumeDevice::allocate_payload(uint32_t size) {
  return size == kBlockSize ? allocate_block() : Buffer::allocate(size);
}

void VolumeDevice::start_write(nbd::Operation operation, Buffer data) {
  if (may_write()) {
    open_volume_->arbiter.record_write();
    open_volume_->writer.start_write(open_volume_->arbiter.get_term(), sender_,
                                     std::move(operation), std::move(data));
  } else {
    tasks_.spawn(elect_writer_and_write(std::move(operation), std::move(data)));
  }
}

bool VolumeDevice::may_write() const {
  return info_.allows_multiple_connections ? connection_.has_written && !connection_.is_fenced
                                           : open_volume_->arbiter.is_writer(connection_);
}

Task<> VolumeDevice::elect_writer_and_write(nbd::Operation operation, Buffer data) {
  Status status;
  if (connection_.is_fenced) {
    status = make_error(ErrorCode::kUnavailable, "the client has replaced connection {}",
                        connection_.id);
  } else if (info_.allows_multiple_connections) {
    connection_.has_written = true;
  } else {
    status = co_await open_volume_->arbiter.elect_writer(connection_);
  }
  publish_writer_presence();
  if (status) {
    CALDERA_ASSERT(may_write());
    start_write(std::move(operation), std::move(data));
  } else {
    operation.fail(status.error());
  }
}

Task<Result<std::vector<nbd::AllocationExtent>>> VolumeDevice::get_allocation(uint64_t offset,
                                                                              uint64_t length) {
  co_await confirm_epoch(open_volume_->volume);
  const uint64_t end = offset + length;
  std::vector<nbd::AllocationExtent> extents;
  for (size_t location_count = 0; offset < end && location_count < kAllocationStepBlockCount;) {
    co_await yield_to_foreground();
    const uint64_t first_block = offset / kBlockSize;
    const uint64_t end_block =
        std::min(first_block + kAllocationStepBlockCount, divide_round_up(end, kBlockSize));
    CO_ASSIGN_OR_RETURN(const LocationList locations,
                        co_await open_volume_->volume.find_locations(first_block, end_block));
    location_count += locations.size();
    for (const Location& location : locations) {
      const bool is_allocated = location.entry.kind != EntryKind::kZero;
      if (extents.empty() || extents.back().is_allocated != is_allocated) {
        extents.push_back({.is_allocated = is_allocated});
      }
      const uint64_t location_end = std::min(end, location.entry.get_end_block() * kBlockSize);
      extents.back().length += location_end - offset;
      offset = location_end;
    }
  }
  co_return extents;
}

Task<Status> VolumeDevice::open_dirty_bitmap(std::string name) {
  CO_ASSIGN_OR_RETURN(dirty_bitmap_, co_await DirtyBitmap::open(open_volume_->volume, name));
  co_return Status();
}

Task<Result<std::vector<nbd::DirtyExtent>>> VolumeDevice::get_dirty_extents(uint64_t offset,
                                                                            uint64_t length) {
  co_await yield_to_foreground();
  // The lookup fails once the attachment is revoked.
  CO_RETURN_IF_ERROR(co_await open_volume_->volume.find_locations(0, 1));
  co_return co_await dirty_bitmap_.get_extents(offset, length);
}

}  // namespace caldera
