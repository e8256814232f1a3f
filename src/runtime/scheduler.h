// The run queue and the timers of one event loop, shared by the io_uring runtime and the simulator.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <functional>
#include <optional>
#include <utility>

#include "base/assert.h"
#include "runtime/clock.h"

namespace caldera {

using AutoUnlinkMode = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
using ListHook = boost::intrusive::list_base_hook<AutoUnlinkMode>;

// A list of objects derived from ListHook. An element leaves the list when it is destroyed.
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

class Scheduler;

// Work that a Scheduler can run. Destruction cancels it.
class Runnable : public ListHook, public boost::intrusive::set_base_hook<AutoUnlinkMode> {
 public:
  Runnable() = default;
  Runnable(const Runnable&) = delete;
  Runnable& operator=(const Runnable&) = delete;
  virtual ~Runnable() = default;

  virtual void run() = 0;

  // Removes this object from its queue and stops its timer.
  void cancel() {
    ListHook::unlink();
    set_base_hook::unlink();
  }

  bool is_pending() const { return ListHook::is_linked() || set_base_hook::is_linked(); }

  // Background work runs after all other work of a loop iteration, and after its output. It gets
  // one step, or as much time as that work took, and then the loop polls for I/O again.
  void set_background(bool is_background) { is_background_ = is_background; }
  bool is_background() const { return is_background_; }

 private:
  friend class Scheduler;
  friend class WaitQueue;

  Instant deadline_;
  Scheduler* scheduler_ = nullptr;  // Set while it is in a WaitQueue.
  bool is_background_ = false;
};

// Makes one wait of the event loop last until `event_count` I/O events have occurred, a timer
// expires, or `max_delay` has passed. An event is a disk completion or a socket that has new input.
struct WakeupCoalescing {
  unsigned event_count = 1;
  Duration max_delay{};
};

class Scheduler {
 public:
  // Makes a Scheduler the current one of the calling thread for the lifetime of this object.
  class Activation {
   public:
    explicit Activation(Scheduler& scheduler);
    Activation(const Activation&) = delete;
    Activation& operator=(const Activation&) = delete;
    ~Activation();

   private:
    Scheduler* previous_;
  };

  explicit Scheduler(const Clock& clock) : clock_(clock) {}

  static Scheduler& get_current() {
    CALDERA_ASSERT(current_ != nullptr);
    return *current_;
  }

  const Clock& get_clock() const { return clock_; }
  Instant read_clock() { return cached_time_ = clock_.get_time(); }
  Instant get_cached_time() const { return cached_time_; }

  // Appends `runnable` to the run queue, after removing it from any other queue and its timer.
  void schedule(Runnable& runnable);

  // Runs `runnable` once the run queue is empty, before the loop polls for I/O. Batches are flushed
  // this way: they hold all work of one loop iteration, and never wait for a timer.
  void schedule_last(Runnable& runnable);

  // Runs `runnable` after the work of schedule_last(), whose output it sends.
  void schedule_output(Runnable& runnable);

  // Runs `runnable` in the next call of run_ready(), so that I/O is polled first.
  void schedule_after_poll(Runnable& runnable);

  // Schedules `runnable` at `deadline`. It stays in its current queue until then.
  void schedule_at(Runnable& runnable, Instant deadline);

  // Applies to the next wait only, so a busy caller repeats it in each iteration. It trades latency
  // for fewer wakeups. The simulator ignores it.
  void coalesce_next_wakeup(WakeupCoalescing coalescing) { coalescing_ = coalescing; }

  // Applies to every wait that starts before `end_time`, in place of coalesce_next_wakeup().
  void coalesce_wakeups_until(Instant end_time, WakeupCoalescing coalescing) {
    sustained_coalescing_end_time_ = end_time;
    sustained_coalescing_ = coalescing;
  }

  WakeupCoalescing take_wakeup_coalescing() {
    const WakeupCoalescing next = std::exchange(coalescing_, {});
    return cached_time_ < sustained_coalescing_end_time_ ? sustained_coalescing_ : next;
  }

  // Runs expired timers and queued work until none is left, except for background work.
  void run_ready();

  // Returns when run_ready() must be called next (Instant::min() for at once), or nullopt if only
  // I/O can create work.
  std::optional<Instant> get_next_deadline() const;

 private:
  struct DeadlineOrder {
    bool operator()(const Runnable& left, const Runnable& right) const {
      return left.deadline_ < right.deadline_;
    }
  };

  void enqueue(Runnable& runnable, IntrusiveList<Runnable>& foreground_queue);
  void run_foreground();

  static inline thread_local constinit Scheduler* current_ = nullptr;

  const Clock& clock_;
  Instant cached_time_;
  WakeupCoalescing coalescing_;
  WakeupCoalescing sustained_coalescing_;
  Instant sustained_coalescing_end_time_ = Instant::min();
  IntrusiveList<Runnable> ready_;
  IntrusiveList<Runnable> last_;
  IntrusiveList<Runnable> output_;
  IntrusiveList<Runnable> background_;
  IntrusiveList<Runnable> after_poll_;
  boost::intrusive::multiset<Runnable, boost::intrusive::compare<DeadlineOrder>,
                             boost::intrusive::constant_time_size<false>>
      timers_;
};

// The time of the current Scheduler's Clock.
inline Instant get_time() { return Scheduler::get_current().read_clock(); }
inline WallTime get_wall_time() { return Scheduler::get_current().get_clock().get_wall_time(); }

// The time at which the loop iteration started, or the last result of get_time() since then. It is
// for timeouts and statistics, never for leases.
inline Instant get_cached_time() { return Scheduler::get_current().get_cached_time(); }

// A function that runs later on the current Scheduler. Destruction cancels it.
class Callback final : public Runnable {
 public:
  explicit Callback(std::function<void()> function) : function_(std::move(function)) {}

  // Has no effect if the callback is already queued.
  void schedule_last() {
    if (!ListHook::is_linked()) {
      Scheduler::get_current().schedule_last(*this);
    }
  }

  // Replaces an earlier deadline.
  void schedule_at(Instant deadline) { Scheduler::get_current().schedule_at(*this, deadline); }

  void run() override { function_(); }

 private:
  std::function<void()> function_;
};

}  // namespace caldera
