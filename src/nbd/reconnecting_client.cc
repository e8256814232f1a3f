#include "nbd/reconnecting_client.h"

#include "base/log.h"
#include "base/scope_exit.h"
#include "nbd/operation.h"
#include "runtime/backoff.h"

namespace caldera::nbd {
namespace {

constexpr Backoff kReconnectBackoff{.min_delay = 50ms, .max_delay = 1s};
constexpr Duration kProbeInterval = 200ms;
// Applies while some requests are answered, because others may wait for good.
constexpr Duration kBusyProbeInterval = 1s;
constexpr Duration kBlockedProbeAge = 1s;

// After this time without a reply, a second connection is opened through another gateway, which
// takes over only if the holder's read lease has expired.
constexpr Duration kSuspicionDelay = 600ms;
// Long enough for a forwarding member to replace a holder that reaches too few storage nodes.
constexpr Duration kForwardedCandidateLifetime = 15s;
constexpr Duration kDirectCandidateLifetime = 1s;

// A silent connection is replaced with an open one to the same holder after the first of these, and
// is dropped after the second. A slow link or a gateway of release 0.2.0 can look silent, so each
// expiry doubles both, until none has occurred for kSilenceTimeoutResetPeriod.
constexpr Backoff kReplacementTimeout{.min_delay = 1s, .max_delay = 40s};
constexpr Backoff kSilenceTimeout{.min_delay = 10s, .max_delay = 40s};
constexpr Duration kSilenceTimeoutResetPeriod = 10min;

// Requests wait this long for a connection to the holder before they use a forwarded one.
constexpr Duration kHolderConnectTimeout = 200ms;
constexpr Backoff kRouteRefreshBackoff{.min_delay = 2s, .max_delay = 5min};

// An older base version is refreshed before a modification, at the cost of one round trip.
constexpr Duration kMaxBaseVersionAge = 10s;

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
    : connector_(network, std::move(uri), std::move(start_tls),
                 guest.purpose == ClientPurpose::kBlockStatus, guest.gateways),
      reconnection_timeout_(timeouts.reconnection),
      guest_(std::move(guest)),
      connect_deadline_(get_time() + timeouts.first_connection) {
  CALDERA_ASSERT(!guest_.gateways || guest_.instance_id);
  detector_.spawn(detect_silence());
}

Task<Result<std::unique_ptr<ReconnectingClient>>> ReconnectingClient::connect(
    Network& network, Uri uri, TlsStarter start_tls, ConnectTimeouts timeouts, GuestOptions guest) {
  std::unique_ptr<ReconnectingClient> client(new ReconnectingClient(
      network, std::move(uri), std::move(start_tls), timeouts, std::move(guest)));
  CO_RETURN_IF_ERROR(co_await client->ensure_connection());
  client->descriptor_ = client->connection_.client->get_descriptor();
  co_return client;
}

Task<Result<Buffer>> ReconnectingClient::call(Command command, uint64_t offset, uint32_t length,
                                              Buffer data, std::function<Task<>()> wait_for_space,
                                              std::optional<uint64_t> cookie,
                                              bool is_continuation) {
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
    if (connection_.client && connection_.client->has_failed()) {
      drop_connection({ErrorCode::kUnavailable, "the connection failed while it was idle"});
    }
    auto result = co_await attempt_call(command, offset, length, data, cookie, is_continuation);
    if (!result) {
      may_be_applied = is_modification(command);
      continue;
    }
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
    const std::shared_ptr<Client> connection = connection_.client;
    if (connection) {
      TaskScope refresh;
      refresh.spawn(follow_holder());
      co_await connection->wait_for_failure();
    }
    if (connection && connection == connection_.client) {
      drop_connection({ErrorCode::kUnavailable, "the server has ended the connection"});
    }
  }
}

// A gateway of release 0.3.0 replies EINVAL to the commands of ownership.
Task<Status> ReconnectingClient::identify_instance(Client& client, uint64_t instance_id) {
  const Result<Buffer> reply = co_await client.call(Command::kIdentifyInstance, instance_id, 0);
  if (has_error(reply, ErrorCode::kInvalidArgument)) {
    is_fenced_ = client.get_description().ends_with(kDisplacedSuffix);
    distinguishes_guests_ = false;
  } else if (reply || has_error(reply, ErrorCode::kPermissionDenied)) {
    is_fenced_ = !reply;
    distinguishes_guests_ = true;
  } else {
    co_return std::unexpected(reply.error());
  }
  co_return Status();
}

// It follows the reply to IDENTIFY, so that a release also ends a delayed copy of it. A gateway of
// release 0.4.0 replies EINVAL.
Task<Status> ReconnectingClient::register_instance(Client& client) const {
  if (!distinguishes_guests_ || is_fenced_ || !guest_.prepare_registration ||
      !guest_.prepare_registration()) {
    co_return Status();
  }
  const Result<Buffer> reply = co_await client.call(Command::kRegisterInstance, 0, 0);
  co_return has_error(reply, ErrorCode::kUnavailable) ? std::unexpected(reply.error()) : Status();
}

Task<Status> ReconnectingClient::acquire_ownership(bool has_been_fenced) {
  Result<Buffer> reply = co_await call(Command::kAcquireOwnership, has_been_fenced ? 1 : 0, 0);
  if (has_error(reply, ErrorCode::kInvalidArgument)) {
    reply = has_been_fenced ? make_error(ErrorCode::kPermissionDenied, "the guest is fenced")
                            : Result<Buffer>();
  }
  CO_RETURN_IF_ERROR(std::move(reply));
  is_fenced_ = false;
  co_return Status();
}

Task<Status> ReconnectingClient::release_ownership() {
  const uint64_t instance_id = guest_.instance_id.value_or(0);
  Result<Buffer> reply = co_await call(Command::kUnregisterInstance, instance_id, 0);
  if (has_error(reply, ErrorCode::kInvalidArgument)) {  // The gateway is of release 0.4.0.
    reply = co_await call(Command::kReleaseOwnership, instance_id, 0);
  }
  const bool is_released = reply || has_error(reply, ErrorCode::kInvalidArgument) ||
                           has_error(reply, ErrorCode::kPermissionDenied);
  co_return is_released ? Status() : std::unexpected(reply.error());
}

Task<> ReconnectingClient::disconnect() {
  if (const std::shared_ptr<Client> connection = connection_.client) {
    request_sent_.notify_all();
    co_await connection->disconnect();
  }
}

Task<std::optional<Result<Buffer>>> ReconnectingClient::attempt_call(Command command,
                                                                     uint64_t offset,
                                                                     uint32_t length, Buffer data,
                                                                     std::optional<uint64_t> cookie,
                                                                     bool is_continuation) {
  while (!connection_.client) {
    CO_RETURN_IF_ERROR(co_await ensure_connection());
  }
  const bool needs_ownership = is_modification(command) || command == Command::kAcquireOwnership;
  if (needs_ownership && guest_.has_closed && guest_.has_closed()) {
    co_return make_error(ErrorCode::kIo, "the guest has closed its connection");
  }
  request_sent_.notify_all();
  const std::shared_ptr<Client> connection = connection_.client;
  Result<Buffer> result =
      co_await connection->call(command, offset, length, std::move(data), cookie, is_continuation);
  // A refused handshake is no fence, because it may come from another cluster.
  is_fenced_ |= needs_ownership && has_error(result, ErrorCode::kPermissionDenied);
  if (!has_error(result, ErrorCode::kUnavailable)) {
    co_return result;
  }
  if (connection == connection_.client) {
    drop_connection(result.error());
  }
  co_return std::nullopt;
}

Task<Status> ReconnectingClient::ensure_connection() {
  const Semaphore::Permit lock = co_await connect_lock_.acquire();
  for (size_t attempt_count = 1; !connection_.client; ++attempt_count) {
    if (!replacement_) {
      co_await sleep_until(next_attempt_time_);
    }
    next_attempt_time_ = get_time() + kReconnectBackoff.get_delay(attempt_count);
    CO_ASSIGN_OR_RETURN(Connector::Connection connection, co_await open_connection());
    const Duration timeout = connector_.can_fail_over(connection)
                                 ? kReplacementTimeout.get_delay(attempt_count)
                                 : connector_.get_open_timeout();
    if (const Status status =
            co_await run_handshake_step(prepare_connection(*connection.client), timeout)) {
      connection_ = std::move(connection);
      description_ = connection_.client->get_description();
    } else {
      connector_.record_error(status.error().message);
      connector_.skip_address();
    }
  }
  co_return Status();
}

Task<Result<Connector::Connection>> ReconnectingClient::open_connection() {
  if (replacement_) {
    co_return *std::exchange(replacement_, std::nullopt);
  }
  CO_ASSIGN_OR_RETURN(Connector::Connection connection,
                      co_await connector_.connect(connect_deadline_));
  if (connection.is_forwarded() && connector_.can_follow_route(connection) &&
      get_time() >= silence_reset_time_) {
    if (auto direct_connection = co_await connector_.connect_to_holder(kHolderConnectTimeout)) {
      co_return direct_connection;
    }
  }
  co_return connection;
}

// All connections of a shared disk may write, and a proxy may still hold requests of the last one.
Task<Status> ReconnectingClient::prepare_connection(Client& client) {
  if (guest_.instance_id) {
    CO_RETURN_IF_ERROR(co_await identify_instance(client, *guest_.instance_id));
  }
  const uint16_t flags = client.get_descriptor().flags;
  if (guest_.purpose != ClientPurpose::kAllRequests || (flags & kExportReadOnly) != 0) {
    co_return Status();
  }
  if ((flags & kExportCanMultiConn) == 0) {
    co_return co_await register_instance(client);
  }
  CO_RETURN_IF_ERROR(co_await exchange_identifier(client, Command::kFencePredecessor,
                                                  guest_.sender.connection_id));
  CO_RETURN_IF_ERROR(
      co_await exchange_identifier(client, Command::kRegisterSender, guest_.sender.sender_id));
  if (guest_.store_sender) {
    guest_.store_sender(guest_.sender);
  }
  uint64_t version = get_min_base_version();
  CO_RETURN_IF_ERROR(co_await exchange_identifier(client, Command::kExchangeBaseVersion, version));
  if (version != UINT64_MAX) {
    base_version_ = version;
  }
  base_version_time_ = get_time();
  co_return Status();
}

uint64_t ReconnectingClient::get_min_base_version() const {
  uint64_t version = guest_.get_min_base_version ? guest_.get_min_base_version() : UINT64_MAX;
  for (const Modification& modification : modifications_) {
    version = std::min(version, modification.base_version);
  }
  return version;
}

Task<> ReconnectingClient::refresh_base_version() {
  const Semaphore::Permit lock = co_await base_version_lock_.acquire();
  if (get_time() < base_version_time_ + kMaxBaseVersionAge) {
    co_return;
  }
  // A modification that call() repeats after kNoSpace may get `base_version_` meanwhile.
  const uint64_t version = std::min(get_min_base_version(), base_version_);
  if (const auto reply = co_await call(Command::kExchangeBaseVersion, version, sizeof(BigUint64))) {
    base_version_ = load_record<BigUint64>(reply->get_bytes());
  }
  base_version_time_ = get_time();
}

void ReconnectingClient::drop_connection(const Error& error) {
  log_warning("NBD connection lost, reconnecting",
              {{"server", connection_.address}, {"error", error}});
  connector_.record_error(error.message);
  connect_deadline_ = reconnection_timeout_ ? get_time() + *reconnection_timeout_ : Instant::max();
  ++dropped_connection_count_;
  silence_ = probe_age_ = {};
  is_server_isolated_ = false;
  std::exchange(connection_, {}).client->abort(error.message);
}

void ReconnectingClient::replace_connection(Connector::Connection replacement, std::string reason) {
  replacement_ = std::move(replacement);
  drop_connection({ErrorCode::kUnavailable, std::move(reason)});
}

Task<> ReconnectingClient::follow_holder() {
  const uint64_t drop_count = dropped_connection_count_;
  for (size_t round = 1; connector_.can_follow_route(connection_); ++round) {
    const bool is_settled = !connection_.is_forwarded() && connector_.can_fail_over(connection_);
    co_await sleep_for(is_settled ? kRouteRefreshBackoff.max_delay
                                  : kRouteRefreshBackoff.get_delay(round));
    if (!is_settled && drop_count == dropped_connection_count_ && !connection_.is_forwarded()) {
      co_await request_sent_.wait_for(kRouteRefreshBackoff.max_delay);  // Spares an idle relay.
    }
    auto connection = co_await connector_.connect_to_holder(connector_.get_open_timeout());
    if (drop_count != dropped_connection_count_) {
      co_return;
    }
    // A path that has recently been silent may pass only the small packets of a handshake.
    if (connection && !connection->is_forwarded() && connection_.is_forwarded() &&
        get_time() >= silence_reset_time_) {
      replace_connection(*std::move(connection), "the holder is reachable without forwarding");
      co_return;
    }
  }
}

void ReconnectingClient::record_silence_timeout() {
  ++silence_timeout_count_;
  silence_reset_time_ = get_time() + kSilenceTimeoutResetPeriod;
}

bool ReconnectingClient::is_blocked_by_writes() const {
  return probe_age_ >= kBlockedProbeAge && !modifications_.empty();
}

// A gateway answers a flush at once, even while other requests wait for the cluster. It answers
// EAGAIN if another member of its group may be able to serve them.
Task<> ReconnectingClient::send_probe() {
  const std::shared_ptr<Client> connection = connection_.client;
  const Result<Buffer> reply = co_await connection->call(Command::kFlush, 0, 0);
  if (connection == connection_.client) {
    is_server_isolated_ = has_error(reply, ErrorCode::kBusy);
    probe_age_ = {};
  }
}

// It counts intervals instead of reading the clock, so that a pause of this process is not silence.
Task<> ReconnectingClient::detect_silence() {
  TaskScope probes;
  TaskScope search;
  Duration suspicion{};
  Instant next_busy_probe_time = get_time() + kBusyProbeInterval;
  for (Client::Progress previous;;) {
    if (!previous.has_unanswered_requests && !previous.is_retry_requested && !is_server_isolated_) {
      co_await request_sent_.wait();  // An idle client sets no timer.
    }
    const uint64_t drop_count = dropped_connection_count_;
    co_await sleep_for(kProbeInterval);
    const Client::Progress current =
        connection_.client ? connection_.client->get_progress() : Client::Progress();
    const bool lacks_reply = (current.has_unanswered_requests || current.is_retry_requested) &&
                             current.reply_count == previous.reply_count &&
                             drop_count == dropped_connection_count_;
    // EAGAIN is a reason to leave a gateway only if no other one can be asked meanwhile.
    const bool has_answered_probe =
        lacks_reply && connection_.get_route() && current.retry_count != previous.retry_count &&
        (connector_.can_fail_over(connection_) || connection_.get_route()->group_address.empty());
    const bool is_silent =
        lacks_reply && !has_answered_probe && current.queued_bytes >= previous.queued_bytes;
    const bool is_throttled =
        current.throttled_heartbeat_count != previous.throttled_heartbeat_count;
    previous = current;
    suspicion = lacks_reply || is_server_isolated_ ? suspicion + kProbeInterval : Duration();
    probe_age_ += probes.empty() || lacks_reply ? Duration() : kProbeInterval;
    if (is_throttled) {
      probe_age_ = {};  // A read on another connection would wait for the same limit.
    }
    silence_ = is_silent ? silence_ + kProbeInterval : Duration();
    if (get_time() >= silence_reset_time_) {
      silence_timeout_count_ = 0;
    }
    if (silence_ >= kSilenceTimeout.get_delay(silence_timeout_count_ + 1)) {
      drop_connection(make_error(ErrorCode::kTimeout, "no reply for {} s", silence_ / 1s).error());
      if (current.is_retry_requested) {  // The server runs, so requests wait as in any outage.
        connect_deadline_ = Instant::max();
      }
      connector_.skip_address();
      record_silence_timeout();
      suspicion = {};
    } else if (probes.empty() &&
               (lacks_reply || is_server_isolated_ ||
                (current.has_unanswered_requests && get_time() >= next_busy_probe_time))) {
      next_busy_probe_time = get_time() + kBusyProbeInterval;
      probes.spawn(send_probe());
    }
    if (suspicion < kSuspicionDelay) {
      search.cancel_all();
    } else if (search.empty() && connector_.can_fail_over(connection_)) {
      search.spawn(find_replacement());
    }
  }
}

// The connection stays open meanwhile, so a stall of the shard or of a busy holder resends nothing.
Task<> ReconnectingClient::find_replacement() {
  const uint64_t drop_count = dropped_connection_count_;
  const uint64_t reply_count = connection_.client->get_progress().reply_count;
  const std::string holder = connection_.get_route()->holder;
  for (size_t round = 0; drop_count == dropped_connection_count_; ++round) {
    auto candidate = co_await connector_.connect_to_other_gateway(connection_, round);
    const Instant end_time =
        get_time() + (candidate && candidate->is_forwarded() ? kForwardedCandidateLifetime
                                                             : kDirectCandidateLifetime);
    while (drop_count == dropped_connection_count_ && get_time() < end_time) {
      if (candidate && candidate->client->has_failed()) {
        co_await sleep_for(kProbeInterval);
        break;
      }
      if (candidate && candidate->get_route() && candidate->get_route()->holder != holder) {
        replace_connection(*std::move(candidate), "another gateway has taken over");
        co_return;
      }
      if (candidate && connection_.client->get_progress().reply_count == reply_count &&
          silence_ >= kReplacementTimeout.get_delay(silence_timeout_count_ + 1)) {
        record_silence_timeout();
        replace_connection(*std::move(candidate), fmt::format("no reply for {} s", silence_ / 1s));
        co_return;
      }
      co_await sleep_for(kProbeInterval);
    }
  }
}

}  // namespace caldera::nbd
