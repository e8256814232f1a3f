// Blocking access to small files. Errors name the path.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"

namespace caldera::cli {

inline constexpr mode_t kPrivateFileMode = 0600;

bool is_present(const std::filesystem::path& path);

// Adds O_CLOEXEC to `flags`.
Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode = 0644);

// Fails if the file has more than `max_size` bytes.
Result<std::string> read_file(const std::filesystem::path& path, size_t max_size = 16 * kMiB);

// Returns at most the last `line_count` lines.
Result<std::string> read_last_lines(const std::filesystem::path& path, size_t line_count);

enum class FileSync { kImmediate, kDeferred };  // The latter until sync_file_system().

// Replaces the file atomically.
Status write_file(const std::filesystem::path& path, std::string_view contents, mode_t mode = 0644,
                  FileSync sync = FileSync::kImmediate);

// Makes all files in the file system of `directory` durable.
Status sync_file_system(const std::filesystem::path& directory);

// Creates `path` and its missing parents.
Status ensure_directory(const std::filesystem::path& path, FileSync sync = FileSync::kImmediate);

// Waits until no other process has locked `directory`, and locks it for the lifetime of the result.
Result<FileDescriptor> lock_directory(const std::filesystem::path& directory);

}  // namespace caldera::cli
