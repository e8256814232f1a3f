#include "nbd/relay.h"

#include "base/log.h"
#include "nbd/disk_claimant.h"
#include "nbd/server.h"

namespace caldera::nbd {
namespace {

// A guest can start during a failover, but its start does not hang during a longer outage.
constexpr Duration kOpenTimeout = 60s;
constexpr Duration kNoSpaceRetryDelay = 1s;

}  // namespace

class Relay::RemoteDevice final : public BlockDevice {
 public:
  RemoteDevice(Relay& relay, RelayWriters::Guest guest, uint32_t socket,
               std::unique_ptr<ReconnectingClient> client, uint64_t version)
      : relay_(relay),
        guest_(std::move(guest)),
        client_(std::move(client)),
        info_{.size_bytes = client_->get_size(),
              .is_read_only = client_->has_flag(kExportReadOnly),
              .allows_multiple_connections = client_->has_flag(kExportCanMultiConn)},
        open_term_(relay.writer_term_),
        state_{.version = version,
               .is_connected = true,
               .idle_socket = socket,
               .needs_claim = !info_.allows_multiple_connections} {
    registration_ = relay_.connected_guests_.emplace(
        guest_, GuestConnection{info_.size_bytes, socket, state_.needs_claim});
    tasks_.spawn(client_->maintain_connection());  // A detach then needs --force.
    relay_.replace_lost_socket(guest_);
    const std::optional<Instant> idle_time = relay_.take_idle_time(guest_);
    if (idle_time && state_.needs_claim && relay_.writers_.default_export_guests.contains(guest_)) {
      relay_.paused_guests_.emplace(guest_, *idle_time);
      may_be_paused_ = true;
    }
    relay_.store_guest(guest_, state_);
    if (!info_.allows_multiple_connections) {
      claimant_.emplace(*client_, state_.version, idle_time, [this](uint64_t version) {
        state_.version = version;
        relay_.store_guest(guest_, state_);
      });
    }
  }

  ~RemoteDevice() override {
    relay_.connected_guests_.erase(registration_);
    if (relay_.connected_guests_.contains(guest_) || relay_.lost_sockets_.contains(guest_)) {
      relay_.refresh_guest(guest_);
    } else if (has_disconnected_) {
      relay_.remove_guest(guest_);
    } else {
      relay_.store_guest(guest_, {.version = state_.version, .needs_claim = state_.needs_claim});
    }
  }

  void record_disconnect() override { has_disconnected_ = true; }

  void record_modification_request() override {
    if (claimant_ && claimant_->record_write_request()) {
      state_.idle_socket = 0;
      relay_.store_guest(guest_, state_);
    }
  }

  const DeviceInfo& get_info() const override { return info_; }

  void record_request(size_t pending_count, bool accesses_data) override {
    if (may_be_paused_ && !accesses_data) {
      return;  // QEMU also flushes the disks of a paused domain.
    }
    if (std::exchange(may_be_paused_, false)) {
      tasks_.spawn(record_resumption());
    }
    if (claimant_) {
      claimant_->record_request(pending_count);
    }
  }

  void start_read(Operation operation) override { tasks_.spawn(run_read(std::move(operation))); }

  void start_write(Operation operation, Buffer data) override {
    tasks_.spawn(run_write(std::move(operation), std::move(data)));
  }

  // The protocol permits "allocated" for any range.
  Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t /*offset*/,
                                                             uint64_t length) override {
    co_return std::vector<AllocationExtent>{{.length = length, .is_allocated = true}};
  }

 private:
  Task<> record_resumption() {
    co_await sleep_for(RequestClock::kMaxResendDelay);
    relay_.paused_guests_.erase(guest_);
    relay_.refresh_guest(guest_);
  }

  Task<> run_read(Operation operation) {
    Result<Buffer> data =
        co_await client_->call(Command::kRead, operation.get_offset(), operation.get_length());
    if (claimant_) {
      claimant_->record_reply();
    }
    data ? operation.complete_read({&*data, 1}) : operation.fail(data.error());
  }

