#include "relay/relay.h"

#include "base/log.h"
#include "base/scope_exit.h"
#include "nbd/transmission.h"

namespace caldera::relay {
namespace {

// A guest can start during a failover, but its start does not hang during a longer outage.
constexpr Duration kOpenTimeout = 60s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kRevocationQueryTimeout = 5s;
// QEMU has at most 16 requests in flight, so its read passes any writes that wait.
constexpr uint64_t kMaxStalledWriteBytes = 15 * uint64_t{nbd::kMaxPayloadSize};
constexpr Duration kRivalPollInterval = 50ms;
constexpr Duration kSizeRefreshInterval = 2s;
constexpr Duration kRequestPollInterval = 50ms;

// Only the limits of the connection apply, so a client that is paused is never disconnected.
Task<Status> serve_device(Stream& stream, nbd::BlockDevice& device, ConnectionSettings settings) {
  nbd::Transmission transmission(stream, device,
                                 {.has_structured_replies = settings.has_structured_replies,
                                  .has_allocation_context = settings.has_allocation_context},
                                 {.memory = std::make_shared<nbd::MemoryBudget>(kTiB)});
  co_return co_await transmission.serve_requests();
}

bool can_withdraw_registration(const GuestRecord& guest) {
  return !guest.is_closed && !guest.is_device() && guest.device_count == 0 &&
         !guest.has_acquired_ownership && !guest.is_waiting && !guest.has_been_fenced &&
         !guest.is_displaced;
}

// Whether `guest` has sent no write, and has closed all of its connections itself, without DISC.
bool is_closed_reader(const GuestRecord& guest) {
  return guest.lost_connection_count > 0 && !guest.was_disconnected_by_relay &&
         guest.has_requested_ownership && can_withdraw_registration(guest);
}

}  // namespace

// One connection of a guest. It has its own connection to the gateway.
class RelayServer::GuestDevice final : public nbd::BlockDevice {
 public:
  GuestDevice(RelayServer& relay, Guest guest) : relay_(relay), guest_(guest) {
    CALDERA_ASSERT(!guest_->is_closed);
    ++guest_->device_count;
    relay_.devices_.push_back(this);
  }

  ~GuestDevice() override {
    tasks_.cancel_all();  // No write may be resent after the release.
    std::erase(relay_.devices_, this);
    --guest_->device_count;
    if (is_transmitting_) {
      guest_->is_connected = --guest_->connection_count > 0;
      guest_->lost_connection_count += may_reconnect() ? 1 : 0;
      guest_->was_disconnected_by_relay |= !has_disconnected_ && !is_closed_by_guest_;
    }
    if (is_closed_reader(*guest_)) {
      relay_.releases_.spawn(relay_.withdraw_unless_fenced(*guest_));
    }
    relay_.update_guest(guest_);
  }

  Task<Status> connect_to_gateway() {
    CO_ASSIGN_OR_RETURN(client_, co_await open_client(nbd::ClientPurpose::kAllRequests));
    info_ = {.size_bytes = client_->get_size(),
             .is_read_only = client_->has_flag(nbd::kExportReadOnly),
             .allows_multiple_connections = client_->has_flag(nbd::kExportCanMultiConn)};
    info_.disk->max_stalled_write_bytes = kMaxStalledWriteBytes;
    tasks_.spawn(client_->maintain_connection());  // A detach then needs --force.
    co_return Status();
  }

  // Replaces connect_to_gateway(), and fails every request with `error`. The kernel and QEMU would
  // wait for another connection if this one were closed or refused.
  void record_revocation(Error error, uint64_t size_bytes) {
    revocation_ = std::move(error);
    info_.size_bytes = size_bytes;
  }

