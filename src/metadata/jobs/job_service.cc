#include "metadata/jobs/job_service.h"

#include <algorithm>

#include "protocol/space_policy.h"

namespace caldera {

Task<Result<proto::PollJobResponse>> JobService::poll_job(proto::PollJobRequest request) {
  const SessionId session(request.session());
  const Instant deadline = get_time() + options_.poll_delay;
  CO_RETURN_IF_ERROR(refresh_scheduler(session));
  const std::vector<uint64_t> cancelled_jobs = scheduler_->record_poll(request);
  proto::PollJobResponse response;
  response.mutable_cancelled_jobs()->Add(cancelled_jobs.begin(), cancelled_jobs.end());
  while (cancelled_jobs.empty() && !scheduler_->is_superseded(request)) {
    if (std::optional<proto::Job> job = scheduler_->claim_job(request)) {
      *response.mutable_job() = *std::move(job);
      break;
    }
    const Instant next_check_time = get_time() + options_.refresh_interval;
    co_await sleep_until(scheduler_->is_idle() ? deadline : std::min(next_check_time, deadline));
    if (get_time() >= deadline) {
      response.set_next_poll_delay_ms(scheduler_->is_standby(session) ? options_.standby_delay / 1ms
                                                                      : 0);
      break;
    }
    CO_RETURN_IF_ERROR(refresh_scheduler(session));
  }
  co_return response;
}

Task<Result<proto::ListFlattenJobsResponse>> JobService::list_flatten_jobs(MapId copying_map) {
  const uint64_t term = shard_.get_leader_term();
  if (term == 0) {
    co_return make_error(ErrorCode::kNotLeader, "this replica does not lead shard {}",
                         shard_.get_state().shard);
  }
  if (!scheduler_ || scheduler_->get_term() != term) {
    co_return proto::ListFlattenJobsResponse();
  }
  co_return scheduler_->list_flatten_jobs(copying_map);
}

Status JobService::refresh_scheduler(SessionId session) {
  const ShardState& state = shard_.get_state();
  const uint64_t term = shard_.get_leader_term();
  // A deposed leader may not know a new session.
  if (term == 0 || !state.history.includes_position(session.value)) {
    return make_error(ErrorCode::kNotLeader, "this replica does not lead shard {}", state.shard);
  }
  RETURN_IF_ERROR(state.get_session(session));
  if (!scheduler_ || scheduler_->get_term() != term) {
    scheduler_.emplace(state, term, options_);
    for (const auto& [node, time] : down_times_) {
      scheduler_->set_down_time(node, time);
    }
  }
  scheduler_->record_map_changes(shard_.take_changed_maps());
  if (std::optional<MeasurementScopes> scopes = shard_.take_measurement_scopes()) {
    scheduler_->set_measurement_scopes(*std::move(scopes));
  }
  scheduler_->set_share_duration(
      compute_share_duration(cluster_.get_gateway_count(), cluster_.get_storage_nodes().size()));
  space_probe_.refresh_space();
  scheduler_->set_view_stale(space_probe_.is_view_stale());
  scheduler_->set_uncounted_bytes(cluster_.get_live_bytes() - cluster_.get_min_live_bytes());
  scheduler_->refresh_conditions(space_probe_.get_storage_nodes(), cluster_.get_shards().size(),
                                 cluster_.get_live_bytes(),
                                 space_probe_.get_storage_change_count());
  return {};
}

// A follower does this too, because leaders may change more often than once in a repair delay.
// Processes may restart as often, so the delay has elapsed for the down nodes of the first view.
Task<> JobService::track_down_nodes() {
  bool has_seen_nodes = false;
  while (true) {
    const Duration longest_delay = std::max(options_.repair_delay, options_.max_reboot_delay);
    const Instant down_time = get_time() - (has_seen_nodes ? 0s : longest_delay);
    HashMap<NodeId, Instant> down_times;
    for (const auto& [id, node] : cluster_.get_storage_nodes()) {
      has_seen_nodes = true;
      if (!node.info.is_up()) {
        down_times[id] = down_times_.try_emplace(id, down_time).first->second;
      }
    }
    down_times_ = std::move(down_times);
    co_await cluster_.wait_for_view(Instant::max());
  }
}

}  // namespace caldera