  Task<> run_write(Operation operation, Buffer data) {
    const Command command = data.empty() ? Command::kWriteZeroes : Command::kWrite;
    Task<Status> write = send_until_space_suffices(command, operation.get_offset(),
                                                   operation.get_length(), std::move(data));
    if (!info_.allows_multiple_connections) {
      write = run_as_writer(std::move(write));
    }
    operation.complete(co_await write);
  }

  Task<Status> run_as_writer(Task<Status> write) {
    if (!is_claim_decided_) {
      CO_RETURN_IF_ERROR(co_await send_claim());
    }
    const Semaphore::Permit lock = co_await relay_.write_lock_.acquire();
    if (writer_term_ != relay_.writer_term_) {
      co_return make_error(ErrorCode::kPermissionDenied, "another client has written the volume");
    }
    const Status status = co_await write;
    // The gateway would accept this guest again on a newer connection, if its URI is the writer's.
    if (has_error(status, ErrorCode::kPermissionDenied) &&
        std::exchange(writer_term_, std::nullopt)) {
      co_await relay_.record_claim(guest_, /*is_accepted=*/false);
    }
    co_return status;
  }

  Task<Status> send_claim() {
    const Semaphore::Permit lock = co_await relay_.write_lock_.acquire(UINT64_MAX);
    if (!is_claim_decided_ && !relay_.writers_.displaced.contains(guest_)) {
      // The gateway would rank this connection below that of a local guest that connected later.
      if (open_term_ != relay_.writer_term_) {
        client_->replace_connection();
      }
      const bool is_writer = !guest_.process.empty() && guest_ == relay_.writers_.current;
      CO_ASSIGN_OR_RETURN(const bool is_accepted, co_await claimant_->claim_disk(is_writer));
      if (is_accepted) {
        writer_term_ = ++relay_.writer_term_;
      }
      co_await relay_.record_claim(guest_, is_accepted);
      registration_->second.awaits_claim = !is_accepted;
      if (guest_.process.empty()) {
        relay_.refresh_guest(guest_);
      }
    }
    is_claim_decided_ = true;
    co_return Status();
  }

  Task<Status> send_until_space_suffices(Command command, uint64_t offset, uint32_t length,
                                         Buffer data) {
    CO_RETURN_IF_ERROR(
        co_await client_->call(command, offset, length, std::move(data),
                               std::bind_front(&RemoteDevice::wait_for_space, this)));
    co_return Status();
  }

  Task<> wait_for_space() {
    if (get_time() >= next_no_space_log_time_) {
      next_no_space_log_time_ = get_time() + 1min;
      log_warning("writes wait until the cluster has free space");
    }
    co_await sleep_for(kNoSpaceRetryDelay);
  }

  Relay& relay_;
  RelayWriters::Guest guest_;
  std::unique_ptr<ReconnectingClient> client_;
  std::optional<DiskClaimant> claimant_;  // Absent if all connections or none may write.
  DeviceInfo info_;
  uint64_t open_term_;
  RelayWriters::OpenGuest state_;
  decltype(Relay::connected_guests_)::iterator registration_;
  bool has_disconnected_ = false;
  bool is_claim_decided_ = false;
  bool may_be_paused_ = false;           // Until this connection's first access to data.
  std::optional<uint64_t> writer_term_;  // Absent unless the claim was accepted.
  Instant next_no_space_log_time_;
  TaskScope tasks_;
};

Task<Status> Relay::serve_client(Stream& client, std::string process, uint32_t socket,
                                 std::function<void()> on_open) {
  CO_ASSIGN_OR_RETURN(Handshake handshake, co_await begin_handshake(client));
  // Only the limits of the connection apply, so a client that is paused is never disconnected.
  co_return co_await serve_connection(
      client, std::move(handshake),
      std::bind_front(&Relay::open_device, this, std::move(process), socket, std::move(on_open)),
      {.memory = std::make_shared<MemoryBudget>(kTiB)});
}

