#include "api/audit_log.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/file_descriptor.h"

namespace caldera::api {

Json make_audit_record(uint64_t id, std::string_view event, const Json& details) {
  Json record = {{"time", management::format_time(get_wall_time())},
                 {"id", fmt::format("{:016x}", id)},
                 {"event", event}};
  record.update(details);
  return record;
}

Json make_command_audit_record(const proto::CommandRecord& command) {
  return make_audit_record(command.id(), "command",
                           {{"user", command.user()},
                            {"host", command.host()},
                            {"arguments", std::vector<std::string>(command.arguments().begin(),
                                                                   command.arguments().end())},
                            {"omitted_argument_count", command.omitted_argument_count()}});
}

Status append_audit_record(const std::filesystem::path& path, const Json& record) {
  std::string line = format_json(record);
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!file.is_open() || ::flock(file.get_value(), LOCK_EX) != 0) {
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