  // Refuses a connection that would leave a guest with failing requests. Its start, its migration
  // or its resize then fails instead.
  Status check_new_connection() const {
    if (client_->is_fenced() && guest_->connection_count + guest_->lost_connection_count == 0) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the client of these settings is fenced: run 'caldera volume attach' again "
                        "for this host");
    }
    if (client_->has_multiple_guests() && guest_->connection_count > 0 &&
        guest_->size_bytes < info_.size_bytes) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the destination of a migration is connected, and would keep size {}",
                        guest_->size_bytes);
    }
    return {};
  }

  void register_connection() {
    is_transmitting_ = guest_->is_connected = true;
    ++guest_->connection_count;
    guest_->lost_connection_count -= guest_->lost_connection_count > 0 ? 1 : 0;
    relay_.update_guest(guest_);
  }

  void set_connection(GuestConnection connection) {
    stream_ = &connection.stream;
    write_ids_ = connection.write_ids;
    has_received_disconnect_ = std::move(connection.has_received_disconnect);
    if (write_ids_ != nullptr && client_) {
      write_ids_->set_sender(sender_);
    } else if (write_ids_ != nullptr) {
      sender_ = write_ids_->get_sender();
    }
  }

  Task<Status> serve_requests(ConnectionSettings settings) {
    if (guest_->is_device() && !revocation_) {
      tasks_.spawn(follow_volume_size());
    }
    const Status status = co_await serve_device(*stream_, *this, settings);
    // The close ends the connection even if its DISC is behind writes that wait.
    has_disconnected_ =
        has_disconnected_ || (has_received_disconnect_ && has_received_disconnect_());
    is_closed_by_guest_ = stream_->is_closed_by_peer();
    co_return status;
  }

  uint64_t get_instance_id() const { return guest_->instance_id; }
  const nbd::DeviceInfo& get_info() const override { return info_; }

  Task<Status> begin_transmission(const nbd::Handshake& /*handshake*/) override {
    guest_->size_bytes = info_.size_bytes;
    follows_lost_connection_ = guest_->lost_connection_count > 0;
    register_connection();
    co_return Status();
  }

  void record_disconnect() override { has_disconnected_ = true; }

  void start_read(nbd::Operation operation) override {
    if (revocation_) {
      operation.fail(*revocation_);
    } else {
      tasks_.spawn(run_read(std::move(operation)));
    }
  }

  void start_write(nbd::Operation operation, Buffer data) override {
    tasks_.spawn(run_write(std::move(operation), std::move(data)));
  }

  Task<Result<std::vector<nbd::AllocationExtent>>> get_allocation(uint64_t offset,
                                                                  uint64_t length) override {
    CO_RETURN_IF_ERROR(
        co_await ensure_client(allocation_client_, nbd::ClientPurpose::kBlockStatus));
    CO_ASSIGN_OR_RETURN(const Buffer reply, co_await allocation_client_->call(
                                                nbd::Command::kBlockStatus, offset, length));
    std::vector<nbd::AllocationExtent> extents;
    for (ByteSpan bytes = reply.get_bytes(); bytes.size() >= sizeof(nbd::ExtentDescriptor);
         bytes = bytes.subspan(sizeof(nbd::ExtentDescriptor))) {
      const auto extent = load_record<nbd::ExtentDescriptor>(bytes);
      extents.push_back({extent.length, (extent.flags & nbd::kExtentZero) == 0});
    }
    if (extents.empty() || extents.front().length == 0) {
      co_return make_error(ErrorCode::kCorrupt, "the gateway sent no extent for offset {}", offset);
    }
    co_return extents;
  }

 private:
  Task<Status> ensure_client(std::unique_ptr<nbd::ReconnectingClient>& client,
                             nbd::ClientPurpose purpose) {
    if (revocation_) {
      co_return std::unexpected(*revocation_);
    }
    const Semaphore::Permit lock = co_await additional_client_lock_.acquire();
    while (!client) {
      if (auto result = co_await open_client(purpose);
          !has_error(result, ErrorCode::kUnavailable)) {
        CO_ASSIGN_OR_RETURN(client, std::move(result));
      }
    }
    co_return Status();
  }

  Task<Result<std::unique_ptr<nbd::ReconnectingClient>>> open_client(nbd::ClientPurpose purpose) {
    CO_ASSIGN_OR_RETURN(const RelayTarget target, relay_.find_target_(guest_->export_name));
    nbd::GuestOptions options{
        .instance_id = guest_->instance_id,
        .gateways = target.gateways,
        .has_closed = std::bind_front(&GuestDevice::has_peer_closed, this),
        .prepare_registration = std::bind_front(&GuestDevice::prepare_registration, this),
        .purpose = purpose,
        .sender = sender_,
        .store_sender = std::bind_front(&GuestDevice::store_sender, this),
        .get_min_base_version = std::bind_front(&GuestDevice::get_min_base_version, this)};
    co_return co_await nbd::ReconnectingClient::connect(
        relay_.network_, target.uri, target.start_tls, {.first_connection = kOpenTimeout},
        std::move(options));
  }

  // The release must also follow a power loss, so the record is stored first.
  bool prepare_registration() {
    if (guest_->is_displaced || guest_->has_been_fenced) {
      return false;  // The gateway may not know that, and must not make it the owner.
    }
    if (!std::exchange(guest_->has_requested_ownership, true) || !guest_->is_stored) {
      guest_->is_stored |= relay_.state_.store_guests(relay_.state_.guests).has_value();
    }
    return guest_->is_stored;
  }

  // A connection that follows a lost one may be an additional one instead of its replacement,
  // unless it has written. After a release, the replacement would connect as a new guest.
  bool may_reconnect() const {
    if (guest_->is_device()) {
      return !has_disconnected_;
    }
    return guest_->process.is_known() &&
           (!has_disconnected_ || (follows_lost_connection_ && (!is_writer_ || is_fenced())));
  }

  bool is_fenced() const { return guest_->has_been_fenced || client_->is_fenced(); }

  void store_sender(nbd::SenderIds sender) {
    sender_ = sender;
    if (write_ids_ != nullptr) {
      write_ids_->set_sender(sender);
    }
  }

  uint64_t get_min_base_version() const {
    return write_ids_ != nullptr ? write_ids_->get_min_base_version() : UINT64_MAX;
  }

  bool has_peer_closed() const { return stream_->get_peer_state() == Stream::PeerState::kClosed; }

  Task<> follow_volume_size() {
    for (Result<Buffer> reply; !has_error(reply, ErrorCode::kPermissionDenied);) {
      co_await sleep_for(kSizeRefreshInterval);
      reply = co_await client_->call(nbd::Command::kRefreshSize, 0, sizeof(nbd::BigUint64));
      if (reply) {
        info_.size_bytes =
            std::max<uint64_t>(info_.size_bytes, load_record<nbd::BigUint64>(reply->get_bytes()));
      }
      // KernelDevice::set_size() must not wait behind requests that wait for the cluster.
      if (guest_->size_bytes < info_.size_bytes) {
        co_await wait_for_started_requests();
        guest_->size_bytes = info_.size_bytes;
      }
    }
  }

  Task<> wait_for_started_requests() {
    const Instant start_time = get_time();
    for (const auto* requests : {&info_.disk->writes, &info_.disk->discards, &info_.disk->reads}) {
      for (Instant now = get_time(); now - requests->get_oldest_operation_age(now) < start_time;
           now = get_time()) {
        co_await sleep_for(kRequestPollInterval);
      }
    }
  }

  // A gateway does not reach a read behind writes for which it has no memory. Such a read is
  // repeated on a connection without writes.
  Task<> run_read(nbd::Operation operation) {
    std::optional<Result<Buffer>> data;
    TaskScope reads;
    if (!client_->is_blocked_by_writes()) {
      reads.spawn(store_result(call_read(*client_, operation), data));
    }
    while (!data && !client_->is_blocked_by_writes()) {
      co_await reads.wait_for_next(get_time() + kRetryDelay);
    }
    if (!data) {
      reads.spawn(store_result(read_on_second_connection(operation), data));
    }
    while (!data) {
      co_await reads.wait_for_next();
    }
    reads.cancel_all();
    *data ? operation.complete_read({&**data, 1}) : operation.fail(data->error());
  }

  static Task<Result<Buffer>> call_read(nbd::ReconnectingClient& client,
                                        const nbd::Operation& operation) {
    return client.call(nbd::Command::kRead, operation.get_offset(), operation.get_length(),
                       /*data=*/{}, /*wait_for_space=*/{}, /*cookie=*/{},
                       operation.is_continuation());
  }

  Task<Result<Buffer>> read_on_second_connection(const nbd::Operation& operation) {
    CO_RETURN_IF_ERROR(co_await ensure_client(read_client_, nbd::ClientPurpose::kReads));
    // It lacks the later growth of a mapped device.
    nbd::ReconnectingClient& client =
        operation.get_offset() + operation.get_length() <= read_client_->get_size() ? *read_client_
                                                                                    : *client_;
    co_return co_await call_read(client, operation);
  }

  Task<> run_write(nbd::Operation operation, Buffer data) {
    const bool is_replay =
        write_ids_ != nullptr &&
        write_ids_->has_recovered_slot(operation.get_cookie(), operation.get_offset());
    if (is_replay && write_ids_->has_applied_slot(operation.get_cookie(), operation.get_offset())) {
      operation.complete();
      co_return;
    }
    Status status = co_await send_write(operation, std::move(data));
    if (is_replay && has_error(status, ErrorCode::kPermissionDenied)) {
      status =
          make_error(ErrorCode::kIo,
                     "an earlier relay may have sent this write, and its replay was refused: {}",
                     status.error());
    }
    if (!revocation_ && client_->is_fenced()) {
      is_owner_ = false;
      const bool was_reversible = std::exchange(guest_->is_fence_reversible, false);
      if (!std::exchange(guest_->has_been_fenced, true) || was_reversible) {
        co_await relay_.store_until_successful();
      }
    }
    operation.complete(status);
  }

  Task<Status> send_write(const nbd::Operation& operation, Buffer data) {
    if (revocation_) {
      co_return std::unexpected(*revocation_);
    }
    if (info_.allows_multiple_connections) {
      co_await client_->refresh_base_version();
    } else if (!may_write_immediately()) {
      CO_RETURN_IF_ERROR(co_await wait_for_ownership());
    }
    ++sent_write_count_;
    const ScopeExit end_write([this] { --sent_write_count_; });
    std::optional<uint64_t> cookie;
    if (write_ids_ != nullptr) {
      cookie = write_ids_->assign_cookie(operation.get_cookie(), operation.get_offset(),
                                         client_->get_base_version());
    }
    const nbd::Command command = data.empty() ? nbd::Command::kWriteZeroes : nbd::Command::kWrite;
    CO_RETURN_IF_ERROR(co_await client_->call(
        command, operation.get_offset(), operation.get_length(), std::move(data),
        std::bind_front(&GuestDevice::wait_for_space, this),
        info_.allows_multiple_connections ? cookie : std::nullopt, operation.is_continuation()));
    if (cookie) {
      write_ids_->record_success(*cookie);
    }
    co_return Status();
  }

  bool may_write_immediately() const {
    return is_owner_ && !is_replaced() && !guest_->has_been_fenced &&
           (client_->distinguishes_guests() || !has_rival(&GuestRecord::is_waiting));
  }

  bool is_replaced() const {
    return is_replaced_ || (write_ids_ != nullptr && write_ids_->is_replaced());
  }

  Status check_may_write() const {
    const bool may_be_unfenced = guest_->is_fence_reversible && client_->distinguishes_guests();
    if (guest_->is_displaced || (guest_->has_been_fenced && !may_be_unfenced)) {
      return make_error(ErrorCode::kPermissionDenied, "the guest is fenced");
    }
    if (is_replaced()) {
      return make_error(ErrorCode::kPermissionDenied,
                        "another connection of the guest has taken over its writes");
    }
    return {};
  }

  // Ends the writes of the guest's other connections that have written. Returns whether one of them
  // still has a write in progress, which it may resend.
  bool replace_writing_connections() {
    bool has_sent_write = false;
    for (GuestDevice* const device : relay_.devices_) {
      const bool has_written =
          device->is_writer_ || (device->write_ids_ != nullptr && device->write_ids_->was_used());
      if (device != this && device->guest_ == guest_ && has_written) {
        device->is_replaced_ = true;
        if (device->write_ids_ != nullptr) {
          device->write_ids_->record_replacement();
        }
        has_sent_write |= device->sent_write_count_ > 0;
      }
    }
    return has_sent_write;
  }

  bool is_rival(const GuestRecord& other) const {
    return &other != &*guest_ && other.export_name == guest_->export_name && !other.is_closed &&
           !other.has_been_fenced && !other.is_displaced;
  }

  bool has_rival(bool GuestRecord::* state) const {
    return std::ranges::any_of(relay_.state_.guests, [&](const GuestRecord& other) {
      return other.*state && is_rival(other);
    });
  }

  // Applies the rule of the lock to the guests of one URI, for a gateway that cannot.
  Task<Status> wait_for_rivals() {
    while (!client_->distinguishes_guests() && !guest_->has_acquired_ownership &&
           has_rival(&GuestRecord::has_acquired_ownership)) {
      co_await sleep_for(kRivalPollInterval);
      CO_RETURN_IF_ERROR(check_may_write());
    }
    if (!client_->distinguishes_guests()) {
      for (GuestRecord& other : relay_.state_.guests) {
        other.has_been_fenced |= other.is_waiting && is_rival(other);
      }
      record_acquisition();
      co_await relay_.store_until_successful();
    }
    co_return Status();
  }

  void record_acquisition() {
    guest_->is_waiting = false;
    if (!std::exchange(guest_->has_acquired_ownership, true)) {
      relay_.update_guest(guest_);
    }
  }

  // The data stays here meanwhile, so that none is in transit if the guest exits.
  Task<Status> wait_for_ownership() {
    const Semaphore::Permit lock = co_await ownership_lock_.acquire();
    if (may_write_immediately()) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(check_may_write());
    if (!guest_->is_stored) {
      co_await relay_.store_until_successful();
    }
    guest_->has_requested_ownership = true;
    if (!guest_->has_acquired_ownership && !std::exchange(guest_->is_waiting, true)) {
      relay_.update_guest(guest_);
    }
    // The gateway can change between the two steps.
    for (bool is_decided = false; !is_decided;) {
      const bool is_decided_by_relay = !client_->distinguishes_guests();
      CO_RETURN_IF_ERROR(co_await wait_for_rivals());
      CO_RETURN_IF_ERROR(co_await client_->acquire_ownership(guest_->has_been_fenced));
      is_decided = client_->distinguishes_guests() ||
                   (is_decided_by_relay && guest_->has_acquired_ownership);
    }
    if (std::exchange(guest_->is_fence_reversible, false)) {
      guest_->has_been_fenced = false;
      relay_.update_guest(guest_);
    }
    record_acquisition();
    is_writer_ = true;
    while (!is_replaced() && replace_writing_connections()) {
      co_await sleep_for(kRivalPollInterval);
    }
    is_owner_ = true;
    co_return check_may_write();
  }

  Task<> wait_for_space() {
    if (get_time() >= next_no_space_log_time_) {
      next_no_space_log_time_ = get_time() + 1min;
      log_warning("writes wait until the cluster has free space");
    }
    co_await sleep_for(kRetryDelay);
  }

  RelayServer& relay_;
  Guest guest_;
  Stream* stream_ = nullptr;
  WriteIdTable* write_ids_ = nullptr;
  std::function<bool()> has_received_disconnect_;
  nbd::SenderIds sender_;
  std::optional<Error> revocation_;  // If set, there is no `client_`.
  std::unique_ptr<nbd::ReconnectingClient> client_;
  // BLOCK_STATUS needs structured replies, which exclude the extensions for shared disks.
  std::unique_ptr<nbd::ReconnectingClient> allocation_client_;
  std::unique_ptr<nbd::ReconnectingClient> read_client_;
  Semaphore additional_client_lock_{1};
  Semaphore ownership_lock_{1};
  nbd::DeviceInfo info_;
  bool is_transmitting_ = false;
  bool has_disconnected_ = false;
  bool is_closed_by_guest_ = false;
  bool follows_lost_connection_ = false;
  bool is_owner_ = false;
  bool is_replaced_ = false;
  bool is_writer_ = false;  // Stays set if the guest is fenced.
  size_t sent_write_count_ = 0;
  Instant next_no_space_log_time_;
  TaskScope tasks_;
};

