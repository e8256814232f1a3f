#include "nbd/bulk_scheduler.h"

#include <algorithm>

namespace caldera::nbd {
namespace {

// The cost of an Operation is its length plus one of these. A device batches small writes.
constexpr uint64_t kReadCost = 20 * kKiB;
constexpr uint64_t kWriteCost = 4 * kKiB;
constexpr uint64_t kMaxCostPerRun = kMaxOperationSize;

// A bulk Operation raises the score of its connection by one for each such length, rounded up.
// Another Operation lowers it by one.
constexpr uint64_t kLengthPerScoreUnit = 128 * kKiB;
constexpr int64_t kMaxScore = 64;

// The window is the first plus the cost of the other recent Operations, or the
// second for each waiting queue if that is more. journal/nbd-isolation.md has the measurements.
constexpr uint64_t kMinWindowSize = 1536 * kKiB;
constexpr uint64_t kWindowSizePerQueue = 192 * kKiB;
constexpr Duration kWindowEntryTimeout = 5ms;

// The window applies for this long after a request of an interactive connection.
constexpr Duration kActivityPeriod = 250ms;
// A connection is not interactive for this long after a bulk request.
constexpr Duration kBulkPeriod = 1s;
// The first requests of a deep queue are not bulk requests. They arrive within this time.
constexpr Duration kQueueFillTime = 5ms;

uint64_t get_cost(const Operation& operation) {
  return std::min(operation.get_length(), kMaxOperationSize) +
         (operation.is_read() ? kReadCost : kWriteCost);
}

}  // namespace

void BulkScheduler::Queue::start_on_device(Operation operation, Buffer data) {
  if (operation.is_read()) {
    device_.start_read(std::move(operation));
  } else {
    device_.start_write(std::move(operation), std::move(data));
  }
}

void BulkScheduler::submit_operation(Queue& queue, Operation operation, Buffer data, bool is_bulk) {
  const Instant now = get_cached_time();
  const auto score =
      static_cast<int64_t>(divide_round_up(operation.get_length(), kLengthPerScoreUnit));
  queue.bulk_score_ = std::clamp(queue.bulk_score_ + (is_bulk ? score : -1), -kMaxScore, kMaxScore);
  const bool is_large = is_bulk && operation.get_length() >= kMinBulkSize;
  queue.large_score_ =
      std::clamp(queue.large_score_ + (is_large ? score : -1), -kMaxScore, kMaxScore);
  const Instant interactive_time =
      queue.large_score_ > 0 ? small_request_time_ : interactive_request_time_;
  if (is_large) {
    queue.large_period_end_time_ = now + kBulkPeriod;
  } else if (now >= queue.large_period_end_time_) {
    small_request_time_ = now;
  }
  if (is_bulk) {
    queue.interactive_start_time_ = now + kBulkPeriod;
  } else if (queue.interactive_start_time_ == Instant::max()) {
    queue.interactive_start_time_ = now + kQueueFillTime;
  } else if (now >= queue.interactive_start_time_) {
    interactive_request_time_ = now;
  }
  add_small_operation_cost(is_bulk ? 0 : get_cost(operation), now);
  if (!is_bulk || queue.bulk_score_ <= 0 || now >= interactive_time + kActivityPeriod) {
    queue.start_on_device(std::move(operation), std::move(data));
    return;
  }
  operation.mark_as_paced();
  (queue.large_score_ > 0 ? large_request_window_ : deep_queue_window_)
      .submit_operation(queue, std::move(operation), std::move(data));
}

void BulkScheduler::add_small_operation_cost(uint64_t cost, Instant now) {
  if (now >= period_end_time_) {
    previous_period_cost_ = now < period_end_time_ + kWindowEntryTimeout ? period_cost_ : 0;
    period_cost_ = 0;
    period_end_time_ = now + kWindowEntryTimeout;
  }
  period_cost_ += cost;
}

void BulkScheduler::record_bulk_end(const Queue& queue, uint64_t offset) {
  large_request_window_.record_end(queue, offset);
  deep_queue_window_.record_end(queue, offset);
}

void BulkScheduler::Window::submit_operation(Queue& queue, Operation operation, Buffer data) {
  if (operation.get_length() < kMinBulkSize && !queue.is_linked() && waiting_queues_.empty() &&
      !is_full()) {
    start_operation(queue, std::move(operation), std::move(data));
    return;
  }
  queue.operations_.emplace_back(std::move(operation), std::move(data));
  if (!queue.is_linked()) {
    waiting_queues_.push_back(queue);
    schedule_run();
  }
}

void BulkScheduler::Window::record_end(const Queue& queue, uint64_t offset) {
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    return candidate.queue == &queue && candidate.offset == offset;
  });
  if (entry == entries_.end()) {
    return;
  }
  const Instant now = get_cached_time();
  entry->queue = nullptr;
  entry->expiry_time =
      std::min(entry->expiry_time,
               entry->start_time + scale_occupancy(now - entry->start_time, entry->cost));
  if (entry->expiry_time <= now) {
    cost_ -= entry->cost;
    entries_.erase(entry);
  }
  schedule_run();
}

