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

using TargetLoader = std::function<Result<RelayTarget>()>;

Task<Result<std::unique_ptr<ReconnectingClient>>> connect_to_target(Network& network,
                                                                    const RelayTarget& target,
                                                                    Duration timeout) {
  return ReconnectingClient::connect(network, target.uri, target.start_tls,
                                     {.first_connection = timeout});
}

class RemoteDevice final : public BlockDevice {
 public:
  RemoteDevice(std::unique_ptr<ReconnectingClient> client, TargetLoader load_target)
      : client_(std::move(client)),
        load_target_(std::move(load_target)),
        info_{.size_bytes = client_->get_size(),
              .is_read_only = client_->has_flag(kExportReadOnly),
              .allows_multiple_connections = client_->has_flag(kExportCanMultiConn)} {}

  const DeviceInfo& get_info() const override { return info_; }

  Task<Result<BufferChain>> read(uint64_t offset, uint32_t length) override {
    CO_ASSIGN_OR_RETURN(Buffer data, co_await client_->call(Command::kRead, offset, length));
    co_return BufferChain{std::move(data)};
  }

  Task<Status> write(uint64_t offset, Buffer data) override {
    const size_t length = data.size();
    return modify_range(Command::kWrite, offset, length, std::move(data));
  }

  Task<Status> write_zeroes(uint64_t offset, uint64_t length) override {
    return modify_range(Command::kWriteZeroes, offset, length, {});
  }

  // The protocol permits "allocated" for any range.
  Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t /*offset*/,
                                                             uint64_t length) override {
    co_return std::vector<AllocationExtent>{{.length = length, .is_allocated = true}};
  }

 private:
  // A guest that has migrated back to this host, or has started on it, may have got a URI that was
  // displaced earlier. A new attach then rescues it. A guest that has written stays displaced.
  void adopt_newest_uri() {
    if (const Result<RelayTarget> target = load_target_(); target && !has_written_) {
      client_->set_export_name(target->uri.export_name);
    }
  }

  Task<Status> modify_range(Command command, uint64_t offset, uint32_t length, Buffer data) {
    while (true) {
      const uint64_t export_change_count = client_->get_export_change_count();
      const Result<Buffer> result = co_await client_->call(command, offset, length, data);
      if (has_error(result, ErrorCode::kPermissionDenied)) {
        adopt_newest_uri();
        if (client_->get_export_change_count() != export_change_count) {
          continue;
        }
      }
      if (!has_error(result, ErrorCode::kNoSpace)) {
        CO_RETURN_IF_ERROR(result);
        has_written_ = true;
        co_return Status();
      }
      if (get_time() >= next_no_space_log_time_) {
        next_no_space_log_time_ = get_time() + 1min;
        log_warning("writes wait until the cluster has free space");
      }
      co_await sleep_for(kNoSpaceRetryDelay);
    }
  }

  std::unique_ptr<ReconnectingClient> client_;
  TargetLoader load_target_;
  DeviceInfo info_;
  bool has_written_ = false;
  Instant next_no_space_log_time_;
};

Task<Result<std::unique_ptr<BlockDevice>>> open_remote_device(Network& network,
                                                              TargetLoader load_target) {
  CO_ASSIGN_OR_RETURN(const RelayTarget target, load_target());
  CO_ASSIGN_OR_RETURN(auto client, co_await connect_to_target(network, target, kOpenTimeout));
  co_return std::make_unique<RemoteDevice>(std::move(client), std::move(load_target));
}

}  // namespace

Task<Status> relay_client(Network& network, Stream& client, RelayTargetFinder find_target) {
  CO_ASSIGN_OR_RETURN(Handshake handshake, co_await begin_handshake(client));
  // Only the limits of the connection apply, so a client that is paused is never disconnected.
  Semaphore memory(kTiB);
  co_return co_await serve_connection(client, std::move(handshake),
                                      [&](const std::string& name) {
                                        return open_remote_device(
                                            network, std::bind_front(find_target, name));
                                      },
                                      {.shared_memory = memory});
}

Task<bool> is_target_revoked(Network& network, RelayTarget target) {
  co_return has_error(co_await connect_to_target(network, target, kRevocationCheckTimeout),
                      ErrorCode::kPermissionDenied);
}

}  // namespace caldera::nbd
