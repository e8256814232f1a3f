#include "metadata/cluster/schedule_run.h"

#include <fmt/chrono.h>

#include <set>

#include "base/log.h"
#include "metadata/recovery/witness_wait.h"
#include "protocol/backup_job_methods.h"
#include "protocol/snapshot_set_methods.h"
#include "protocol/staggered_calls.h"
#include "protocol/trash_name.h"
#include "protocol/unwitnessed_changes.h"

namespace caldera {
namespace {

proto::CreateSnapshotSetRequest make_creation_request(const proto::SnapshotSchedule& schedule) {
  proto::CreateSnapshotSetRequest request;
  request.set_request_id(fmt::format("run {}", schedule.last_run().run()));
  request.set_name(format_snapshot_name(schedule));
  request.set_created_at_ms(get_wall_time().time_since_epoch() / 1ms);
  request.set_volume_prefix(schedule.settings().volume_prefix());
  *request.mutable_run() = schedule.last_run();
  request.set_defers_witness_wait(true);
  return request;
}

Task<Status> finish_run(const ClusterContext& context, const proto::SnapshotSchedule& schedule,
                        uint64_t skipped_count) {
  if (skipped_count != 0) {
    log_warning("scheduled snapshots skipped",
                {{"name", format_snapshot_name(schedule)}, {"volume_count", skipped_count}});
  }
  proto::ClusterCommand command;
  *command.mutable_finish_schedule_run() = schedule.last_run();
  if (context.get_state().format_version >= kFormatVersion2) {
    command.mutable_finish_schedule_run()->set_skipped_count(skipped_count);
  }
  return propose_cluster_command(context.group, std::move(command));
}

class RunAttempt {
 public:
  RunAttempt(const ClusterContext& context, const proto::SnapshotSchedule& schedule,
             SnapshotSetProgress& progress)
      : context_(context),
        schedule_(schedule),
        progress_(progress),
        set_(context.cluster, {}, make_creation_request(schedule),
             context.get_state().directory.list_groups(), progress) {}

  Task<Status> run() {
    std::vector<Task<Status>> tasks;
    tasks.push_back(run_in_every_shard(&RunAttempt::snapshot_shard));
    if (set_.has_separate_groups()) {
      tasks.push_back(snapshot_groups());
    }
    CO_RETURN_IF_ERROR(co_await run_all(std::move(tasks)));
    CO_RETURN_IF_ERROR(
        co_await wait_until_changes_witnessed(context_.cluster, progress_.unwitnessed_changes));
    const std::string name = format_snapshot_name(schedule_);
    if (progress_.created_count != 0) {
      log_info("scheduled snapshots taken",
               {{"name", name}, {"volume_count", progress_.created_count}});
    }
    for (const Error& error : progress_.errors) {
      log_warning("volume group skipped", {{"name", name}, {"error", error}});
    }
    co_return co_await finish_run(context_, schedule_,
                                  progress_.existing_count + progress_.failed_count);
  }

 private:
  Task<Status> run_in_every_shard(Task<Status> (RunAttempt::*method)(ShardId)) {
    const auto& shards = context_.get_state().shards;
    return run_staggered({shards.begin(), shards.end()}, std::bind_front(method, this));
  }

  // Older snapshots expire only after the new one exists.
  Task<Status> snapshot_shard(ShardId shard) {
    CO_RETURN_IF_ERROR(co_await set_.snapshot_shard(shard));
    snapshotted_shards_.insert(shard);
    co_return co_await delete_expired_snapshots(shard);
  }

  Task<Status> snapshot_groups() {
    CO_RETURN_IF_ERROR(co_await set_.snapshot_groups());
    co_return co_await run_in_every_shard(&RunAttempt::delete_expired_snapshots);
  }

  Task<Status> delete_expired_snapshots(ShardId shard) {
    // Recovered metadata may have a schedule that had been deleted, or a lower `keep_count`. A
    // shard that has not answered yet may be about to be recovered.
    if (context_.get_state().history.is_reclamation_suspended() ||
        !snapshotted_shards_.contains(shard)) {
      co_return Status();
    }
    proto::DeleteSnapshotSetRequest deletion;
    *deletion.mutable_expired()->mutable_run() = schedule_.last_run();
    deletion.mutable_expired()->set_keep_count(schedule_.settings().keep_count());
    if (schedule_.settings().has_backup()) {
      deletion.mutable_expired()->set_backup_repository(
          get_repository_tag(schedule_.settings().backup().repository()));
    }
    do {
      CO_ASSIGN_OR_RETURN(const auto page, co_await context_.cluster.call_shard(
                                               shard, methods::kDeleteSnapshotSet, deletion));
      deletion.set_start_after(page.next_start_after());
      // This position also includes the snapshots of the volume groups.
      add_unwitnessed_change(progress_.unwitnessed_changes, shard, page.unwitnessed_position());
      progress_.update_time = get_time();
    } while (deletion.start_after() != 0);
    co_return Status();
  }

  const ClusterContext& context_;
  const proto::SnapshotSchedule& schedule_;
  SnapshotSetProgress& progress_;
  SnapshotSet set_;
  std::set<ShardId> snapshotted_shards_;
};

}  // namespace

std::string format_snapshot_name(const proto::SnapshotSchedule& schedule) {
  return fmt::format("{}-{:%Y%m%dT%H%M%SZ}", schedule.settings().name(),
                     fmt::gmtime(static_cast<std::time_t>(schedule.last_run_time())));
}

Task<Status> attempt_schedule_run(const ClusterContext& context,
                                  const proto::SnapshotSchedule& schedule,
                                  SnapshotSetProgress& progress) {
  // No further move begins during the run.
  while (context.get_state().directory.is_moving()) {
    co_await context.machine.wait_for_change();
  }
  RunAttempt attempt(context, schedule, progress);
  co_return co_await attempt.run();
}

Task<Status> abandon_schedule_run(const ClusterContext& context, proto::SnapshotSchedule schedule,
                                  uint64_t created_count) {
  const uint64_t selected_count =
      std::ranges::count_if(context.get_state().directory.get_volumes(), [&](const auto& entry) {
        return entry.first.starts_with(schedule.settings().volume_prefix()) &&
               !is_trash_name(entry.first) && entry.second.name_index < schedule.last_run().run();
      });
  co_return co_await finish_run(context, schedule,
                                selected_count - std::min(selected_count, created_count));
}

}  // namespace caldera
