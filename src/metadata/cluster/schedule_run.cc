#include "metadata/cluster/schedule_run.h"

#include <fmt/chrono.h>

#include "base/log.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/snapshot_set_methods.h"
#include "protocol/spanning_groups.h"
#include "protocol/staggered_calls.h"
#include "runtime/retry.h"

namespace caldera {
namespace {

class RunAttempt {
 public:
  RunAttempt(const ClusterContext& context, const proto::SnapshotSchedule& schedule)
      : context_(context),
        schedule_(schedule),
        groups_(context.get_state().directory.list_groups(), [&](const std::string& volume) {
          return volume.starts_with(schedule.settings().volume_prefix());
        }) {
    creation_.set_request_id(fmt::format("run {}", schedule.last_run().run()));
    creation_.set_name(format_snapshot_name(schedule));
    creation_.set_created_at_ms(get_wall_time().time_since_epoch() / 1ms);
    creation_.set_volume_prefix(schedule.settings().volume_prefix());
    *creation_.mutable_run() = schedule.last_run();
  }

  Task<Status> run() {
    std::vector<Task<Status>> tasks;
    tasks.push_back(run_in_every_shard(&RunAttempt::snapshot_shard));
    if (!groups_.get_groups().empty()) {
      tasks.push_back(snapshot_groups());
    }
    CO_RETURN_IF_ERROR(co_await run_all(std::move(tasks)));
    if (created_count_ != 0) {
      log_info("scheduled snapshots taken",
               {{"name", creation_.name()}, {"volume_count", created_count_}});
    }
    if (skipped_count_ != 0) {
      log_warning("scheduled snapshots skipped",
                  {{"name", creation_.name()}, {"volume_count", skipped_count_}});
    }
    proto::ClusterCommand command;
    *command.mutable_finish_schedule_run() = schedule_.last_run();
    if (context_.get_state().format_version >= kFormatVersion2) {
      command.mutable_finish_schedule_run()->set_skipped_count(skipped_count_);
    }
    co_return co_await propose_cluster_command(context_.group, std::move(command));
  }

 private:
  Task<Status> run_in_every_shard(Task<Status> (RunAttempt::*method)(ShardId)) {
    const auto& shards = context_.get_state().shards;
    return run_staggered({shards.begin(), shards.end()}, std::bind_front(method, this));
  }

  // Older snapshots expire only after the new one exists.
  Task<Status> snapshot_shard(ShardId shard) {
    CO_ASSIGN_OR_RETURN(const auto response, co_await context_.cluster.call_shard(
                                                 shard, methods::kCreateSnapshotSet,
                                                 groups_.exclude_volumes(creation_, shard)));
    created_count_ += response.created_count();
    skipped_count_ += response.existing_count();
    co_return co_await delete_expired_snapshots(shard);
  }

  Task<Status> snapshot_groups() {
    CO_RETURN_IF_ERROR(
        co_await groups_.run_for_each(std::bind_front(&RunAttempt::snapshot_group, this)));
    co_return co_await run_in_every_shard(&RunAttempt::delete_expired_snapshots);
  }

  Task<Status> snapshot_group(const proto::VolumeGroup& group) {
    proto::ChangeVolumesRequest request = make_group_snapshot_request(group, creation_.name());
    request.mutable_snapshot()->set_schedule(creation_.run().schedule());
    request.set_request_id(
        fmt::format("{} volume {}", creation_.request_id(), group.locations(0).volume()));
    const auto response = co_await retry_while_busy(Instant::max(), [&] {
      return context_.cluster.get_cluster_group().call(methods::kChangeVolumes, request);
    });
    if (!response) {
      log_warning(
          "volume group skipped",
          {{"name", creation_.name()}, {"group", group.name()}, {"error", response.error()}});
    }
    (response ? created_count_ : skipped_count_) += group.volumes_size();
    co_return Status();
  }

  Task<Status> delete_expired_snapshots(ShardId shard) {
    proto::DeleteSnapshotSetRequest deletion;
    *deletion.mutable_expired()->mutable_run() = schedule_.last_run();
    deletion.mutable_expired()->set_keep_count(schedule_.settings().keep_count());
    do {
      CO_ASSIGN_OR_RETURN(const auto page, co_await context_.cluster.call_shard(
                                               shard, methods::kDeleteSnapshotSet, deletion));
      deletion.set_start_after(page.next_start_after());
    } while (deletion.start_after() != 0);
    co_return Status();
  }

  const ClusterContext& context_;
  const proto::SnapshotSchedule& schedule_;
  SpanningGroups groups_;
  proto::CreateSnapshotSetRequest creation_;
  uint64_t created_count_ = 0;
  uint64_t skipped_count_ = 0;
};

}  // namespace

std::string format_snapshot_name(const proto::SnapshotSchedule& schedule) {
  return fmt::format("{}-{:%Y%m%dT%H%M%SZ}", schedule.settings().name(),
                     fmt::gmtime(static_cast<std::time_t>(schedule.last_run_time())));
}

Task<Status> attempt_schedule_run(const ClusterContext& context,
                                  const proto::SnapshotSchedule& schedule) {
  RunAttempt attempt(context, schedule);
  co_return co_await attempt.run();
}

}  // namespace caldera
