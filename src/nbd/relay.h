// Serves a local client from a gateway, and hides every fault that ends by itself: the client's
// connection stays open, and its requests wait.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "nbd/block_device.h"
#include "nbd/uri.h"
#include "nbd/wire.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"
#include "runtime/tls_starter.h"

namespace caldera::nbd {

class ReconnectingClient;

struct RelayTarget {
  Uri uri;
  TlsStarter start_tls;           // Required if `uri` uses TLS.
  std::string local_export_name;  // Always selects this target, unlike the empty name.
};

// Returns the target for the export name that the local client has asked for.
using RelayTargetFinder = std::function<Result<RelayTarget>(const std::string& export_name)>;

// The state of a Relay that outlasts its process.
struct RelayWriters {
  struct Guest {
    std::string process;      // Empty if it is unknown.
    std::string export_name;  // The local_export_name of its RelayTarget.

    friend auto operator<=>(const Guest&, const Guest&) = default;
  };

  struct OpenGuest {
    uint64_t version = kUnstableVersion;  // The last one that a DiskClaimant has stored.
    bool is_connected = false;            // Stays set if the relay's process is killed.
    // The guest's end of its connection. 0 if it is unknown or closed, or after a write request.
    uint32_t idle_socket = 0;
    bool needs_claim = false;     // False for a shared attachment and for a snapshot.
    bool may_hold_write = false;  // It may have a failed write, although it has reconnected.
    // The guest's ends of all its connections, including the lost ones. An online resize has two.
    std::vector<uint32_t> sockets;
  };

  Guest current;
  std::set<Guest> displaced;
  // Those that asked for the empty export name. A reconnection must not move one to a later URI.
  std::set<Guest> default_export_guests;
  // Those that have not sent DISC. The unknown processes of an export name share one entry, which
  // has only their connections without an accepted claim.
  std::map<Guest, OpenGuest> open_guests;
  uint64_t first_relay_start_time = 0;  // In clock ticks since the boot. 0 if it is not set.
};

// May remove the guests that have exited.
using RelayWritersStore = std::function<Status(RelayWriters& writers)>;

// Whether `process` is running and still holds `socket`, its connection to an earlier relay. A
// request would have made it close that socket and reconnect.
using GuestIdleCheck = std::function<bool(const std::string& process, uint32_t socket)>;

// Serves the local clients of one attachment.
//
// A gateway ranks the connections of one URI by age, which a reconnection changes. So the relay
// orders its clients too, unless the attachment is shared: the first write of one waits for the
// writes of the others, and displaces those that have written. The relay sends that write only
// after the gateway has accepted a claim, so that it cannot take the volume after a delay.
class Relay {
 public:
  Relay(
      Network& network, RelayTargetFinder find_target, RelayWriters writers = {},
      RelayWritersStore store_writers = [](RelayWriters&) { return Status(); })
      : network_(network),
        find_target_(std::move(find_target)),
        writers_(std::move(writers)),
        store_writers_(std::move(store_writers)) {}

  // Returns when `client`, whose peer is `socket` of `process`, ends its connection. It has its own
  // connection to the target, so that the gateway tells clients apart. A write that gets ENOSPC is
  // repeated until there is space. `on_open` runs once a gateway has accepted the connection.
  Task<Status> serve_client(
      Stream& client, std::string process = {}, uint32_t socket = 0,
      std::function<void()> on_open = [] {});

  // Records for how long the guests of an earlier process stay idle, which bounds the age of the
  // first write that each may resend. Checks them once before it returns.
  void watch_inherited_guests(const GuestIdleCheck& is_idle);

  // `process` predates this one, so it may be a guest of a 0.2.0 relay, which recorded none.
  void record_older_process(std::string process) { older_processes_.insert(std::move(process)); }

 private:
  class RemoteDevice;

  struct GuestConnection {
    uint64_t size_bytes = 0;
    uint32_t socket = 0;
    bool awaits_claim = false;
  };

  Task<Result<std::unique_ptr<BlockDevice>>> open_device(std::string process, uint32_t socket,
                                                         std::function<void()> on_open,
                                                         std::string export_name);
  // Refuses a new connection of `guest` that a migration would leave with failing requests.
  Status check_connection(const RelayWriters::Guest& guest, const ReconnectingClient& client) const;
  Task<> record_claim(RelayWriters::Guest guest, bool is_accepted);
  // Returns the default export guest of `process`, or null if it has none that is still open.
  const RelayWriters::Guest* find_default_export_guest(const std::string& process) const;
  Task<> watch_guest(RelayWriters::Guest guest, RelayWriters::OpenGuest state);
  // Counts a new connection as the replacement of a lost one whose socket `guest` has closed.
  void replace_lost_socket(const RelayWriters::Guest& guest);
  // Returns the last known idle time of `guest` if it may resend a first write.
  std::optional<Instant> take_idle_time(const RelayWriters::Guest& guest);
  // Replaces `state.sockets` and `state.may_hold_write` with the current values.
  void store_guest(const RelayWriters::Guest& guest, RelayWriters::OpenGuest state);
  void refresh_guest(const RelayWriters::Guest& guest);  // Stores its entry again, if it has one.
  void remove_guest(const RelayWriters::Guest& guest);
  // After a failure, it retries in the background.
  Status try_store_writers();
  Task<> retry_store();

  Network& network_;
  RelayTargetFinder find_target_;
  RelayWriters writers_;
  RelayWritersStore store_writers_;
  // The open guests of an earlier process that have not reconnected, with their last idle times.
  std::map<RelayWriters::Guest, Instant> inherited_guests_;
  // The reconnected default export guests that may have a failed write, with their last idle times.
  // A libvirt domain resends that write only when it is resumed, on any of its connections.
  std::map<RelayWriters::Guest, Instant> paused_guests_;
  // The guests' ends of the connections to an earlier process that they have not replaced.
  std::multimap<RelayWriters::Guest, uint32_t> lost_sockets_;
  GuestIdleCheck is_idle_;
  std::set<std::string> older_processes_;
  std::multimap<RelayWriters::Guest, GuestConnection> connected_guests_;
  // A claim takes all units, and a write takes one.
  Semaphore write_lock_{UINT64_MAX};
  uint64_t writer_term_ = 0;  // Increases with each accepted claim.
  bool is_retrying_store_ = false;
  TaskScope store_retry_;
  TaskScope guest_watchers_;
};

// Whether the server of `target` answers, and refuses the export as revoked.
Task<bool> is_target_revoked(Network& network, RelayTarget target);

}  // namespace caldera::nbd
