#pragma once

#include <memory>

#include "nbd/client.h"
#include "runtime/semaphore.h"

namespace caldera::bench {

// An NBD connection that survives a restart of its server, like QEMU's with `reconnect-delay`.
class Connection {
 public:
  // With a `reconnect_timeout` of 0, the loss of the connection fails all requests.
  Connection(Network& network, nbd::Uri uri, TlsStarter start_tls, Duration reconnect_timeout)
      : network_(network),
        uri_(std::move(uri)),
        start_tls_(std::move(start_tls)),
        reconnect_timeout_(reconnect_timeout) {}

  Task<Status> connect(Instant deadline);

  // Requires a successful connect().
  const nbd::Client& get_client() const { return *client_; }

  // Like nbd::Client::call(), but sends an unanswered request again on the next connection.
  Task<Result<Buffer>> call(nbd::Command command, uint64_t offset, uint32_t length,
                            Buffer data = {});

  // Sends DISC, which releases a Caldera volume's ownership. No call may be in progress, or follow.
  Task<> disconnect(Instant deadline);

 private:
  Task<Result<Buffer>> call_with_retries(nbd::Command command, uint64_t offset, uint32_t length,
                                         Buffer data);
  Task<Status> replace_client(const nbd::Client& failed_client);

  Network& network_;
  nbd::Uri uri_;
  TlsStarter start_tls_;
  Duration reconnect_timeout_;
  std::shared_ptr<nbd::Client> client_;
  Semaphore reconnect_lock_{1};
  Status reconnect_status_;
};

}  // namespace caldera::bench
