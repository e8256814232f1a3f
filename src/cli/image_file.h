#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "management/images.h"

namespace caldera::cli {

// A raw image in a file, with blocking I/O. It shows a progress bar if stderr is a terminal.
class ImageFile final : public management::Image {
 public:
  // Accepts a regular file or a block device. Fails with kInvalidArgument for a known other format.
  static Result<ImageFile> open(const std::filesystem::path& path);

  // Creates `path`.partial with mode 0600, because an incomplete image has the size of a complete
  // one. Fails if either path exists.
  static Result<ImageFile> create_partial(const std::filesystem::path& path);

  uint64_t get_size() const override { return size_bytes_; }
  uint64_t find_data(uint64_t offset) override;
  uint64_t find_hole(uint64_t offset) override;
  Status read(uint64_t offset, MutableByteSpan destination) override;
  Status resize(uint64_t size_bytes) override;
  Status write(uint64_t offset, ByteSpan data) override;
  void report_progress(uint64_t offset) override;

  // Erases the progress bar.
  void end_progress();

  // Makes the file of create_partial() durable, and renames it to `path`.
  Status commit_partial();
  void remove_partial();

 private:
  ImageFile(std::filesystem::path path, FileDescriptor file, uint64_t size_bytes)
      : path_(std::move(path)), file_(std::move(file)), size_bytes_(size_bytes) {}

  std::filesystem::path path_;
  FileDescriptor file_;
  uint64_t size_bytes_;
  std::optional<uint64_t> shown_percent_;
};

}  // namespace caldera::cli
