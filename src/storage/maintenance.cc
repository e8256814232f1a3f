#include "storage/maintenance.h"

namespace caldera::storage {
namespace {

// A small fragment costs about as much to scrub as this many bytes of a large one.
constexpr uint64_t kMinScrubCost = 64 * kKiB;

}  // namespace

Maintenance::Maintenance(FragmentStore& store, ClusterClient& cluster,
                         const StorageOptions& options, bool may_lack_fragments)
    : store_(store),
      cluster_(cluster),
      reconcile_options_(options.reconcile),
      scrub_options_(options.scrub),
      sweeper_(store, cluster, options.sweep),
      may_lack_fragments_(may_lack_fragments) {
  store_.set_observers({
      .on_created = [this](const FragmentId& id) { sweeper_.track_new_fragment(id); },
      .on_damaged =
          [this](const FragmentId& id) {
            // A shard that is not tracked yet learns of the loss in its first pass.
            if (const auto entry = reconcilers_.find(id.shard); entry != reconcilers_.end()) {
              entry->second.report_damage(id);
            } else {
              has_untracked_damage_ = true;
            }
          },
  });
  tasks_.spawn(run_scrub());
}

Maintenance::~Maintenance() { store_.set_observers({}); }

void Maintenance::track_shards() {
  const std::vector<ShardId> shards = cluster_.get_shards();
  if (shards.size() == reconcilers_.size()) {
    return;
  }
  // Nodes that start together begin with different shards.
  const size_t first_index = cluster_.get_runtime().random.draw_below(shards.size());
  for (size_t count = 0; count < shards.size(); ++count) {
    const ShardId shard = shards[(first_index + count) % shards.size()];
    reconcilers_.try_emplace(shard, store_, cluster_, shard, reconcile_options_, pass_slot_,
                             may_lack_fragments_ || has_untracked_damage_);
  }
  may_lack_fragments_ = false;  // Any further shard was created after the node started.
}

Task<> Maintenance::run_scrub() {
  for (std::optional<FragmentId> cursor;;) {
    if (!cursor) {
      co_await sleep_for(scrub_options_.pass_interval);
    }
    const std::vector<FragmentLength> next = store_.get_index().list_fragments(cursor, 1);
    cursor.reset();
    if (next.empty()) {
      // Damage in the checkpoint or in the log after it would show only at the next start, and then
      // cost intact fragments.
      store_.request_checkpoint();
    }
    for (const auto& [id, length] : next) {
      cursor = id;
      co_await store_.check_for_damage(id);
      co_await sleep_for(Duration(1s) * std::max(length, kMinScrubCost) /
                         scrub_options_.bytes_per_second);
    }
  }
}

}  // namespace caldera::storage
