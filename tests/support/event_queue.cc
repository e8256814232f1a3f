#include "support/event_queue.h"

#include <algorithm>

namespace caldera {

void EventQueue::schedule_at(Instant time, std::move_only_function<void()> action) {
  events_.push_back({std::max(time, now_), next_sequence_++, std::move(action)});
  std::push_heap(events_.begin(), events_.end(), std::greater());
}

void EventQueue::advance_to(Instant time) {
  now_ = std::max(now_, time);
  while (get_next_time() <= now_) {
    std::pop_heap(events_.begin(), events_.end(), std::greater());
    Event event = std::move(events_.back());
    events_.pop_back();
    event.action();
  }
}

}  // namespace caldera
