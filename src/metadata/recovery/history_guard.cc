#include "metadata/recovery/history_guard.h"

#include <algorithm>
#include <array>

#include "base/counters.h"
#include "base/log.h"
#include "base/scope_exit.h"
#include "metadata/recovery/witness_probe.h"
#include "metadata/recovery/witnesses.h"
#include "protocol/history_methods.h"

namespace caldera {
namespace {

using HistoryStatus = proto::HistoryStatus;

// The first change after a pause is published at once, and later ones this often.
constexpr Duration kPublishInterval = 100ms;
// Also bounds the delay of a change that notify_change() has not announced.
constexpr Duration kWitnessSelectionInterval = 1s;
constexpr uint64_t kMaxMissedRoundCount = 3s / kPublishInterval;
// A new leader of the cluster group restarts the timeouts after which storage nodes count as down.
constexpr uint64_t kMaxClusterGroupMissedRoundCount = 2 * kMaxMissedRoundCount;
// Commits do not wait for a witness that has missed more rounds, if enough others answer.
constexpr uint64_t kMaxAwaitedRoundCount = 500ms / kPublishInterval;
// Bounds the responses that wait, because their senders repeat the requests.
constexpr Duration kPublicationTimeout = 8s;
constexpr Duration kTransferInterval = 1s;
constexpr Duration kConfirmationTransferDelay = 3s;
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kMaxSurveyInterval = 1s;
// The thread sleeps until all replies that a commit needs have arrived, but at most this long.
constexpr Duration kMaxReplyCoalescingDelay = 500us;

const Counter kLateCommits("late_witnessed_commits");
const Counter kReplayedCommits("replayed_commits");

// Such a group may have formed on blank disks, whichever election its leader has won.
bool has_never_served(const HistoryGuard::GuardedGroup& group) {
  return group.requires_witnesses && group.replica.get_state_machine().is_provisional() &&
         !group.get_history().is_reconciling();
}

// The only voter of a new generation abandons it if the earlier replicas have served meanwhile. A
// witness that had stored a position of that generation would then halt those replicas.
bool may_abandon_generation(const HistoryGuard::GuardedGroup& group) {
  return group.get_history().is_reconciling() &&
         std::ranges::count(group.replica.get_status().members, false,
                            &raft::MemberStatus::is_learner) == 1;
}

std::vector<Address> list_members(const raft::Group& group) {
  std::vector<Address> addresses;
  const raft::GroupStatus status = group.get_status();
  for (const raft::MemberStatus& member : status.members) {
    if (!member.is_learner) {
      addresses.push_back(member.address);
    }
  }
  return addresses;
}

}  // namespace

HistoryGuard::HistoryGuard(GuardedGroup group, ClusterClient& cluster)
    : group_(std::move(group)), cluster_(cluster) {
  tasks_.spawn(guard_history());
}

HistoryGuard::~HistoryGuard() {
  publication_->is_ended = true;
  publication_->changed.notify_all();
}

HistoryStatus HistoryGuard::get_status() const {
  HistoryStatus status = status_;
  status.set_group(group_.id.value);
  status.set_position(group_.get_history().get_position());
  status.set_phase(group_.get_history().get_phase());
  return status;
}

Status HistoryGuard::check_current() const {
  if (status_.state() == HistoryStatus::STATE_CURRENT) {
    return {};
  }
  RETURN_IF_ERROR(check_not_rolled_back());
  return make_error(ErrorCode::kOverloaded,
                    "the storage nodes have not confirmed that metadata group {} is current: see "
                    "'caldera status'",
                    group_.id);
}

Status HistoryGuard::check_not_rolled_back() const {
  if (status_.state() == HistoryStatus::STATE_ROLLED_BACK) {
    return make_error(ErrorCode::kOverloaded,
                      "metadata group {} was rolled back, and has halted: see 'caldera status'",
                      group_.id);
  }
  return {};
}

void HistoryGuard::publish_commit(uint64_t index, ByteSpan command) {
  commits_.add_commit(group_.get_history(), index, command);
  commit_callback_.schedule_last();
}

bool HistoryGuard::may_publish_commits() const {
  return group_.requires_witnesses && group_.replica.get_format_version() >= kFormatVersion4;
}

void HistoryGuard::request_publication(uint64_t position) {
  if (position > awaited_position_) {
    awaited_position_ = position;
    publish_callback_.schedule_last();
  }
}

Task<Status> HistoryGuard::wait_until_witnessed(uint64_t position, WitnessRequirement requirement) {
  request_publication(position);
  return wait_for_position(publication_, group_.requires_witnesses ? position : 0, requirement,
                           /*accepts_commits=*/false);
}

Task<Status> HistoryGuard::wait_until_commits_witnessed(uint64_t position, Duration delay) {
  if (!may_publish_commits()) {
    co_return co_await wait_until_witnessed(position, WitnessRequirement::kEnough);
  }
  const std::shared_ptr<Publication> publication = publication_;  // It may outlive this object.
  const Instant late_time = get_time() + delay;
  commit_callback_.schedule_last();  // A commit that fits in no message needs its position.
  while (!publication->is_ended && get_witnessed_commit_position() < position) {
    if (get_time() >= late_time || !commits_.may_cover(position)) {
      kLateCommits.add();
      commits_.demote_late_witnesses(position);
      request_publication(position);
      break;
    }
    co_await publication->changed.wait_until(late_time);
  }
  co_return co_await wait_for_position(publication, position, WitnessRequirement::kEnough,
                                       /*accepts_commits=*/true);
}

// A new generation publishes nothing while it may be abandoned.
Task<Status> HistoryGuard::wait_until_change_witnessed(WitnessRequirement requirement) {
  const History& history = group_.get_history();
  return wait_until_witnessed(history.is_reconciling() ? 0 : history.get_position(), requirement);
}

Task<Status> HistoryGuard::wait_for_position(std::shared_ptr<Publication> publication,
                                             uint64_t position, WitnessRequirement requirement,
                                             bool accepts_commits) {
  const Instant deadline = get_time() + kPublicationTimeout;
  while (publication->positions[std::to_underlying(requirement)] < position &&
         (!accepts_commits || publication->covered_position < position)) {
    if (publication->is_ended || get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable,
                           "too few storage nodes have stored position {}: see 'caldera status'",
                           position);
    }
    co_await publication->changed.wait_until(deadline);
  }
  co_return Status();
}

