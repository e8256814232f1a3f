#pragma once

#include <memory>

#include "runtime/disk.h"
#include "runtime/uring/disk_file.h"
#include "runtime/uring/ring.h"

namespace caldera::uring {

struct DiskState;

// A Disk on io_uring and O_DIRECT. The file stays locked until its last request has completed.
class DirectDisk final : public Disk {
 public:
  DirectDisk(Ring& ring, std::shared_ptr<DiskFile> file);

  uint64_t get_size() const override;
  uint32_t get_sector_size() const override;
  void start_request(Command command, uint64_t offset, BufferChain buffers,
                     DiskCompletion& completion) override;
  Task<Status> grow(uint64_t size) override;

 private:
  Status check_range(uint64_t offset, uint64_t length, uint32_t alignment) const;

  std::shared_ptr<DiskState> state_;
};

}  // namespace caldera::uring
