#include "simulation/workload.h"

#include "management/attachments.h"
#include "management/volumes.h"
#include "simulation/disk_pair.h"
#include "simulation/nbd_requests.h"
#include "simulation/node_operations.h"
#include "simulation/random_choice.h"
#include "simulation/shard_operator.h"

namespace caldera::simulation {
namespace {

constexpr Duration kMaxClusterOperationDelay = 4s;
constexpr uint32_t kFillRequestLength = 512 * kKiB;

Task<> expect_success(Report& report, std::string subject, Task<Status> task) {
  report.expect_success(co_await task, subject);
}

// Writes the export `uri` from its start until ENOSPC.
Task<Status> fill_export(Network& network, nbd::Uri uri) {
  const Buffer data = encode_cells({0, kFillRequestLength / kBlockSize * kCellsPerBlock}, 1);
  for (uint64_t offset = 0;;) {
    CO_ASSIGN_OR_RETURN(const auto client, co_await connect_with_retries(network, uri));
    Result<Buffer> reply;
    while ((reply = co_await client->call(nbd::Command::kWrite, offset, data.size(), data))) {
      offset += data.size();
    }
    if (has_error(reply, ErrorCode::kNoSpace)) {
      co_return Status();
    }
    if (!has_error(reply, ErrorCode::kUnavailable)) {
      co_return std::unexpected(reply.error());
    }
  }
}

}  // namespace

Task<Status> Workload::create_initial_volumes() {
  const uint32_t cell_count = context_.options.volume_block_count * kCellsPerBlock;
  for (; live_volume_count_ < context_.options.initial_volume_count; ++live_volume_count_) {
    const std::string name = make_volume_name();
    CO_RETURN_IF_ERROR(co_await management::create_volumes(context_.cluster.make_context(), {name},
                                                           get_cell_offset(cell_count)));
    volumes_.emplace_back(context_, name, CellValues(cell_count, kZeros));
  }
  co_return Status();
}

void Workload::start() {
  is_stopping_ = false;
  for (auto volume = volumes_.begin(); volume != volumes_.end(); ++volume) {
    spawn_checked(volume->get_name(), operate_volume(volume));
  }
  if (context_.options.has_disk_pair) {
    spawn_checked("disk pair", operate_disk_pair());
  }
  if (context_.options.moves_volumes) {
    spawn_checked("shards", operate_shards());
  }
  if (context_.options.has_guests) {
    guests_.emplace(context_, make_volume_name()).start();
  }
  if (context_.options.fills_cluster) {
    spawn_checked("fill", fill_cluster());
  }
  if (context_.options.drains_node && !std::exchange(has_drained_node_, true)) {
    drain_.spawn(expect_success(context_.report, "drain", drain_node()));
  }
}

Task<Status> Workload::stop() {
  is_stopping_ = true;
  stop_requested_.notify_all();
  if (guests_) {
    guests_->request_stop();
  }
  co_await tasks_.join();
  co_return Status();
}

Task<Status> Workload::finish_drain() {
  co_await drain_.join();
  co_return Status();
}

Task<Status> Workload::verify_progress() {
  if (guests_) {
    co_await guests_->wait_until_stopped();
  }
  CO_RETURN_IF_ERROR(co_await delete_guest_volume());
  co_return co_await visit_volumes(&VolumeOperator::verify_progress);
}

Task<Status> Workload::verify_content() { return visit_volumes(&VolumeOperator::verify_content); }

Task<Status> Workload::verify_surviving_content() {
  CO_RETURN_IF_ERROR(co_await delete_guest_volume());
  CO_ASSIGN_OR_RETURN(const auto check,
                      co_await check_cluster(context_.cluster.make_context(), {.is_deep = true}));
  co_return co_await visit_volumes(
      [&](VolumeOperator& volume) { return volume.verify_surviving_content(check); });
}

Task<Status> Workload::detach_volumes() { return visit_volumes(&VolumeOperator::detach_volume); }

Task<Status> Workload::delete_volumes() { return visit_volumes(&VolumeOperator::delete_volume); }

void Workload::spawn_checked(std::string subject, Task<Status> task) {
  tasks_.spawn(expect_success(context_.report, std::move(subject), std::move(task)));
}

Task<Status> Workload::operate_volume(VolumePosition volume) {
  const auto ignore_explained_read_error = [&](const Status& status) {
    return context_.is_explained_read_error(status) ? Status() : status;
  };
  CO_RETURN_IF_ERROR(co_await volume->start_load());
  while (co_await wait_for_next_operation(context_.options.max_operation_interval)) {
    if (context_.random.draw_bool(0.1) && live_volume_count_ < context_.options.max_volume_count) {
      CO_RETURN_IF_ERROR(ignore_explained_read_error(co_await add_clone(*volume)));
    } else if (context_.random.draw_bool(0.05) && live_volume_count_ > 1) {
      --live_volume_count_;
      CO_RETURN_IF_ERROR(co_await volume->delete_volume());
      volumes_.erase(volume);
      co_return Status();
    } else {
      CO_RETURN_IF_ERROR(ignore_explained_read_error(co_await volume->run_random_operation()));
    }
  }
  volume->stop_load();
  co_return Status();
}

Task<Status> Workload::add_clone(VolumeOperator& source) {
  ++live_volume_count_;
  const std::string name = make_volume_name();
  const Result<CellValues> content = co_await source.create_clone(name);
  if (!content) {
    --live_volume_count_;
    co_return std::unexpected(content.error());
  }
  spawn_checked(name, operate_volume(volumes_.emplace(volumes_.end(), context_, name, *content)));
  co_return Status();
}

Task<Status> Workload::operate_disk_pair() {
  DiskPair disks(context_, {make_volume_name(), make_volume_name()});
  CO_RETURN_IF_ERROR(co_await disks.create_volumes());
  TaskScope writer;
  writer.spawn(expect_success(context_.report, "disk pair", disks.write_sequence()));
  while (co_await wait_for_next_operation(context_.options.max_operation_interval)) {
    CO_RETURN_IF_ERROR(co_await disks.verify_snapshot());
  }
  writer.cancel_all();
  co_return co_await disks.delete_volumes();
}

Task<Status> Workload::operate_shards() {
  ShardOperator shards(context_);
  while (co_await wait_for_next_operation(context_.options.max_operation_interval)) {
    CO_RETURN_IF_ERROR(co_await shards.run_random_operation());
  }
  co_return Status();
}

Task<Status> Workload::delete_guest_volume() {
  if (guests_) {
    CO_RETURN_IF_ERROR(co_await guests_->delete_volume());
    guests_.reset();
  }
  co_return Status();
}

// Takes all free space with an extra volume, and deletes it when the workload stops.
Task<Status> Workload::fill_cluster() {
  const management::Context context = context_.cluster.make_context();
  const std::vector<std::string> names = {make_volume_name()};
  CO_RETURN_IF_ERROR(co_await management::create_volumes(context, names, kGiB));
  const std::string gateway = context_.cluster.get_node(NodeRole::kGateway, 0).get_name();
  CO_ASSIGN_OR_RETURN(const auto attachments,
                      co_await management::attach_volumes(context, names, {gateway}));
  CO_ASSIGN_OR_RETURN(nbd::Uri uri, nbd::parse_uri(attachments.front().uri));
  std::optional<Status> fill_status;
  TaskScope writer;
  writer.spawn(store_result(fill_export(context_.network, std::move(uri)), fill_status));
  while (!is_stopping_) {
    co_await stop_requested_.wait();
  }
  writer.cancel_all();
  if (fill_status) {
    CO_RETURN_IF_ERROR(*fill_status);
    context_.report.increment_counter("operation.fill_cluster");
  }
  CO_RETURN_IF_ERROR(co_await management::detach_volumes(context, names));
  co_return co_await management::delete_volumes(context, names);
}

Task<Status> Workload::drain_node() {
  if (!co_await wait_for_next_operation(kMaxClusterOperationDelay)) {
    co_return Status();
  }
  co_return co_await operate_storage_node(context_);
}

Task<Status> Workload::visit_volumes(std::function<Task<Status>(VolumeOperator&)> visit) {
  for (VolumeOperator& volume : volumes_) {
    spawn_checked(volume.get_name(), visit(volume));
  }
  co_await tasks_.join();
  co_return Status();
}

std::string Workload::make_volume_name() {
  return fmt::format("volume-{}", created_volume_count_++);
}

Task<bool> Workload::wait_for_next_operation(Duration max_delay) {
  if (!is_stopping_) {
    co_await stop_requested_.wait_for(context_.random.draw_duration(0s, max_delay));
  }
  co_return !is_stopping_;
}

}  // namespace caldera::simulation
