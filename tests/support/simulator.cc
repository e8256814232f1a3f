#include "support/simulator.h"

#include <cstdlib>
#include <ranges>

#include "base/log.h"

namespace caldera {
namespace {

constexpr Duration kMaxClockOffset = 1000h;

// A loop iteration takes virtual time, so that work batches up and a yielding Task cannot stop
// time.
constexpr Duration kMinIterationTime = 1us;
constexpr Duration kMaxIterationTime = 10us;

Task<> set_when_finished(Task<> task, bool& is_finished) {
  co_await task;
  is_finished = true;
}

}  // namespace

Simulator::Simulator(uint64_t seed, SimulatorOptions options)
    : seed_(seed), options_(options), random_(seed), links_(events_, random_(), options.network) {
  install_log_sink();
}

Simulator::~Simulator() {
  for (const auto& process : processes_ | std::views::reverse) {
    process->crash();
  }
  set_log_sink({});
}

Process& Simulator::add_process(std::string name) {
  return *processes_.emplace_back(std::make_unique<Process>(*this, std::move(name)));
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulator::run_until(const std::function<bool()>& predicate, Duration timeout) {
  CALDERA_ASSERT(current_process_ == nullptr);
  const Instant deadline = get_time() + timeout;
  while (!predicate()) {
    if (!run_step(deadline)) {
      events_.advance_to(deadline);
      return predicate();
    }
  }
  return true;
}

bool Simulator::run_step(Instant deadline) {
  Instant time = events_.get_next_time();
  Process* next_process = nullptr;
  for (const auto& process : processes_) {
    if (const Instant wake_time = process->get_wake_time(); wake_time < time) {
      time = wake_time;
      next_process = process.get();
    }
  }
  if (time > deadline) {
    return false;
  }
  events_.advance_to(time);
  if (next_process != nullptr) {
    next_process->run_iteration();
  }
  return true;
}

void Simulator::install_log_sink() {
  const char* setting = std::getenv("CALDERA_TEST_LOG");
  if (setting != nullptr) {
    set_log_level(std::string_view(setting) == "debug" ? LogLevel::kDebug : LogLevel::kInfo);
  }
  set_log_sink([this, is_printed = setting != nullptr](LogLevel, std::string_view message) {
    if (log_observer_) {
      log_observer_(message);
    }
    if (is_printed) {
      const std::chrono::duration<double> seconds = get_time().time_since_epoch();
      fmt::print(stderr, "{:11.6f} {}: {}\n", seconds.count(),
                 current_process_ != nullptr ? current_process_->get_name() : "simulator", message);
    }
  });
}

Process::Activation::Activation(Process& process)
    : simulator_(process.simulator_),
      previous_(std::exchange(simulator_.current_process_, &process)),
      scheduler_activation_(process.scheduler_) {}

Process::Process(Simulator& simulator, std::string name)
    : simulator_(simulator),
      name_(std::move(name)),
      random_(simulator.random_()),
      clock_{simulator.events_, random_.draw_duration(1h, kMaxClockOffset),
             1 + simulator.options_.max_clock_drift * (2 * random_.draw_fraction() - 1)},
      network_(simulator.links_, name_) {}

SimulatedDisk& Process::add_disk(SimulatedDiskOptions options) {
  return *disks_.emplace_back(
      std::make_unique<SimulatedDisk>(simulator_.events_, random_(), options));
}

void Process::spawn(Task<> task) {
  CALDERA_ASSERT(is_running_);
  const Activation activation(*this);
  tasks_.spawn(std::move(task));
}

void Process::crash() {
  const Activation activation(*this);
  tasks_.cancel_all();
  role_.reset();
  while (!objects_.empty()) {
    objects_.pop_back();
  }
  for (const auto& disk : disks_) {
    disk->close();
  }
  is_running_ = false;
  is_paused_ = false;
  state_change_time_ = simulator_.get_time();
}

void Process::pause() {
  is_paused_ = true;
  state_change_time_ = simulator_.get_time();
}

void Process::resume() {
  is_paused_ = false;
  state_change_time_ = simulator_.get_time();
}

void Process::lose_power() {
  simulator_.links_.set_powered(name_, false);
  crash();
  for (const auto& disk : disks_) {
    disk->lose_power();
  }
}

void Process::restart() {
  if (role_.has_value() || !role_factory_) {
    crash();
  }
  simulator_.links_.set_powered(name_, true);
  is_running_ = true;
  state_change_time_ = simulator_.get_time();
  if (role_factory_) {
    execute(role_factory_);
  }
}

void Process::run_to_completion(Task<> task, Duration timeout) {
  bool is_finished = false;
  spawn(set_when_finished(std::move(task), is_finished));
  if (!simulator_.run_until([&] { return is_finished; }, timeout)) {
    fmt::print(stderr, "task timed out: process={} seed={}\n", name_, simulator_.seed_);
    std::abort();
  }
}

Instant Process::get_wake_time() {
  const std::optional<Instant> deadline = scheduler_.get_next_deadline();
  if (!deadline || is_paused_ || !is_running_) {
    return Instant::max();
  }
  if (*deadline != local_deadline_) {
    local_deadline_ = *deadline;
    virtual_deadline_ = clock_.to_virtual_time(*deadline);
  }
  return std::max(virtual_deadline_, busy_until_);
}

void Process::run_iteration() {
  const Activation activation(*this);
  scheduler_.run_ready();
  busy_until_ = simulator_.get_time() + random_.draw_duration(kMinIterationTime, kMaxIterationTime);
}

}  // namespace caldera
