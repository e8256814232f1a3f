#pragma once

#include <memory>

#include "gateway/client_connection.h"
#include "gateway/dirty_bitmap.h"
#include "gateway/thread_group.h"
#include "gateway/volume_activity.h"
#include "gateway/volume_writer.h"
#include "gateway/writer_arbiter.h"
#include "nbd/block_device.h"

namespace caldera {

// The state that all connections to one attachment share. It migrates between threads with them.
struct OpenVolume {
  OpenVolume(ExportName export_name, std::shared_ptr<ThreadGroup::Assignment> thread_assignment,
             Random& random, bool may_be_proxied)
      : volume(std::move(export_name), random),
        arbiter(volume, may_be_proxied),
        writer(volume),
        assignment(std::move(thread_assignment)) {}

  Volume volume;
  WriterArbiter arbiter;
  VolumeWriter writer;
  VolumeActivity activity;
  bool is_storage_isolated = false;  // See Gateway::monitor_storage_isolation().

  std::shared_ptr<ThreadGroup::Assignment> assignment;
  IntrusiveList<ClientConnection> connections;  // Those that can migrate.
  uint64_t sampled_load = 0;
  size_t target_thread = 0;  // Of the next migration.
  Instant migration_deadline;
  Instant next_migration_time = Instant::min();
};

// Presents an OpenVolume to one NBD connection.
class VolumeDevice final : public nbd::BlockDevice {
 public:
  VolumeDevice(std::shared_ptr<OpenVolume> open_volume, ClientId client,
               const proto::OpenAttachmentResponse& description);
  ~VolumeDevice() override;

  OpenVolume& get_open_volume() const { return *open_volume_; }
  bool is_migratable() const { return !dirty_bitmap_.is_open(); }

  const nbd::DeviceInfo& get_info() const override { return info_; }
  Task<Status> begin_transmission() override;
  void record_disconnect() override { open_volume_->arbiter.record_disconnect(); }
  Result<nbd::VersionReply> query_version() override;
  Task<Status> claim_disk(Duration request_age) override;
  Result<uint64_t> fence_predecessor(uint64_t predecessor_id) override;
  Result<uint64_t> register_sender(uint64_t sender_id) override;
  Result<uint64_t> exchange_base_version(uint64_t base_version) override;
  void record_modification_request() override;
  void record_acknowledgement(Instant arrival_time) override;
  nbd::LivenessCheck get_liveness_check() const override;
  bool is_isolated() const override {
    return open_volume_->volume.is_isolated() || open_volume_->is_storage_isolated;
  }
  Duration admit_request(uint32_t payload_size) override;
  Task<> wait_for_admission(uint32_t payload_size, Duration delay) override;
  void start_read(nbd::Operation operation) override { reader_.start_read(std::move(operation)); }
  Buffer allocate_payload(uint32_t size) override;
  void start_write(nbd::Operation operation, Buffer data) override;
  Task<Result<std::vector<nbd::AllocationExtent>>> get_allocation(uint64_t offset,
                                                                  uint64_t length) override;
  Task<Status> open_dirty_bitmap(std::string name) override;
  Task<Result<std::vector<nbd::DirtyExtent>>> get_dirty_extents(uint64_t offset,
                                                                uint64_t length) override;

 private:
  bool may_write() const;
  void publish_writer_presence();
  Task<> elect_writer_and_write(nbd::Operation operation, Buffer data);

  std::shared_ptr<OpenVolume> open_volume_;
  nbd::DeviceInfo info_;
  WriterArbiter::Connection connection_;
  VolumeWriter::Sender sender_;
  DirtyBitmap dirty_bitmap_;
  VolumeReader reader_{open_volume_->volume, info_.size_bytes / kBlockSize};
  TaskScope tasks_;
};

}  // namespace caldera
