#include "os/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>

#include "base/checksum.h"
#include "base/scope_exit.h"

namespace caldera {
namespace {

constexpr off_t kMaxTailSize = 8 * kKiB;

Result<std::string> read_to_end(const FileDescriptor& file, const std::filesystem::path& path,
                                size_t max_size) {
  std::string contents;
  std::array<char, 16 * kKiB> buffer;
  while (const ssize_t length = read(file.get_value(), buffer.data(), buffer.size())) {
    if (length < 0 || contents.size() + length > max_size) {
      return make_system_error(length < 0 ? errno : EFBIG, "cannot read " + path.string());
    }
    contents.append(buffer.data(), length);
  }
  return contents;
}

// `directory` is that of a block device in sysfs.
uint64_t read_device_id(const std::filesystem::path& directory) {
  if (const Result<std::string> number = read_file(directory / "partition")) {
    const uint64_t disk_id = read_device_id(directory / "..");
    return disk_id == 0 ? 0 : disk_id + compute_checksum(to_bytes(*number));
  }
  if (const Result<std::string> line = read_file(directory / "loop/backing_file")) {
    return read_file_id(line->substr(0, line->size() - 1)).value_or(0);
  }
  // Of NVMe, SCSI, virtio, the device mapper and software RAID.
  for (const char* const attribute : {"wwid", "device/wwid", "serial", "dm/uuid", "md/uuid"}) {
    if (const Result<std::string> text = read_file(directory / attribute);
        text && text->size() > 1) {
      return compute_checksum(to_bytes(*text));
    }
  }
  return 0;
}

}  // namespace

bool is_present(const std::filesystem::path& path) { return access(path.c_str(), F_OK) == 0; }

// The device number is omitted, because a reboot can change it.
Result<uint64_t> read_file_id(const std::filesystem::path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE | STATX_INO | STATX_BTIME, &status) != 0) {
    return make_file_error("stat", path);
  }
  if (S_ISBLK(status.stx_mode)) {
    return read_device_id(
        fmt::format("/sys/dev/block/{}:{}", status.stx_rdev_major, status.stx_rdev_minor));
  }
  const uint64_t birth_time_ns =
      static_cast<uint64_t>(status.stx_btime.tv_sec) * std::nano::den + status.stx_btime.tv_nsec;
  return birth_time_ns + status.stx_ino;
}

Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) {
    return make_system_error(errno, "cannot open " + path.string());
  }
  return FileDescriptor(descriptor);
}

Result<std::string> read_file(const std::filesystem::path& path, size_t max_size) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY));
  return read_to_end(file, path, max_size);
}

Result<std::string> read_last_lines(const std::filesystem::path& path, size_t line_count) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY));
  // In a shorter file this fails, and the offset stays 0.
  lseek(file.get_value(), -kMaxTailSize, SEEK_END);
  ASSIGN_OR_RETURN(std::string text, read_to_end(file, path, kMiB));
  if (text.ends_with('\n')) {
    text.pop_back();
  }
  for (size_t index = text.size(); index > 0; --index) {
    if (text[index - 1] == '\n' && --line_count == 0) {
      return text.substr(index);
    }
  }
  return text;
}

Result<std::filesystem::path> make_partial_path(const std::filesystem::path& path) {
  constexpr std::string_view kPartialSuffix = ".caldera-tmp.partial";
  if (path.native().ends_with(kPartialSuffix)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot create {}: the suffix {} is reserved for incomplete files",
                      path.string(), kPartialSuffix);
  }
  return std::filesystem::path(path).concat(kPartialSuffix);
}

Status write_file(const std::filesystem::path& path, std::string_view contents, mode_t mode,
                  FileSync sync) {
  return stream_to_file(
      path, [&](const FileAppender& append) { return append(contents); }, mode, sync);
}

Status stream_to_file(const std::filesystem::path& path,
                      const std::function<Status(const FileAppender&)>& produce, mode_t mode,
                      FileSync sync) {
  ASSIGN_OR_RETURN(const std::string temporary_path, make_partial_path(path));
  unlink(temporary_path.c_str());  // An existing file would keep its mode.
  ASSIGN_OR_RETURN(const FileDescriptor file,
                   open_file(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode));
  const ScopeExit remove_after_failure([&] { unlink(temporary_path.c_str()); });
  const auto append = [&](std::string_view contents) -> Status {
    while (!contents.empty()) {
      const ssize_t length = write(file.get_value(), contents.data(), contents.size());
      if (length < 0) {
        return make_system_error(errno, "cannot write " + temporary_path);
      }
      contents.remove_prefix(length);
    }
    return {};
  };
  RETURN_IF_ERROR(produce(append));
  if ((sync == FileSync::kImmediate && fsync(file.get_value()) != 0) ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, "cannot write " + path.string());
  }
  return sync == FileSync::kImmediate ? sync_parent_directory(path) : Status();
}

Result<MappedFile> map_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY | O_NONBLOCK));
  std::error_code error;
  const size_t size = std::filesystem::file_size(path, error);
  if (error) {
    return make_system_error(error.value(), "cannot read " + path.string());
  }
  if (size == 0) {
    return MappedFile();
  }
  void* const address = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get_value(), 0);
  if (address == MAP_FAILED) {
    return make_system_error(errno, "cannot read " + path.string());
  }
  return MappedFile{{address, [size](void* mapping) { munmap(mapping, size); }},
                    {static_cast<const char*>(address), size}};
}

Status sync_file_system(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(directory, O_RDONLY | O_DIRECTORY));
  if (syncfs(file.get_value()) != 0) {
    return make_system_error(errno, "cannot sync " + directory.string());
  }
  return {};
}

Status ensure_directory(const std::filesystem::path& path, FileSync sync) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) {
    return {};
  }
  if (path.has_relative_path() && path.has_parent_path()) {
    RETURN_IF_ERROR(ensure_directory(path.parent_path(), sync));
  }
  std::filesystem::create_directory(path, error);
  if (error) {
    return make_system_error(error.value(), "cannot create the directory " + path.string());
  }
  return sync == FileSync::kImmediate ? sync_parent_directory(path) : Status();
}

Result<FileDescriptor> lock_directory(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(FileDescriptor lock, open_file(directory, O_RDONLY | O_DIRECTORY));
  if (flock(lock.get_value(), LOCK_EX) != 0) {
    return make_system_error(errno, "cannot lock " + directory.string());
  }
  return lock;
}

}  // namespace caldera
