#include "management/image_import.h"

#include <algorithm>

#include "management/attachments.h"
#include "management/requests.h"
#include "management/snapshots.h"
#include "management/targets.h"
#include "management/volumes.h"
#include "nbd/reconnecting_client.h"
#include "protocol/geometry.h"
#include "protocol/import_name.h"
#include "protocol/volume_methods.h"
#include "runtime/tls_revocations.h"

namespace caldera::management {
namespace {

// A gateway gets the connection attempts that start within this time.
constexpr Duration kListingTimeout = 10s;
constexpr Duration kGatewayConnectTimeout = 100ms;

struct GatewayConnection {
  std::string gateway;
  std::unique_ptr<nbd::ReconnectingClient> client;
};

std::unexpected<Error> make_transfer_error(const std::string& gateway, const Error& error) {
  return make_error(error.code, "the transfer to gateway '{}' failed: {}", gateway, error);
}

// Attaches the volume `name` at each gateway in turn, until one serves it to this host. Another
// host's Unix socket or loopback address is unreachable, or leads to a gateway that refuses.
Task<Result<GatewayConnection>> connect_to_any_gateway(RenewableContext steps, Network& network,
                                                       TlsStarter start_tls, std::string name) {
  const Instant deadline = steps.renew_deadline().deadline;
  const nbd::ConnectTimeouts timeouts{kGatewayConnectTimeout, deadline - get_time()};
  AttachOptions options;
  std::vector<std::string> candidates;
  bool is_retriable = true;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto attachments,
                        co_await attach_volumes(steps.renew_deadline(), {name}, options));
    const std::string& gateway = attachments.front().gateway;
    CO_ASSIGN_OR_RETURN(const nbd::Uri uri, nbd::parse_uri(attachments.front().uri));
    auto client = co_await nbd::ReconnectingClient::connect(network, uri, start_tls, timeouts);
    if (client) {
      co_return GatewayConnection{gateway, *std::move(client)};
    }
    is_retriable |= has_error(client, ErrorCode::kUnavailable);
    if (candidates.empty() && std::exchange(is_retriable, false)) {
      CO_ASSIGN_OR_RETURN(candidates, co_await list_running_gateways(steps.renew_deadline()));
      candidates.push_back(gateway);  // It may be restarting.
    }
    if (candidates.empty() || get_time() >= deadline) {
      co_return make_transfer_error(gateway, client.error());
    }
    options = {.gateway = candidates.front(), .is_forced = candidates.front() != gateway};
    candidates.erase(candidates.begin());
  }
}

// Writes the blocks of `data` that are not zero.
Task<Status> upload_data(nbd::ReconnectingClient& client, uint64_t offset, Buffer data,
                         uint64_t& byte_count) {
  std::vector<Task<Result<Buffer>>> writes;
  for (size_t start = find_block(data.get_bytes(), 0, false); start < data.size();) {
    const size_t end = find_block(data.get_bytes(), start, true);
    writes.push_back(client.call(nbd::Command::kWrite, offset + start, end - start,
                                 data.get_slice(start, end - start)));
    byte_count += end - start;
    start = find_block(data.get_bytes(), end, false);
  }
  for (const Result<Buffer>& result : co_await wait_for_all(std::move(writes))) {
    CO_RETURN_IF_ERROR(result);
  }
  co_return Status();
}

Task<Result<uint64_t>> upload_image(Context context, nbd::ReconnectingClient& client,
                                    ImageSource& image, Interruption interruption) {
  const Duration timeout = context.deadline - get_time();
  uint64_t byte_count = 0;
  StallDetector stall_detector(timeout, interruption);
  TransferWindow window(kTransferWindowSize);
  while (true) {
    CO_RETURN_IF_ERROR(co_await image.wait_for_extent());
    CO_ASSIGN_OR_RETURN(const ImageSource::Extent extent, image.read_next_extent());
    if (!extent.data.empty()) {
      CO_RETURN_IF_ERROR(co_await window.start_transfer(
          extent.data.size(), upload_data(client, extent.offset, extent.data, byte_count)));
    } else if (!extent.is_skipped) {
      break;
    }
    stall_detector.record_progress();
    co_await yield_to_loop();  // A skipped extent or one of zeros never waits.
  }
  CO_RETURN_IF_ERROR(co_await window.finish_transfers());
  for (bool has_extents = true; has_extents;) {
    CO_ASSIGN_OR_RETURN(has_extents, image.verify_next_extent());
    stall_detector.record_progress();
    co_await yield_to_loop();
  }
  co_return byte_count;
}

