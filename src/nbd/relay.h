// Serves a local client from a gateway, and hides every fault that ends by itself: the client's
// connection stays open, and its requests wait.
#pragma once

#include "nbd/block_device.h"
#include "nbd/uri.h"
#include "runtime/semaphore.h"
#include "runtime/tls_starter.h"

namespace caldera::nbd {

struct RelayTarget {
  Uri uri;
  TlsStarter start_tls;  // Required if `uri` uses TLS.
};

// Returns the target for the export name that the local client has asked for.
using RelayTargetFinder = std::function<Result<RelayTarget>(const std::string& export_name)>;

// Serves the local clients of one attachment.
//
// A gateway ranks the connections of one URI by age, which a reconnection changes. So the relay
// orders its clients too, unless the attachment is shared: the first write of one waits for the
// writes of the others, and displaces those that have written.
class Relay {
 public:
  Relay(Network& network, RelayTargetFinder find_target)
      : network_(network), find_target_(std::move(find_target)) {}

  // Returns when `client` ends its connection. It has its own connection to the target, so that the
  // gateway tells clients apart. A write that gets ENOSPC is repeated until there is space.
  Task<Status> serve_client(Stream& client);

 private:
  class RemoteDevice;

  Task<Result<std::unique_ptr<BlockDevice>>> open_device(std::string export_name);

  Network& network_;
  RelayTargetFinder find_target_;
  // A client's first write takes all units, and each later write takes one.
  Semaphore write_lock_{UINT64_MAX};
  uint64_t writer_term_ = 0;  // Increases when a client's first write succeeds.
};

// Whether the server of `target` answers, and refuses the export as revoked.
Task<bool> is_target_revoked(Network& network, RelayTarget target);

}  // namespace caldera::nbd
