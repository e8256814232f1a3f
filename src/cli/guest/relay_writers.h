// The file in which a relay records the processes that write through it.
#pragma once

#include "cli/guest/relay_files.h"
#include "nbd/relay.h"

namespace caldera::cli {

// Returns a text that no other process of this host has, in any boot. It is empty if `pid` does not
// exist.
std::string identify_process(pid_t pid);

// In clock ticks since the boot. Returns UINT64_MAX if `pid` does not exist.
uint64_t read_start_time(pid_t pid);

// An nbd::GuestIdleCheck. A stopped or frozen process is not idle, because it may have a request.
bool is_guest_idle(const std::string& process, uint32_t socket);

// Whether a running process has a connection to `relay`, or had one when that was killed.
bool has_connected_guest(const Relay& relay);

// The file is not synchronized, because its processes end with the host. If it is missing,
// damaged or of an earlier boot, the result is therefore empty.
nbd::RelayWriters load_writers(const Relay& relay);

// Creates the file if load_writers() finds none, so that it has its space before a guest connects.
nbd::RelayWriters load_or_create_writers(const Relay& relay);

// First removes the processes that have exited from `writers`.
Status store_writers(const Relay& relay, nbd::RelayWriters& writers);

// Removes a stopped relay whose attachment may still exist. If one of its guests is running, and
// may reconnect, the URIs and writers remain for the next relay of that name. A later call deletes
// them.
void remove_relay_files(const Relay& relay);

}  // namespace caldera::cli
