#include "storage/maintenance.h"

#include <algorithm>
#include <utility>

namespace caldera::storage {

Maintenance::Maintenance(FragmentStore& store, ClusterClient& cluster,
                         const StorageOptions& options, Incarnation incarnation,
                         bool may_lack_fragments)
    : store_(store),
      cluster_(cluster),
      reconcile_options_(options.reconcile),
      incarnation_(incarnation),
      scrubber_(store, cluster.get_runtime().random, options.scrub),
      sweeper_(store, cluster, options.sweep),
      may_lack_fragments_(may_lack_fragments),
      may_overlook_shards_(may_lack_fragments) {
  store_.set_observers({
      .on_created =
          [this](const FragmentId& id) {
            sweeper_.track_new_fragment(id);
            has_fragment_of_untracked_shard_ |= !reconcilers_.contains(id.shard);
          },
      .on_damaged =
          [this](const FragmentId& id) {
            // A shard that is not tracked yet learns of the loss in its first pass.
            if (const auto entry = reconcilers_.find(id.shard); entry != reconcilers_.end()) {
              entry->second.report_damage(id);
            } else {
              has_untracked_damage_ = true;
            }
          },
      .on_deleted =
          [this](const FragmentId& id) {
            if (const auto entry = reconcilers_.find(id.shard); entry != reconcilers_.end()) {
              entry->second.record_deletion(id);
            }
          },
  });
}

Maintenance::~Maintenance() { store_.set_observers({}); }

void Maintenance::track_shards() {
  if (has_foreign_view()) {
    return;
  }
  may_lack_fragments_ |= std::erase_if(reconcilers_, [](const auto& entry) {
                           return entry.second.is_outdated();
                         }) != 0;
  const std::vector<ShardId> shards = cluster_.get_shards();
  if (shards.size() == reconcilers_.size()) {
    return;
  }
  // Nodes that start together begin with different shards.
  const size_t first_index = cluster_.get_runtime().random.draw_below(shards.size());
  for (size_t count = 0; count < shards.size(); ++count) {
    const ShardId shard = shards[(first_index + count) % shards.size()];
    reconcilers_.try_emplace(shard, store_, cluster_, shard, reconcile_options_, pass_slot_,
                             incarnation_,
                             may_lack_fragments_ || may_overlook_shards_ || has_untracked_damage_);
  }
  may_lack_fragments_ = false;
}

Task<> Maintenance::track_existing_shards() {
  if (may_overlook_shards_ && co_await cluster_.refresh_view(Instant::max())) {
    track_shards();
    may_overlook_shards_ = has_foreign_view();  // Any further shard is newer than the registration.
  }
}

bool Maintenance::has_foreign_view() const {
  const std::string& uuid = cluster_.get_cluster_uuid();
  return !uuid.empty() && uuid != store_.get_identity().cluster_uuid;
}

bool Maintenance::take_view_request() {
  return std::exchange(has_fragment_of_untracked_shard_, false) || has_foreign_view();
}

bool Maintenance::is_reconciled() const {
  return !may_lack_fragments_ && std::ranges::all_of(reconcilers_, [](const auto& entry) {
    return entry.second.is_reconciled();
  });
}

bool Maintenance::may_be_old_copy() const {
  return std::ranges::any_of(reconcilers_,
                             [](const auto& entry) { return entry.second.may_be_old_copy(); });
}

bool Maintenance::has_lacked_fragments() const {
  return std::ranges::any_of(reconcilers_,
                             [](const auto& entry) { return entry.second.has_lacked_fragments(); });
}

Task<> Maintenance::wait_until_reconciled(Instant deadline) {
  constexpr Duration kPollInterval = 20ms;
  while (!is_reconciled() && get_time() < deadline) {
    co_await sleep_for(kPollInterval);
    track_shards();
  }
}

}  // namespace caldera::storage
