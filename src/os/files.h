// Blocking access to files. Errors name the path.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"

namespace caldera {

inline constexpr mode_t kPrivateFileMode = 0600;

bool is_present(const std::filesystem::path& path);

// Returns a value that a rename preserves and a copy does not. It is 0 for a block device
// for which the kernel has no persistent identifier.
Result<uint64_t> read_file_id(const std::filesystem::path& path);

// Adds O_CLOEXEC to `flags`.
Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode = 0644);

// Fails if the file has more than `max_size` bytes.
Result<std::string> read_file(const std::filesystem::path& path, size_t max_size = 16 * kMiB);

// Returns at most the last `line_count` lines.
Result<std::string> read_last_lines(const std::filesystem::path& path, size_t line_count);

// Returns the name of `path` while it is written. Fails for a `path` that is such a name itself, so
// a file that has one is never complete, and may be deleted.
Result<std::filesystem::path> make_partial_path(const std::filesystem::path& path);

enum class FileSync { kImmediate, kDeferred };  // The latter until sync_file_system().

// Replaces the file atomically.
Status write_file(const std::filesystem::path& path, std::string_view contents, mode_t mode = 0644,
                  FileSync sync = FileSync::kImmediate);

// As write_file(), with the contents that `produce` appends. Its failure leaves the file unchanged.
using FileAppender = std::function<Status(std::string_view)>;
Status stream_to_file(const std::filesystem::path& path,
                      const std::function<Status(const FileAppender&)>& produce, mode_t mode,
                      FileSync sync = FileSync::kImmediate);

struct MappedFile {
  std::shared_ptr<void> mapping;
  std::string_view contents;
};

// For a regular file that may be larger than the memory.
Result<MappedFile> map_file(const std::filesystem::path& path);

// Makes all files in the file system of `directory` durable.
Status sync_file_system(const std::filesystem::path& directory);

// Creates `path` and its missing parents.
Status ensure_directory(const std::filesystem::path& path, FileSync sync = FileSync::kImmediate);

// Waits until no other process has locked `directory`, and locks it for the lifetime of the result.
Result<FileDescriptor> lock_directory(const std::filesystem::path& directory);

}  // namespace caldera
