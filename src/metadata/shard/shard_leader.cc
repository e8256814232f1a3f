#include "metadata/shard/shard_leader.h"

#include <algorithm>

#include "base/log.h"
#include "metadata/recovery/confirmed_format.h"
#include "metadata/shard/range_sizing.h"
#include "metadata/shard/removal_watcher.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

constexpr Duration kUnpinTimeout = 5s;
constexpr Duration kRangePinTimeout = 10s;

Task<Status> propose_history_change(ShardReplica* replica, proto::ChangeHistoryRequest change) {
  CO_RETURN_IF_ERROR(co_await replica->propose(commands::kChangeHistory, change));
  co_return Status();
}

// Succeeds when the witnesses have stored a new position, which they refuse if a later generation
// has replaced this one.
Task<Status> confirm_history(ShardReplica& replica, HistoryGuard& guard) {
  CO_RETURN_IF_ERROR(guard.check_current());
  CO_RETURN_IF_ERROR(co_await propose_history_change(&replica, {}));
  co_return co_await guard.wait_until_witnessed(replica.get_state().history.get_position(),
                                                WitnessRequirement::kEnough);
}

// After a return to release 0.1.0, only the replicas that wrote no checkpoint still know the
// clients. So a leader replicates its own, before any command that depends on them.
Task<> replicate_clients(ShardReplica& replica) {
  constexpr int kMaxItemCount = 4096;
  std::vector<proto::shard_log::SetClients> requests;
  for (const auto& [id, attachment] : replica.get_state().attachments) {
    if (requests.empty() || requests.back().items_size() == kMaxItemCount) {
      requests.emplace_back();
    }
    proto::shard_log::SetClients::Item& item = *requests.back().add_items();
    item.set_attachment(id.value);
    *item.mutable_clients() = encode_clients(attachment->clients);
  }
  std::vector<Task<Result<proto::Empty>>> proposals;
  proposals.reserve(requests.size());
  for (const proto::shard_log::SetClients& request : requests) {
    proposals.push_back(replica.propose(commands::kSetClients, request));
  }
  co_await wait_for_all(std::move(proposals));
}

HistoryGuard::GuardedGroup make_guarded_group(ShardReplica& replica, const ShardOptions& options,
                                              std::function<bool()> awaits_gateways) {
  return {.id = replica.get_state().shard,
          .replica = replica.get_group(),
          .requires_witnesses = options.requires_witnesses,
          .get_history = [&replica]() -> const History& { return replica.get_state().history; },
          .propose_change = std::bind_front(propose_history_change, &replica),
          .awaits_gateways = std::move(awaits_gateways)};
}

}  // namespace

ShardLeader::ShardLeader(ShardReplica& replica, ClusterClient& cluster, const ShardOptions& options,
                         WaitQueue& leases_changed)
    : replica_(replica),
      cluster_(cluster),
      options_(options),
      leases_changed_(leases_changed),
      term_(replica.get_leader_term()),
      history_guard_(
          make_guarded_group(replica, options, [this] { return leases_.awaits_early_renewals(); }),
          cluster),
      leases_(replica, options),
      deletions_(replica.get_state(), cluster, history_guard_, options),
      destage_advisor_(replica.get_state(), cluster, options),
      reclaimer_(replica, cluster, options) {
  replica_.set_observer(this);
  if (replica.get_state().format_version < kFormatVersion2) {
    tasks_.spawn(replicate_clients(replica));
  }
  tasks_.spawn(follow_format_version());
  tasks_.spawn(log_witnessed_positions());
  tasks_.spawn(run_advisor_loop());
  tasks_.spawn(run_drop_loop());
  tasks_.spawn(run_pager_loop());
  tasks_.spawn(run_unpin_loop());
  tasks_.spawn(narrow_full_ranges(replica, cluster, options));
  tasks_.spawn(watch_shard_removals(replica, cluster));
}

ShardLeader::~ShardLeader() { replica_.set_observer(nullptr); }

