#include "runtime/uring/disk_file.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <cstdio>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"
#include "runtime/uring/release_wait.h"

namespace caldera::uring {
namespace {

constexpr uint32_t kSmallSectorSize = 512;
constexpr size_t kZeroBufferSize = 256 * kKiB;
constexpr size_t kZeroBuffersPerWrite = 32;

}  // namespace

Result<std::shared_ptr<DiskFile>> DiskFile::open_path(const std::filesystem::path& path,
                                                      uint64_t create_size) {
  // Without O_CREAT, O_EXCL refuses a block device that is mounted or otherwise in use.
  Result<std::shared_ptr<DiskFile>> file = open_locked(path, O_EXCL);
  if (has_error(file, ErrorCode::kNotFound) && create_size > 0) {
    if (std::error_code error; std::filesystem::is_symlink(path, error)) {
      return make_error(ErrorCode::kNotFound,
                        "disk {} is a symbolic link whose target does not exist: mount the target, "
                        "or remove the link to create a blank disk",
                        path.string());
    }
    file = create_file(path, create_size);
  }
  if (!file) {
    return file;
  }
  // An earlier process may have crashed before it made the file's size or name durable.
  if (::fdatasync((*file)->get_descriptor()) != 0) {
    return make_file_error("sync", path);
  }
  if (!(*file)->is_device_) {
    RETURN_IF_ERROR(sync_parent_directory(path));
  }
  return file;
}

Result<std::shared_ptr<DiskFile>> DiskFile::open_locked(const std::filesystem::path& path,
                                                        int flags) {
  FileDescriptor descriptor;
  const auto open_and_lock = [&] {
    descriptor = FileDescriptor();  // It may be an exclusive open of a device.
    descriptor = FileDescriptor(::open(path.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC | flags, 0600));
    struct stat status{};
    // O_EXCL locks a block device. udev ignores the events of one that has a flock().
    return descriptor.is_open() && ::fstat(descriptor.get_value(), &status) == 0 &&
           (S_ISBLK(status.st_mode) || ::flock(descriptor.get_value(), LOCK_EX | LOCK_NB) == 0);
  };
  if (!acquire_when_released(open_and_lock)) {
    if (errno == EBUSY || errno == EWOULDBLOCK) {
      return make_error(ErrorCode::kConflict, "disk {} is already in use", path.string());
    }
    return make_file_error("open disk for direct I/O:", path);
  }
  // Otherwise each read after a write updates the inode. It fails unless the user owns the file.
  ::fcntl(descriptor.get_value(), F_SETFL, O_DIRECT | O_NOATIME);
  std::shared_ptr<DiskFile> file(new DiskFile(path, std::move(descriptor)));
  RETURN_IF_ERROR(file->read_geometry());
  return file;
}

// The file gets its name only once it is complete. The next attempt reuses a partial file.
Result<std::shared_ptr<DiskFile>> DiskFile::create_file(const std::filesystem::path& path,
                                                        uint64_t size) {
  const std::filesystem::path partial_path = path.string() + ".partial";
  ASSIGN_OR_RETURN(std::shared_ptr<DiskFile> file, open_locked(partial_path, O_CREAT));
  // A concurrent creator may have renamed this very file between the open and the lock.
  if (::access(path.c_str(), F_OK) == 0) {
    return make_error(ErrorCode::kConflict, "disk {} was created concurrently", path.string());
  }
  if (::ftruncate(file->get_descriptor(), 0) != 0) {
    return make_file_error("truncate", partial_path);
  }
  file->size_ = 0;
  file->path_ = path;
  Status status = file->grow_file(size);
  if (status && std::rename(partial_path.c_str(), path.c_str()) != 0) {
    status = make_file_error("rename", partial_path);
  }
  if (!status) {
    ::unlink(partial_path.c_str());
    return std::unexpected(status.error());
  }
  return file;
}

Status DiskFile::read_geometry() {
  struct statx status{};
  if (::statx(get_descriptor(), "", AT_EMPTY_PATH, STATX_TYPE | STATX_SIZE | STATX_DIOALIGN,
              &status) != 0) {
    return make_file_error("stat", path_);
  }
  is_device_ = S_ISBLK(status.stx_mode);
  uint64_t size = status.stx_size;
  uint32_t alignment = (status.stx_mask & STATX_DIOALIGN) != 0 ? status.stx_dio_offset_align : 0;
  if (is_device_ && (::ioctl(get_descriptor(), BLKGETSIZE64, &size) != 0 ||
                     ::ioctl(get_descriptor(), BLKSSZGET, &alignment) != 0)) {
    return make_file_error("query device", path_);
  }
  if ((!is_device_ && !S_ISREG(status.stx_mode)) || alignment > kIoAlignment) {
    return make_error(ErrorCode::kUnsupported,
                      "disk {} is not a file or block device with sectors of at most {} bytes",
                      path_.string(), kIoAlignment);
  }
  sector_size_ = alignment == kSmallSectorSize ? kSmallSectorSize : kIoAlignment;
  size_ = round_down(size, kIoAlignment);
  return {};
}

Status DiskFile::grow_file(uint64_t size) {
  const std::scoped_lock lock(grow_mutex_);
  if (size <= size_) {
    return {};
  }
  struct statvfs space{};
  const bool has_space = !is_device_ && (::fstatvfs(get_descriptor(), &space) != 0 ||
                                         size - size_ <= space.f_bfree * space.f_frsize);
  if (!has_space) {
    return make_error(ErrorCode::kNoSpace, "disk {} has no space to grow from {} to {} bytes",
                      path_.string(), size_.load(), size);
  }
  size = round_up(size, kIoAlignment);
  Status status = write_zeros(size_, size);
  if (status) {
    size_ = size;
  } else {
    std::ignore = ::ftruncate(get_descriptor(), static_cast<off_t>(size_.load()));
  }
  return status;
}

Status DiskFile::write_zeros(uint64_t offset, uint64_t end_offset) const {
  const Buffer zeros = Buffer::allocate_zeroed(kZeroBufferSize);
  while (offset < end_offset) {
    std::vector<iovec> vectors;
    for (uint64_t start = offset; start < end_offset && vectors.size() < kZeroBuffersPerWrite;
         start += zeros.size()) {
      vectors.push_back({zeros.data(), std::min(zeros.size(), end_offset - start)});
    }
    const ssize_t result = ::pwritev(get_descriptor(), vectors.data(),
                                     static_cast<int>(vectors.size()), static_cast<off_t>(offset));
    if (result < 0 && errno != EINTR) {
      return make_file_error("write zeros to", path_);
    }
    offset += std::max<ssize_t>(result, 0);
  }
  if (::fdatasync(get_descriptor()) != 0) {
    return make_file_error("sync", path_);
  }
  return {};
}

}  // namespace caldera::uring