RelayServer::RelayServer(Network& network, RelayTargetFinder find_target, RelayState state)
    : network_(network), find_target_(std::move(find_target)), state_(std::move(state)) {
  for (auto next = state_.guests.begin(); next != state_.guests.end();) {
    const auto guest = next++;
    guest->is_stored = true;
    guest->has_requested_ownership = true;  // A full file system may have lost that update.
    guest->was_disconnected_by_relay |= guest->is_connected;
    if (guest->is_closed) {
      releases_.spawn(release_guest(guest));
    } else if (is_closed_reader(*guest)) {
      releases_.spawn(withdraw_unless_fenced(*guest));
    }
  }
}

Task<Status> RelayServer::serve_client(Stream& client, ProcessId process,
                                       StreamReplacer replace_stream) {
  CO_ASSIGN_OR_RETURN(nbd::Handshake handshake, co_await nbd::begin_handshake(client));
  CO_ASSIGN_OR_RETURN(
      const nbd::NegotiatedExport negotiated,
      co_await nbd::finish_handshake(client, std::move(handshake),
                                     std::bind_front(&RelayServer::open_device, this, process)));
  auto& device = dynamic_cast<GuestDevice&>(*negotiated.device);
  const ConnectionSettings settings{device.get_instance_id(),
                                    negotiated.extensions.has_structured_replies,
                                    negotiated.extensions.has_allocation_context};
  device.set_connection(replace_stream ? replace_stream(settings) : GuestConnection{client});
  co_return co_await device.serve_requests(settings);
}

