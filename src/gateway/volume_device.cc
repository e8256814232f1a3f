#include "gateway/volume_device.h"

#include <algorithm>

#include "base/block_pool.h"
#include "base/checksum.h"
#include "gateway/epoch_confirmation.h"
#include "nbd/wire.h"
#include "protocol/gateway_group.h"
#include "protocol/volume_serial.h"
#include "runtime/background_yield.h"

namespace caldera {
namespace {

// A block status request advances in steps of this many blocks, and ends early once it has seen as
// many map entries.
constexpr uint64_t kAllocationStepBlockCount = 8192;

// A client that is alive resends its write on a new connection.
Task<Status> require_reconnection() {
  co_return make_error(ErrorCode::kUnavailable, "the write may have been delayed");
}

// A listener on an IPv6 address reports an IPv4 peer as ::ffff:A.B.C.D.
std::string remove_ipv4_mapping(const std::string& host) {
  constexpr std::string_view kPrefix = "::ffff:";
  return host.starts_with(kPrefix) && host.contains('.') ? host.substr(kPrefix.size()) : host;
}

}  // namespace

VolumeDevice::VolumeDevice(std::shared_ptr<OpenVolume> open_volume, ClientId client,
                           const proto::OpenAttachmentResponse& description)
    : open_volume_(std::move(open_volume)),
      info_{.description = description.name(),
            .size_bytes = description.size_bytes(),
            .is_read_only = open_volume_->volume.is_read_only(client),
            .allows_multiple_connections =
                description.is_shared() || open_volume_->volume.is_read_only(client),
            .has_durable_fences = !description.clients().empty(),
            .disk = open_volume_->activity.disk},
      reader_(open_volume_->volume, client, info_.size_bytes / kBlockSize) {
  connection_->instance.client = client;
  if (!description.clients().empty() && !description.has_snapshot_version()) {
    info_.serial = format_volume_serial(
        open_volume_->volume.get_map_context().io.cluster.get_cluster_uuid(), description.volume());
  }
  if (open_volume_->lock.has_multiple_guests()) {
    info_.description += nbd::kMultipleGuestsSuffix;
  } else if (!open_volume_->volume.check_not_fenced({client})) {
    info_.description += nbd::kDisplacedSuffix;
  }
  open_volume_->activity.set_name(description.name());
  open_volume_->activity.volume = description.volume();
}

VolumeDevice::~VolumeDevice() {
  open_volume_->activity.direct_connection_count -= is_direct_ ? 1 : 0;
  if (connection_->is_linked()) {
    open_volume_->lock.remove_connection(*connection_);
    publish_writer_presence();
  }
}

// The peers of one holder take equal shares of its volumes, and all relays of a volume agree.
std::optional<nbd::Route> VolumeDevice::get_route() const {
  const Volume& volume = open_volume_->volume;
  const GatewayGroupOptions& group = volume.get_group();
  nbd::Route route{.holder = group.member_address, .group_address = group.address};
  if (!volume.get_description().is_at_group()) {
    // The relay keeps asking, because the finalization of an upgrade enables the default group.
    return is_default_group(group.name) ? std::optional(route) : std::nullopt;
  }
  route.peers = volume.get_map_context().io.cluster.get_peer_addresses();
  if (!route.peers.empty()) {
    const size_t first_index =
        compute_checksum(to_bytes(volume.get_description().name())) % route.peers.size();
    std::ranges::rotate(route.peers, route.peers.begin() + static_cast<ptrdiff_t>(first_index));
  }
  return route;
}

bool VolumeDevice::is_isolated() const {
  return can_client_fail_over_ &&
         (!open_volume_->volume.has_read_lease() || open_volume_->is_storage_isolated);
}

Task<Status> VolumeDevice::begin_transmission(const nbd::Handshake& handshake) {
  const bool is_relay = handshake.is_liveness_requested;
  is_direct_ = !is_relay;
  open_volume_->activity.direct_connection_count += is_direct_ ? 1 : 0;
  const bool is_forwarded = !handshake.forwarder.empty();
  const bool has_group_address = !open_volume_->volume.get_group().address.empty();
  may_have_proxy_ = has_group_address || is_forwarded;
  can_client_fail_over_ = has_group_address || (handshake.is_route_requested && get_route());
  // The close may be that of a forwarder that has stopped, or of a relay's unused candidate.
  can_report_hangup_ = is_relay ? !handshake.is_route_requested : !is_forwarded;
  connection_->peer =
      is_relay ? OwnershipLock::Peer::kUnidentifiedRelay : OwnershipLock::Peer::kDirect;
  if (const auto address = parse_address(handshake.peer_name);
      address && address->port != 0 && !is_relay && !may_have_proxy_) {
    connection_->host = remove_ipv4_mapping(address->host);
  }
  CO_RETURN_IF_ERROR(co_await open_volume_->lock.add_connection(*connection_));
  publish_writer_presence();
  co_return Status();
}

void VolumeDevice::record_disconnect() {
  open_volume_->lock.record_disconnect(*connection_);
  publish_writer_presence();
}

void VolumeDevice::record_hangup(bool is_graceful) {
  if (can_report_hangup_) {
    open_volume_->lock.record_hangup(*connection_);
  } else if (is_direct_ && is_graceful &&
             open_volume_->volume.get_description().has_guest_registry()) {
    // See nbd::relay_streams(). A forwarder of release 0.4.0 also closes gracefully when it exits.
    open_volume_->lock.record_closed_writer(*connection_);
  }
  publish_writer_presence();
}

Task<Status> VolumeDevice::identify_instance(uint64_t instance_id) {
  const Status status = co_await open_volume_->lock.identify_connection(*connection_, instance_id);
  publish_writer_presence();
  co_return status;
}

Task<Status> VolumeDevice::release_ownership(uint64_t instance_id, bool is_registered) {
  if (connection_->peer != OwnershipLock::Peer::kRelay) {
    std::ignore = co_await identify_instance(instance_id);  // Its close then changes nothing.
  }
  co_return co_await open_volume_->lock.release_instance(
      {connection_->instance.client, instance_id}, is_registered);
}

Task<Status> VolumeDevice::acquire_ownership(bool has_data, nbd::LivenessCheck check_liveness) {
  if (may_have_proxy_) {  // It would pass the check for a dead client.
    check_liveness = require_reconnection;
  }
  const Status status = co_await open_volume_->lock.acquire_ownership(connection_, has_data,
                                                                      std::move(check_liveness));
  publish_writer_presence();
  co_return status;
}

void VolumeDevice::publish_writer_presence() {
  open_volume_->activity.has_writer = open_volume_->lock.has_connected_writer();
}

Result<uint64_t> VolumeDevice::fence_predecessor(uint64_t predecessor_id) {
  if (!info_.allows_multiple_connections) {
    return BlockDevice::fence_predecessor(predecessor_id);
  }
  if (predecessor_id != 0 && !info_.is_read_only) {
    open_volume_->lock.replace_connection(predecessor_id);
  }
  return connection_->id;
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

// A resize ends the volume's lease, and the next one comes with a new description.
Result<uint64_t> VolumeDevice::refresh_size() {
  info_.size_bytes =
      std::max(info_.size_bytes, open_volume_->volume.get_description().size_bytes());
  reader_.set_block_count(info_.size_bytes / kBlockSize);
  return info_.size_bytes;
}

Duration VolumeDevice::admit_request(uint32_t payload_size, bool is_continuation) {
  RateLimiter& limiter = open_volume_->volume.get_limiter();
  return limiter.is_limited() ? limiter.admit_request(payload_size, get_time(), is_continuation)
                              : Duration();
}

Task<> VolumeDevice::wait_for_admission(uint32_t payload_size, bool is_continuation,
                                        Duration delay) {
  return open_volume_->volume.get_limiter().wait_for_admission(payload_size, delay,
                                                               is_continuation);
}

Buffer VolumeDevice::allocate_payload(uint32_t size) {
  return size == kBlockSize ? allocate_block() : Buffer::allocate(size);
}

void VolumeDevice::start_write(nbd::Operation operation, Buffer data) {
  if (const Status status = open_volume_->lock.admit_write(*connection_); !status) {
    operation.fail(status.error());
    return;
  }
  sender_.instance = connection_->get_fenced_instance();
  open_volume_->writer.start_write(open_volume_->lock.get_term(), sender_, std::move(operation),
                                   std::move(data));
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
  CO_RETURN_IF_ERROR(open_volume_->volume.check_not_revoked(connection_->instance.client));
  co_return extents;
}

Task<Status> VolumeDevice::open_dirty_bitmap(std::string name) {
  CO_ASSIGN_OR_RETURN(dirty_bitmap_, co_await DirtyBitmap::open(open_volume_->volume, name));
  co_return Status();
}

Task<Result<std::vector<nbd::DirtyExtent>>> VolumeDevice::get_dirty_extents(uint64_t offset,
                                                                            uint64_t length) {
  co_await yield_to_foreground();
  co_await confirm_epoch(open_volume_->volume);
  // The lookup fails once the attachment is revoked.
  CO_RETURN_IF_ERROR(co_await open_volume_->volume.find_locations(0, 1));
  CO_RETURN_IF_ERROR(open_volume_->volume.check_not_revoked(connection_->instance.client));
  co_return co_await dirty_bitmap_.get_extents(offset, length);
}

}  // namespace caldera