Task<Result<std::unique_ptr<BlockDevice>>> Relay::open_device(std::string process, uint32_t socket,
                                                              std::function<void()> on_open,
                                                              std::string export_name) {
  const RelayWriters::Guest* const guest =
      export_name.empty() ? find_default_export_guest(process) : nullptr;
  const bool has_default_export = guest != nullptr;
  // This includes a second connection of the guest, which an online resize opens.
  if (has_default_export) {
    export_name = guest->export_name;
  }
  CO_ASSIGN_OR_RETURN(const RelayTarget target, find_target_(export_name));
  const RelayWriters::Guest new_guest{process, target.local_export_name};
  const bool is_reconnection = (has_default_export || writers_.open_guests.contains(new_guest)) &&
                               !connected_guests_.contains(new_guest);
  CO_ASSIGN_OR_RETURN(auto client,
                      co_await ReconnectingClient::connect(network_, target.uri, target.start_tls,
                                                           {.first_connection = kOpenTimeout}));
  // The start of a guest, or a migration to this host, then fails instead of its first write.
  if (client->is_displaced() && !is_reconnection) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "another client has written the volume since these settings were printed: "
                         "run 'caldera volume attach' again for this host");
  }
  CO_RETURN_IF_ERROR(check_connection(new_guest, *client));
  // The record has a version before the guest can issue a write. A recorded guest may resend an
  // older write, so it keeps its version.
  uint64_t version = kUnstableVersion;
  if (writers_.open_guests.contains(new_guest)) {
    version = writers_.open_guests.at(new_guest).version;
  } else if (!client->has_flag(kExportCanMultiConn)) {
    version = co_await query_current_version(*client);
  }
  if (export_name.empty() && !process.empty()) {
    writers_.default_export_guests.insert(new_guest);
    std::ignore = try_store_writers();
  }
  on_open();
  co_return std::make_unique<RemoteDevice>(*this, new_guest, socket, std::move(client), version);
}

Status Relay::check_connection(const RelayWriters::Guest& guest,
                               const ReconnectingClient& client) const {
  const auto connection = connected_guests_.find(guest);
  if (client.has_successor() && connection != connected_guests_.end() &&
      connection->second.size_bytes < client.get_size()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the destination of a migration is connected, and would keep size {}",
                      connection->second.size_bytes);
  }
  const auto has_export = [&](const auto& entry) {
    return entry.first.export_name == guest.export_name;
  };
  if (client.is_writer_with_successor() && std::ranges::none_of(connected_guests_, has_export) &&
      !guest.process.empty() && !writers_.open_guests.contains(guest) &&
      !older_processes_.contains(guest.process)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "a guest with later settings is running, and its first write would displace "
                      "this one: run 'caldera volume attach' again for this host");
  }
  return {};
}

Task<> Relay::record_claim(RelayWriters::Guest guest, bool is_accepted) {
  if (is_accepted && guest == writers_.current) {
    co_return;
  }
  const RelayWriters::Guest displaced_guest =
      is_accepted ? std::exchange(writers_.current, guest) : guest;
  if (!displaced_guest.process.empty()) {
    writers_.displaced.insert(displaced_guest);
  }
  // A relay's only guest does not depend on the host's free space.
  Status status = try_store_writers();
  while (!status && !writers_.displaced.empty()) {
    co_await sleep_for(kNoSpaceRetryDelay);
    status = store_writers_(writers_);
  }
}

const RelayWriters::Guest* Relay::find_default_export_guest(const std::string& process) const {
  for (const RelayWriters::Guest& guest : writers_.default_export_guests) {
    if (guest.process == process) {
      return &guest;
    }
  }
  return nullptr;
}

void Relay::watch_inherited_guests(const GuestIdleCheck& is_idle) {
  is_idle_ = is_idle;
  for (const auto& [guest, state] : writers_.open_guests) {
    for (const uint32_t socket : state.sockets) {
      lost_sockets_.emplace(guest, socket);
    }
    // The resent writes of the relay's own writer overtake no other client's.
    if (guest != writers_.current || guest.process.empty()) {
      inherited_guests_.emplace(guest, Instant());
      guest_watchers_.spawn(watch_guest(guest, state));
    }
  }
}