Result<proto::HistoryClaim> HistoryGuard::make_claim(NodeId node, uint64_t known_position) {
  const History& history = group_.get_history();
  if (!history.includes_position(known_position)) {
    rollback_checks_.spawn(halt_if_rolled_back(node, known_position));
    return make_error(ErrorCode::kNotLeader,
                      "this replica of group {} lacks position {} of node {}", group_.id,
                      known_position, node);
  }
  if (check_current() && may_abandon_generation(group_)) {
    return make_error(ErrorCode::kBusy, "the new generation of group {} has only one voter",
                      group_.id);
  }
  proto::HistoryClaim claim;
  claim.set_cluster_uuid(cluster_.get_cluster_uuid());
  claim.set_group(group_.id.value);
  claim.set_timeline_start(history.get_timeline_start());
  claim.set_position(history.get_position());
  claim.set_verified_position(known_position);
  return claim;
}

void HistoryGuard::halt_for_lost_commit(const std::string& gateway) {
  if (!check_not_rolled_back()) {
    return;
  }
  log_error("metadata rolled back, group halted", {{"group", group_.id}, {"gateway", gateway}});
  advance_state(HistoryStatus::STATE_ROLLED_BACK);
  status_.set_witness_gateway(gateway);
  proto::ChangeHistoryRequest change;
  change.set_needs_confirmation(true);
  // Unlike a storage node, a gateway forgets what it has seen when it restarts.
  if (group_.replica.get_format_version() >= kFormatVersion3) {
    change.set_witness_gateway(gateway);
  }
  tasks_.spawn(commit_change(change));
}

