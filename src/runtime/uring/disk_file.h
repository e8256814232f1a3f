#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>

#include "base/file_descriptor.h"

namespace caldera::uring {

// A locked file or block device that is open for direct I/O. Thread-safe.
class DiskFile {
 public:
  // See EventLoop::open_disk().
  static Result<std::shared_ptr<DiskFile>> open_path(const std::filesystem::path& path,
                                                     uint64_t create_size);

  int get_descriptor() const { return descriptor_.get_value(); }
  const std::filesystem::path& get_path() const { return path_; }
  uint64_t get_size() const { return size_; }
  uint32_t get_sector_size() const { return sector_size_; }

  // See Disk::grow(). Blocks the thread. Really writes the zeros, because the first write to an
  // extent that is only reserved needs a file system journal commit to become durable.
  Status grow_file(uint64_t size);

 private:
  DiskFile(std::filesystem::path path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  static Result<std::shared_ptr<DiskFile>> open_locked(const std::filesystem::path& path,
                                                       int flags);
  static Result<std::shared_ptr<DiskFile>> create_file(const std::filesystem::path& path,
                                                       uint64_t size);
  Status read_geometry();
  Status write_zeros(uint64_t offset, uint64_t end_offset) const;

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::atomic<uint64_t> size_ = 0;
  uint32_t sector_size_ = 0;
  bool is_device_ = false;
  std::mutex grow_mutex_;
};

}  // namespace caldera::uring
