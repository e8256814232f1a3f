#include "storage/reconciler.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/shard_methods.h"
#include "raft/generation.h"

namespace caldera::storage {
namespace {

// Further damaged fragments are left to the next pass.
constexpr size_t kMaxDamagedFragmentCount = 4096;

// A listing scans the whole shard, so the interval between routine passes grows with its pages.
// The load on the shards then grows with the nodes, and not with nodes times chunks.
constexpr Duration kIdleTimePerPage = 1min;

// A slow or unavailable shard delays the pass of the next shard by at most this time, plus a
// multiple of the retry jitter: after a restart of all nodes, every leader has a queue.
constexpr Duration kPassSlotTimeout = 1s;
constexpr int kPassSlotJitterFactor = 4;

// A report starts repairs and destaging. After this time their writers know that the node has
// registered again, and is provisional.
constexpr Duration kViewPropagationTime = 2s;

uint32_t get_recorded_generation(const ClusterClient& cluster, ShardId shard) {
  const std::vector<proto::GroupLayout>& layouts = cluster.get_group_layouts();
  return shard.value < layouts.size() ? raft::get_generation(layouts[shard.value].layout_version())
                                      : 0;
}

}  // namespace

Reconciler::Reconciler(const FragmentStore& store, ClusterClient& cluster, ShardId shard,
                       ReconcileOptions options, Semaphore& pass_slot, Incarnation incarnation,
                       bool may_lack_fragments)
    : store_(store),
      cluster_(cluster),
      shard_(shard),
      options_(options),
      pass_slot_(pass_slot),
      incarnation_(incarnation),
      generation_(get_recorded_generation(cluster, shard)),
      interval_(may_lack_fragments ? options.second_pass_delay : options.pass_interval),
      next_pass_time_(get_time() + draw_interval()),
      may_be_old_copy_(may_lack_fragments) {
  if (may_lack_fragments) {
    require_pass();
  }
  tasks_.spawn(run_passes());
  tasks_.spawn(run_reports());
}

void Reconciler::report_damage(const FragmentId& id) {
  if (damaged_fragments_.size() < kMaxDamagedFragmentCount) {
    damaged_fragments_.push_back(id);
    damage_found_.notify_all();
  } else {
    require_pass();
  }
  // The shard ignores the report if the commit that references the fragment is still in flight.
  interval_ = options_.second_pass_delay;
  request_pass(get_time() + interval_);
}

void Reconciler::record_deletion(const FragmentId& id) {
  if (deleted_fragments_) {
    deleted_fragments_->insert(id);
  }
}

bool Reconciler::is_outdated() const {
  return generation_ != get_recorded_generation(cluster_, shard_);
}

void Reconciler::require_pass() {
  required_pass_count_ = started_pass_count_ + 1;
  request_pass(get_time());
}

void Reconciler::request_pass(Instant time) {
  next_pass_time_ = std::min(next_pass_time_, time);
  pass_requested_.notify_all();
}

// Most passes need a new TLS connection. With equal intervals, nodes that started together would
// all connect to a shard's leader at once. In a large cluster, a node also averages at most one
// routine pass in each retry jitter.
Duration Reconciler::draw_interval() {
  const Duration jitter = cluster_.get_cluster_group().get_retry_jitter();
  const Duration interval = std::max(interval_, 2 * jitter * std::ssize(cluster_.get_shards()));
  return cluster_.get_runtime().random.draw_duration(interval / 2, interval);
}

Task<> Reconciler::run_passes() {
  for (;;) {
    while (get_time() < next_pass_time_) {
      co_await pass_requested_.wait_until(next_pass_time_);
    }
    next_pass_time_ = Instant::max();
    const bool is_first_pass = ++started_pass_count_ == 1;
    Result<size_t> page_count;
    while (!(page_count = co_await run_pass())) {
      log_debug("reconciliation failed", {{"shard", shard_}, {"error", page_count.error()}});
      co_await sleep_for(options_.retry_interval);
    }
    ++finished_pass_count_;
    // The passes after a loss wait less, because a late commit may still reference the loss.
    const Duration idle_time_per_page =
        kIdleTimePerPage / std::max<int64_t>(options_.pass_interval / interval_, 1);
    request_pass(get_time() + draw_interval() +
                 idle_time_per_page * (is_first_pass ? 0 : *page_count - 1));
    interval_ = std::min(2 * interval_, options_.pass_interval);
  }
}

template <typename T>
Task<T> Reconciler::run_in_pass_slot(Task<T> step) {
  Semaphore::Permit slot = co_await pass_slot_.acquire();
  std::optional<T> result;
  TaskScope tasks;
  tasks.spawn(store_result(std::move(step), result));
  if (!result) {
    const Duration jitter = cluster_.get_cluster_group().get_retry_jitter();
    co_await tasks.wait_for_next(get_time() + kPassSlotTimeout + kPassSlotJitterFactor * jitter);
  }
  slot.reset();
  co_await tasks.join();
  co_return std::move(result).value();
}

// Writers verify their fragments until the announcement, so those of all shards precede the
// listings.
Task<Result<size_t>> Reconciler::run_pass() {
  CO_RETURN_IF_ERROR(co_await run_in_pass_slot(announce_incarnation()));
  co_return co_await run_in_pass_slot(compare_references());
}

Task<Status> Reconciler::announce_incarnation() {
  proto::ReportMissingRequest request;
  request.set_min_generation(generation_);
  request.mutable_announcement()->set_node(store_.get_identity().node.value);
  request.mutable_announcement()->set_incarnation(incarnation_);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await cluster_.call_shard(shard_, methods::kReportMissing, request));
    if (!response.has_incarnation()) {
      // A leader of release 0.3.0 logs none, and its successor may have an earlier one.
      interval_ = std::min(interval_, options_.second_pass_delay);
      co_return Status();
    }
    if (response.incarnation() == incarnation_) {
      co_return Status();
    }
    request.mutable_announcement()->set_predecessor(response.incarnation());
  }
}

