#include "relay/host.h"

#include <pwd.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <boost/algorithm/string/replace.hpp>
#include <cstdio>

namespace caldera::relay {

std::string quote_for_shell(const std::string& text) {
  return "'" + boost::replace_all_copy(text, "'", R"('\'')") + "'";
}

Result<std::string> run_program(const std::vector<std::string>& arguments) {
  std::string command;
  for (const std::string& argument : arguments) {
    command += quote_for_shell(argument) + " ";
  }
  FILE* const pipe = popen(command.c_str(), "re");
  if (pipe == nullptr) {
    return make_system_error(errno, "cannot start " + arguments.front());
  }
  std::string output;
  for (int character = std::fgetc(pipe); character != EOF; character = std::fgetc(pipe)) {
    output.push_back(static_cast<char>(character));
  }
  if (pclose(pipe) != 0) {
    return make_error(ErrorCode::kIo, "{}failed", command);
  }
  return output;
}

Status validate_socket_path(const std::filesystem::path& path) {
  constexpr size_t kMaxLength = sizeof(sockaddr_un::sun_path) - 1;
  if (path.native().size() > kMaxLength) {
    return make_error(ErrorCode::kInvalidArgument, "the socket path {} is longer than {} bytes",
                      path.string(), kMaxLength);
  }
  return {};
}

Result<FileDescriptor> connect_unix_socket(const std::filesystem::path& path, Duration timeout) {
  RETURN_IF_ERROR(validate_socket_path(path));
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof(address.sun_path));
  const timeval limit{.tv_sec = timeout / 1s};
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket.is_open() ||
      setsockopt(socket.get_value(), SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof(limit)) != 0 ||
      setsockopt(socket.get_value(), SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof(limit)) != 0 ||
      connect(socket.get_value(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
    return make_file_error("connect to", path);
  }
  return socket;
}

Result<uid_t> find_user_id(const std::string& name) {
  const passwd* const user = getpwnam(name.c_str());
  if (user == nullptr) {
    return make_error(ErrorCode::kNotFound, "user {:?} does not exist", name);
  }
  return user->pw_uid;
}

}  // namespace caldera::relay
