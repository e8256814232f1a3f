#include "os/pid_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "os/files.h"

namespace caldera {

Result<FileDescriptor> acquire_pid_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_WRONLY | O_CREAT));
  struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(file.get_value(), F_SETLK, &lock) != 0) {
    if (errno == EAGAIN || errno == EACCES) {
      return make_error(ErrorCode::kConflict, "another process holds {}", path.string());
    }
    return make_system_error(errno, "cannot lock " + path.string());
  }
  if (ftruncate(file.get_value(), 0) != 0 || dprintf(file.get_value(), "%d\n", getpid()) < 0) {
    return make_system_error(errno, "cannot write " + path.string());
  }
  return file;
}

std::optional<pid_t> find_pid_file_holder(const std::filesystem::path& path) {
  const Result<FileDescriptor> file = open_file(path, O_RDONLY);
  struct flock lock = {.l_type = F_WRLCK};
  // The pid is 0 for a holder in another pid namespace, which cannot be signalled from here.
  if (!file || fcntl(file->get_value(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK ||
      lock.l_pid <= 0) {
    return std::nullopt;
  }
  return lock.l_pid;
}

}  // namespace caldera