Task<> Reconciler::run_reports() {
  for (;;) {
    while (damaged_fragments_.empty()) {
      co_await damage_found_.wait();
    }
    is_reporting_ = true;
    if (!co_await report_missing(std::exchange(damaged_fragments_, {}))) {
      require_pass();
    }
    is_reporting_ = false;
  }
}

// A listed length was durable on this node before the shard replied, and the index is read after
// the reply. So a concurrent write is never reported. A concurrent deletion may be, but then the
// fragment is no longer referenced, and the shard ignores it.
Task<Result<size_t>> Reconciler::compare_references() {
  size_t page_count = 0;
  bool has_short_fragment = false;
  proto::ListReferencesRequest request;
  request.set_node(store_.get_identity().node.value);
  request.set_min_generation(generation_);
  do {
    deleted_fragments_.emplace();
    CO_ASSIGN_OR_RETURN(const auto page, co_await cluster_.call_shard(
                                             shard_, methods::kListReferences, request,
                                             {.attempt_timeout = methods::kListReferencesTimeout}));
    CO_ASSIGN_OR_RETURN(const auto references, parse_records<FragmentLength>(page.fragments()));
    CO_ASSIGN_OR_RETURN(const auto possibly_deleted,
                        parse_records<FragmentId>(page.possibly_deleted_fragments()));
    deleted_fragments_->insert(possibly_deleted.begin(), possibly_deleted.end());
    std::vector<FragmentId> missing;
    for (const auto& [id, length] : references) {
      const bool is_short = store_.get_index().get_length(id) < length;
      has_short_fragment |= is_short && !deleted_fragments_->contains(id);
      if (is_short || store_.is_damaged(id)) {
        missing.push_back(id);
      }
    }
    if (has_short_fragment) {
      has_lacked_fragments_ |= may_be_old_copy_;
      co_await sleep_until(start_time_ + kViewPropagationTime);
    }
    if (!missing.empty()) {
      CO_RETURN_IF_ERROR(co_await report_missing(missing));
    }
    request.set_cursor(page.next_cursor());
    ++page_count;
  } while (!request.cursor().empty());
  deleted_fragments_.reset();
  may_be_old_copy_ &= has_short_fragment;
  co_return page_count;
}

Task<Status> Reconciler::report_missing(const std::vector<FragmentId>& fragments) {
  log_info("reporting missing fragments",
           {{"shard", shard_}, {"fragment_count", fragments.size()}});
  proto::ReportMissingRequest request;
  request.set_min_generation(generation_);
  request.set_fragments(encode_records(fragments));
  CO_RETURN_IF_ERROR(
      co_await cluster_.call_shard(shard_, methods::kReportMissing, std::move(request)));
  co_return Status();
}

}  // namespace caldera::storage
