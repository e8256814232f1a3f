#include "cli/images/large_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>

#include "os/files.h"

namespace caldera::cli {
namespace {

// Only the holder of the lock renames or deletes a partial file.
Result<FileDescriptor> lock_partial_file(const std::filesystem::path& path, int creation_flags) {
  ASSIGN_OR_RETURN(
      FileDescriptor file,
      open_file(path, O_WRONLY | O_NOFOLLOW | O_NONBLOCK | creation_flags, kPrivateFileMode));
  const bool is_locked = flock(file.get_value(), LOCK_EX | LOCK_NB) == 0;
  if (!is_locked && errno != EWOULDBLOCK) {
    return make_file_error("lock", path);
  }
  struct stat opened{};
  struct stat named{};
  if (!is_locked || fstat(file.get_value(), &opened) != 0 || stat(path.c_str(), &named) != 0 ||
      opened.st_ino != named.st_ino) {
    return make_error(ErrorCode::kConflict, "another process is writing {}", path.string());
  }
  return file;
}

// NFS has no RENAME_NOREPLACE.
bool rename_without_replacing(const std::filesystem::path& from, const std::filesystem::path& to) {
  if (renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0) {
    return true;
  }
  return errno == EINVAL && !is_present(to) && rename(from.c_str(), to.c_str()) == 0;
}

// Returns seconds and nanoseconds, or zeros for a device, whose time udev sets without a write.
Result<std::pair<int64_t, int64_t>> read_modification_time(const FileDescriptor& file,
                                                           const std::filesystem::path& path) {
  struct stat status{};
  if (fstat(file.get_value(), &status) != 0) {
    return make_file_error("stat", path);
  }
  const timespec time = S_ISREG(status.st_mode) ? status.st_mtim : timespec{};
  return std::pair(time.tv_sec, time.tv_nsec);
}

}  // namespace

Result<InputFile> InputFile::open(const std::filesystem::path& path) {
  if (std::error_code error; is_present(path) && !std::filesystem::is_regular_file(path, error) &&
                             !std::filesystem::is_block_file(path, error)) {
    return make_system_error(std::filesystem::is_directory(path, error) ? EISDIR : ESPIPE,
                             "cannot read " + path.string());
  }
  InputFile input;
  input.path_ = path;
  ASSIGN_OR_RETURN(input.file_, open_file(path, O_RDONLY));
  const off_t size_bytes = lseek(input.file_.get_value(), 0, SEEK_END);
  if (size_bytes < 0) {
    return make_file_error("seek in", path);
  }
  input.size_bytes_ = size_bytes;
  ASSIGN_OR_RETURN(input.modification_time_, read_modification_time(input.file_, path));
  return input;
}

uint64_t InputFile::find_data(uint64_t offset) const {
  const off_t position = lseek(file_.get_value(), static_cast<off_t>(offset), SEEK_DATA);
  if (position >= 0) {
    return position;
  }
  // Any other error means that the file cannot report holes.
  return errno == ENXIO ? size_bytes_ : std::min(offset, size_bytes_);
}

uint64_t InputFile::find_hole(uint64_t offset) const {
  const off_t position = lseek(file_.get_value(), static_cast<off_t>(offset), SEEK_HOLE);
  return std::cmp_greater(position, offset) ? position : size_bytes_;
}

Status InputFile::read(uint64_t offset, MutableByteSpan destination) const {
  while (!destination.empty() && offset < size_bytes_) {
    const ssize_t byte_count = pread(file_.get_value(), destination.data(), destination.size(),
                                     static_cast<off_t>(offset));
    if (byte_count < 0) {
      return make_file_error("read", path_);
    }
    if (byte_count == 0) {
      return make_error(ErrorCode::kIo, "{} has shrunk to {} bytes", path_.string(), offset);
    }
    offset += byte_count;
    destination = destination.subspan(byte_count);
  }
  std::ranges::fill(destination, std::byte{0});
  return {};
}

Status InputFile::check_is_unchanged() const {
  if (const off_t size = lseek(file_.get_value(), 0, SEEK_END);
      std::cmp_not_equal(size, size_bytes_)) {
    return make_error(ErrorCode::kIo, "{} has changed from {} to {} bytes while it was read",
                      path_.string(), size_bytes_, size);
  }
  ASSIGN_OR_RETURN(const auto modification_time, read_modification_time(file_, path_));
  if (modification_time != modification_time_) {
    return make_modification_error();
  }
  return {};
}

std::unexpected<Error> InputFile::make_modification_error() const {
  return make_error(ErrorCode::kIo, "{} was modified while it was read", path_.string());
}

Result<OutputFile> OutputFile::create(const std::filesystem::path& path) {
  if (is_present(path)) {
    return make_system_error(EEXIST, "cannot create " + path.string());
  }
  std::signal(SIGXFSZ, SIG_IGN);  // A limit on the file size then fails the write.
  ASSIGN_OR_RETURN(const std::filesystem::path partial_path, make_partial_path(path));
  if (is_present(partial_path)) {
    ASSIGN_OR_RETURN(const FileDescriptor abandoned_file, lock_partial_file(partial_path, 0));
    unlink(partial_path.c_str());
  }
  ASSIGN_OR_RETURN(FileDescriptor file, lock_partial_file(partial_path, O_CREAT | O_EXCL));
  return OutputFile(path, partial_path, std::move(file));
}

OutputFile::~OutputFile() {
  if (file_.is_open()) {
    unlink(partial_path_.c_str());
  }
}

Status OutputFile::resize(uint64_t size_bytes) {
  if (ftruncate(file_.get_value(), static_cast<off_t>(size_bytes)) != 0) {
    return make_file_error("resize", partial_path_);
  }
  return {};
}

void OutputFile::preallocate_range(uint64_t offset, uint64_t length) {
  std::ignore =
      fallocate(file_.get_value(), 0, static_cast<off_t>(offset), static_cast<off_t>(length));
}

Status OutputFile::write(uint64_t offset, ByteSpan data) {
  while (!data.empty()) {
    const ssize_t byte_count =
        pwrite(file_.get_value(), data.data(), data.size(), static_cast<off_t>(offset));
    if (byte_count < 0) {
      return make_file_error("write", partial_path_);
    }
    offset += byte_count;
    data = data.subspan(byte_count);
  }
  return {};
}

Status OutputFile::commit() {
  if (fsync(file_.get_value()) != 0) {
    return make_file_error("sync", partial_path_);
  }
  const std::filesystem::path path = std::filesystem::absolute(path_);
  if (!rename_without_replacing(partial_path_, path)) {
    return make_file_error("create", path);
  }
  file_ = FileDescriptor();
  return sync_parent_directory(path);
}

}  // namespace caldera::cli