Task<Status> RelayServer::resume_client(GuestConnection connection, ConnectionSettings settings) {
  const auto guest =
      std::ranges::find(state_.guests, settings.instance_id, &GuestRecord::instance_id);
  if (guest == state_.guests.end() || guest->is_closed) {
    co_return Status();
  }
  GuestDevice device(*this, guest);
  device.set_connection(connection);
  device.register_connection();
  guest->was_disconnected_by_relay = guest->lost_connection_count > 0;
  Status status;
  do {
    status = co_await device.connect_to_gateway();
  } while (has_error(status, ErrorCode::kUnavailable) && !guest->has_exited);
  if (has_error(status, ErrorCode::kPermissionDenied)) {
    device.record_revocation(status.error(), INT64_MAX);
  } else {
    CO_RETURN_IF_ERROR(std::move(status));
  }
  co_return co_await device.serve_requests(settings);
}

void RelayServer::record_exit(const ProcessId& process) {
  for (auto next = state_.guests.begin(); next != state_.guests.end();) {
    if (const auto guest = next++;
        !guest->is_closed && !guest->is_device() && guest->process.is_same_process(process)) {
      guest->has_exited = true;
      update_guest(guest);
    }
  }
}

void RelayServer::withdraw_registration(uint64_t instance_id) {
  const auto guest = std::ranges::find(state_.guests, instance_id, &GuestRecord::instance_id);
  if (guest == state_.guests.end() || !can_withdraw_registration(*guest)) {
    return;
  }
  const auto released = state_.guests.insert(guest, *guest);
  guest->instance_id = state_.next_instance_id++;
  guest->is_stored = false;
  released->has_exited = true;
  update_guest(released);
}

