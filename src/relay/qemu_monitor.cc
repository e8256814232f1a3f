#include "relay/qemu_monitor.h"

#include "relay/host.h"

namespace caldera::relay {
namespace {

std::string format_request(const std::string& command, const Json& arguments) {
  return Json{{"execute", command}, {"arguments", arguments}}.dump();
}

Result<Json> extract_result(const std::string& command, const Json& reply) {
  if (!reply.contains("return")) {
    return make_error(ErrorCode::kIo, "QEMU refused {}: {}", command, reply.dump());
  }
  return Result<Json>(std::in_place, reply.at("return"));
}

Result<Json> call_over_socket(const FileDescriptor& socket, const std::string& command,
                              const Json& arguments) {
  if (dprintf(socket.get_value(), "%s\n", format_request(command, arguments).c_str()) < 0) {
    return make_system_error(errno, "cannot send " + command + " to QEMU");
  }
  std::string line;
  for (char character = 0; read(socket.get_value(), &character, 1) == 1;) {
    line.push_back(character);
    if (character == '\n') {
      const Json message = Json::parse(std::exchange(line, {}), nullptr, false);
      if (!message.contains("QMP") && !message.contains("event")) {
        return extract_result(command, message);
      }
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "QEMU did not answer {}: it has exited, or another client uses the monitor",
                    command);
}

}  // namespace

Result<QemuMonitor> connect_to_qmp_socket(const std::filesystem::path& socket_path,
                                          Duration timeout) {
  const auto socket = std::make_shared<FileDescriptor>();
  ASSIGN_OR_RETURN(*socket, connect_unix_socket(socket_path, timeout));
  RETURN_IF_ERROR(call_over_socket(*socket, "qmp_capabilities", Json::object()));
  return [socket](const std::string& command, const Json& arguments) {
    return call_over_socket(*socket, command, arguments);
  };
}

QemuMonitor make_libvirt_monitor(const std::string& domain) {
  return [domain](const std::string& command, const Json& arguments) -> Result<Json> {
    ASSIGN_OR_RETURN(const std::string reply,
                     run_program({"virsh", "qemu-monitor-command", "--domain", domain,
                                  format_request(command, arguments)}));
    return extract_result(command, Json::parse(reply, nullptr, false));
  };
}

}  // namespace caldera::relay
