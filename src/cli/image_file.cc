#include "cli/image_file.h"

#include <fcntl.h>

#include <algorithm>
#include <iostream>

#include "cli/files.h"
#include "cli/size.h"

namespace caldera::cli {
namespace {

using std::string_view_literals::operator""sv;

constexpr size_t kProgressBarWidth = 40;

// The first bytes of files that would import without an error, but as an unusable disk.
constexpr std::pair<std::string_view, std::string_view> kFormatSignatures[] = {
    {"qcow2", "QFI\xfb"},     {"VMDK", "KDMV"},          {"VMDK", "# Disk Descr"},
    {"VHDX", "vhdxfile"},     {"VHD", "conectix"},       {"VDI", "<<< "},
    {"gzip", "\x1f\x8b\x08"}, {"xz", "\xfd\x37zXZ\0"sv}, {"zstd", "\x28\xb5\x2f\xfd"},
    {"zip", "PK\x03\x04"}};
constexpr size_t kMaxSignatureSize = 16;

Status check_path_is_unused(const std::filesystem::path& path) {
  return is_present(path) ? make_system_error(EEXIST, "cannot create " + path.string()) : Status();
}

}  // namespace

Result<ImageFile> ImageFile::open(const std::filesystem::path& path) {
  if (std::error_code error; std::filesystem::is_directory(path, error)) {
    return make_system_error(EISDIR, "cannot read " + path.string());
  }
  ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_RDONLY));
  const off_t size_bytes = lseek(file.get_value(), 0, SEEK_END);
  if (size_bytes < 0) {
    return make_file_error("seek in", path);
  }
  ImageFile image(path, std::move(file), size_bytes);
  std::array<std::byte, kMaxSignatureSize> header{};
  RETURN_IF_ERROR(image.read(0, header));
  for (const auto& [format, signature] : kFormatSignatures) {
    if (to_string_view(header).starts_with(signature)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is a {} file, not a raw image: decompress it, or convert it with "
                        "'qemu-img convert -O raw'",
                        path.string(), format);
    }
  }
  return image;
}

Result<ImageFile> ImageFile::create_partial(const std::filesystem::path& path) {
  RETURN_IF_ERROR(check_path_is_unused(path));
  const std::filesystem::path partial_path = path.string() + ".partial";
  ASSIGN_OR_RETURN(FileDescriptor file,
                   open_file(partial_path, O_WRONLY | O_CREAT | O_EXCL, kPrivateFileMode));
  return ImageFile(partial_path, std::move(file), 0);
}

uint64_t ImageFile::find_data(uint64_t offset) {
  const off_t position = lseek(file_.get_value(), static_cast<off_t>(offset), SEEK_DATA);
  if (position >= 0) {
    return position;
  }
  // Any other error means that the file cannot report holes.
  return errno == ENXIO ? size_bytes_ : std::min(offset, size_bytes_);
}

uint64_t ImageFile::find_hole(uint64_t offset) {
  const off_t position = lseek(file_.get_value(), static_cast<off_t>(offset), SEEK_HOLE);
  return std::cmp_greater(position, offset) ? position : size_bytes_;
}

Status ImageFile::read(uint64_t offset, MutableByteSpan destination) {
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

Status ImageFile::resize(uint64_t size_bytes) {
  if (ftruncate(file_.get_value(), static_cast<off_t>(size_bytes)) != 0) {
    return make_file_error("resize", path_);
  }
  size_bytes_ = size_bytes;
  return {};
}

Status ImageFile::write(uint64_t offset, ByteSpan data) {
  // Without this, ext4 searches for megabytes of free space around each scattered block at
  // writeback. It is only a hint: pwrite() reports any error.
  std::ignore = fallocate(file_.get_value(), 0, static_cast<off_t>(offset), std::ssize(data));
  while (!data.empty()) {
    const ssize_t byte_count =
        pwrite(file_.get_value(), data.data(), data.size(), static_cast<off_t>(offset));
    if (byte_count < 0) {
      return make_file_error("write", path_);
    }
    offset += byte_count;
    data = data.subspan(byte_count);
  }
  return {};
}

void ImageFile::report_progress(uint64_t offset) {
  const uint64_t percent = offset * 100 / size_bytes_;
  if (percent != shown_percent_ && isatty(STDERR_FILENO) != 0) {
    shown_percent_ = percent;
    std::cerr << fmt::format("\r[{:{}}] {:2}% of {}",
                             std::string(percent * kProgressBarWidth / 100, '#'), kProgressBarWidth,
                             percent, format_size(size_bytes_));
  }
}

void ImageFile::end_progress() {
  if (std::exchange(shown_percent_, std::nullopt)) {
    std::cerr << "\r\033[K";
  }
}

Status ImageFile::commit_partial() {
  if (fsync(file_.get_value()) != 0) {
    return make_file_error("sync", path_);
  }
  const std::filesystem::path path = std::filesystem::absolute(path_).replace_extension();
  RETURN_IF_ERROR(check_path_is_unused(path));
  if (rename(path_.c_str(), path.c_str()) != 0) {
    return make_file_error("rename", path_);
  }
  return sync_parent_directory(path);
}

void ImageFile::remove_partial() { unlink(path_.c_str()); }

}  // namespace caldera::cli
