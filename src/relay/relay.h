// Serves a local client from a gateway, and hides every fault that ends by itself: the client's
// connection stays open, and its requests wait.
#pragma once

#include "nbd/reconnecting_client.h"
#include "nbd/server.h"
#include "relay/guest_records.h"
#include "relay/write_id_table.h"

namespace caldera::relay {

struct RelayTarget {
  nbd::Uri uri;
  TlsStarter start_tls;           // Required if `uri` or its gateways use TLS.
  std::string local_export_name;  // Always selects this target, unlike the empty name.
  nbd::KnownGateways gateways;
  std::string previous_export_name;  // Of the target that was added before it, if there is one.
};

// Returns the target for the export name that the local client has asked for.
using RelayTargetFinder = std::function<Result<RelayTarget>(const std::string& export_name)>;

// The result of a handshake, with which another RelayServer can continue the connection.
struct ConnectionSettings {
  uint64_t instance_id = 0;
  bool has_structured_replies = false;
  bool has_allocation_context = false;
};

struct GuestConnection {
  Stream& stream;
  WriteIdTable* write_ids = nullptr;              // Null if the connection ends with this process.
  std::function<bool()> has_received_disconnect;  // Also finds one behind unread requests.
};

// Returns how a connection continues after its handshake, whose last reply is still queued.
using StreamReplacer = std::function<GuestConnection(const ConnectionSettings&)>;

// The defaults are those of a relay that never restarts.
struct RelayState {
  GuestRecords guests;
  std::function<Status(const GuestRecords&)> store_guests = [](const auto&) { return Status(); };
  // Consecutive identifiers from here must be unique among the relays of a URI.
  uint64_t next_instance_id = get_time().time_since_epoch().count() + 1;
};

// Serves the local clients of one attachment. The gateway decides which one writes: the relay names
// the guest of each connection to it, and reports when a guest has closed the disk or has exited.
class RelayServer {
 public:
  RelayServer(Network& network, RelayTargetFinder find_target, RelayState state = {});

  // Returns when `client` ends its connection. If `process` is unknown, the connection is a guest
  // of its own, which ends with it.
  Task<Status> serve_client(Stream& client, ProcessId process = {},
                            StreamReplacer replace_stream = {});

  // The same for a connection whose handshake an earlier RelayServer has completed.
  Task<Status> resume_client(GuestConnection connection, ConnectionSettings settings);

  void record_exit(const ProcessId& process);
  // For a guest that may never reconnect. Unless it is connected or has sent a write, releases its
  // instance and gives it a new one, so that it does not keep the lock from others.
  void withdraw_registration(uint64_t instance_id);
  void record_device_removal(uint64_t instance_id);

  const GuestRecords& get_guests() const { return state_.guests; }

  // Resumes once the gateway has confirmed the release of every closed guest, or at `deadline`.
  Task<> wait_for_releases(Instant deadline);

 private:
  class GuestDevice;
  using Guest = GuestRecords::iterator;

  Task<Result<std::unique_ptr<nbd::BlockDevice>>> open_device(ProcessId process,
                                                              std::string export_name);
  // Returns the open guest of `process` for `export_name`, which it adds if there is none.
  Result<Guest> find_or_add_guest(const ProcessId& process, const std::string& export_name,
                                  bool uses_default_export);
  // Stores `guest`, and releases it if it can have no further connection.
  void update_guest(Guest guest);
  // For a guest that has closed its connections itself, but may reconnect. `guest` is a copy.
  Task<> withdraw_unless_fenced(GuestRecord guest);
  Task<> release_guest(Guest guest);
  Task<Result<std::unique_ptr<nbd::ReconnectingClient>>> connect_instance(const GuestRecord& guest);
  Task<Status> send_release(const GuestRecord& guest);
  Task<> store_until_successful();

  Network& network_;
  RelayTargetFinder find_target_;
  RelayState state_;
  std::vector<GuestDevice*> devices_;
  TaskScope background_store_;
  TaskScope releases_;
};

// Whether a gateway of `target` answers, and refuses the export as revoked.
Task<bool> is_target_revoked(Network& network, RelayTarget target);

}  // namespace caldera::relay
