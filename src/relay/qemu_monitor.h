// Blocking connections to the QMP monitor of a running guest.
#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"
#include "relay/json.h"
#include "runtime/clock.h"

namespace caldera::relay {

// Runs a QMP command, and returns its result.
using QemuMonitor = std::function<Result<Json>(const std::string& command, const Json& arguments)>;

// `socket_path` is that of `-qmp unix:PATH,server=on,wait=off`. `timeout` limits each reply.
Result<QemuMonitor> connect_to_qmp_socket(const std::filesystem::path& socket_path,
                                          Duration timeout);

// Runs virsh for each command.
QemuMonitor make_libvirt_monitor(const std::string& domain);

}  // namespace caldera::relay