Task<Result<uint64_t>> fill_volume(RenewableContext steps, Network& network, TlsStarter start_tls,
                                   ImageSource& image, std::string name,
                                   Interruption interruption) {
  CO_ASSIGN_OR_RETURN(const GatewayConnection connection,
                      co_await run_until_interrupted(
                          connect_to_any_gateway(steps, network, start_tls, name), interruption));
  const auto byte_count = co_await run_until_interrupted(
      upload_image(steps.renew_deadline(), *connection.client, image, interruption), interruption);
  if (has_error(byte_count, ErrorCode::kUnavailable)) {
    co_return make_transfer_error(connection.gateway, byte_count.error());
  }
  co_return byte_count;
}

Task<Status> detach_partial_volume(RenewableContext steps, std::string name) {
  return detach_volumes(steps.renew_deadline(), {std::move(name)});
}

Task<Status> delete_partial_volume(RenewableContext steps, std::string name) {
  CO_RETURN_IF_ERROR(co_await detach_partial_volume(steps, name));
  co_return co_await delete_volumes(steps.renew_deadline(), {name});
}

Task<Status> publish_volume(RenewableContext steps, std::string partial_name, std::string name) {
  CO_RETURN_IF_ERROR(co_await detach_partial_volume(steps, partial_name));
  // A schedule may have taken snapshots of the incomplete data.
  CO_ASSIGN_OR_RETURN(const auto snapshots,
                      co_await list_snapshots(steps.renew_deadline(), partial_name));
  for (const SnapshotInfo& snapshot : snapshots) {
    const Status status =
        co_await delete_snapshots(steps.renew_deadline(), {{partial_name, snapshot.name}});
    CO_RETURN_IF_ERROR(has_error(status, ErrorCode::kNotFound) ? Status() : status);
  }
  co_return co_await rename_volume(steps.renew_deadline(), partial_name, name);
}

// Omits the shards that do not answer soon, so that a restore works during their outage.
Task<std::set<std::string>> list_partial_volumes(Context context, std::string prefix) {
  context.deadline = std::min(context.deadline, get_time() + kListingTimeout);
  std::set<std::string> names;
  std::ignore = co_await run_for_each_shard(context, [&](ShardId shard) {
    return read_pages(context, shard, methods::kListVolumes, {}, [&](const auto& page) {
      for (const proto::VolumeInfo& volume : page.volumes()) {
        if (volume.name().starts_with(prefix)) {
          names.insert(volume.name());
        }
      }
    });
  });
  co_return names;
}

// Fails if the volume `name` exists, and deletes what earlier imports of it have left. One that is
// still running then fails.
Task<Status> prepare_import(RenewableContext steps, std::string name, std::string partial_prefix) {
  CO_RETURN_IF_ERROR(validate_name("volume", name));
  CO_ASSIGN_OR_RETURN(const auto locations,
                      co_await find_volumes(steps.renew_deadline(), std::span(&name, 1)));
  if (locations.front().volume() != 0) {
    co_return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists", name);
  }
  for (const std::string& partial_name :
       co_await list_partial_volumes(steps.renew_deadline(), partial_prefix)) {
    CO_RETURN_IF_ERROR(co_await delete_partial_volume(steps, partial_name));
  }
  co_return Status();
}

}  // namespace

size_t find_block(ByteSpan data, size_t offset, bool is_zero) {
  static constexpr std::array<std::byte, kBlockSize> kZeros{};
  for (; offset < data.size(); offset += kBlockSize) {
    const size_t length = std::min<size_t>(kBlockSize, data.size() - offset);
    if ((std::memcmp(&data[offset], kZeros.data(), length) == 0) == is_zero) {
      return offset;
    }
  }
  return data.size();
}

Task<Result<uint64_t>> import_image(Context context, Network& nbd_network, TlsStarter start_tls,
                                    ImageSource& image, std::string name,
                                    Interruption interruption) {
  start_tls = apply_revocations(std::move(start_tls), context.cluster.get_runtime().network);
  const RenewableContext steps(context);
  const std::string partial_prefix = format_import_prefix(name);
  CO_RETURN_IF_ERROR(co_await prepare_import(steps, name, partial_prefix));
  const std::string partial_name = make_temporary_name(context, partial_prefix);
  CO_RETURN_IF_ERROR(co_await create_volumes(steps.renew_deadline(), {partial_name},
                                             round_up(image.get_size(), kVolumeSizeAlignment)));
  Result<uint64_t> byte_count =
      co_await fill_volume(steps, nbd_network, start_tls, image, partial_name, interruption);
  if (byte_count) {
    if (const Status status = co_await publish_volume(steps, partial_name, name); !status) {
      co_return make_error(status.error().code,
                           "{}; the image was copied to volume '{}', which may need a rename",
                           status.error(), partial_name);
    }
  } else if (!co_await delete_partial_volume(steps, partial_name)) {
    byte_count.error().message += fmt::format("; delete the incomplete volume '{}'", partial_name);
  }
  co_return byte_count;
}

}  // namespace caldera::management
