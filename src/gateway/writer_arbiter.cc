#include "gateway/writer_arbiter.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/shard_methods.h"

namespace caldera {
namespace {

// A first write that is at most this old may overtake the writes of another connection. Otherwise
// no client could displace a busy one.
constexpr Duration kMaxTakeoverDelay = 500ms;
// A claim that took longer is repeated, if its time in transit could decide the result.
constexpr Duration kMaxClaimRoundTripTime = 50ms;
// The time for a client behind a proxy to send its first write on a new connection.
constexpr Duration kMaxResendDelay = 2s;
// A waiting guest's relay queries the version every few seconds. TCP notices a crash of its host
// only after 15 minutes, because an unacknowledged reply suspends the keepalives.
constexpr Duration kSuccessorTimeout = 60s;
constexpr Duration kMaxVersionQueryInterval = 6s;
constexpr size_t kMaxConnectedClientCount = 256;

Task<Status> record_connection(Volume& volume, ClientId client) {
  proto::ClaimAttachmentRequest request;
  request.set_client(client.value);
  request.set_is_connection_only(true);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto lease, co_await volume.wait_for_lease());
    request.mutable_lease()->set_attachment(lease->attachment.value);
    request.mutable_lease()->set_epoch(lease->epoch.value);
    if (co_await lease->session->get_session().call(methods::kClaimAttachment, request)) {
      co_return Status();
    }
    lease->end();
  }
}

Status log_refusal(const Volume& volume, Status status) {
  if (!status) {
    log_info("writer refused", {{"name", volume.get_description().name(), LogField::kQuoted},
                                {"error", status.error()}});
  }
  return status;
}

}  // namespace

Task<Status> WriterArbiter::add_connection(Connection& connection) {
  if (is_listed_as_unused(connection.client)) {
    const Semaphore::Permit lock = co_await claim_lock_.acquire();
    CO_RETURN_IF_ERROR(co_await record_connection(volume_, connection.client));
  }
  connected_clients_.insert(connection.client);
  if (connected_clients_.size() > kMaxConnectedClientCount) {
    first_request_times_.erase(*connected_clients_.begin());
    connected_clients_.erase(connected_clients_.begin());
  }
  connection.serial = ++last_serial_;
  connection.id = (volume_.get_description().epoch() << 32) + connection.serial;
  connection.open_time = connection.query_time = get_cached_time();
  connections_.push_back(connection);
  co_return Status();
}

void WriterArbiter::record_first_request(ClientId client) {
  if (client != volume_.get_writing_client() && connected_clients_.contains(client)) {
    first_request_times_.try_emplace(client, get_time());
  }
}

void WriterArbiter::record_acknowledgement(Instant arrival_time) {
  last_acknowledged_write_time_ = std::max(last_acknowledged_write_time_, arrival_time);
}

void WriterArbiter::record_close(const Connection& connection) {
  if (connection.serial == writer_serial_) {
    last_write_time_ = std::min(last_write_time_, last_acknowledged_write_time_);
  }
}

bool WriterArbiter::is_listed_as_unused(ClientId client) const {
  return std::ranges::count(volume_.get_description().unused_clients(), client.value) != 0;
}

// A later client that has not written may be the destination of a live migration.
std::set<ClientId> WriterArbiter::list_earlier_used_clients(ClientId client) const {
  const bool knows_all_connections =
      volume_.is_first_holder() && connected_clients_.size() < kMaxConnectedClientCount;
  std::set<ClientId> clients(connected_clients_.begin(), connected_clients_.lower_bound(client));
  for (size_t count = 0;
       !knows_all_connections && client.value > 0 && count < kMaxDisplacedClientCount;) {
    --client.value;
    if (!is_listed_as_unused(client)) {
      clients.insert(client);
      ++count;
    }
  }
  return clients;
}

bool WriterArbiter::has_unrecorded_clients() const {
  return volume_.is_first_holder() && !volume_.get_writing_client() &&
         volume_.get_description().client_key().empty();
}

bool WriterArbiter::has_connected_writer() const {
  const proto::OpenAttachmentResponse& description = volume_.get_description();
  const std::optional<ClientId> writing_client = volume_.get_writing_client();
  return std::ranges::any_of(connections_, [&](const Connection& connection) {
    if (description.has_snapshot_version()) {
      return false;
    }
    // The shard does not record which clients of a shared attachment wrote under earlier holders.
    if (description.is_shared()) {
      return connection.has_written || !volume_.is_first_holder();
    }
    if (connection.client == writing_client) {
      return connection.serial >= writer_serial_;
    }
    return writing_client && connection.is_relayed_guest && !connection.is_displaced;
  });
}

bool WriterArbiter::has_successor(ClientId client) const {
  const Instant min_query_time = get_time() - kSuccessorTimeout;
  return std::ranges::any_of(connections_, [&](const Connection& connection) {
    return connection.is_relayed_guest && !connection.is_displaced && connection.client > client &&
           connection.client != volume_.get_writing_client() &&
           connection.query_time > min_query_time;
  });
}

bool WriterArbiter::has_silent_successor_without_writer() const {
  const std::optional<ClientId> writing_client = volume_.get_writing_client();
  const auto is_writing_client = [&](const Connection& connection) {
    return connection.client == writing_client;
  };
  const auto is_silent_guest = [](const Connection& connection) {
    return connection.is_relayed_guest && !connection.is_displaced &&
           get_time() > connection.query_time + kMaxVersionQueryInterval;
  };
  return writing_client && std::ranges::none_of(connections_, is_writing_client) &&
         std::ranges::any_of(connections_, is_silent_guest);
}

Instant WriterArbiter::get_last_write_time() const {
  return std::max(
      {last_write_time_, last_acknowledged_write_time_, volume_.get_inherited_write_time()});
}