void HistoryGuard::check_after_replay(std::string gateway, MapId map,
                                      std::function<bool()> is_lost) {
  CALDERA_ASSERT(is_replay_pending_);
  deferred_checks_[{std::move(gateway), map}] = std::move(is_lost);
}

// Only the barrier tells a rollback from a successor of this leader that has advanced the group.
Task<> HistoryGuard::run_deferred_checks() {
  is_replay_pending_ = false;
  while (!deferred_checks_.empty() && !co_await group_.replica.read_barrier()) {
    co_await sleep_for(kRetryInterval);
  }
  for (const auto& [key, is_lost] : std::exchange(deferred_checks_, {})) {
    if (is_lost()) {
      halt_for_lost_commit(key.first);
    }
  }
}

Task<> HistoryGuard::guard_history() {
  const bool lacks_witnesses = group_.requires_witnesses && cluster_.get_view_count() != 0 &&
                               cluster_.get_storage_nodes().size() <= kMaxSilentWitnessCount;
  const bool needs_confirmation = lacks_witnesses || has_never_served(group_) ||
                                  group_.replica.may_follow_recovery() ||
                                  group_.get_history().needs_confirmation();
  if (!needs_confirmation) {
    advance_state(HistoryStatus::STATE_CURRENT);
  }
  is_replay_pending_ = needs_confirmation && may_publish_commits();
  std::vector<Address> members = list_members(group_.replica);
  co_await start_timeline(needs_confirmation);
  if (const std::string& gateway = group_.get_history().get_record().witness_gateway();
      !gateway.empty()) {
    halt_for_lost_commit(gateway);
  }
  if (needs_confirmation) {
    co_await wait_for_witnesses();
    co_await rollback_checks_.join();
    // The other groups wait only until this state ends, so it includes the gateways' evidence.
    co_await replay_lost_commits();
    co_await run_deferred_checks();
    while (group_.awaits_gateways && group_.awaits_gateways()) {
      co_await sleep_for(kRetryInterval);
    }
    co_await rollback_checks_.join();
    advance_state(HistoryStatus::STATE_AWAITING_GROUPS);
    co_await wait_for_other_groups();
  }
  advance_state(HistoryStatus::STATE_CURRENT);
  if (check_current()) {
    co_await set_needs_confirmation(false);
    while (may_abandon_generation(group_)) {
      co_await sleep_for(kRetryInterval);
    }
    tasks_.spawn(record_member_changes(std::move(members)));
    tasks_.spawn(detect_later_generation());
    co_await publish_positions();
  }
}

Task<> HistoryGuard::start_timeline(bool needs_confirmation) {
  proto::ChangeHistoryRequest timeline;
  if (group_.replica.get_format_version() >= kFormatVersion2) {
    timeline.set_gap_length(1 + cluster_.get_runtime().random.draw_below(UINT32_MAX));
  }
  timeline.set_needs_confirmation(needs_confirmation);
  if (needs_confirmation && group_.replica.get_format_version() >= kFormatVersion5) {
    timeline.set_initial_commit_index(group_.replica.get_initial_commit_index());
  }
  co_await commit_change(timeline);
}

// An idle group has no other new position, by which the witnesses could tell it from a fork of
// its earlier members.
Task<> HistoryGuard::record_member_changes(std::vector<Address> members) {
  while (check_current()) {
    if (std::vector<Address> current = list_members(group_.replica); current != members) {
      members = std::move(current);
      co_await start_timeline(false);
    }
    co_await sleep_for(kWitnessSelectionInterval);
  }
}

// An idle group whose members were paused or unreachable during a recovery sends no claim.
Task<> HistoryGuard::detect_later_generation() {
  std::set<NodeId> confirming_nodes;
  TaskScope queries;
  while (check_current()) {
    co_await sleep_for(kWitnessSelectionInterval);
    const auto& layouts = cluster_.get_group_layouts();
    if (group_.id.value >= layouts.size() ||
        raft::get_generation(layouts[group_.id.value].layout_version()) <=
            raft::get_generation(group_.replica.get_term())) {
      continue;
    }
    for (const NodeId node : select_witnesses(group_.id, cluster_.get_storage_nodes())) {
      if (called_nodes_.insert(node).second) {
        queries.spawn(query_witness(node, confirming_nodes));
      }
    }
  }
}

