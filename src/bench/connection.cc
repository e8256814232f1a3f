#include "bench/connection.h"

namespace caldera::bench {
namespace {

constexpr Duration kReconnectInterval = 100ms;

}  // namespace

Task<Status> Connection::connect(Instant deadline) {
  auto client =
      co_await run_until_deadline(nbd::Client::connect(network_, uri_, start_tls_), deadline);
  if (!client || !*client) {
    co_return make_error(ErrorCode::kUnavailable, "cannot connect to {}: {}", uri_.address,
                         client ? client->error().message : "timeout");
  }
  client_ = **std::move(client);
  co_return Status();
}

Task<> Connection::disconnect(Instant deadline) {
  std::ignore =
      co_await run_until_deadline(client_->call(nbd::Command::kDisconnect, 0, 0), deadline);
}

Task<Result<Buffer>> Connection::call(nbd::Command command, uint64_t offset, uint32_t length,
                                      Buffer data) {
  return reconnect_timeout_ == Duration::zero()
             ? client_->call(command, offset, length, std::move(data))
             : call_with_retries(command, offset, length, std::move(data));
}

Task<Result<Buffer>> Connection::call_with_retries(nbd::Command command, uint64_t offset,
                                                   uint32_t length, Buffer data) {
  while (true) {
    const std::shared_ptr<nbd::Client> client = client_;
    Result<Buffer> result = co_await client->call(command, offset, length, data);
    if (!has_error(result, ErrorCode::kUnavailable)) {
      co_return result;
    }
    CO_RETURN_IF_ERROR(co_await replace_client(*client));
  }
}

// The first caller reconnects, and the others share its result.
Task<Status> Connection::replace_client(const nbd::Client& failed_client) {
  const Semaphore::Permit lock = co_await reconnect_lock_.acquire();
  if (client_.get() == &failed_client && reconnect_status_) {
    const Instant deadline = get_time() + reconnect_timeout_;
    do {
      co_await sleep_for(kReconnectInterval);
      reconnect_status_ = co_await connect(deadline);
    } while (!reconnect_status_ && get_time() + kReconnectInterval < deadline);
  }
  co_return reconnect_status_;
}

}  // namespace caldera::bench
