#include "base/file_descriptor.h"

#include <fcntl.h>

#include <cerrno>

namespace caldera {

std::unexpected<Error> make_file_error(std::string_view operation,
                                       const std::filesystem::path& path) {
  const int error_number = errno;
  std::unexpected<Error> failure =
      make_system_error(error_number, fmt::format("{} {}", operation, path.string()));
  if (error_number == ENOENT) {
    failure.error().code = ErrorCode::kNotFound;
  }
  return failure;
}

Status sync_parent_directory(const std::filesystem::path& path) {
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const FileDescriptor directory(::open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || ::fsync(directory.get_value()) != 0) {
    return make_file_error("sync directory", parent);
  }
  return {};
}

}  // namespace caldera
