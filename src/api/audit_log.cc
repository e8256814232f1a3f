#include "api/audit_log.h"

#include <fcntl.h>

#include "base/file_descriptor.h"

namespace caldera::api {

Status append_audit_record(const std::filesystem::path& path, const Json& record) {
  std::string line = format_json(record);
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    return make_file_error("open audit log", path);
  }
  // A full file system or a crash may have cut the previous record short.
  char last_byte = '\n';
  if (::pread(file.get_value(), &last_byte, 1, ::lseek(file.get_value(), 0, SEEK_END) - 1) == 1 &&
      last_byte != '\n') {
    line.insert(0, 1, '\n');
  }
  errno = ENOSPC;  // The cause of a short write, which does not set errno.
  if (::write(file.get_value(), line.data(), line.size()) != std::ssize(line) ||
      ::fdatasync(file.get_value()) != 0) {
    return make_file_error("write audit log", path);
  }
  const bool is_first_record = ::lseek(file.get_value(), 0, SEEK_CUR) == std::ssize(line);
  return is_first_record ? sync_parent_directory(path) : Status();
}

}  // namespace caldera::api
