#include "cli/guest/domain_resumer.h"

#include <boost/algorithm/string/split.hpp>
#include <charconv>

#include "base/log.h"
#include "cli/files.h"
#include "cli/guest/host.h"
#include "cli/guest/relay_writers.h"

namespace caldera::cli {
namespace {

constexpr Duration kPollInterval = 1s;
// A request can still fail while QEMU reconnects. Later errors have other causes.
constexpr int kPollCountAfterReconnection = 5;

// Returns nullopt unless `process` is a running QEMU that libvirt has started.
std::optional<std::string> find_domain_uuid(const std::string& process) {
  pid_t pid = 0;
  std::from_chars(process.data(), process.data() + process.size(), pid);
  const std::string command_line = read_file(fmt::format("/proc/{}/cmdline", pid)).value_or("");
  std::vector<std::string> arguments;
  boost::split(arguments, command_line, [](char character) { return character == 0; });
  const auto get_option = [&](std::string_view name) {
    const auto position = std::ranges::find(arguments, name);
    return arguments.end() - position >= 2 ? position[1] : "";
  };
  if (identify_process(pid) != process || !get_option("-name").starts_with("guest=") ||
      get_option("-uuid").empty()) {
    return std::nullopt;
  }
  return get_option("-uuid");
}

Result<std::string> run_virsh(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"env", "LC_ALL=C", "virsh"});
  return run_program(arguments);
}

// Whether the domain has an I/O error only on other disks than those of `socket_path`.
Result<bool> is_paused_by_other_disk(const std::string& uuid, const std::string& socket_path) {
  ASSIGN_OR_RETURN(const std::string xml, run_virsh({"dumpxml", "--domain", uuid}));
  ASSIGN_OR_RETURN(const std::string errors, run_virsh({"domblkerror", "--domain", uuid}));
  for (size_t offset = xml.find(socket_path); offset != std::string::npos;
       offset = xml.find(socket_path, offset + 1)) {
    const size_t start = xml.find('\'', xml.find("<target dev=", offset)) + 1;
    if (errors.contains(xml.substr(start, xml.find('\'', start) - start) + ":")) {
      return false;
    }
  }
  return xml.contains(socket_path) && errors.contains(':');
}

Status resume_after_io_error(const std::string& uuid, const std::string& socket_path) {
  ASSIGN_OR_RETURN(const std::string state, run_virsh({"domstate", "--reason", "--domain", uuid}));
  if (state.starts_with("paused (I/O error)") &&
      !is_paused_by_other_disk(uuid, socket_path).value_or(false)) {
    RETURN_IF_ERROR(run_virsh({"resume", "--domain", uuid}));
    log_info("libvirt domain resumed", {{"uuid", uuid}});
  }
  return {};
}

void resume_until_reconnection(const std::stop_token& stop_token, const std::string& process,
                               const std::string& socket_path,
                               const std::atomic<bool>& has_reconnected) {
  for (int count = 0; count < kPollCountAfterReconnection && !stop_token.stop_requested();) {
    const std::optional<std::string> uuid = find_domain_uuid(process);
    if (!uuid) {
      return;
    }
    // A poll fails while libvirtd is down.
    if (resume_after_io_error(*uuid, socket_path) && has_reconnected) {
      ++count;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

DomainResumer::DomainResumer(const nbd::RelayWriters& writers, const std::string& socket_path) {
  for (const nbd::RelayWriters::Guest& guest : writers.default_export_guests) {
    if (guest == writers.current || !writers.open_guests.contains(guest) ||
        !writers.open_guests.at(guest).needs_claim) {
      Domain& domain = domains_[guest.process];
      domain.thread = std::jthread(resume_until_reconnection, guest.process, socket_path,
                                   std::cref(domain.has_reconnected));
    }
  }
}

void DomainResumer::record_connection(const std::string& process) {
  if (const auto position = domains_.find(process); position != domains_.end()) {
    position->second.has_reconnected = true;
  }
}

}  // namespace caldera::cli