void HistoryGuard::advance_state(HistoryStatus::State state) {
  status_.set_state(std::max(status_.state(), state));
  if (status_.state() >= HistoryStatus::STATE_CURRENT) {
    group_.replica.set_rolled_back_group(check_not_rolled_back() ? std::nullopt
                                                                 : std::optional(group_.id.value));
  }
}

Task<> HistoryGuard::commit_change(proto::ChangeHistoryRequest change) {
  while (!co_await group_.propose_change(change)) {
    co_await sleep_for(kRetryInterval);
  }
}

Task<> HistoryGuard::set_needs_confirmation(bool needs_confirmation) {
  if (group_.get_history().needs_confirmation() != needs_confirmation) {
    proto::ChangeHistoryRequest change;
    change.set_needs_confirmation(needs_confirmation);
    co_await commit_change(change);
  }
}

// Only the barrier tells a rollback from a successor of this leader that has advanced the group.
Task<> HistoryGuard::halt_if_rolled_back(NodeId node, uint64_t known_position) {
  if (!co_await group_.replica.read_barrier() ||
      group_.get_history().includes_position(known_position) ||
      known_position <= status_.witness_position()) {
    co_return;
  }
  log_error("metadata rolled back, group halted",
            {{"group", group_.id},
             {"position", group_.get_history().get_position()},
             {"node", node},
             {"node_position", known_position}});
  const bool was_halted = !check_not_rolled_back();
  advance_state(HistoryStatus::STATE_ROLLED_BACK);
  status_.set_witness(node.value);
  status_.set_witness_position(known_position);
  if (!was_halted) {
    tasks_.spawn(set_needs_confirmation(true));  // Makes the next leader halt too.
  }
}

Task<> HistoryGuard::wait_for_witnesses() {
  TaskScope transfers;
  transfers.spawn(transfer_unconfirmed_leadership());
  // The storage nodes of another replica suffice for a transfer. Only a view has the other groups.
  while (cluster_.get_view_count() == 0) {
    co_await cluster_.wait_for_view(Instant::max());
  }
  std::set<NodeId> confirming_nodes;
  TaskScope queries;
  while (check_not_rolled_back()) {
    const std::vector<NodeId> witnesses = select_witnesses(group_.id, cluster_.get_storage_nodes());
    const bool has_witnesses = witnesses.size() > kMaxSilentWitnessCount;
    if (!has_witnesses && !group_.requires_witnesses) {
      co_return;
    }
    for (const NodeId node : witnesses) {
      if (!confirming_nodes.contains(node) && called_nodes_.insert(node).second) {
        queries.spawn(query_witness(node, confirming_nodes));
      }
    }
    for (const Instant retry_time = get_time() + kRetryInterval; get_time() < retry_time;) {
      co_await queries.wait_for_next(retry_time);
      const auto confirmation_count = std::ranges::count_if(
          witnesses, [&](NodeId node) { return confirming_nodes.contains(node); });
      status_.clear_awaited_witnesses();
      if (has_witnesses &&
          std::cmp_greater_equal(confirmation_count, get_witness_quorum_size(witnesses.size())) &&
          !update_awaited_witnesses(confirming_nodes)) {
        co_return;
      }
    }
  }
}

// Returns whether any is awaited. The operator gives them up with a recovery.
bool HistoryGuard::update_awaited_witnesses(const std::set<NodeId>& confirming_nodes) {
  if (!group_.get_history().is_reconciling()) {
    const auto& nodes = cluster_.get_storage_nodes();
    for (const NodeId node : list_awaited_witnesses(group_.id, nodes, confirming_nodes)) {
      status_.add_awaited_witnesses(nodes.at(node).info.name());
    }
  }
  return !status_.awaited_witnesses().empty();
}

