#pragma once

#include <unistd.h>

#include <filesystem>
#include <utility>

#include "base/result.h"

namespace caldera {

// Owns a file descriptor. A negative value means none.
class FileDescriptor {
 public:
  explicit FileDescriptor(int value = -1) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) {
      ::close(value_);
    }
  }

  bool is_open() const { return value_ >= 0; }
  int get_value() const { return value_; }

 private:
  int value_;
};

// Returns the error of the last system call, with the message "`operation` `path`: reason".
std::unexpected<Error> make_file_error(std::string_view operation,
                                       const std::filesystem::path& path);

// Makes the directory entry of `path` durable. Blocks the thread.
Status sync_parent_directory(const std::filesystem::path& path);

}  // namespace caldera
