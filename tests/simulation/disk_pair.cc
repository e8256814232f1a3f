#include "simulation/disk_pair.h"

#include <algorithm>
#include <array>

#include "management/attachments.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "simulation/nbd_requests.h"

namespace caldera::simulation {
namespace {

constexpr CellRange kBlock{0, kCellsPerBlock};
constexpr Duration kMaxWriteInterval = 50ms;

management::AttachOptions make_attach_options(Cluster& cluster) {
  return {cluster.get_node(NodeRole::kGateway, 0).get_name()};
}

}  // namespace

Task<Status> DiskPair::create_volumes() {
  const management::Context context = context_.cluster.make_context();
  CO_RETURN_IF_ERROR(co_await management::create_volumes(context, {names_[0]}, kBlockSize));
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  management::CreationOptions shard;
  if (context.cluster.get_format_version() < kFormatVersion2) {
    shard.neighbor = names_[0];
  }
  CO_RETURN_IF_ERROR(
      co_await management::create_volumes_in_shard(context, {names_[1]}, kBlockSize, shard));
  CO_ASSIGN_OR_RETURN(
      const auto attachments,
      co_await management::attach_volumes(context, names_, make_attach_options(context_.cluster)));
  for (const management::Attachment& attachment : attachments) {
    CO_ASSIGN_OR_RETURN(uris_.emplace_back(), nbd::parse_uri(attachment.uri));
  }
  co_return Status();
}

Task<Status> DiskPair::write_sequence() {
  std::array<std::unique_ptr<nbd::Client>, 2> clients;
  while (true) {
    const WriteId value = acknowledged_value_ + 1;
    std::unique_ptr<nbd::Client>& client = clients.at(value % 2);
    if (!client) {
      CO_ASSIGN_OR_RETURN(client,
                          co_await connect_with_retries(context_.network, uris_[value % 2]));
    }
    const auto reply =
        co_await client->call(nbd::Command::kWrite, 0, kBlockSize, encode_cells(kBlock, value));
    if (reply) {
      acknowledged_value_ = value;
    } else if (has_error(reply, ErrorCode::kUnavailable)) {
      client = nullptr;
    } else if (!has_error(reply, ErrorCode::kNoSpace) || !context_.may_run_out_of_space()) {
      co_return std::unexpected(reply.error());
    }
    co_await sleep_for(context_.random.draw_duration(0s, kMaxWriteInterval));
  }
}

Task<Status> DiskPair::verify_snapshot() {
  context_.report.record_event("operation: atomic_snapshot {}", names_[0]);
  context_.report.increment_counter("operation.atomic_snapshot");
  const management::Context context = context_.cluster.make_context();
  const std::vector<management::SnapshotName> names = {{names_[0], "pair"}, {names_[1], "pair"}};
  const WriteId min_value = acknowledged_value_;
  CO_RETURN_IF_ERROR(co_await management::create_atomic_snapshots(context, names));
  const WriteId max_value = acknowledged_value_ + 1;

  CO_ASSIGN_OR_RETURN(
      const auto attachments,
      co_await management::attach_snapshots(context, names, make_attach_options(context_.cluster)));
  std::vector<WriteId> values;
  for (const management::Attachment& attachment : attachments) {
    CO_ASSIGN_OR_RETURN(const nbd::Uri uri, nbd::parse_uri(attachment.uri));
    const auto cells = co_await read_export(context_.network, uri, kBlock.end);
    if (!context_.is_explained_read_error(cells)) {
      CO_RETURN_IF_ERROR(cells);
      values.push_back(cells->front());
    }
  }
  CO_RETURN_IF_ERROR(co_await management::detach_snapshots(context, names));
  CO_RETURN_IF_ERROR(co_await management::delete_snapshots(context, names));
  if (values.size() < names.size()) {
    co_return Status();
  }
  const auto [older, newer] = std::ranges::minmax(values);
  if (newer - older > 1 || newer < min_value || newer > max_value) {
    co_return make_error(ErrorCode::kCorrupt,
                         "atomic snapshots hold {} and {}, expected consecutive values up to one "
                         "in [{}, {}]",
                         older, newer, min_value, max_value);
  }
  co_return Status();
}

Task<Status> DiskPair::delete_volumes() {
  const management::Context context = context_.cluster.make_context();
  CO_RETURN_IF_ERROR(co_await management::detach_volumes(context, names_));
  co_return co_await management::delete_volumes(context, names_);
}

}  // namespace caldera::simulation
