// Starts generations, and fences earlier ones.
#include "base/log.h"
#include "raft/hosted_group.h"

namespace caldera::raft {
namespace {

// A restore may start a generation while the earlier one works. Until the generation is recorded,
// its command must renew it this often.
constexpr Duration kRestoreTimeout = 30s;

constexpr Duration kPredecessorCheckInterval = 250ms;
constexpr Duration kPredecessorCheckTimeout = 500ms;
constexpr Duration kPredecessorCheckLifetime = 1s;

}  // namespace

Task<Status> HostedGroup::reserve_generation(uint32_t generation) {
  if (generation <= get_reserved_generation() || generation > kMaxGeneration) {
    co_return make_error(
        ErrorCode::kConflict,
        "{} cannot reserve generation {}: reserved_generation={} max_generation={}",
        context_.address, generation, get_reserved_generation(), kMaxGeneration);
  }
  if (const std::optional<Error>& damage = context_.store.get_damage()) {
    co_return std::unexpected(*damage);
  }
  replica_.reserve_generation(generation);
  process_output_.schedule_last();
  for (const uint64_t count = started_write_count_; durable_write_count_ <= count;) {
    co_await output_processed_.wait();
  }
  co_return Status();
}

Task<Status> HostedGroup::start_generation(GenerationStart start) {
  if (start.generation <= get_known_generation() || start.generation > kMaxGeneration) {
    co_return make_error(ErrorCode::kConflict, "generation {} of group {} is not between {} and {}",
                         start.generation, id_, get_known_generation() + 1, kMaxGeneration);
  }
  if (const std::optional<Error>& damage = context_.store.get_damage()) {
    co_return std::unexpected(*damage);
  }
  if (is_installing()) {
    co_return make_error(ErrorCode::kBusy, "group {} is installing a checkpoint", id_);
  }
  generation_start_ = std::move(start);
  installation_ = {};
  context_.store.request_checkpoint();
  co_return co_await installation_.wait();
}

// An uncommitted entry here may have been committed, and acknowledged, by the lost replicas.
void HostedGroup::install_generation(GenerationStart start) {
  const std::vector<Entry> entries = replica_.get_state().log.get_entries(applied_index_ + 1);
  log_warning("raft_generation_started", {{"group", id_},
                                          {"generation", start.generation},
                                          {"last_index", applied_index_ + entries.size()},
                                          {"is_restore", start.restorer != nullptr}});
  had_predecessor_leader_ = !replica_.get_leader_address().empty();
  const std::optional<uint64_t> previous_limit = get_position_limit();
  proto::Predecessor predecessor;
  if (start.restorer == nullptr) {
    predecessor = previous_limit ? replica_.get_state().hard_state.predecessor() : describe_log();
  }
  replica_.set_inactive(true, get_time());
  removal_checks_.cancel_all();
  predecessor_check_tasks_.cancel_all();
  predecessor_checks_.clear();
  removal_check_time_ = get_time() + (start.restorer == nullptr ? Duration() : kRestoreTimeout);
  update_leadership();
  is_suspended_ = true;
  if (start.restorer == nullptr) {
    for (const Entry& entry : entries) {
      ++applied_index_;
      if (entry.get_type() == EntryType::kCommand) {
        state_machine_.apply(applied_index_, entry.get_data());
      }
    }
  } else if (Status status = start.restorer->finish(); !status) {
    context_.store.fail(std::move(status).error());
  }
  // The position of an earlier attempt is above all of the history that it has not fenced.
  if (start.position_limit) {
    // With a leader, this replica may have advanced since the plan, and the group needs no
    // recovery.
    const uint64_t own_position = had_predecessor_leader_ ? 0 : start.get_position();
    predecessor.set_position_limit(std::max(
        {*start.position_limit, superseding_position_, previous_limit.value_or(own_position)}));
  } else {
    predecessor.clear_position_limit();
  }
  replica_.start_generation(get_first_index(start.generation), std::move(predecessor), get_time());
  applied_index_ = get_first_index(start.generation);
  state_machine_.apply(applied_index_, start.command);
  context_.store.raise_format_version(state_machine_.get_format_version());
}

uint32_t HostedGroup::get_known_generation() const {
  return std::max(announced_generation_, get_own_generation());
}

bool HostedGroup::has_unrecorded_generation() const {
  return replica_.get_state().hard_state.has_predecessor() &&
         (get_own_generation() != recorded_generation_ ||
          get_own_generation() == superseded_generation_);
}

bool HostedGroup::is_inactive() const {
  return is_abandoning_ || has_unrecorded_generation() ||
         get_own_generation() < recorded_generation_;
}

void HostedGroup::update_activity() {
  replica_.set_inactive(is_inactive(), get_time());
  update_leadership();
  process_output_.schedule_last();
}

void HostedGroup::set_recorded_generation(uint32_t generation) {
  // A view of the earlier generation's leader must not interrupt a recovery that has been recorded.
  const bool is_outdated =
      generation < recorded_generation_ && recorded_generation_ == get_own_generation();
  if (!is_outdated && std::exchange(recorded_generation_, generation) != generation) {
    update_activity();
  }
}

std::optional<uint64_t> HostedGroup::get_position_limit() const {
  const proto::Predecessor& predecessor = replica_.get_state().hard_state.predecessor();
  return predecessor.has_position_limit() ? std::optional(predecessor.position_limit())
                                          : std::nullopt;
}

void HostedGroup::complete_fencing(uint32_t generation) {
  if (generation == get_own_generation() && get_position_limit()) {
    log_info("raft_predecessor_fenced", {{"group", id_}, {"generation", generation}});
    replica_.clear_position_limit();
    process_output_.schedule_last();
  }
}

void HostedGroup::supersede_generation(uint32_t generation, uint64_t position) {
  if (generation == get_own_generation() && get_position_limit()) {
    log_warning("raft_generation_superseded",
                {{"group", id_}, {"generation", generation}, {"position", position}});
    superseded_generation_ = generation;
    superseding_position_ = position;
    recorded_generation_ = 0;
    update_activity();
  }
}

Status HostedGroup::renew_generation(uint32_t generation) {
  if (generation > get_own_generation() || generation == superseded_generation_) {
    return make_error(ErrorCode::kConflict, "group {} has continued without generation {}", id_,
                      generation);
  }
  if (has_unrecorded_generation() &&
      replica_.get_state().hard_state.predecessor().replica_id() == 0) {
    removal_check_time_ = get_time() + kRestoreTimeout;
  }
  return {};
}

// A generation has no effect until it is recorded, not even on the choice of the newest replica.
proto::Predecessor HostedGroup::describe_log() const {
  const ReplicaState& state = replica_.get_state();
  if (has_unrecorded_generation()) {
    return state.hard_state.predecessor();
  }
  proto::Predecessor description;
  description.set_replica_id(state.hard_state.replica_id());
  *description.mutable_log_end() = state.log.get_prefix(state.log.get_last_index());
  description.set_commit_index(state.commit_index);
  description.set_confirmed_index(std::min(state_machine_.get_confirmed_index(), applied_index_));
  return description;
}

// A message of a new generation fences its receiver. While a forced quorum has only its source,
// which may have been isolated, each one needs a recent check of the earlier generation.
bool HostedGroup::may_announce_generation(const std::string& peer, Instant now) {
  if (is_inactive()) {
    return true;
  }
  if (had_predecessor_leader_ || replica_.get_state().hard_state.predecessor().replica_id() == 0) {
    return !get_position_limit();
  }
  PredecessorCheck& check = predecessor_checks_[peer];
  if (!std::exchange(check.is_running, true)) {
    predecessor_check_tasks_.spawn(check_predecessor(peer));
  }
  return now < check.expiry && !get_position_limit();
}

Task<> HostedGroup::check_predecessor(std::string peer) {
  const proto::Configuration configuration =
      replica_.get_state().hard_state.predecessor().log_end().configuration();
  if (co_await yield_to_continued_replica(peer)) {
    std::vector<Task<bool>> calls;
    for (const proto::Member& member : configuration.members()) {
      calls.push_back(yield_to_continued_replica(member.address()));
    }
    co_await run_until_deadline(wait_for_all(std::move(calls)),
                                get_time() + kPredecessorCheckTimeout);
    predecessor_checks_[peer].expiry =
        is_inactive() ? Instant::min() : get_time() + kPredecessorCheckLifetime;
  }
  co_await sleep_for(kPredecessorCheckInterval);
  predecessor_checks_[peer].is_running = false;
}

Task<bool> HostedGroup::yield_to_continued_replica(std::string address) {
  const auto report = co_await context_.transport.load_report(address, id_);
  const proto::HardState& hard_state = replica_.get_state().hard_state;
  const proto::LogPrefix& log_end = hard_state.predecessor().log_end();
  // A replica of release 0.2.0 does not report that a recorded generation has made it inactive.
  if (report && hard_state.has_predecessor() && !is_inactive() &&
      report->has_configuration_index() && !report->is_inactive() &&
      get_generation(report->last_index()) == get_generation(log_end.index()) &&
      report->last_term() > log_end.term() && report->confirmed_index() > log_end.index()) {
    log_warning("raft_generation_superseded",
                {{"group", id_}, {"generation", get_own_generation()}, {"replica", address}});
    // The cluster group has recorded its own generation, so its view must not record it again.
    superseded_generation_ = id_ == 0 ? get_own_generation() : 0;
    recorded_generation_ = 0;
    update_activity();
  }
  co_return report || has_error(report, ErrorCode::kNotFound);
}

// A replica of an earlier generation may answer, and so catch up, but nothing else.
bool HostedGroup::admit_generation(const Message& message) {
  if (message.header.generation > get_known_generation()) {
    announced_generation_ = message.header.generation;
    replica_.accept_new_generation();
  }
  if (message.header.generation <= get_own_generation() && message.has_body<AppendRequest>() &&
      has_unrecorded_generation()) {
    start_removal_check({message.peer});
  }
  return message.header.generation == get_known_generation() ||
         message.has_body<AppendResponse, VoteResponse, StaleTerm>();
}

}  // namespace caldera::raft