Duration WriterArbiter::get_last_write_age() const {
  const Instant now = get_time();
  const Duration age = now - std::min(now, get_last_write_time());
  return age - get_max_clock_error(age);
}

// An earlier copy of the write may have arrived on a connection that failed its liveness check.
Status WriterArbiter::check_first_request_age(ClientId client) const {
  const auto entry = first_request_times_.find(client);
  if (entry == first_request_times_.end() || get_last_write_time() <= entry->second ||
      get_time() - entry->second <= kMaxResendDelay) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "another client has written since client {} sent its first write, {} ms ago",
                    client, (get_time() - entry->second) / 1ms);
}

bool WriterArbiter::is_outranked(const Connection& connection) const {
  return connection.client == volume_.get_writing_client() && connection.serial < writer_serial_;
}

bool WriterArbiter::has_possible_successor(const Connection& writer) const {
  return std::ranges::any_of(connections_, [&](const Connection& connection) {
    return !connection.is_displaced && connection.client != writer.client;
  });
}

nbd::LivenessCheck WriterArbiter::get_liveness_check(const Connection& connection) const {
  if (connection.has_written) {
    // After a pause of this process, the queued writes of a dead client would refuse its successor.
    const bool may_be_delayed =
        get_cached_time() > std::max(last_write_time_, election_time_) + kMaxTakeoverDelay;
    return may_be_delayed && is_writer(connection) && has_possible_successor(connection)
               ? nbd::LivenessCheck::kAcknowledgement
               : nbd::LivenessCheck::kNone;
  }
  if (connection.claim || connection.is_displaced || is_outranked(connection) ||
      std::max(last_write_time_, last_acknowledged_write_time_) < connection.open_time) {
    return nbd::LivenessCheck::kNone;
  }
  return may_be_proxied_ && get_time() - connection.open_time > kMaxResendDelay
             ? nbd::LivenessCheck::kReconnection
             : nbd::LivenessCheck::kAcknowledgement;
}

Task<Status> WriterArbiter::elect_claimant(Connection& connection, Duration request_age) {
  const Duration round_trip_time = get_time() - connection.query_time;
  const Instant earliest_request_time =
      connection.query_time - request_age - get_max_clock_error(request_age);
  co_await claims_.join();
  const Instant write_time = get_last_write_time();
  // A client repeats an accepted claim if the reply is lost. Its takeover ended the other's writes.
  const bool may_be_repeated =
      connection.client == volume_.get_writing_client() && last_write_time_ == Instant::min();
  const Instant takeover_time = may_be_repeated ? write_time : get_time();
  if (connection.has_written || is_outranked(connection) || write_time < earliest_request_time ||
      takeover_time - earliest_request_time <= kMaxTakeoverDelay) {
    co_return co_await elect_writer(connection);
  }
  if (round_trip_time > kMaxClaimRoundTripTime &&
      write_time < earliest_request_time + round_trip_time) {
    co_return make_error(ErrorCode::kBusy, "the claim arrived {} ms after its version query",
                         round_trip_time / 1ms);
  }
  co_return log_refusal(
      volume_,
      make_error(
          ErrorCode::kPermissionDenied,
          "another client may have written since client {} issued its first write, {} ms ago",
          connection.client, (get_time() - earliest_request_time) / 1ms));
}

Task<Status> WriterArbiter::elect_writer(Connection& connection) {
  if (!connection.claim && connection.client != volume_.get_writing_client()) {
    if (!connection.is_displaced) {
      CO_RETURN_IF_ERROR(log_refusal(volume_, check_first_request_age(connection.client)));
    }
    claims_.spawn(claim_attachment(connection.client, connection.claim.emplace()));
  }
  if (connection.claim) {
    CO_RETURN_IF_ERROR(co_await connection.claim->wait());
  }
  co_await claims_.join();
  if (connection.client != volume_.get_writing_client()) {
    co_return make_error(ErrorCode::kFenced, "client {} has been displaced", connection.client);
  }
  if (is_outranked(connection)) {
    // This may be the destination of a live migration whose source has reconnected.
    const bool must_reconnect = !connection.has_written && may_writer_have_reconnected_;
    co_return make_error(must_reconnect ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
                         "a newer connection has written the volume");
  }
  if (!is_writer(connection)) {
    connection.has_written = true;
    writer_serial_ = connection.serial;
    ++term_;
    record_election();
    // Besides the writer and the connection that it overtakes, there must be one that it replaced.
    may_writer_have_reconnected_ =
        !volume_.is_first_holder() || last_serial_ - disconnect_count_ > 2;
  }
  co_return Status();
}

void WriterArbiter::fence_connection(uint64_t id) {
  for (Connection& connection : connections_) {
    connection.is_fenced |= connection.id == id;
  }
  ++term_;
}

void WriterArbiter::record_election() {
  election_time_ = get_cached_time();
  last_write_time_ = Instant::min();
}

Task<> WriterArbiter::claim_attachment(ClientId client, Future<Status> result) {
  const Semaphore::Permit lock = co_await claim_lock_.acquire();
  if (client == volume_.get_writing_client()) {
    result.set_value({});
    co_return;
  }
  const std::optional<ClientId> previous_client = volume_.get_writing_client();
  Status status = co_await volume_.claim_attachment(client, list_earlier_used_clients(client));
  if (status) {
    writer_serial_ = 0;
    record_election();
    for (Connection& connection : connections_) {
      connection.is_displaced |= connection.client < client || connection.client == previous_client;
    }
    log_info("writer changed",
             {{"name", volume_.get_description().name(), LogField::kQuoted}, {"client", client}});
  }
  result.set_value(log_refusal(volume_, std::move(status)));
}

}  // namespace caldera
