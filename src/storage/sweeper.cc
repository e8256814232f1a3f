#include "storage/sweeper.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "base/counters.h"
#include "base/log.h"
#include "protocol/shard_methods.h"
#include "storage/history_witness.h"

namespace caldera::storage {
namespace {

const Counter kOrphansDeleted("orphan_fragments_deleted");

// A pass that finds no garbage is followed by a pause of at least this for each shard that it asks.
// The load on the shards therefore grows with the nodes, and not with nodes times shards.
constexpr Duration kIdleTimePerRequest = 1s;

// Further new fragments are left to the next pass over the inventory.
constexpr size_t kMaxNewFragmentCount = 65536;

// A page with at least one garbage fragment in this many is not followed by a pause.
constexpr size_t kUnlimitedGarbageRatio = 8;

}  // namespace

Sweeper::Sweeper(FragmentStore& store, ClusterClient& cluster, SweepOptions options)
    : store_(store), cluster_(cluster), options_(options) {
  tasks_.spawn(sweep_new_fragments());
  tasks_.spawn(sweep_inventory());
}

void Sweeper::track_new_fragment(const FragmentId& id) {
  if (new_fragments_.size() < kMaxNewFragmentCount) {
    new_fragments_.push_back({id, get_time() + options_.new_fragment_delay});
    fragment_created_.notify_all();
  }
}

Task<> Sweeper::sweep_new_fragments() {
  for (;;) {
    while (new_fragments_.empty()) {
      co_await fragment_created_.wait();
    }
    // The extra delay collects a batch.
    co_await sleep_until(new_fragments_.front().due_time + options_.new_fragment_delay / 4);
    const Instant now = get_time();
    std::vector<FragmentId> fragments;
    while (!new_fragments_.empty() && new_fragments_.front().due_time <= now &&
           fragments.size() < options_.page_size) {
      if (store_.get_index().get_length(new_fragments_.front().id) != 0) {
        fragments.push_back(new_fragments_.front().id);
      }
      new_fragments_.pop_front();
    }
    co_await sweep_fragments(std::move(fragments));
  }
}

Task<> Sweeper::sweep_inventory() {
  while (cluster_.get_view_count() == 0) {  // It shows whether the cluster is large.
    co_await cluster_.wait_for_view(Instant::max());
  }
  for (bool is_rate_limited = false;; is_rate_limited = true) {
    const Totals pass = co_await sweep_once(is_rate_limited);
    const size_t idle_request_count =
        pass.deleted_count == 0 ? std::min(pass.request_count, cluster_.get_shards().size()) : 0;
    const Duration idle_time = cluster_.scale_heartbeat_interval(kIdleTimePerRequest);
    co_await sleep_for(std::max<Duration>(options_.pass_interval, idle_time * idle_request_count));
  }
}

Task<Sweeper::Totals> Sweeper::sweep_once(bool is_rate_limited) {
  Totals pass;
  for (std::optional<FragmentId> cursor;;) {
    std::vector<FragmentId> page;
    for (const FragmentLength& entry :
         store_.get_index().list_fragments(cursor, options_.page_size)) {
      page.push_back(entry.fragment);
    }
    const auto [request_count, deleted_count] = co_await sweep_fragments(page);
    pass.request_count += request_count;
    pass.deleted_count += deleted_count;
    if (page.size() < options_.page_size) {
      co_return pass;
    }
    cursor = page.back();
    if (is_rate_limited && deleted_count * kUnlimitedGarbageRatio < page.size()) {
      co_await sleep_for(Duration(1s) * options_.page_size / options_.fragments_per_second);
    } else {
      co_await yield_to_loop();
    }
  }
}

Task<Sweeper::Totals> Sweeper::sweep_fragments(std::vector<FragmentId> fragments) {
  boost::unordered::erase_if(backoff_,
                             [now = get_time()](const auto& entry) { return entry.second <= now; });
  std::map<ShardId, std::vector<FragmentId>> fragments_by_shard;
  for (const FragmentId& id : fragments) {
    if (!backoff_.contains(id.shard)) {
      fragments_by_shard[id.shard].push_back(id);
    }
  }
  std::vector<Task<size_t>> sweeps;
  sweeps.reserve(fragments_by_shard.size());
  for (auto& [shard, shard_fragments] : fragments_by_shard) {
    sweeps.push_back(sweep_shard(shard, std::move(shard_fragments)));
  }
  std::vector<size_t> counts;
  if (cluster_.is_large_cluster()) {
    // After a restart of all nodes, each would otherwise connect to every leader at once.
    const uint32_t offset = cluster_.get_runtime().random.draw_below(UINT32_MAX);
    for (size_t count = 0; count < sweeps.size(); ++count) {
      counts.push_back(co_await sweeps[(offset + count) % sweeps.size()]);
    }
  } else {
    counts = co_await wait_for_all(std::move(sweeps));
  }
  const size_t deleted_count = std::reduce(counts.begin(), counts.end());
  kOrphansDeleted.add(deleted_count);
  co_return Totals{counts.size(), deleted_count};
}

Task<size_t> Sweeper::sweep_shard(ShardId shard, std::vector<FragmentId> fragments) {
  proto::FindGarbageRequest request;
  request.set_fragments(encode_records(fragments));
  request.set_node(store_.get_identity().node.value);
  request.set_known_position(store_.get_index().get_history_position(shard));
  const auto response =
      co_await cluster_.call_shard(shard, methods::kFindGarbage, std::move(request),
                                   {.deadline = get_time() + options_.request_timeout});
  auto garbage = response ? parse_records<FragmentId>(response->garbage_fragments())
                          : std::unexpected(response.error());
  if (!garbage) {
    log_debug("sweep skips a shard", {{"shard", shard}, {"error", garbage.error()}});
    backoff_[shard] = get_time() + options_.pass_interval;
    co_return 0;
  }
  // A shard has authority over its own fragments only, in the history that this node follows.
  const auto outcome = co_await evaluate_claim(store_, response->claim(), *garbage);
  if (!outcome || !outcome->is_accepted()) {
    co_return 0;
  }
  // A pushed deletion may have arrived since the request.
  std::erase_if(*garbage, [&](const FragmentId& id) {
    return id.shard != shard || store_.get_index().get_length(id) == 0;
  });
  const size_t count = garbage->size();
  co_return count > 0 && co_await store_.delete_fragments(*std::move(garbage)) ? count : 0;
}

}  // namespace caldera::storage