Task<> HistoryGuard::query_witness(NodeId node, std::set<NodeId>& confirming_nodes) {
  const ScopeExit end_call([&] { called_nodes_.erase(node); });
  const History& history = group_.get_history();
  // A leader of the lost history may still run. After the fence, it must store a position that this
  // history lacks before it acknowledges a commit. A recovery gives up such commits.
  const bool may_replay = history.needs_confirmation() && !history.is_reconciling() &&
                          group_.id != ShardId() && may_publish_commits();
  const Result<WitnessState> state = co_await load_witness_state(
      cluster_, group_.id, node, may_replay ? history.get_confirmed_position() : 0);
  if (!state || !make_claim(node, state->position)) {
    co_return;
  }
  if (may_replay) {
    const auto commits = list_lost_commits(history, state->commits);
    if (!commits) {
      co_return;
    }
    if (!commits->empty()) {
      lost_commits_.merge(state->commits);
    }
  }
  confirming_nodes.insert(node);
}

// They apply as if the last leader had replicated them, because no command that changes their
// outcome is proposed before the confirmation.
Task<> HistoryGuard::replay_lost_commits() {
  const WitnessedCommits witnessed = std::exchange(lost_commits_, {});
  const std::vector<ProposedCommit> commits =
      list_lost_commits(group_.get_history(), witnessed).value();
  for (const ProposedCommit& commit : commits) {
    while (check_not_rolled_back() &&
           !co_await group_.replica.propose(std::string(to_string_view(commit.command)))) {
      co_await sleep_for(kRetryInterval);
    }
  }
  if (!commits.empty() && check_not_rolled_back()) {
    kReplayedCommits.add(commits.size());
    log_info("commits replayed from witnesses",
             {{"group", group_.id}, {"commit_count", commits.size()}});
  }
}

// The groups share their disks. One that has been idle since a copy was made passes its own check
// on that copy. If it then served, the return of the current disks would roll it back.
Task<> HistoryGuard::wait_for_other_groups() {
  while (true) {
    HistorySurvey::States states = co_await cluster_.get_history_survey().load_states();
    if (group_.id.value < states.size()) {
      states[group_.id.value].reset();
    }
    const auto find_state = [&](HistoryStatus::State state) {
      return std::ranges::find(states, std::optional(state));
    };
    if (!check_not_rolled_back()) {
      co_return;
    }
    // Only the cluster group, whose layout is the first, knows whether the cluster is established.
    const bool awaits_cluster_group =
        group_.id != ShardId() && has_never_served(group_) && !states.at(0);
    if (const auto rolled_back = find_state(HistoryStatus::STATE_ROLLED_BACK);
        rolled_back != states.end()) {
      group_.replica.set_rolled_back_group(rolled_back - states.begin());
    } else if (find_state(HistoryStatus::STATE_AWAITING_WITNESSES) == states.end() &&
               !awaits_cluster_group && !group_.replica.has_conflict_on_disk()) {
      co_return;
    }
    co_await sleep_for(
        std::min<Duration>(kRetryInterval * (std::ssize(states) - 1), kMaxSurveyInterval));
  }
}

Task<> HistoryGuard::publish_positions() {
  const auto is_informed = [this](NodeId node) {
    return published_positions_[node] == group_.get_history().get_position();
  };
  for (Instant selection_time = Instant::min();;) {
    const bool is_published =
        witnesses_.size() == kWitnessCount && std::ranges::all_of(witnesses_, is_informed);
    if (is_published) {
      co_await position_changed_.wait_for(kWitnessSelectionInterval);
      continue;
    }
    if (get_time() >= selection_time || witnesses_.size() < kWitnessCount) {
      selection_time = get_time() + kWitnessSelectionInterval;
      witnesses_ = select_witnesses(group_.id, cluster_.get_storage_nodes());
      auto fixed_witnesses = select_fixed_witnesses(group_.id, cluster_.get_storage_nodes());
      std::erase_if(fixed_witnesses, [this](NodeId node) { return !is_node_up(node); });
      commits_.set_witnesses(fixed_witnesses);
    }
    for (const NodeId node : witnesses_) {
      missed_round_counts_[node] += is_informed(node) ? 0 : 1;
      if (!is_informed(node) && called_nodes_.insert(node).second) {
        tasks_.spawn(publish_position(node));
      }
    }
    viewless_round_count_ += witnesses_.empty() && awaited_position_ != 0 ? 1 : 0;
    update_publication_lag();
    co_await sleep_for(kPublishInterval);
  }
}