// A release would remove a fence that the guest has not seen, and a fenced guest delays no writer.
Task<> RelayServer::withdraw_unless_fenced(GuestRecord guest) {
  auto client = co_await connect_instance(guest);
  while (has_error(client, ErrorCode::kUnavailable)) {
    client = co_await connect_instance(guest);
  }
  if (client && !(*client)->is_fenced()) {
    withdraw_registration(guest.instance_id);
  }
}

void RelayServer::record_device_removal(uint64_t instance_id) {
  const auto guest = std::ranges::find(state_.guests, instance_id, &GuestRecord::instance_id);
  CALDERA_ASSERT(guest != state_.guests.end() && guest->is_device() && !guest->is_closed);
  guest->has_exited = true;
  update_guest(guest);
}

Task<> RelayServer::wait_for_releases(Instant deadline) {
  while (!releases_.empty() && get_time() < deadline) {
    co_await releases_.wait_for_next(deadline);
  }
}

Task<Result<std::unique_ptr<nbd::BlockDevice>>> RelayServer::open_device(ProcessId process,
                                                                         std::string export_name) {
  const bool uses_default_export = export_name.empty();
  while (true) {
    const uint64_t new_instance_id = state_.next_instance_id;
    CO_ASSIGN_OR_RETURN(const auto guest,
                        find_or_add_guest(process, export_name, uses_default_export));
    auto device = std::make_unique<GuestDevice>(*this, guest);
    const Status status = co_await device->connect_to_gateway();
    if (status) {
      CO_RETURN_IF_ERROR(device->check_new_connection());
      co_return device;
    }
    if (has_error(status, ErrorCode::kPermissionDenied) && guest->was_disconnected_by_relay &&
        guest->lost_connection_count > 0 && guest->size_bytes > 0) {
      device->record_revocation(status.error(), guest->size_bytes);
      co_return device;
    }
    // Only a new guest passes over a revoked URI. A running one must stay revoked.
    export_name = find_target_(guest->export_name).value_or(RelayTarget()).previous_export_name;
    if (!has_error(status, ErrorCode::kPermissionDenied) || !uses_default_export ||
        guest->instance_id != new_instance_id || export_name.empty()) {
      co_return std::unexpected(status.error());
    }
  }
}