std::vector<MapId> ShardLeader::take_changed_maps() {
  std::vector<MapId> maps(changed_maps_.begin(), changed_maps_.end());
  changed_maps_.clear();
  std::ranges::sort(maps);
  return maps;
}

void ShardLeader::record_map_change(MapId map) {
  changed_maps_.insert(map);
  history_guard_.notify_change();
}

void ShardLeader::record_unreferenced_fragment(NodeId node, const FragmentId& fragment) {
  deletions_.add_fragment(node, fragment);
}

void ShardLeader::record_revocation(SessionId session, LeaseId lease) {
  leases_.record_revocation(session, lease);
  leases_changed_.notify_all();
}

void ShardLeader::record_lease_end() { leases_changed_.notify_all(); }

Task<> ShardLeader::follow_format_version() {
  while (true) {
    const FormatVersion version =
        co_await wait_for_confirmed_format(cluster_, replica_.get_state().format_version);
    (void)co_await replica_.activate_format(version);
    co_await cluster_.wait_for_view(Instant::max());
  }
}

// A successor can then open the idle volumes without reaching the witnesses.
Task<> ShardLeader::log_witnessed_positions() {
  const ShardState& state = replica_.get_state();
  while (true) {
    co_await sleep_for(options_.maintenance_interval);
    proto::ChangeHistoryRequest change;
    change.set_witnessed_position(history_guard_.get_witnessed_commit_position());
    if (state.history.get_unwitnessed_position(state.commit_position) != 0 &&
        change.witnessed_position() > state.history.get_witnessed_position() &&
        history_guard_.check_current()) {
      (void)co_await replica_.propose(commands::kChangeHistory, change);
    }
  }
}

Task<> ShardLeader::run_advisor_loop() {
  while (true) {
    destage_advisor_.refresh_conditions();
    co_await sleep_for(options_.maintenance_interval);
  }
}

// The pause between steps leaves the loop to commits, and lets the deletions keep up.
Task<> ShardLeader::run_drop_loop() {
  const ShardState& state = replica_.get_state();
  while (true) {
    co_await sleep_for(options_.maintenance_interval);
    if (!state.unused_maps.empty()) {
      log_info("dropping unused maps",
               {{"shard", state.shard}, {"map_count", state.unused_maps.size()}});
    }
    while (!state.unused_maps.empty()) {
      (void)co_await replica_.propose(commands::kDropUnusedRanges, proto::Empty());
      co_await sleep_for(options_.deletion_interval / 2);
    }
  }
}

Task<> ShardLeader::run_pager_loop() {
  while (true) {
    co_await sleep_for(kRangePinTimeout);
    range_pager_.release_idle_pins();
  }
}

Task<> ShardLeader::run_unpin_loop() {
  while (true) {
    co_await sleep_for(options_.maintenance_interval);
    std::map<ShardId, proto::UnpinSnapshotsRequest> requests;
    for (const auto& [clone, parent_shard] : replica_.get_state().pending_unpins) {
      if (std::cmp_less(requests[parent_shard].clones_size(), options_.page_size)) {
        requests[parent_shard].add_clones(clone.value);
      }
    }
    if (requests.empty() || cluster_.get_view_count() == 0) {
      continue;
    }
    // A recovery or a rollback may have undone the deletion or the flattening of these clones.
    if (!co_await confirm_history(replica_, history_guard_)) {
      continue;
    }
    TaskScope calls;
    for (auto& [parent_shard, request] : requests) {
      calls.spawn(release_pins(parent_shard, std::move(request)));
    }
    co_await calls.join();
  }
}

// After a failure the pins stay pending, and the next iteration repeats the request.
Task<> ShardLeader::release_pins(ShardId parent_shard, proto::UnpinSnapshotsRequest request) {
  if (co_await cluster_.call_shard(parent_shard, methods::kUnpinSnapshots, request,
                                   {.deadline = get_time() + kUnpinTimeout})) {
    (void)co_await replica_.propose(commands::kConfirmUnpins, request);
  }
}

}  // namespace caldera
