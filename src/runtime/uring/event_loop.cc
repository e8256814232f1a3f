#include "runtime/uring/event_loop.h"

#include <sys/eventfd.h>
#include <sys/random.h>
#include <sys/resource.h>

#include <csignal>
#include <ctime>
#include <mutex>
#include <random>
#include <vector>

#include "runtime/uring/blocking_call.h"
#include "runtime/uring/direct_disk.h"
#include "runtime/uring/ring.h"
#include "runtime/uring/socket_network.h"
#include "runtime/uring/termination_signal.h"

namespace caldera {
namespace {

class SystemClock final : public Clock {
 public:
  Instant get_time() const override {
    timespec time{};
    ::clock_gettime(CLOCK_BOOTTIME, &time);
    return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }

  WallTime get_wall_time() const override { return std::chrono::system_clock::now(); }
};

class SystemRandom final : public Random {
 public:
  SystemRandom() : generator_(draw_seed()) {}

  uint64_t operator()() override { return generator_(); }
  void generate_secret(MutableByteSpan output) override { fill_from_kernel(output); }

 private:
  static void fill_from_kernel(MutableByteSpan output) {
    while (!output.empty()) {
      const ssize_t result = ::getrandom(output.data(), output.size(), 0);
      CALDERA_ASSERT(result > 0 || errno == EINTR);
      output = output.subspan(std::max<ssize_t>(result, 0));
    }
  }

  static uint64_t draw_seed() {
    uint64_t seed = 0;
    fill_from_kernel(std::as_writable_bytes(std::span(&seed, 1)));
    return seed;
  }

  std::mt19937_64 generator_;
};

// Functions that other threads have posted.
struct PostedFunctions {
  FileDescriptor event{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex;
  std::vector<std::move_only_function<void()>> functions;
};

Task<> run_posted_functions(uring::Ring& ring, std::shared_ptr<PostedFunctions> posted) {
  while (true) {
    co_await ring.wait_readable(posted->event.get_value(), posted);
    // The event is reset first, so it is set again for any function that the swap misses.
    eventfd_t count = 0;
    ::eventfd_read(posted->event.get_value(), &count);
    std::vector<std::move_only_function<void()>> functions;
    {
      const std::scoped_lock lock(posted->mutex);
      functions.swap(posted->functions);
    }
    for (auto& function : functions) {
      function();
    }
  }
}

}  // namespace

void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
}

struct EventLoop::State {
  State(std::unique_ptr<uring::Ring> new_ring, std::optional<uring::SocketAddress> source)
      : ring(std::move(new_ring)), network(*ring, source) {}

  SystemClock clock;
  SystemRandom random;
  Scheduler scheduler{clock};
  Scheduler::Activation activation{scheduler};
  std::unique_ptr<uring::Ring> ring;
  uring::SocketNetwork network;
  std::shared_ptr<PostedFunctions> posted = std::make_shared<PostedFunctions>();
  TaskScope scope;
};

Result<std::unique_ptr<EventLoop>> EventLoop::create(const EventLoopOptions& options) {
  raise_descriptor_limit();
  std::optional<uring::SocketAddress> source;
  if (!options.source_host.empty()) {
    ASSIGN_OR_RETURN(const uring::SocketAddressList addresses,
                     uring::resolve_address_blocking({.host = options.source_host}));
    source = addresses.front();
  }
  ASSIGN_OR_RETURN(std::unique_ptr<uring::Ring> ring, uring::Ring::create());
  auto state = std::make_unique<State>(std::move(ring), source);
  if (!state->posted->event.is_open()) {
    return make_system_error(errno, "create eventfd");
  }
  state->scope.spawn(run_posted_functions(*state->ring, state->posted));
  return std::unique_ptr<EventLoop>(new EventLoop(std::move(state)));
}

EventLoop::EventLoop(std::unique_ptr<State> state) : state_(std::move(state)) {}

EventLoop::~EventLoop() = default;

const Clock& EventLoop::get_clock() const { return state_->clock; }

Scheduler& EventLoop::get_scheduler() { return state_->scheduler; }

Random& EventLoop::get_random() { return state_->random; }

Network& EventLoop::get_network() { return state_->network; }

void EventLoop::post(std::move_only_function<void()> function) {
  // The copy outlives the loop, which `function` may stop before this call returns.
  const std::shared_ptr<PostedFunctions> posted = state_->posted;
  std::unique_lock lock(posted->mutex);
  posted->functions.push_back(std::move(function));
  if (posted->functions.size() == 1) {
    lock.unlock();  // The loop's thread would otherwise wake only to block on the mutex.
    ::eventfd_write(posted->event.get_value(), 1);
  }
}

Task<Status> EventLoop::run_blocking_call(std::move_only_function<Status()> function) {
  return uring::run_blocking_call<void>(*state_->ring, std::move(function));
}

Task<> EventLoop::wait_for_termination_signal() {
  install_termination_handler();
  const int event = get_termination_event();
  while (co_await state_->ring->wait_readable(event, nullptr) < 0) {
  }
}

Result<std::unique_ptr<Disk>> EventLoop::open_disk(const std::filesystem::path& path,
                                                   uint64_t create_size) {
  ASSIGN_OR_RETURN(std::shared_ptr<uring::DiskFile> file,
                   uring::DiskFile::open_path(path, create_size));
  return std::make_unique<uring::DirectDisk>(*state_->ring, std::move(file));
}

void EventLoop::run_until_finished(Task<> task) {
  Scheduler& scheduler = state_->scheduler;
  const Scheduler::Activation activation(scheduler);
  TaskScope scope;
  scope.spawn(std::move(task));
  scheduler.run_ready();
  while (!scope.empty()) {
    const WakeupCoalescing coalescing = scheduler.take_wakeup_coalescing();
    std::optional<Duration> timeout;
    if (const std::optional<Instant> deadline = scheduler.get_next_deadline()) {
      const Instant now = state_->clock.get_time();
      timeout = std::max(*deadline, now) - now;
    }
    if (coalescing.event_count > 1) {
      timeout = std::min(timeout.value_or(Duration::max()), coalescing.max_delay);
    }
    state_->ring->poll(timeout, std::max(coalescing.event_count, 1U));
    scheduler.run_ready();
  }
  // Closes the sockets that `task` has released.
  state_->ring->poll(Duration::zero());
}

}  // namespace caldera