Result<RelayServer::Guest> RelayServer::find_or_add_guest(const ProcessId& process,
                                                          const std::string& export_name,
                                                          bool uses_default_export) {
  const auto find_guest = [&](auto predicate) {
    return std::ranges::find_if(state_.guests, [&](const GuestRecord& guest) {
      return !guest.is_closed && guest.process.is_same_process(process) && predicate(guest);
    });
  };
  // The empty name selects the last URI, but must not move a running guest to a later one.
  auto guest = find_guest(std::mem_fn(&GuestRecord::uses_default_export));
  if (export_name.empty() && guest != state_.guests.end()) {
    return guest;
  }
  ASSIGN_OR_RETURN(const RelayTarget target, find_target_(export_name));
  const auto has_target = [&](const GuestRecord& other) {
    return other.export_name == target.local_export_name;
  };
  const auto may_be_this_writer = [&](const GuestRecord& other) {
    return !other.is_closed && other.has_requested_ownership && other.lost_connection_count > 0 &&
           has_target(other) && !(other.process.is_known() && process.is_known());
  };
  if (std::ranges::any_of(state_.guests, may_be_this_writer)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "before Linux 6.9, a relay cannot recognize a process of another PID "
                      "namespace: run 'caldera volume attach --force'");
  }
  guest = find_guest(has_target);
  if (guest == state_.guests.end()) {
    guest = state_.guests.insert(guest, {.instance_id = state_.next_instance_id++,
                                         .process = process,
                                         .export_name = target.local_export_name});
  }
  guest->uses_default_export |= uses_default_export;
  return guest;
}

