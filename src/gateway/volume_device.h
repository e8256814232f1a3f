#pragma once

#include <memory>

#include "gateway/dirty_bitmap.h"
#include "gateway/ownership_lock.h"
#include "gateway/volume_activity.h"
#include "gateway/volume_writer.h"
#include "nbd/transmission.h"

namespace caldera {

// An NBD connection in its transmission phase.
struct ClientConnection : ListHook {
  ClientConnection(Stream& stream, const nbd::NegotiatedExport& negotiated,
                   const nbd::ConnectionLimits& limits)
      : transmission(stream, *negotiated.device, negotiated.extensions, limits) {}

  nbd::Transmission transmission;
};

// The state that all connections to one attachment share.
struct OpenVolume {
  OpenVolume(std::string volume_key, ExportName export_name, Random& random)
      : key(std::move(volume_key)),
        volume(std::move(export_name), random),
        lock(volume),
        writer(volume) {}

  std::string key;  // The export name of client 0.
  Volume volume;
  OwnershipLock lock;
  VolumeWriter writer;
  VolumeActivity activity;
  bool is_storage_isolated = false;  // See Gateway::monitor_storage_isolation().
  IntrusiveList<ClientConnection> connections;
};

// Presents an OpenVolume to one NBD connection.
class VolumeDevice final : public nbd::BlockDevice {
 public:
  VolumeDevice(std::shared_ptr<OpenVolume> open_volume, ClientId client,
               const proto::OpenAttachmentResponse& description);
  ~VolumeDevice() override;

  OpenVolume& get_open_volume() const { return *open_volume_; }

  const nbd::DeviceInfo& get_info() const override { return info_; }
  std::optional<nbd::Route> get_route() const override;
  Task<Status> begin_transmission(const nbd::Handshake& handshake) override;
  void record_disconnect() override;
  void record_hangup(bool is_graceful) override;
  Task<> wait_for_release() override { return open_volume_->lock.wait_until_idle(); }
  Task<Status> identify_instance(uint64_t instance_id) override;
  Task<Status> register_instance() override {
    return open_volume_->lock.register_connection(*connection_);
  }
  bool begin_probe() override { return open_volume_->lock.begin_probe(*connection_); }
  Task<Status> release_ownership(uint64_t instance_id, bool is_registered) override;
  bool must_acquire_ownership() const override {
    return !open_volume_->lock.is_uncontended_writer(*connection_);
  }
  Task<Status> acquire_ownership(bool has_data, nbd::LivenessCheck check_liveness) override;
  Result<uint64_t> fence_predecessor(uint64_t predecessor_id) override;
  Result<uint64_t> register_sender(uint64_t sender_id) override;
  Result<uint64_t> exchange_base_version(uint64_t base_version) override;
  Result<uint64_t> refresh_size() override;
  bool is_isolated() const override;
  Duration admit_request(uint32_t payload_size, bool is_continuation) override;
  Task<> wait_for_admission(uint32_t payload_size, bool is_continuation, Duration delay) override;
  void start_read(nbd::Operation operation) override { reader_.start_read(std::move(operation)); }
  Buffer allocate_payload(uint32_t size) override;
  void start_write(nbd::Operation operation, Buffer data) override;
  Task<Result<std::vector<nbd::AllocationExtent>>> get_allocation(uint64_t offset,
                                                                  uint64_t length) override;
  Task<Status> open_dirty_bitmap(std::string name) override;
  Task<Result<std::vector<nbd::DirtyExtent>>> get_dirty_extents(uint64_t offset,
                                                                uint64_t length) override;

 private:
  void publish_writer_presence();

  std::shared_ptr<OpenVolume> open_volume_;
  nbd::DeviceInfo info_;
  bool may_have_proxy_ = false;  // A load balancer or a forwarding member.
  bool can_client_fail_over_ = false;
  bool can_report_hangup_ = true;
  bool is_direct_ = false;  // Whether the connection is in its transmission phase without a relay.
  OwnershipLock::ConnectionPointer connection_ = std::make_shared<OwnershipLock::Connection>();
  VolumeWriter::Sender sender_;
  DirtyBitmap dirty_bitmap_;
  VolumeReader reader_;
};

}  // namespace caldera