void BulkScheduler::Window::run() {
  for (; !entries_.empty() && get_first_expiry_time() <= get_cached_time(); entries_.pop_front()) {
    cost_ -= entries_.front().cost;
  }
  for (uint64_t started_cost = 0; !waiting_queues_.empty() && !is_full();) {
    if (started_cost >= kMaxCostPerRun) {
      schedule_run();
      return;
    }
    Queue& queue = waiting_queues_.front();
    auto [operation, data] = std::move(queue.operations_.front());
    queue.operations_.pop_front();
    queue.unlink();
    if (!queue.operations_.empty()) {
      waiting_queues_.push_back(queue);
    }
    started_cost += start_operation(queue, std::move(operation), std::move(data));
  }
  if (!entries_.empty()) {
    // The extension may end earlier.
    const Instant review_time =
        std::max(entries_.front().expiry_time, get_cached_time() + kWindowEntryTimeout);
    Scheduler::get_current().schedule_at(*this, std::min(get_first_expiry_time(), review_time));
  }
}

Instant BulkScheduler::Window::get_first_expiry_time() const {
  const Entry& entry = entries_.front();
  return entry.queue != nullptr && this == &owner_.large_request_window_
             ? entry.expiry_time + owner_.delay_estimator_.get_timeout_extension(get_cached_time())
             : entry.expiry_time;
}

// Returns the cost of `operation`.
uint64_t BulkScheduler::Window::start_operation(Queue& queue, Operation operation, Buffer data) {
  const uint64_t cost = get_cost(operation);
  const Instant now = get_cached_time();
  entries_.push_back({&queue, operation.get_offset(), cost, now,
                      now + scale_occupancy(kWindowEntryTimeout, cost)});
  cost_ += cost;
  if (!is_pending()) {
    Scheduler::get_current().schedule_at(*this, entries_.front().expiry_time);
  }
  queue.start_on_device(std::move(operation), std::move(data));
  return cost;
}

uint64_t BulkScheduler::Window::get_size() const {
  return kMinWindowSize + owner_.previous_period_cost_;
}

// An Operation above the window's size stays in it for longer, so the mean is that size.
Duration BulkScheduler::Window::scale_occupancy(Duration duration, uint64_t cost) const {
  return std::max(duration, Duration(duration.count() * cost / get_size()));
}

bool BulkScheduler::Window::is_full() const {
  const auto queue_count = static_cast<ptrdiff_t>(cost_ / kWindowSizePerQueue);
  const auto end = waiting_queues_.end();
  return cost_ >= get_size() && std::ranges::next(waiting_queues_.begin(), queue_count, end) == end;
}

void BulkScheduler::Window::schedule_run() {
  if (!waiting_queues_.empty() && !ListHook::is_linked()) {
    Scheduler::get_current().schedule(*this);
  }
}

}  // namespace caldera::nbd
