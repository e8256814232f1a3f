#include "nbd/reconnecting_client.h"

#include "base/log.h"
#include "base/scope_exit.h"
#include "nbd/client_negotiation.h"
#include "nbd/operation.h"
#include "runtime/backoff.h"

namespace caldera::nbd {
namespace {

constexpr Backoff kConnectBackoff{.min_delay = 50ms, .max_delay = 1s};
// Applies while no server answers, so that a restarted one is found soon.
constexpr Duration kMaxUnansweredConnectDelay = 150ms;
constexpr Duration kGreetingTimeout = 5s;
// A member that is cut from its cluster never answers GO. Each expiry doubles the timeout, up to
// kMaxSilenceTimeout, for a volume that is slow to open.
constexpr Duration kMinOpenTimeout = 15s;
constexpr Duration kProbeInterval = 1s;

// A gateway does not read probes while a rate limit delays a request, and release 0.2.0 sends no
// heartbeats. So each expiry doubles the silence timeout, until none has occurred for
// kSilenceTimeoutResetPeriod.
constexpr Duration kMinSilenceTimeout = 10s;
constexpr Duration kMaxSilenceTimeout = 40s;
constexpr Duration kSilenceTimeoutResetPeriod = 10min;

template <typename T>
Task<Result<T>> run_handshake_step(Task<Result<T>> step, Duration timeout) {
  auto result = co_await run_until_deadline(std::move(step), get_time() + timeout);
  if (!result) {
    co_return make_error(ErrorCode::kTimeout, "no reply in the handshake for {} s", timeout / 1s);
  }
  co_return *std::move(result);
}

// A gateway answers a flush at once, even while other requests wait for the cluster. EAGAIN counts
// as silence, because another member of its group may be able to serve them.
Task<> send_probe(std::shared_ptr<Client> connection) {
  std::ignore = co_await connection->call(Command::kFlush, 0, 0);
}

// Sends `id`, and replaces it with the reply. Release 0.2.0 lacks these commands.
Task<Status> exchange_identifier(Client& client, Command command, uint64_t& id) {
  const Result<Buffer> reply = co_await client.call(command, id, sizeof(BigUint64));
  if (reply) {
    id = load_record<BigUint64>(reply->get_bytes());
  } else if (!has_error(reply, ErrorCode::kInvalidArgument)) {
    co_return std::unexpected(reply.error());
  }
  co_return Status();
}

Task<Status> select_allocation_context(Stream& stream, std::string export_name) {
  CO_RETURN_IF_ERROR(co_await negotiate_option(stream, Option::kStructuredReply, {}));
  std::string payload;
  append_record(payload, BigUint32(export_name.size()));
  payload += export_name;
  append_record(payload, BigUint32(1));
  append_record(payload, BigUint32(kAllocationContextName.size()));
  payload += kAllocationContextName;
  co_return co_await negotiate_option(stream, Option::kSetMetaContext, std::move(payload));
}

// A gateway commits each partial block separately from the whole blocks, so one part of such a
// range can be applied although another gets ENOSPC.
bool has_multiple_parts(uint64_t offset, uint32_t length) {
  const bool is_aligned = offset % kPreferredBlockSize == 0 && length % kPreferredBlockSize == 0;
  return !is_aligned && offset % kPreferredBlockSize + length > kPreferredBlockSize;
}

// kPermissionDenied promises that a modification changed nothing. It becomes kIo for a retry,
// because an earlier attempt may have been applied.
Result<Buffer> to_retry_result(Result<Buffer> result) {
  if (has_error(result, ErrorCode::kPermissionDenied)) {
    return make_error(ErrorCode::kIo,
                      "a write may have been applied, and its retry was refused: {}",
                      result.error());
  }
  return result;
}

}  // namespace

ReconnectingClient::ReconnectingClient(Network& network, Uri uri, TlsStarter start_tls,
                                       ConnectTimeouts timeouts, GuestOptions guest)
    : network_(network),
      uri_(std::move(uri)),
      start_tls_(uri_.uses_tls ? std::move(start_tls) : nullptr),
      reconnection_timeout_(timeouts.reconnection),
      guest_(std::move(guest)),
      connect_deadline_(get_time() + timeouts.first_connection),
      open_timeout_(kMinOpenTimeout) {
  CALDERA_ASSERT(!uri_.uses_tls || start_tls_);
  detector_.spawn(detect_silence());
}

Task<Result<std::unique_ptr<ReconnectingClient>>> ReconnectingClient::connect(
    Network& network, Uri uri, TlsStarter start_tls, ConnectTimeouts timeouts, GuestOptions guest) {
  std::unique_ptr<ReconnectingClient> client(new ReconnectingClient(
      network, std::move(uri), std::move(start_tls), timeouts, std::move(guest)));
  CO_RETURN_IF_ERROR(co_await client->ensure_connection());
  client->descriptor_ = client->connection_->get_descriptor();
  co_return client;
}

Task<Result<Buffer>> ReconnectingClient::call(Command command, uint64_t offset, uint32_t length,
                                              Buffer data, std::function<Task<>()> wait_for_space,
                                              std::optional<uint64_t> cookie) {
  Modification modification{.offset = offset, .end = offset + length};
  const bool allocates_cookie = !cookie;
  const ScopeExit end_modification([&] {
    if (cookie && allocates_cookie) {
      free_slots_.push_back(WriteId{.cookie = *cookie}.get_slot());
    }
    modification_ended_.notify_all();
  });
  for (bool may_be_applied = (cookie.value_or(0) & WriteId::kResendFlag) != 0;;) {
    if (is_modification(command) && !modification.is_linked()) {
      modification.base_version = base_version_;
      modifications_.push_back(modification);
      while (overlaps_earlier_modification(modification)) {
        co_await modification_ended_.wait();
      }
      if (!cookie) {
        cookie = allocate_cookie();
      }
    }
    if (cookie && may_be_applied) {
      *cookie |= WriteId::kResendFlag;
    }
    // A request that is never sent must not count as possibly applied.
    if (connection_ && connection_->has_failed()) {
      drop_connection({ErrorCode::kUnavailable, "the connection failed while it was idle"});
    }
    auto result = co_await attempt_call(command, offset, length, data, cookie);
    if (!result) {
      may_be_applied = is_modification(command);
      continue;
    }
    is_fenced_ |= is_modification(command) && has_error(*result, ErrorCode::kPermissionDenied);
    if (!wait_for_space || !has_error(*result, ErrorCode::kNoSpace)) {
      co_return may_be_applied ? to_retry_result(*std::move(result)) : *std::move(result);
    }
    may_be_applied |= has_multiple_parts(offset, length) || data.size() > kMaxOperationSize;
    // No reader has seen this modification, so a discard that frees space may overtake it.
    if (!may_be_applied) {
      modification.unlink();
      modification_ended_.notify_all();
    }
    co_await wait_for_space();
  }
}

uint64_t ReconnectingClient::allocate_cookie() {
  if (free_slots_.empty()) {
    free_slots_.push_back(slot_count_++ % WriteId::kSlotCount);
  }
  const uint64_t slot = free_slots_.back();
  free_slots_.pop_back();
  return make_write_cookie(++last_sequence_, slot);
}

bool ReconnectingClient::overlaps_earlier_modification(const Modification& modification) const {
  const auto first = std::ranges::find_if(modifications_, [&](const Modification& other) {
    return &other == &modification ||
           (other.offset < modification.end && modification.offset < other.end);
  });
  return &*first != &modification;
}

Task<> ReconnectingClient::maintain_connection() {
  while (co_await ensure_connection()) {
    const std::shared_ptr<Client> connection = connection_;
    if (connection) {
      co_await connection->wait_for_failure();
    }
    if (connection && connection == connection_) {
      drop_connection({ErrorCode::kUnavailable, "the server has ended the connection"});
    }
  }
}

// A gateway of release 0.3.0 replies EINVAL to the commands of ownership.
Task<Status> ReconnectingClient::identify_instance(Client& client, uint64_t instance_id) {
  const Result<Buffer> reply = co_await client.call(Command::kIdentifyInstance, instance_id, 0);
  if (has_error(reply, ErrorCode::kInvalidArgument)) {
    is_fenced_ = client.get_description().ends_with(kDisplacedSuffix);
  } else if (reply || has_error(reply, ErrorCode::kPermissionDenied)) {
    is_fenced_ = !reply;
  } else {
    co_return std::unexpected(reply.error());
  }
  co_return Status();
}

Task<Status> ReconnectingClient::acquire_ownership(bool has_been_fenced) {
  Result<Buffer> reply = co_await call(Command::kAcquireOwnership, has_been_fenced ? 1 : 0, 0);
  if (has_error(reply, ErrorCode::kInvalidArgument)) {
    reply = has_been_fenced ? make_error(ErrorCode::kPermissionDenied, "the guest is fenced")
                            : Result<Buffer>();
  }
  is_fenced_ = has_error(reply, ErrorCode::kPermissionDenied);
  CO_RETURN_IF_ERROR(std::move(reply));
  co_return Status();
}

Task<Status> ReconnectingClient::release_ownership() {
  const Result<Buffer> reply =
      co_await call(Command::kReleaseOwnership, guest_.instance_id.value_or(0), 0);
  const bool is_released = reply || has_error(reply, ErrorCode::kInvalidArgument) ||
                           has_error(reply, ErrorCode::kPermissionDenied);
  co_return is_released ? Status() : std::unexpected(reply.error());
}

Task<> ReconnectingClient::disconnect() {
  if (const std::shared_ptr<Client> connection = connection_) {
    request_sent_.notify_all();
    co_await connection->disconnect();
  }
}

Task<std::optional<Result<Buffer>>> ReconnectingClient::attempt_call(
    Command command, uint64_t offset, uint32_t length, Buffer data,
    std::optional<uint64_t> cookie) {
  if (!connection_) {
    CO_RETURN_IF_ERROR(co_await ensure_connection());
  }
  if ((is_modification(command) || command == Command::kAcquireOwnership) && guest_.has_closed &&
      guest_.has_closed()) {
    co_return make_error(ErrorCode::kIo, "the guest has closed its connection");
  }
  request_sent_.notify_all();
  const std::shared_ptr<Client> connection = connection_;
  Result<Buffer> result =
      co_await connection->call(command, offset, length, std::move(data), cookie);
  if (!has_error(result, ErrorCode::kUnavailable)) {
    co_return result;
  }
  if (connection == connection_) {
    drop_connection(result.error());
  }
  co_return std::nullopt;
}

Task<Status> ReconnectingClient::ensure_connection() {
  const Semaphore::Permit lock = co_await connect_lock_.acquire();
  for (size_t attempt_count = 1; !connection_; ++attempt_count) {
    if (get_time() >= connect_deadline_) {
      co_return make_error(ErrorCode::kUnavailable, "cannot connect to {}: {}", uri_.address,
                           last_error_);
    }
    co_await sleep_until(next_attempt_time_);
    auto connection = co_await attempt_connection(kConnectBackoff.get_delay(attempt_count));
    address_index_ += connection ? 0 : 1;
    if (connection) {
      open_timeout_ = kMinOpenTimeout;
      connection_ = *std::move(connection);
      description_ = connection_->get_description();
    } else if (connection.error().detail == kRefusedByPolicy) {
      co_return make_error(ErrorCode::kPermissionDenied, "{}", connection.error());
    } else if (std::exchange(last_error_, connection.error().message) !=
                   connection.error().message &&
               has_error(connection, ErrorCode::kPermissionDenied)) {
      log_warning("NBD server not verified",
                  {{"server", uri_.address}, {"error", connection.error()}});
    }
  }
  co_return Status();
}

Task<Result<std::unique_ptr<Client>>> ReconnectingClient::attempt_connection(Duration retry_delay) {
  const Instant start_time = get_time();
  next_attempt_time_ = start_time + std::min(retry_delay, kMaxUnansweredConnectDelay);
  CO_ASSIGN_OR_RETURN(
      auto stream,
      co_await run_handshake_step(connect_to_server(network_, uri_.address, kHandshakeFixedNewstyle,
                                                    start_tls_, address_index_),
                                  kGreetingTimeout));
  next_attempt_time_ = start_time + retry_delay;
  // A write that the kernel retransmitted later could replace newer data of a shared attachment.
  stream->enable_abortive_close();
  auto client = co_await run_handshake_step(open_export(std::move(stream)), open_timeout_);
  if (has_error(client, ErrorCode::kTimeout)) {
    open_timeout_ = std::min(2 * open_timeout_, kMaxSilenceTimeout);
  }
  co_return client;
}

// All connections of a shared disk may write, and a proxy may still hold requests of the last one.
Task<Result<std::unique_ptr<Client>>> ReconnectingClient::open_export(
    std::unique_ptr<Stream> stream) {
  if (guest_.queries_allocation) {
    CO_RETURN_IF_ERROR(co_await select_allocation_context(*stream, uri_.export_name));
  }
  CO_ASSIGN_OR_RETURN(auto client, co_await Client::open_export(std::move(stream), uri_.export_name,
                                                                /*requests_liveness=*/true));
  if (guest_.instance_id) {
    CO_RETURN_IF_ERROR(co_await identify_instance(*client, *guest_.instance_id));
  }
  const uint16_t flags = client->get_descriptor().flags;
  if (guest_.queries_allocation || (flags & kExportCanMultiConn) == 0 ||
      (flags & kExportReadOnly) != 0) {
    co_return client;
  }
  CO_RETURN_IF_ERROR(co_await exchange_identifier(*client, Command::kFencePredecessor,
                                                  guest_.sender.connection_id));
  CO_RETURN_IF_ERROR(
      co_await exchange_identifier(*client, Command::kRegisterSender, guest_.sender.sender_id));
  if (guest_.store_sender) {
    guest_.store_sender(guest_.sender);
  }
  uint64_t version = guest_.get_min_base_version ? guest_.get_min_base_version() : UINT64_MAX;
  for (const Modification& modification : modifications_) {
    version = std::min(version, modification.base_version);
  }
  CO_RETURN_IF_ERROR(co_await exchange_identifier(*client, Command::kExchangeBaseVersion, version));
  if (version != UINT64_MAX) {
    base_version_ = version;
  }
  co_return client;
}

void ReconnectingClient::drop_connection(const Error& error) {
  log_warning("NBD connection lost, reconnecting", {{"server", uri_.address}, {"error", error}});
  last_error_ = error.message;
  connect_deadline_ = reconnection_timeout_ ? get_time() + *reconnection_timeout_ : Instant::max();
  std::exchange(connection_, nullptr)->abort(error.message);
}

// It counts intervals instead of reading the clock, so that a pause of this process is not silence.
Task<> ReconnectingClient::detect_silence() {
  TaskScope probes;
  Duration timeout = kMinSilenceTimeout;
  Duration silence{};
  Instant reset_time;
  for (Client::Progress previous;;) {
    if (!previous.has_unanswered_requests && !previous.is_retry_requested) {
      co_await request_sent_.wait();  // An idle client sets no timer.
    }
    co_await sleep_for(kProbeInterval);
    const Client::Progress current = connection_ ? connection_->get_progress() : Client::Progress();
    const bool is_silent = (current.has_unanswered_requests || current.is_retry_requested) &&
                           current.reply_count == previous.reply_count &&
                           current.queued_bytes >= previous.queued_bytes;
    previous = current;
    silence = is_silent ? silence + kProbeInterval : Duration();
    if (get_time() >= reset_time) {
      timeout = kMinSilenceTimeout;
    }
    if (silence >= timeout) {
      drop_connection(make_error(ErrorCode::kTimeout, "no reply for {} s", timeout / 1s).error());
      if (current.is_retry_requested) {  // The server runs, so requests wait as in any outage.
        connect_deadline_ = Instant::max();
      }
      ++address_index_;
      silence = {};
      timeout = std::min(2 * timeout, kMaxSilenceTimeout);
      reset_time = get_time() + kSilenceTimeoutResetPeriod;
    } else if (is_silent && probes.empty()) {
      probes.spawn(send_probe(connection_));
    }
  }
}

}  // namespace caldera::nbd
