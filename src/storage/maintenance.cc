#include "storage/maintenance.h"

namespace caldera::storage {
namespace {

// A small fragment costs about as much to scrub as this many bytes of a large one.
constexpr uint64_t kMinScrubCost = 64 * kKiB;

}  // namespace

Maintenance::Maintenance(FragmentStore& store, ClusterClient& cluster,
                         const StorageOptions& options)
    : store_(store),
      cluster_(cluster),
      reconcile_options_(options.reconcile),
      scrub_options_(options.scrub),
      sweeper_(store, cluster, options.sweep) {
  store_.set_observers({
      .on_created = [this](const FragmentId& id) { sweeper_.track_new_fragment(id); },
      .on_damaged =
          [this](const FragmentId& id) {
            // A shard that is not tracked yet learns of the loss in its first pass.
            if (const auto entry = reconcilers_.find(id.shard); entry != reconcilers_.end()) {
              entry->second.report_damage(id);
            }
          },
  });
  tasks_.spawn(run_scrub());
}

Maintenance::~Maintenance() { store_.set_observers({}); }

void Maintenance::track_shards() {
  for (const ShardId shard : cluster_.get_shards()) {
    reconcilers_.try_emplace(shard, store_, cluster_, shard, reconcile_options_);
  }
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
      co_await store_.drop_if_damaged(id);
      co_await sleep_for(Duration(1s) * std::max(length, kMinScrubCost) /
                         scrub_options_.bytes_per_second);
    }
  }
}

}  // namespace caldera::storage