// A guest that fails one check is not checked again: after a pause, it holds its socket for a
// moment although it has a request.
Task<> Relay::watch_guest(RelayWriters::Guest guest, RelayWriters::OpenGuest state) {
  const auto is_socket_idle = [&](uint32_t socket) { return is_idle_(guest.process, socket); };
  while (state.idle_socket != 0 && !state.may_hold_write && inherited_guests_.contains(guest)) {
    const Instant check_time = get_time();
    if (!std::ranges::all_of(state.sockets, is_socket_idle)) {
      co_return;
    }
    inherited_guests_[guest] = check_time;
    co_await sleep_for(RequestClock::kTickInterval);
  }
}

void Relay::replace_lost_socket(const RelayWriters::Guest& guest) {
  const auto [first, last] = lost_sockets_.equal_range(guest);
  const auto closed_entry = std::find_if(
      first, last, [&](const auto& entry) { return !is_idle_(guest.process, entry.second); });
  if (closed_entry != last) {
    lost_sockets_.erase(closed_entry);
  }
}

std::optional<Instant> Relay::take_idle_time(const RelayWriters::Guest& guest) {
  if (lost_sockets_.contains(guest) && inherited_guests_.contains(guest)) {
    return inherited_guests_.at(guest);  // The write may be resent on the next connection.
  }
  const auto entry = inherited_guests_.extract(guest);
  if (paused_guests_.contains(guest)) {
    return paused_guests_.at(guest);
  }
  return entry ? std::optional(entry.mapped()) : std::nullopt;
}

void Relay::store_guest(const RelayWriters::Guest& guest, RelayWriters::OpenGuest state) {
  state.may_hold_write = paused_guests_.contains(guest);
  state.sockets.clear();
  for (auto [entry, last] = connected_guests_.equal_range(guest); entry != last; ++entry) {
    if (!guest.process.empty() || entry->second.awaits_claim) {
      state.sockets.push_back(entry->second.socket);
    }
  }
  for (auto [entry, last] = lost_sockets_.equal_range(guest); entry != last; ++entry) {
    state.sockets.push_back(entry->second);
  }
  if (guest.process.empty() && state.sockets.empty()) {
    writers_.open_guests.erase(guest);
  } else {
    writers_.open_guests[guest] = std::move(state);
  }
  std::ignore = try_store_writers();
}

void Relay::refresh_guest(const RelayWriters::Guest& guest) {
  if (const auto entry = writers_.open_guests.find(guest); entry != writers_.open_guests.end()) {
    store_guest(guest, entry->second);
  }
}

// After DISC, the next connection of the process is a new client, and resends nothing.
void Relay::remove_guest(const RelayWriters::Guest& guest) {
  paused_guests_.erase(guest);
  size_t removed_count = writers_.displaced.erase(guest) +
                         writers_.default_export_guests.erase(guest) +
                         writers_.open_guests.erase(guest);
  if (writers_.current == guest) {
    writers_.current = {};
    ++removed_count;
  }
  if (removed_count > 0) {
    std::ignore = try_store_writers();
  }
}

Status Relay::try_store_writers() {
  Status status = store_writers_(writers_);
  if (!status) {
    log_warning("relay writers not stored", {{"error", status.error()}});
    if (!std::exchange(is_retrying_store_, true)) {
      store_retry_.spawn(retry_store());
    }
  }
  return status;
}

Task<> Relay::retry_store() {
  while (is_retrying_store_) {
    co_await sleep_for(kNoSpaceRetryDelay);
    is_retrying_store_ = !store_writers_(writers_);
  }
}

Task<bool> is_target_revoked(Network& network, RelayTarget target) {
  const std::optional<Status> status = co_await run_until_deadline(
      Client::query_export(network, target.uri, target.start_tls), get_time() + kOpenTimeout);
  co_return status.has_value() && !*status && status->error().detail == kRefusedByPolicy;
}

}  // namespace caldera::nbd