void HistoryGuard::publish_awaited_position() {
  for (const NodeId node : witnesses_) {
    if (published_positions_[node] < awaited_position_ && called_nodes_.insert(node).second) {
      tasks_.spawn(publish_position(node));
    }
  }
}

void HistoryGuard::publish_commits() {
  if (!may_publish_commits()) {
    return;
  }
  const uint64_t position = commits_.get_last_position(group_.get_history());
  for (const NodeId node : commits_.select_witnesses_to_call(position, called_nodes_)) {
    called_nodes_.insert(node);
    tasks_.spawn(publish_position(node));
  }
  if (const unsigned count = commits_.count_awaited_calls(position); count > 1) {
    Scheduler::get_current().coalesce_next_wakeup({count, kMaxReplyCoalescingDelay});
  }
}

bool HistoryGuard::is_node_up(NodeId node) const {
  const StorageNode* const storage_node = cluster_.find_storage_node(node);
  return storage_node != nullptr && storage_node->info.is_up();
}

// A confirmation replaces the witnesses that are down, so the minimum suffices only while the
// selection stays the same. Therefore all but 3 of the responsive witnesses count.
void HistoryGuard::update_witnessed_position() {
  std::array<uint64_t, kWitnessCount> positions{};
  CALDERA_ASSERT(witnesses_.size() <= positions.size());
  std::ranges::transform(witnesses_, positions.begin(),
                         [&](NodeId node) { return published_positions_[node]; });
  std::ranges::sort(positions, std::greater());
  const size_t responsive_count = std::ranges::count_if(witnesses_, [&](NodeId node) {
    return is_node_up(node) && missed_round_counts_[node] <= kMaxAwaitedRoundCount;
  });
  const size_t required_count = std::max<size_t>(
      kMinInformedWitnessCount, subtract_saturating(responsive_count, kMaxSilentWitnessCount));
  // Without a view, no node is known to be down.
  const size_t running_count =
      witnesses_.empty()
          ? kWitnessCount
          : std::ranges::count_if(witnesses_, std::bind_front(&HistoryGuard::is_node_up, this));
  const auto advance_position = [&](WitnessRequirement requirement, size_t count) {
    const uint64_t position =
        count == 0 ? group_.get_history().get_position() : positions[count - 1];
    if (uint64_t& current = publication_->positions[std::to_underlying(requirement)];
        position > current) {
      current = position;
      publication_->changed.notify_all();
    }
  };
  advance_position(WitnessRequirement::kEnough, required_count);
  advance_position(WitnessRequirement::kRunning, std::min(required_count, running_count));
}

void HistoryGuard::update_publication_lag() {
  update_witnessed_position();
  const auto has_enough = [&](const auto& predicate) {
    return std::cmp_greater_equal(std::ranges::count_if(witnesses_, predicate),
                                  kMinInformedWitnessCount);
  };
  const auto is_timely = [&](NodeId node) {
    return missed_round_counts_[node] <= kMaxMissedRoundCount;
  };
  // Each leader publishes first, because its predecessor may have been late already.
  is_publication_late_ =
      group_.requires_witnesses && witnesses_.size() == kWitnessCount &&
      !has_enough([&](NodeId node) { return published_positions_[node] != 0 && is_timely(node); });
  status_.set_has_lagging_witnesses(is_publication_late_ && check_current() &&
                                    has_enough([&](NodeId node) { return is_node_up(node); }));
  // This process has started while the cluster group was down. Another replica may have a view.
  const bool lacks_view = group_.requires_witnesses && cluster_.get_view_count() == 0 &&
                          witnesses_.empty() && viewless_round_count_ > kMaxAwaitedRoundCount;
  const bool delays_shard =
      lacks_view || (status_.has_lagging_witnesses() && !has_enough(is_timely));
  const bool delays_cluster_change =
      status_.has_lagging_witnesses() &&
      awaited_position_ >
          publication_->positions[std::to_underlying(WitnessRequirement::kRunning)] &&
      !has_enough([&](NodeId node) {
        return missed_round_counts_[node] <= kMaxClusterGroupMissedRoundCount;
      });
  if ((group_.id == ShardId() ? delays_cluster_change : delays_shard) &&
      leadership_transfer_.empty()) {
    leadership_transfer_.spawn(transfer_leadership());
  }
}

