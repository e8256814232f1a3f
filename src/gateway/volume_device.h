#pragma once

#include <memory>

#include "gateway/dirty_bitmap.h"
#include "gateway/rate_limiter.h"
#include "gateway/volume_activity.h"
#include "gateway/volume_writer.h"
#include "nbd/block_device.h"

namespace caldera {

// The state that all connections to one attachment share.
struct OpenVolume {
  OpenVolume(VolumeContext context, ExportName export_name)
      : volume(context, std::move(export_name)), writer(volume) {}

  Volume volume;
  VolumeWriter writer;
  RateLimiter limiter;
  VolumeActivity activity;
  uint64_t opened_connection_count = 0;
};

// Presents an OpenVolume to one NBD connection.
class VolumeDevice final : public nbd::BlockDevice {
 public:
  VolumeDevice(std::shared_ptr<OpenVolume> open_volume,
               const proto::OpenAttachmentResponse& description);

  const nbd::DeviceInfo& get_info() const override { return info_; }
  Duration admit_request(uint32_t payload_size) override;
  Task<Result<BufferChain>> read(uint64_t offset, uint32_t length) override;
  Task<Status> write(uint64_t offset, Buffer data) override;
  Task<Status> write_zeroes(uint64_t offset, uint64_t length) override;
  Task<Result<std::vector<nbd::AllocationExtent>>> get_allocation(uint64_t offset,
                                                                  uint64_t length) override;
  Task<Status> open_dirty_bitmap(std::string name) override;
  Task<Result<std::vector<nbd::DirtyExtent>>> get_dirty_extents(uint64_t offset,
                                                                uint64_t length) override;

 private:
  // Writes `data`, or zeros if it is empty, and records the request.
  Task<Status> write_range(uint64_t offset, uint64_t length, Buffer data);

  std::shared_ptr<OpenVolume> open_volume_;
  nbd::DeviceInfo info_;
  uint64_t writer_serial_;  // Equal for all connections of a shared attachment.
  DirtyBitmap dirty_bitmap_;
};

}  // namespace caldera
