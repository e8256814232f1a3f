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

void resume_until_reconnection(const std::stop_token& stop_token, const std::string& process,
                               const std::atomic<bool>& has_reconnected) {
  for (int count = 0; count < kPollCountAfterReconnection && !stop_token.stop_requested();
       count += has_reconnected ? 1 : 0) {
    const std::optional<std::string> uuid = find_domain_uuid(process);
    if (!uuid) {
      return;
    }
    const Result<std::string> state = run_virsh({"domstate", "--reason", "--domain", *uuid});
    if (state && state->starts_with("paused (I/O error)") &&
        run_virsh({"resume", "--domain", *uuid})) {
      log_info("libvirt domain resumed", {{"uuid", *uuid}});
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

DomainResumer::DomainResumer(const nbd::RelayWriters& writers) {
  for (const nbd::RelayWriters::Guest& guest : writers.default_export_guests) {
    if (guest == writers.current || !writers.open_guests.contains(guest) ||
        !writers.open_guests.at(guest).needs_claim) {
      Domain& domain = domains_[guest.process];
      domain.thread =
          std::jthread(resume_until_reconnection, guest.process, std::cref(domain.has_reconnected));
    }
  }
}

void DomainResumer::record_connection(const std::string& process) {
  if (const auto position = domains_.find(process); position != domains_.end()) {
    position->second.has_reconnected = true;
  }
}

}  // namespace caldera::cli
