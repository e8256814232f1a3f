#include "gateway/ownership_lock.h"

#include <algorithm>

#include "base/log.h"

namespace caldera {
namespace {

using Verdict = Ownership::Verdict;

// Covers the delay until a stalled connection sends its probe, and the answer of a closed socket.
constexpr Duration kProbeDuration = 2s;

void end_writes(OwnershipLock::Connection& connection, ErrorCode code, std::string_view reason) {
  if (!connection.write_error) {
    connection.write_error = Error{code, std::string(reason)};
  }
}

std::unexpected<Error> make_refusal(ClientInstance instance) {
  return make_error(ErrorCode::kFenced, "client {} is not the owner", instance.client);
}

bool is_inherited_guest(const OwnershipLock::Connection& connection) {
  return connection.peer == OwnershipLock::Peer::kRelay && connection.instance.is_direct();
}

}  // namespace

Task<Status> OwnershipLock::add_connection(Connection& connection) {
  connection.serial = ++last_serial_;
  connection.id = (volume_.get_description().epoch() << 32) + connection.serial;
  connection.live_write_count = write_count_;
  connection.has_unstored_host = !volume_.get_description().has_guest_registry();
  connections_.push_back(connection);
  if (connection.instance.client > last_connected_client_) {
    last_connected_client_ = connection.instance.client;
    request_probes(last_connected_client_);
  }
  if (connection.peer == Peer::kDirect) {
    CO_RETURN_IF_ERROR(
        co_await record_owner_connection(connection.instance, /*is_inherited=*/false));
    const Ownership& ownership = volume_.get_ownership();
    connection.follows_hangup = ownership.min_takeover_client.has_value();
    connection.has_met_other_owner = ownership.owner && ownership.owner != connection.instance;
  }
  co_return Status();
}

void OwnershipLock::request_probes(ClientId client) {
  for (Connection& connection : connections_) {
    if (connection.peer == Peer::kDirect && connection.serial == writer_serial_ &&
        connection.instance.client < client && may_write({client}) &&
        get_time() >= connection.probe_deadline) {
      connection.probing_client = client;
      connection.probe_deadline = get_time() + kProbeDuration;
      connection.is_probed = false;
    }
  }
}

bool OwnershipLock::begin_probe(Connection& connection) {
  return get_time() < connection.probe_deadline && !std::exchange(connection.is_probed, true);
}

void OwnershipLock::record_disconnect(Connection& connection) {
  ++disconnect_count_;
  remove_connection(connection);
  if (can_release(connection) && !has_connection(connection.instance)) {
    start_transition(
        [instance = connection.instance](Ownership& state) { state.release_instance(instance); });
  }
}

void OwnershipLock::record_closed_writer(Connection& connection) {
  remove_connection(connection);
  if (can_release(connection) && connection.has_requested_write) {
    closed_writers_.insert(connection.instance);
  }
}

void OwnershipLock::record_hangup(Connection& connection) {
  record_closed_writer(connection);
  if (!can_release(connection)) {
    return;
  }
  // Each handshake refreshes the description, so a later client has never connected.
  const auto& clients = volume_.get_description().clients();
  const ClientId last_client =
      clients.empty() ? last_connected_client_ : ClientId(*clients.rbegin());
  ClientId min_client = connection.peer == Peer::kDirect ? last_client + 1 : ClientId();
  if (connection.is_probed && get_time() < connection.probe_deadline) {
    min_client = connection.probing_client;
  }
  start_transition([this, instance = connection.instance, min_client](Ownership& state) {
    if (state.owner == instance && !has_connection(instance)) {
      state.min_takeover_client = min_client;
    }
  });
}

void OwnershipLock::remove_connection(Connection& connection) {
  connection.unlink();
  volume_.notify_ownership_waiters();
}

Task<Status> OwnershipLock::identify_connection(Connection& connection, uint64_t instance_id) {
  if (connection.has_requested_write) {
    co_return make_error(ErrorCode::kUnsupported, "connection {} has already sent a write",
                         connection.id);
  }
  connection.peer = Peer::kRelay;
  connection.instance.id = instance_id;
  volume_.notify_ownership_waiters();
  CO_RETURN_IF_ERROR(
      co_await record_owner_connection(connection.instance, is_inherited_guest(connection)));
  co_return volume_.check_not_fenced(connection.get_fenced_instance());
}

Task<Status> OwnershipLock::register_connection(Connection& connection) {
  connection.is_registered = true;
  if (!must_register(connection)) {
    co_return Status();
  }
  const Future<Status> result =
      start_transition([this](Ownership& state) { register_guests(state); });
  co_return co_await result.wait();
}

// The connection of a released guest has a `write_error`, and must not add it again.
bool OwnershipLock::must_register(const Connection& connection) const {
  return connection.is_registered && !connection.write_error && !connection.instance.is_direct() &&
         is_exclusive() && volume_.get_description().has_guest_registry() &&
         may_write(connection.instance) &&
         volume_.get_ownership().lacks_registration(connection.instance);
}

void OwnershipLock::register_guests(Ownership& ownership) const {
  for (const Connection& connection : connections_) {
    if (must_register(connection)) {
      ownership.register_guest(connection.instance);
    }
  }
}

ClientInstance OwnershipLock::Connection::get_fenced_instance() const {
  return {instance.client, is_inherited_guest(*this) ? Ownership::kInheritedGuestId : instance.id};
}

Task<Status> OwnershipLock::record_owner_connection(ClientInstance instance, bool is_inherited) {
  if (!is_inherited && is_idle() && !volume_.get_ownership().min_takeover_client) {
    co_return Status();
  }
  const Future<Status> result = start_transition([this, instance, is_inherited](Ownership& state) {
    if (state.owner == instance && has_connection(instance)) {
      state.min_takeover_client.reset();
      state.is_owner_inherited |= is_inherited && !state.is_owner_designated;
    }
  });
  co_return co_await result.wait();
}

bool OwnershipLock::is_uncontended_writer(const Connection& connection) const {
  if (!is_exclusive()) {
    return connection.has_written;
  }
  return connection.serial == writer_serial_ && is_idle() && !volume_.must_store_ownership() &&
         volume_.get_ownership().is_uncontended_owner(connection.instance) &&
         !must_store_host(connection);
}

// A handover to the owner's client clears its host, and the next write decides the new one.
// Without a read lease, such a handover may have finished without this gateway's knowledge.
bool OwnershipLock::must_store_host(const Connection& connection) const {
  return !connection.host.empty() && volume_.get_description().has_guest_registry() &&
         (volume_.get_ownership().owner_host.empty() || !volume_.has_read_lease());
}

Task<Status> OwnershipLock::acquire_ownership(ConnectionPointer connection, bool has_data,
                                              nbd::LivenessCheck check_liveness) {
  if (is_exclusive()) {
    connection->has_requested_write = true;
    closed_writers_.erase(connection->instance);
    CO_RETURN_IF_ERROR(
        co_await wait_for_ownership(connection, has_data, std::move(check_liveness)));
    if (std::exchange(writer_serial_, connection->serial) != connection->serial) {
      ++term_;
    }
  }
  connection->has_written = true;
  co_return Status();
}

Task<Status> OwnershipLock::wait_for_ownership(ConnectionPointer connection, bool has_data,
                                               nbd::LivenessCheck check_liveness) {
  const auto verdict = std::make_shared<std::optional<Verdict>>();
  while (!connection->write_error) {
    const uint64_t notification_count = volume_.get_ownership_notification_count();
    const Future<Status> result =
        start_transition([this, connection, has_data, verdict](Ownership& state) {
          *verdict = record_write(state, *connection, has_data);
        });
    CO_RETURN_IF_ERROR(co_await result.wait());
    if (connection->write_error) {
      break;
    }
    if (!*verdict) {
      const uint64_t write_count = write_count_;
      CO_RETURN_IF_ERROR(co_await check_liveness());
      connection->live_write_count = write_count;
    } else if (*verdict == Verdict::kWaiting) {
      // A close can be behind the unread data of waiting writes. A relay sends none before it owns.
      if (connection->peer != Peer::kRelay) {
        connection->live_write_count.reset();
      }
      co_await volume_.wait_for_ownership_notification(notification_count);
    } else if (*verdict == Verdict::kRefused) {
      co_return make_refusal(connection->instance);
    } else if (volume_.get_ownership().owner == connection->instance) {
      co_return Status();
    }
  }
  co_return get_write_error(*connection);
}

// A reconnection would make a fenced guest's write a retry, whose refusal a relay reports as EIO.
// From format version 5, such a fence is permanent, so a stale copy of it is valid.
std::unexpected<Error> OwnershipLock::get_write_error(const Connection& connection) const {
  if (volume_.get_description().has_guest_registry() && !connection.instance.is_direct() &&
      volume_.get_ownership().fenced.contains(connection.instance)) {
    return make_refusal(connection.instance);
  }
  return std::unexpected(connection.write_error.value());
}

std::optional<Verdict> OwnershipLock::record_write(Ownership& ownership, Connection& connection,
                                                   bool has_data) {
  const ClientInstance writer = connection.instance;
  if (!connection.is_linked() || connection.write_error) {
    return Verdict::kRefused;
  }
  if (!volume_.check_not_fenced(connection.get_fenced_instance())) {
    replace_older_connections(connection);  // A handover must not revive a copy of this write.
    return Verdict::kRefused;
  }
  if (connection.waiting_write_count.value_or(write_count_) != write_count_) {
    end_writes(connection, ErrorCode::kPermissionDenied, "another host of the client has written");
    return Verdict::kRefused;
  }
  if (is_of_other_host(connection) &&
      !(connection.follows_hangup && ownership.min_takeover_client)) {
    return wait_for_other_host(connection);
  }
  const std::optional<ClientInstance> owner = ownership.owner;
  Ownership next = ownership;
  const Verdict verdict =
      next.record_write(writer, may_rival_be_running(ownership, writer), has_data);
  if (verdict == Verdict::kAccepted) {
    next.is_owner_inherited = is_inherited_guest(connection);
    next.owner_host = volume_.get_description().has_guest_registry() ? connection.host : "";
  }
  if (connection.live_write_count == write_count_) {
    replace_older_connections(connection);
  } else if (verdict == Verdict::kAccepted) {
    return std::nullopt;
  }
  // The delayed write of a dead guest must not fence the waiter. A relay does not resend it.
  if (next.waiters.size() > ownership.waiters.size() && owner && !owner->is_direct()) {
    end_instance_writes(*owner, "another client has begun to wait");
  }
  ownership = std::move(next);
  return verdict;
}

bool OwnershipLock::is_of_other_host(const Connection& connection) const {
  const Ownership& ownership = volume_.get_ownership();
  return ownership.owner == connection.instance && !ownership.owner_host.empty() &&
         !connection.host.empty() && connection.host != ownership.owner_host;
}

Verdict OwnershipLock::wait_for_other_host(Connection& connection) {
  if (!std::exchange(connection.waiting_write_count, write_count_)) {
    log_warning("write waits for another host with the same URI",
                {{"name", volume_.get_description().name(), LogField::kQuoted},
                 {"host", connection.host},
                 {"owner_host", volume_.get_ownership().owner_host}});
  }
  has_waiting_host_ = true;
  return Verdict::kWaiting;
}

bool OwnershipLock::may_rival_be_running(const Ownership& ownership, ClientInstance writer) const {
  const auto may_resend_write = [&](ClientInstance waiter) {
    return waiter.is_direct() && !closed_writers_.contains(waiter);
  };
  if (ownership.is_contested && std::ranges::any_of(ownership.waiters, may_resend_write)) {
    return true;
  }
  const std::optional<ClientInstance> owner = ownership.owner;
  return std::ranges::any_of(connections_, [&](const Connection& other) {
    if (other.write_error) {
      return false;
    }
    if (ownership.is_contested) {
      return other.peer != Peer::kRelay && other.has_requested_write && may_write(other.instance);
    }
    // A direct owner from before format version 4 stands for any instance of its client.
    return owner && other.instance.client == owner->client &&
           volume_.check_not_fenced(other.get_fenced_instance()) &&
           (other.instance == owner || other.instance.client != writer.client);
  });
}

void OwnershipLock::replace_older_connections(const Connection& successor) {
  // Besides `successor` and a connection that it replaces, there must be one that it succeeds.
  const bool may_be_reconnection =
      !volume_.is_first_holder() || last_serial_ - disconnect_count_ > 2;
  for (Connection& other : connections_) {
    if (other.instance == successor.instance && other.serial < successor.serial &&
        !other.write_error) {
      // A direct one may be the destination of a live migration whose source has reconnected.
      const bool must_reconnect =
          other.peer == Peer::kRelay || (!other.has_written && may_be_reconnection);
      end_writes(other, must_reconnect ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
                 "a newer connection of the client has sent a write");
      volume_.notify_ownership_waiters();
    }
  }
}

void OwnershipLock::end_instance_writes(ClientInstance instance, std::string_view reason) {
  for (Connection& connection : connections_) {
    if (connection.instance == instance) {
      end_writes(connection, ErrorCode::kUnavailable, reason);
    }
  }
}

Status OwnershipLock::admit_write(Connection& connection) {
  if (connection.write_error) {
    return get_write_error(connection);
  }
  if (is_exclusive() && (connection.serial != writer_serial_ ||
                         volume_.get_ownership().owner != connection.instance)) {
    RETURN_IF_ERROR(volume_.check_not_failed());
    return make_refusal(connection.instance);
  }
  connection.live_write_count = ++write_count_;
  connection.waiting_write_count.reset();
  if (std::exchange(has_waiting_host_, false)) {
    volume_.notify_ownership_waiters();
  }
  return {};
}

Task<Status> OwnershipLock::release_instance(ClientInstance instance, bool is_registered) {
  if (!is_exclusive()) {
    co_return Status();
  }
  end_instance_writes(instance, "the instance has been released");
  volume_.notify_ownership_waiters();
  const Future<Status> result = start_transition([this, instance, is_registered](Ownership& state) {
    if (is_registered && !instance.is_direct() && volume_.get_description().has_guest_registry() &&
        !state.has_record(instance)) {
      return;  // A later handover may have designated its client.
    }
    const ClientInstance inherited_guest{instance.client, Ownership::kInheritedGuestId};
    const bool is_inherited = instance.is_direct() && state.fenced.contains(inherited_guest);
    state.release_instance(is_inherited ? inherited_guest : instance);
  });
  co_return co_await result.wait();
}

void OwnershipLock::store_upgraded_ownership() {
  if (volume_.must_store_ownership() ||
      std::ranges::any_of(connections_, std::bind_front(&OwnershipLock::must_register, this))) {
    start_transition([this](Ownership& state) { register_guests(state); });
  }
  if (volume_.get_description().has_guest_registry()) {
    store_owner_host();
  }
}

// The owner's host is that of its writing connection. An owner that has not written since it
// reconnected has none, and its host is known only if all of its connections share one.
void OwnershipLock::store_owner_host() {
  const std::optional<ClientInstance> owner = volume_.get_ownership().owner;
  const bool has_writer =
      std::ranges::find(connections_, writer_serial_, &Connection::serial) != connections_.end();
  std::set<std::string> hosts;
  for (Connection& connection : connections_) {
    if (std::exchange(connection.has_unstored_host, false) && connection.instance == owner &&
        !connection.write_error && (!has_writer || connection.serial == writer_serial_)) {
      hosts.insert(connection.host);
    }
  }
  if (hosts.size() == 1 && !hosts.begin()->empty()) {
    start_transition([owner, host = *hosts.begin()](Ownership& state) {
      if (state.owner == owner && state.owner_host.empty() && !state.is_owner_designated) {
        state.owner_host = host;
      }
    });
  }
}

void OwnershipLock::replace_connection(uint64_t id) {
  for (Connection& connection : connections_) {
    if (connection.id == id) {
      end_writes(connection, ErrorCode::kUnavailable, "the client has replaced the connection");
    }
  }
  ++term_;
}

bool OwnershipLock::has_connected_writer() const {
  return std::ranges::any_of(connections_, [&](const Connection& connection) {
    if (!may_write(connection.instance)) {
      return false;
    }
    // The shard does not record which clients of a shared attachment wrote under earlier holders.
    if (!is_exclusive()) {
      return connection.has_written || !volume_.is_first_holder();
    }
    // A guest may have been migrated, and not have written since. Without a relay, it has then
    // been connected together with the source.
    const bool may_be_destination =
        connection.peer == Peer::kDirect &&
        (connection.has_met_other_owner || connection.live_write_count != write_count_);
    return connection.peer == Peer::kRelay ||
           (!connection.write_error &&
            (may_be_destination || volume_.get_ownership().owner == connection.instance));
  });
}

bool OwnershipLock::has_multiple_guests() const {
  std::set<ClientInstance> guests;
  bool has_relay = false;
  for (const Connection& connection : connections_) {
    if (connection.peer != Peer::kUnidentifiedRelay && may_write(connection.instance)) {
      guests.insert(connection.instance);
      has_relay |= connection.peer == Peer::kRelay;
    }
  }
  return is_exclusive() && has_relay && guests.size() > 1;
}

Future<Status> OwnershipLock::start_transition(Volume::OwnershipTransition transition) {
  Future<Status> result;
  transitions_.spawn(run_transition(std::move(transition), result));
  return result;
}

Task<> OwnershipLock::run_transition(Volume::OwnershipTransition transition,
                                     Future<Status> result) {
  const Semaphore::Permit permit = co_await transition_lock_.acquire();
  result.set_value(co_await volume_.update_ownership(std::move(transition)));
}

// A replaced connection does not count, because its peer may be gone without a close. Neither does
// one that would wait for the owner's host.
bool OwnershipLock::has_connection(ClientInstance instance) const {
  return std::ranges::any_of(connections_, [&](const Connection& connection) {
    return connection.instance == instance && !connection.write_error &&
           !is_of_other_host(connection);
  });
}

// Whether the close of `connection` can tell that its instance has ended. An inherited guest shares
// instance 0 with the tools on its URI, and only its relay releases it.
bool OwnershipLock::can_release(const Connection& connection) const {
  const bool is_tool_of_inherited_owner =
      connection.peer == Peer::kDirect && volume_.get_ownership().is_owner_inherited;
  return is_exclusive() && connection.peer != Peer::kRelay && !connection.write_error &&
         !(is_tool_of_inherited_owner && volume_.get_ownership().owner == connection.instance) &&
         !is_of_other_host(connection) && !volume_.is_read_only(connection.instance.client);
}

bool OwnershipLock::may_write(ClientInstance instance) const {
  return !volume_.is_read_only(instance.client) && volume_.check_not_fenced(instance);
}

bool OwnershipLock::is_exclusive() const {
  return !volume_.get_description().is_shared() &&
         !volume_.get_description().has_snapshot_version();
}

}  // namespace caldera
