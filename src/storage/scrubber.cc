#include "storage/scrubber.h"

namespace caldera::storage {
namespace {

const Counter kScrubbedBytes("scrubbed_bytes");

// A fragment costs about as much to scrub as this many further bytes.
constexpr uint64_t kFragmentCost = 64 * kKiB;

constexpr Duration kMaxCursorInterval = 1min;

// A disk of format version 1 stores no progress. A random cursor gives each of its fragments the
// same chance, however often the node restarts.
ScrubProgress make_initial_progress(const FragmentIndex& index, Random& random, Duration delay) {
  const WallTime now = get_wall_time();
  const auto& chunks = index.get_chunks();
  ScrubProgress progress{.pass_start_time = chunks.empty() ? now + delay : now,
                         .verified_time = now};
  if (const uint64_t skipped_count = chunks.empty() ? 0 : random.draw_below(chunks.size());
      skipped_count > 0) {
    const auto entries = chunks.list_after();
    progress.cursor = (*std::ranges::next(entries.begin(), skipped_count - 1)).first;
  }
  return progress;
}

}  // namespace

Scrubber::Scrubber(FragmentStore& store, Random& random, ScrubOptions options)
    : store_(store), options_(options) {
  const std::optional<ScrubProgress>& stored = store.get_scrub_progress();
  progress_ =
      stored ? *stored : make_initial_progress(store.get_index(), random, options.pass_interval);
  tasks_.spawn(run_passes());
  if (store.has_damaged_batches()) {
    tasks_.spawn(verify_segments());
  }
}

Task<> Scrubber::run_passes() {
  for (;;) {
    // The clock may have been set back.
    const WallTime now = get_wall_time();
    progress_.pass_start_time = std::min(progress_.pass_start_time, now + options_.pass_interval);
    store_.store_scrub_progress(progress_);
    verified_time_gauge_.set_value(progress_.verified_time.time_since_epoch() / 1s);
    co_await sleep_for(std::max<Duration>(progress_.pass_start_time - now, 0s));
    co_await finish_pass();
    // This replaces the index on the disk, in which damage would otherwise accumulate unnoticed.
    store_.request_checkpoint();
    progress_ = {.pass_start_time = get_wall_time() + options_.pass_interval,
                 .verified_time = progress_.pass_start_time};
  }
}

Task<> Scrubber::finish_pass() {
  const Instant resume_time = get_time();
  for (Instant next_store_time = resume_time;;) {
    const auto next = store_.get_index().list_fragments(progress_.cursor, 1);
    if (next.empty()) {
      co_return;
    }
    const auto [id, length] = next.front();
    const Instant end_time = get_time() + compute_time_budget(length);
    co_await store_.check_for_damage(id);
    kScrubbedBytes.add(length);
    progress_.cursor = id;
    // The intervals double, so that even a short-lived process keeps half of its progress.
    if (const Instant now = get_time(); now >= next_store_time) {
      store_.store_scrub_progress(progress_);
      next_store_time = now + std::min(now - resume_time, kMaxCursorInterval);
    }
    co_await sleep_until(end_time);
  }
}

// Any of them may have had data in a damaged batch.
Task<> Scrubber::verify_segments() {
  const auto& segments = store_.get_index().get_segments();
  for (std::optional<FragmentId> cursor; !segments.list_after(cursor).empty();) {
    cursor = segments.list_after(cursor).front().first;
    co_await store_.check_for_damage(*cursor);
  }
}

// Paces as if the whole store remained to be verified by the deadline. So the rate rises as the
// deadline nears, which makes up for downtime and outruns writes ahead of the cursor.
Duration Scrubber::compute_time_budget(uint32_t fragment_length) const {
  const FragmentIndex& index = store_.get_index();
  const double cost = fragment_length + kFragmentCost;
  const double total_cost = index.get_used_bytes() + index.get_fragment_count() * kFragmentCost;
  const Duration remaining_time =
      std::clamp<Duration>(progress_.pass_start_time + options_.max_pass_duration - get_wall_time(),
                           0s, options_.max_pass_duration);
  return std::chrono::duration_cast<Duration>(std::min(
      Duration(1s) * (cost / options_.bytes_per_second), remaining_time * (cost / total_cost)));
}

}  // namespace caldera::storage
