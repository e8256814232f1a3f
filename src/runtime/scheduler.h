// The run queue and the timers of one event loop, shared by the io_uring runtime and the simulator.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <functional>
#include <optional>

#include "runtime/clock.h"

namespace caldera {

using AutoUnlinkMode = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
using ListHook = boost::intrusive::list_base_hook<AutoUnlinkMode>;

// A list of objects derived from ListHook. An element leaves the list when it is destroyed.
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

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

 private:
  friend class Scheduler;
  Instant deadline_;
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

  static Scheduler& get_current();
  const Clock& get_clock() const { return clock_; }

  // Appends `runnable` to the run queue, after removing it from any other queue and its timer.
  void schedule(Runnable& runnable);

  // Runs `runnable` once the run queue is empty, before the loop polls for I/O. Batches are flushed
  // this way: they hold all work of one loop iteration, and never wait for a timer.
  void schedule_last(Runnable& runnable);

  // Runs `runnable` in the next call of run_ready(), so that I/O is polled first.
  void schedule_after_poll(Runnable& runnable);

  // Schedules `runnable` at `deadline`. It stays in its current queue until then.
  void schedule_at(Runnable& runnable, Instant deadline);

  // Runs expired timers and queued work until none is left.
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

  const Clock& clock_;
  IntrusiveList<Runnable> ready_;
  IntrusiveList<Runnable> last_;
  IntrusiveList<Runnable> after_poll_;
  boost::intrusive::multiset<Runnable, boost::intrusive::compare<DeadlineOrder>,
                             boost::intrusive::constant_time_size<false>>
      timers_;
};

// The time of the current Scheduler's Clock.
inline Instant get_time() { return Scheduler::get_current().get_clock().get_time(); }
inline WallTime get_wall_time() { return Scheduler::get_current().get_clock().get_wall_time(); }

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
