// Blocking access to files of any size. Errors name the path.
#pragma once

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "cli/images/byte_streams.h"

namespace caldera::cli {

// A regular file or a block device.
class InputFile {
 public:
  static Result<InputFile> open(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }
  uint64_t get_size() const { return size_bytes_; }

  // Returns the first offset from `offset` on that may have data, or get_size().
  uint64_t find_data(uint64_t offset) const;

  // Returns the end of the data at `offset`: the start of the next hole, or get_size().
  uint64_t find_hole(uint64_t offset) const;

  // Bytes past get_size() read as zeros.
  Status read(uint64_t offset, MutableByteSpan destination) const;

  // Fails if the file no longer has get_size() bytes, or is a regular file that was written since
  // open().
  Status check_is_unchanged() const;

  std::unexpected<Error> make_modification_error() const;

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  uint64_t size_bytes_ = 0;
  std::pair<int64_t, int64_t> modification_time_;
};

// A new file with mode 0600, which has the name of make_partial_path() until commit().
// Destruction before that deletes it.
class OutputFile final : public OutputStream {
 public:
  // Fails if `path` exists, or if a running process writes it. It replaces the partial file of a
  // process that was killed.
  static Result<OutputFile> create(const std::filesystem::path& path);

  OutputFile(OutputFile&&) = default;
  ~OutputFile() override;

  Status resize(uint64_t size_bytes);

  // A hint that the range will be written.
  void preallocate_range(uint64_t offset, uint64_t length);

  Status write(uint64_t offset, ByteSpan data);

  Status append_bytes(ByteSpan bytes) override {
    return write(std::exchange(appended_size_, appended_size_ + bytes.size()), bytes);
  }

  // Makes the file durable under its final name.
  Status commit() override;

 private:
  OutputFile(std::filesystem::path path, std::filesystem::path partial_path, FileDescriptor file)
      : path_(std::move(path)), partial_path_(std::move(partial_path)), file_(std::move(file)) {}

  std::filesystem::path path_;
  std::filesystem::path partial_path_;
  FileDescriptor file_;  // Locked. Closed after commit().
  uint64_t appended_size_ = 0;
};

}  // namespace caldera::cli