Task<> HistoryGuard::transfer_leadership() {
  // Failed witnesses count as down at about this time, and no successor would reach them either.
  if (status_.has_lagging_witnesses()) {
    co_await sleep_for(kTransferInterval);
    std::ignore = co_await cluster_.refresh_view(get_time() + kTransferInterval);
    update_publication_lag();
    if (!status_.has_lagging_witnesses()) {
      co_return;
    }
  }
  co_await transfer_to_random_member(may_reach_witnesses);
}

// All other groups wait for this confirmation. Awaited witnesses imply that a quorum has answered.
Task<> HistoryGuard::transfer_unconfirmed_leadership() {
  co_await sleep_for(kConfirmationTransferDelay);
  while (true) {
    if (status_.awaited_witnesses().empty() &&
        select_witnesses(group_.id, cluster_.get_storage_nodes()).size() > kMaxSilentWitnessCount) {
      co_await transfer_to_random_member(can_confirm_history);
    } else {
      co_await sleep_for(kTransferInterval);
    }
  }
}

Task<> HistoryGuard::transfer_to_random_member(SuccessorProbe probe) {
  raft::GroupStatus status = group_.replica.get_status();
  std::erase_if(status.members, [&](const raft::MemberStatus& member) {
    return member.address == status.leader || member.is_learner || !member.is_reachable;
  });
  if (!status.members.empty()) {
    const Address& successor =
        status.members[cluster_.get_runtime().random.draw_below(status.members.size())].address;
    if (co_await probe(cluster_, group_.id, successor)) {
      log_warning("leadership leaves a node that cannot reach its witnesses",
                  {{"group", group_.id}, {"successor", successor}});
      std::ignore = co_await group_.replica.transfer_leadership(successor);
    }
  }
  co_await sleep_for(kTransferInterval);
}

Task<> HistoryGuard::publish_position(NodeId node) {
  const uint64_t position = group_.get_history().get_position();
  proto::ClaimHistoryRequest request;
  request.set_format_version(group_.replica.get_format_version());
  const WitnessedCommits commits =
      may_publish_commits() ? commits_.get_commits(group_.get_history()) : WitnessedCommits();
  const uint64_t last_position = std::max(position, commits.header.last_position);
  commits_.start_call(node, last_position);
  const Result<Buffer> payload = co_await call_with_claim(
      node, methods::kClaimHistory, request,
      commits.entries.empty() ? BufferChain() : commits.encode(), rpc::Lane::kForeground);
  called_nodes_.erase(node);
  uint64_t covered_position = 0;
  if (payload) {
    const auto stored = WitnessedCommits::parse(*payload);
    covered_position =
        stored && stored->header.last_position == last_position ? last_position : position;
    published_positions_[node] = position;
    missed_round_counts_.erase(node);
    update_publication_lag();
    publish_callback_.schedule_last();
  }
  commits_.finish_call(node, covered_position);
  if (const uint64_t current = commits_.get_covered_position();
      may_publish_commits() &&
      (current > publication_->covered_position || covered_position < last_position)) {
    publication_->covered_position = std::max(publication_->covered_position, current);
    publication_->changed.notify_all();
  }
  commit_callback_.schedule_last();
}

}  // namespace caldera