// A connection outlives its process if that has passed the socket to a child or to the kernel.
void RelayServer::update_guest(Guest guest) {
  if (guest->device_count == 0 && (guest->has_exited || guest->lost_connection_count == 0)) {
    guest->is_closed = true;
    releases_.spawn(release_guest(guest));
  } else if (background_store_.empty()) {
    background_store_.spawn(store_until_successful());
  }
}

Task<> RelayServer::release_guest(Guest guest) {
  CALDERA_ASSERT(guest->is_closed && guest->device_count == 0);
  if (guest->has_requested_ownership) {
    co_await store_until_successful();
    for (Status status; !(status = co_await send_release(*guest));) {
      log_warning("ownership not released, retrying", {{"error", status.error()}});
      co_await sleep_for(kRetryDelay);
    }
  }
  const GuestRecord record = std::move(*guest);
  state_.guests.erase(guest);
  co_await store_until_successful();
  // A handover may have made the client the owner, although none of its guests has written.
  if (!record.has_requested_ownership && record.size_bytes > 0 &&
      std::ranges::count(state_.guests, record.export_name, &GuestRecord::export_name) == 0) {
    std::ignore = co_await send_release(record);
  }
}

Task<Result<std::unique_ptr<nbd::ReconnectingClient>>> RelayServer::connect_instance(
    const GuestRecord& guest) {
  CO_ASSIGN_OR_RETURN(const RelayTarget target, find_target_(guest.export_name));
  co_return co_await nbd::ReconnectingClient::connect(
      network_, target.uri, target.start_tls, {.first_connection = kOpenTimeout},
      {.instance_id = guest.instance_id, .gateways = target.gateways});
}

Task<Status> RelayServer::send_release(const GuestRecord& guest) {
  const auto client = co_await connect_instance(guest);
  if (client) {
    co_return co_await (*client)->release_ownership();
  }
  // A revoked client owns nothing.
  co_return has_error(client, ErrorCode::kPermissionDenied) ? Status()
                                                            : std::unexpected(client.error());
}

Task<> RelayServer::store_until_successful() {
  for (Status status; !(status = state_.store_guests(state_.guests));) {
    log_warning("relay guests not stored, retrying", {{"error", status.error()}});
    co_await sleep_for(kRetryDelay);
  }
  for (GuestRecord& guest : state_.guests) {
    guest.is_stored = true;
  }
}

Task<bool> is_target_revoked(Network& network, RelayTarget target) {
  nbd::Connector connector(network, target.uri, target.start_tls,
                           /*selects_allocation_context=*/false, target.gateways);
  const auto info = co_await connector.query_export_sequentially(kRevocationQueryTimeout);
  co_return has_error(info, ErrorCode::kPermissionDenied);
}

}  // namespace caldera::relay
