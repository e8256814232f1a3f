#include "gateway/destager.h"

#include <algorithm>

#include "base/duration_histogram.h"
#include "base/log.h"
#include "blockmap/destage.h"
#include "gateway/shard_session.h"

namespace caldera {
namespace {

const StageHistogram kDestageStage("destage");

// The share of the budget above kPacingFill. Small tails may exceed the budget by as much, and one
// destage takes at most as much.
constexpr double kHeadroom = 1 - BufferBudget::kPacingFill;
// Busy volumes wait at a fill of 1, and the others only at this.
constexpr double kMaxQuietFill = 1.05;
// Writes in flight can take the fill far beyond that. Volumes with less than this ratio to the rate
// of the busy ones may then add this fill, whatever it is already.
constexpr double kQuietRateRatio = 0.25;
constexpr double kQuietReserveFill = 0.1;

// Zero and chunk entries cost little memory, but delay the reclamation of what they replace.
constexpr uint64_t kMaxExtentBlockCount = 64 * kMiB / kBlockSize;

constexpr size_t kMinPrefixEntryCount = 1024;
constexpr size_t kMaxPrefixEntryCount = 32 * 1024;
constexpr uint64_t kMinPrefixBlockLimit = 8 * kMiB / kBlockSize;
// A rack's outage, or the end of a burst, makes all tails due at once. They get about 128 MiB/s.
constexpr Duration kDeferrableTimePerEntry = 30us;
constexpr Duration kDeferrableTimePerDestage = 2ms;
constexpr Duration kTimerInterval = 250ms;
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kStallThreshold = 5s;
constexpr Duration kMinScanInterval = 1ms;

// A scan yields one candidate for this many volumes, so its cost for each destage is constant.
constexpr size_t kEntriesPerCandidate = 64;

constexpr double kMaxLargeDestageCount = 4;

const Tail& get_tail(const AttachmentLease& lease) { return lease.view->get_tail(); }

bool has_read_lease(const AttachmentLease& lease) {
  return lease.session->get_session().has_lease();
}

uint64_t get_admitted_entry_count(const AttachmentLease& lease) {
  return get_tail(lease).get_usage().entry_count + lease.pending_entry_count;
}

uint64_t get_buffer_block_count(const GatewayOptions& options) {
  return std::max<uint64_t>(options.write_buffer_size / kBlockSize, 1);
}

}  // namespace

Destager::Destager(MapContext& context, IoJobRunner run_job, const GatewayOptions& options)
    : context_(context),
      run_job_(std::move(run_job)),
      options_(options.destage),
      budget_(get_buffer_block_count(options),
              get_buffer_block_count(options) * options_.journal_to_buffer_ratio),
      read_cache_size_(options.read_cache_size) {
  timer_.spawn(run_timer());
}

void Destager::add_lease(std::shared_ptr<AttachmentLease> lease) {
  entries_.push_back({std::move(lease)});
}

bool Destager::has_small_tail(const AttachmentLease& lease) const {
  return budget_.get_fill(get_tail(lease).get_usage()) * static_cast<double>(entries_.size()) <
         kHeadroom;
}

bool Destager::has_capacity(const AttachmentLease& lease) const {
  const double max_fill = pacer_.is_busy(lease.pacer_account) ? 1 : kMaxQuietFill;
  return !lacks_space_for_padding_ &&
         get_admitted_entry_count(lease) < options_.max_tail_entry_count &&
         (budget_.get_fill(context_.head_usage) < max_fill || has_small_tail(lease) ||
          may_use_quiet_reserve(lease));
}

// The limit falls as the reserve fills, so its last part is for the quietest volumes.
bool Destager::may_use_quiet_reserve(const AttachmentLease& lease) const {
  const double used_fill = budget_.get_fill(
      {.entry_count = reserve_entry_count_, .buffered_block_count = reserve_entry_count_});
  return lease.recent_entry_count < quiet_entry_limit_ * (1 - used_fill / kQuietReserveFill);
}

// The counts decay with the gateway's writes instead of the time, so a volume that waits stays
// busy. The mean is weighted by the counts, so idle volumes do not lower it.
void Destager::update_quiet_limit() {
  const uint64_t new_count =
      admitted_entry_count_ - std::exchange(decayed_entry_count_, admitted_entry_count_);
  const double divisor =
      1 + static_cast<double>(new_count) / static_cast<double>(budget_.get_buffer_block_count());
  double sum = 0;
  double square_sum = 0;
  for (const Entry& entry : entries_) {
    const double count = entry.lease->recent_entry_count /= divisor;
    sum += count;
    square_sum += count * count;
  }
  quiet_entry_limit_ = kQuietRateRatio * square_sum / std::max(sum, 1.0);
}

Duration Destager::get_write_delay(const AttachmentLease& lease) {
  const double fill = budget_.get_fill(context_.head_usage);
  pacer_.set_severity((fill - BufferBudget::kPacingFill) / kHeadroom, get_cached_time());
  return fill <= BufferBudget::kPacingFill || has_small_tail(lease)
             ? Duration::zero()
             : pacer_.get_delay(lease.pacer_account);
}

void Destager::record_write(AttachmentLease& lease, uint64_t entry_count, uint64_t block_count) {
  if (budget_.get_fill(context_.head_usage) < kMaxQuietFill) {
    reserve_entry_count_ = 0;
  } else if (!has_small_tail(lease)) {
    reserve_entry_count_ += entry_count;
  }
  lease.recent_entry_count += static_cast<double>(entry_count);
  admitted_entry_count_ += entry_count;
  budget_.record_write(block_count);
  pacer_.record_write(lease.pacer_account, has_small_tail(lease) ? 0 : entry_count);
}

bool Destager::has_reserve_for_zeros(const AttachmentLease& lease) const {
  const uint64_t reserve = options_.max_tail_entry_count;
  const bool is_stalled = !running_entries_.empty() &&
                          get_time() - running_entries_.front()->start_time > kStallThreshold;
  return (has_last_destage_failed_ || is_stalled || lacks_space_for_padding_) &&
         get_admitted_entry_count(lease) < options_.max_tail_entry_count + reserve &&
         context_.head_usage.entry_count < budget_.get_max_journal_block_count() + reserve;
}

WaitQueue::Awaiter Destager::wait_for_capacity(const std::shared_ptr<AttachmentLease>& lease) {
  if (waiting_leases_.empty() || waiting_leases_.back().lock() != lease) {
    waiting_leases_.push_back(lease);
  }
  return lease->capacity_changed.wait();
}

void Destager::wake_throttled_writes() {
  for (const std::weak_ptr<AttachmentLease>& waiting : std::exchange(waiting_leases_, {})) {
    if (const std::shared_ptr<AttachmentLease> lease = waiting.lock()) {
      lease->capacity_changed.notify_all();
    }
  }
}

void Destager::check_budgets(const AttachmentLease& lease) {
  update_budgets();
  const bool is_tight = needs_another_destage() || get_tail(lease).get_usage().entry_count >=
                                                       options_.max_tail_entry_count / 2;
  if (is_tight && may_start_destage() && !start_callback_.is_pending()) {
    start_callback_.schedule_at(next_pressure_scan_time_);
  }
}

void Destager::request_all() {
  for (const Entry& entry : entries_) {
    entry.lease->request_destage();
  }
  start_callback_.schedule_last();
}

bool Destager::is_due(const AttachmentLease& lease, Instant now) const {
  const Tail& tail = get_tail(lease);
  const TailUsage& usage = tail.get_usage();
  if (usage.entry_count >= options_.max_tail_entry_count * 3 / 4) {
    return true;
  }
  // No write waits for the other destages, so they are paced.
  if (now < next_deferrable_time_) {
    return false;
  }
  const Duration age = now - tail.get_items().front().append_time;
  const Duration idle_time = now - tail.get_items().back().append_time;
  const uint64_t max_extent_count =
      hides_much_garbage_ ? options_.idle_block_count : kMaxExtentBlockCount;
  return tail.get_base_version() < lease.requested_destage_version ||
         age >= options_.max_entry_age ||
         (usage.extent_block_count >= max_extent_count && age >= options_.idle_delay / 4) ||
         (usage.entry_count + usage.extent_block_count >= options_.idle_block_count &&
          (idle_time >= options_.idle_delay ||
           (is_at_live_limit_ && age >= options_.idle_delay / 2)));
}

// Returns 0 if the tail should stay. Tails that fill a chunk go oldest first, so that the nodes'
// logs empty in order. Smaller ones wait longer in proportion, because a destage has a fixed cost.
double Destager::get_priority(const Entry& entry, bool is_under_pressure, Instant now) const {
  const Tail& tail = get_tail(*entry.lease);
  if (tail.get_items().empty() || entry.is_running || entry.lease->is_ended ||
      now < entry.retry_time || !(is_under_pressure || is_due(*entry.lease, now)) ||
      is_session_stalled(*entry.lease)) {
    return 0;
  }
  const Duration age = now - tail.get_items().front().append_time + 1ns;
  const uint64_t size = std::min<uint64_t>(tail.get_usage().entry_count, kMinPrefixEntryCount);
  return static_cast<double>(age.count()) * static_cast<double>(size);
}

// A session without a read lease runs one destage at a time.
bool Destager::is_session_stalled(const AttachmentLease& lease) const {
  return !has_read_lease(lease) && std::ranges::any_of(running_entries_, [&](const Entry* entry) {
    return entry->lease->session == lease.session;
  });
}

// The weights sum to 1 for a few large destages, or for as many small ones as fit in the budget
// above the start pressure.
void Destager::count_running_destages() {
  running_count_ = 0;
  running_usage_ = {};
  running_weight_ = 0;
  for (const Entry* entry : running_entries_) {
    if (has_read_lease(*entry->lease)) {
      ++running_count_;
      running_usage_.entry_count += entry->prefix_usage.entry_count;
      running_usage_.buffered_block_count += entry->prefix_usage.buffered_block_count;
      running_weight_ +=
          std::min(budget_.get_pressure(entry->prefix_usage) / (1 - budget_.get_start_pressure()),
                   1 / kMaxLargeDestageCount);
    }
  }
}

bool Destager::may_start_destage() const {
  return running_count_ < options_.max_concurrency &&
         running_weight_ + 0.5 / kMaxLargeDestageCount < 1;
}

// What the running destages will free does not count, so destages start at the rate of the writes.
bool Destager::needs_another_destage() const {
  const TailUsage& usage = context_.head_usage;
  return budget_.get_pressure(
             {.entry_count = subtract_saturating(usage.entry_count, running_usage_.entry_count),
              .buffered_block_count = subtract_saturating(usage.buffered_block_count,
                                                          running_usage_.buffered_block_count)}) >=
         budget_.get_start_pressure();
}

// Each set of candidates has its own, so a scan that pacing leaves empty postpones no other.
Destager::Ranking& Destager::get_ranking(bool is_under_pressure, Instant now) {
  if (is_under_pressure) {
    return rankings_[0];
  }
  return rankings_[now < next_deferrable_time_ ? 1 : 2];
}

void Destager::rank_entries(bool is_under_pressure, Instant now) {
  if (std::erase_if(entries_, [](const Entry& entry) {
        return entry.lease->is_ended && !entry.is_running;
      }) != 0) {
    rankings_ = {};
  }
  Ranking& ranking = get_ranking(is_under_pressure, now);
  auto& candidates = ranking.candidates;
  for (Entry& entry : entries_) {
    if (const double priority = get_priority(entry, is_under_pressure, now); priority > 0) {
      candidates.emplace_back(priority, &entry);
    }
  }
  const size_t extra_count = entries_.size() / kEntriesPerCandidate;
  // The next scan is postponed only if this one has found every candidate.
  if (candidates.size() <= extra_count) {
    ranking.next_scan_time = now + kMinScanInterval * extra_count;
  }
  const auto end = candidates.begin() + std::min(candidates.size(), extra_count + 1);
  std::ranges::partial_sort(candidates, end, std::greater(), &std::pair<double, Entry*>::first);
  candidates.erase(end, candidates.end());
  std::ranges::reverse(candidates);
}

Destager::Entry* Destager::take_best_entry(bool is_under_pressure, Instant now) {
  Ranking& ranking = get_ranking(is_under_pressure, now);
  for (bool may_scan = now >= ranking.next_scan_time;;) {
    if (ranking.candidates.empty() && std::exchange(may_scan, false)) {
      rank_entries(is_under_pressure, now);
    }
    if (ranking.candidates.empty()) {
      return nullptr;
    }
    Entry* const entry = ranking.candidates.back().second;
    ranking.candidates.pop_back();
    if (get_priority(*entry, is_under_pressure, now) > 0) {
      return entry;
    }
  }
}

void Destager::start_destages() {
  const Instant now = get_time();
  next_pressure_scan_time_ = now + kMinScanInterval;
  while (may_start_destage()) {
    Entry* const best = take_best_entry(needs_another_destage(), now);
    if (best == nullptr) {
      return;
    }
    destages_.spawn(run_destage(*best));
  }
}

// Pressure takes only the older half of a tail, because the newer half still absorbs overwrites.
size_t Destager::choose_prefix_length(const Tail& tail, bool is_due) const {
  const Tail::ItemList& items = tail.get_items();
  size_t count = is_due ? kMaxPrefixEntryCount
                        : std::clamp(items.size() / 2, kMinPrefixEntryCount, kMaxPrefixEntryCount);
  // The rest of a segment would keep all of it in the nodes' logs until the next destage.
  while (count < items.size() && items[count].entry.kind == EntryKind::kJournal &&
         items[count].entry.object == items[count - 1].entry.object) {
    ++count;
  }
  return std::min(count, items.size());
}

TailUsage Destager::estimate_prefix_usage(const Tail& tail, size_t entry_count) const {
  const TailUsage& usage = tail.get_usage();
  const uint64_t block_count = usage.buffered_block_count * entry_count / tail.get_items().size();
  const uint64_t max_block_count = get_max_block_count();
  return {.entry_count = entry_count * max_block_count / std::max(block_count, max_block_count),
          .buffered_block_count = std::min(block_count, max_block_count)};
}

// A destage frees its blocks only at its end, so it takes no more than writes can buffer meanwhile.
uint32_t Destager::get_max_block_count() const {
  const auto headroom =
      static_cast<uint64_t>(kHeadroom * static_cast<double>(budget_.get_buffer_block_count()));
  return std::min<uint64_t>({options_.max_block_count, fitting_block_count_,
                             get_relocatable_block_count(context_.io),
                             std::max(headroom, kMinPrefixBlockLimit)});
}

Task<> Destager::run_destage(Entry& entry) {
  CALDERA_ASSERT(!entry.is_running);
  entry.is_running = true;
  const Instant start_time = entry.start_time = get_time();
  AttachmentLease& lease = *entry.lease;
  const Instant append_time = get_tail(lease).get_items().front().append_time;
  const bool is_tail_due = is_due(lease, start_time);
  if (is_tail_due && start_time >= next_deferrable_time_) {
    next_deferrable_time_ =
        start_time + kDeferrableTimePerDestage +
        kDeferrableTimePerEntry *
            std::min<size_t>(get_tail(lease).get_items().size(), options_.max_block_count);
    pacing_callback_.schedule_at(next_deferrable_time_);
  }
  const size_t entry_count = choose_prefix_length(get_tail(lease), is_tail_due);
  const uint64_t previous_admitted_count = admitted_entry_count_;
  entry.prefix_usage = estimate_prefix_usage(get_tail(lease), entry_count);
  const double pressure_per_entry = budget_.get_pressure(context_.head_usage) /
                                    static_cast<double>(context_.head_usage.entry_count);
  running_entries_.push_back(&entry);
  count_running_destages();
  TailPrefix prefix = co_await copy_tail_prefix(
      get_tail(lease), lease.view->get_range_block_count(), entry_count, get_max_block_count());
  const size_t item_count = prefix.items.size();
  co_await lease.segments.seal_segments();
  const Status status = co_await destage_prefix(*lease.view, lease.session->get_session(),
                                                std::move(prefix), run_job_);
  kDestageStage.add(get_time() - start_time);
  record_destage_result(lease, status);
  has_last_destage_failed_ = !status;
  is_out_of_space_ = has_error(status, ErrorCode::kNoSpace);
  // A chunk that exceeds the reserve for destaging could fail for as long as the disks are full.
  fitting_block_count_ =
      std::clamp<uint64_t>(is_out_of_space_ ? item_count / 4 : fitting_block_count_ * 2,
                           kMinFittingBlockCount, kMaxChunkBlockCount);
  const bool frees_reserve = status && reserve_entry_count_ > 0;
  if (status) {
    last_success_ = {append_time, get_time()};
    // The other half lowers the fill.
    reserve_entry_count_ =
        subtract_saturating(reserve_entry_count_, entry.prefix_usage.buffered_block_count / 2);
    budget_.record_destage(pressure_per_entry *
                           static_cast<double>(admitted_entry_count_ - previous_admitted_count));
  } else {
    entry.retry_time = get_time() + kRetryDelay;
    if (has_error(status, ErrorCode::kTimeout)) {
      lease.request_destage();  // The next destage resolves the unknown outcome.
    }
    if (!lease.is_ended && !is_out_of_space_) {
      log_warning("destage failed", {{"map", lease.view->get_map()}, {"error", status.error()}});
    }
  }
  entry.is_running = false;
  std::erase(running_entries_, &entry);
  count_running_destages();
  lease.capacity_changed.notify_all();
  if (is_out_of_space_ || frees_reserve || budget_.get_fill(context_.head_usage) < kMaxQuietFill) {
    wake_throttled_writes();
  }
  start_callback_.schedule_last();
}

// The read cache borrows what the write buffer leaves unused. It follows each write, because a
// periodic adjustment would evict thousands of blocks at once.
void Destager::update_budgets() {
  const TailUsage& usage = context_.head_usage;
  lacks_space_for_padding_ = !has_space_for_padding(context_.io.nodes.get_space(),
                                                    context_.io.cluster.get_storage_nodes().size(),
                                                    usage.padding_block_count);
  const uint64_t unused_block_count =
      subtract_saturating(budget_.get_buffer_block_count(), usage.buffered_block_count);
  context_.set_block_cache_size(
      read_cache_size_ == 0 ? 0 : read_cache_size_ + unused_block_count * kBlockSize);
}

Task<> Destager::run_timer() {
  while (true) {
    const ClusterSpace space = context_.io.nodes.get_space();
    budget_.update(space, context_.head_usage, kTimerInterval);
    is_at_live_limit_ = space.is_at_live_limit;
    hides_much_garbage_ = hides_much_garbage(space, context_.head_usage.extent_block_count);
    update_budgets();
    update_quiet_limit();
    if (lacks_space_for_padding_ ||
        is_padding_due(space, context_.head_usage.padding_block_count)) {
      request_all();
    }
    count_running_destages();
    start_destages();
    wake_throttled_writes();
    co_await sleep_for(kTimerInterval);
  }
}

}  // namespace caldera
