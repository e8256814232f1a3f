#include "nbd/relay.h"

#include "base/log.h"
#include "nbd/reconnecting_client.h"
#include "nbd/server.h"

namespace caldera::nbd {
namespace {

// A guest can start during a failover, but its start does not hang during a longer outage.
constexpr Duration kOpenTimeout = 60s;
constexpr Duration kRevocationCheckTimeout = 1s;
constexpr Duration kNoSpaceRetryDelay = 1s;

Task<Result<std::unique_ptr<ReconnectingClient>>> connect_to_target(Network& network,
                                                                    const RelayTarget& target,
                                                                    Duration timeout) {
  return ReconnectingClient::connect(network, target.uri, target.start_tls,
                                     {.first_connection = timeout});
}

}  // namespace

class Relay::RemoteDevice final : public BlockDevice {
 public:
  RemoteDevice(Relay& relay, std::unique_ptr<ReconnectingClient> client)
      : relay_(relay),
        client_(std::move(client)),
        info_{.size_bytes = client_->get_size(),
              .is_read_only = client_->has_flag(kExportReadOnly),
              .allows_multiple_connections = client_->has_flag(kExportCanMultiConn)} {}

  const DeviceInfo& get_info() const override { return info_; }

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
  Task<> run_read(Operation operation) {
    Result<Buffer> data =
        co_await client_->call(Command::kRead, operation.get_offset(), operation.get_length());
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
    const Semaphore::Permit lock =
        co_await relay_.write_lock_.acquire(writer_term_ ? 1 : UINT64_MAX);
    if (writer_term_ && writer_term_ != relay_.writer_term_) {
      co_return make_error(ErrorCode::kPermissionDenied, "another client of the relay has written");
    }
    CO_RETURN_IF_ERROR(co_await write);
    if (!writer_term_) {
      writer_term_ = ++relay_.writer_term_;
    }
    co_return Status();
  }

  Task<Status> send_until_space_suffices(Command command, uint64_t offset, uint32_t length,
                                         Buffer data) {
    while (true) {
      const Result<Buffer> result = co_await client_->call(command, offset, length, data);
      if (!has_error(result, ErrorCode::kNoSpace)) {
        CO_RETURN_IF_ERROR(result);
        co_return Status();
      }
      if (get_time() >= next_no_space_log_time_) {
        next_no_space_log_time_ = get_time() + 1min;
        log_warning("writes wait until the cluster has free space");
      }
      co_await sleep_for(kNoSpaceRetryDelay);
    }
  }

  Relay& relay_;
  std::unique_ptr<ReconnectingClient> client_;
  DeviceInfo info_;
  std::optional<uint64_t> writer_term_;  // Absent until a write has succeeded.
  Instant next_no_space_log_time_;
  TaskScope tasks_;
};

Task<Status> Relay::serve_client(Stream& client) {
  CO_ASSIGN_OR_RETURN(Handshake handshake, co_await begin_handshake(client));
  // Only the limits of the connection apply, so a client that is paused is never disconnected.
  co_return co_await serve_connection(client, std::move(handshake),
                                      std::bind_front(&Relay::open_device, this),
                                      {.memory = std::make_shared<MemoryBudget>(kTiB)});
}

Task<Result<std::unique_ptr<BlockDevice>>> Relay::open_device(std::string export_name) {
  CO_ASSIGN_OR_RETURN(const RelayTarget target, find_target_(export_name));
  CO_ASSIGN_OR_RETURN(auto client, co_await connect_to_target(network_, target, kOpenTimeout));
  // The start of a guest, or a migration to this host, then fails instead of its first write.
  if (client->is_displaced()) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "another client has written the volume since these settings were printed: "
                         "run 'caldera volume attach' again for this host");
  }
  co_return std::make_unique<RemoteDevice>(*this, std::move(client));
}

Task<bool> is_target_revoked(Network& network, RelayTarget target) {
  co_return has_error(co_await connect_to_target(network, target, kRevocationCheckTimeout),
                      ErrorCode::kPermissionDenied);
}

}  // namespace caldera::nbd
