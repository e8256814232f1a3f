#include "relay/domain_resumer.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <sstream>

#include "base/log.h"
#include "relay/host.h"

namespace caldera::relay {
namespace {

constexpr Duration kPollInterval = 1s;
// A request can still fail while QEMU reconnects. Later errors have other causes.
constexpr int kPollCountAfterReconnection = 5;

Result<std::string> run_virsh(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"env", "LC_ALL=C", "virsh"});
  return run_program(arguments);
}

// Returns the domain's XML, with the socket of `relay` in place of the links to it.
Result<std::string> dump_domain(const std::string& uuid, const Relay& relay) {
  ASSIGN_OR_RETURN(std::string xml, run_virsh({"dumpxml", "--domain", uuid}));
  for (const std::filesystem::path& link : relay.list_socket_links()) {
    boost::replace_all(xml, link.string(), relay.get_socket_path().string());
  }
  return xml;
}

// Returns the UUIDs of the active domains that use `relay`.
Result<std::vector<std::string>> find_domains(const Relay& relay) {
  const std::string socket_path = relay.get_socket_path();
  ASSIGN_OR_RETURN(const std::string list, run_virsh({"list", "--uuid"}));
  std::vector<std::string> uuids;
  std::istringstream lines(list);
  for (std::string uuid; lines >> uuid;) {
    ASSIGN_OR_RETURN(const std::string xml, dump_domain(uuid, relay));
    if (xml.contains(socket_path)) {
      uuids.push_back(uuid);
    }
  }
  return uuids;
}

// Whether the domain has an I/O error only on other disks than those of `relay`.
Result<bool> is_paused_by_other_disk(const std::string& uuid, const Relay& relay) {
  ASSIGN_OR_RETURN(const std::string xml, dump_domain(uuid, relay));
  ASSIGN_OR_RETURN(const std::string errors, run_virsh({"domblkerror", "--domain", uuid}));
  const std::string socket_path = relay.get_socket_path();
  for (size_t offset = xml.find(socket_path); offset != std::string::npos;
       offset = xml.find(socket_path, offset + 1)) {
    const size_t start = xml.find('\'', xml.find("<target dev=", offset)) + 1;
    if (errors.contains(xml.substr(start, xml.find('\'', start) - start) + ":")) {
      return false;
    }
  }
  return xml.contains(socket_path) && errors.contains(':');
}

Status resume_after_io_error(const std::string& uuid, const Relay& relay) {
  ASSIGN_OR_RETURN(const std::string state, run_virsh({"domstate", "--reason", "--domain", uuid}));
  if (state.starts_with("paused (I/O error)") &&
      !is_paused_by_other_disk(uuid, relay).value_or(false)) {
    RETURN_IF_ERROR(run_virsh({"resume", "--domain", uuid}));
    log_info("libvirt domain resumed", {{"uuid", uuid}});
  }
  return {};
}

// A call of virsh fails while libvirtd is down, or after a domain has stopped.
void resume_until_reconnection(const std::stop_token& stop_token, const Relay& relay,
                               const std::atomic<bool>& has_reconnected) {
  Result<std::vector<std::string>> uuids = find_domains(relay);
  const auto poll_domain = [&](const std::string& uuid) {
    return resume_after_io_error(uuid, relay).has_value();
  };
  for (int count = 0; count < kPollCountAfterReconnection && !stop_token.stop_requested() &&
                      !(uuids && uuids->empty());) {
    const bool has_succeeded = uuids && std::ranges::all_of(*uuids, poll_domain);
    count += has_succeeded && has_reconnected ? 1 : 0;
    std::this_thread::sleep_for(kPollInterval);
    if (!has_succeeded) {
      uuids = find_domains(relay);
    }
  }
}

}  // namespace

DomainResumer::DomainResumer(const Relay& relay)
    : thread_(resume_until_reconnection, relay, std::cref(has_reconnected_)) {}

}  // namespace caldera::relay
