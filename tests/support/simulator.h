// A deterministic, single-threaded runtime with virtual time. A run depends only on its seed.
//
//   Simulator simulator(seed);
//   Process& node = simulator.add_process("node1");
//   SimulatedDisk& disk = node.add_disk();
//   node.start([&](Runtime runtime) { return std::make_unique<Server>(runtime, disk); });
//   Process& user = simulator.add_process("user");
//   auto& client = user.create<rpc::Client>(user.get_runtime());
//   auto result = user.run(client.call(node.get_address(), kMethod, request));
//   node.lose_power();
//   node.restart();
//
// Log lines are printed only if the environment variable CALDERA_TEST_LOG is set. The value "debug"
// includes debug messages.
#pragma once

#include <any>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "runtime/task_scope.h"
#include "support/simulated_clock.h"
#include "support/simulated_disk.h"
#include "support/simulated_network.h"

namespace caldera {

class Process;

struct SimulatorOptions {
  double max_clock_drift = 0.02;  // Each clock's rate is within this fraction of virtual time's.
  SimulatedNetworkOptions network;
};

class Simulator {
 public:
  using LogObserver = std::function<void(std::string_view message)>;

  explicit Simulator(uint64_t seed, SimulatorOptions options = {});
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator();

  // Returns a running process without a role, on its own host `name`.
  Process& add_process(std::string name);

  void run_for(Duration duration);

  // Runs until `predicate` holds, and returns false if `timeout` passes first. The predicate is
  // evaluated after each step, with no current Scheduler: see Process::execute().
  bool run_until(const std::function<bool()>& predicate, Duration timeout = 60s);

  // Virtual time, which starts at zero. No process's clock agrees with it.
  Instant get_time() const { return events_.get_time(); }

  // `observer` receives every message that is logged.
  void set_log_observer(LogObserver observer) { log_observer_ = std::move(observer); }

  uint64_t get_seed() const { return seed_; }
  SeededRandom& get_random() { return random_; }
  EventQueue& get_events() { return events_; }
  SimulatedLinks& get_links() { return links_; }

 private:
  friend class Process;

  // Runs the earliest events and processes. Returns false if nothing is due by `deadline`.
  bool run_step(Instant deadline);
  void install_log_sink();

  uint64_t seed_;
  SimulatorOptions options_;
  SeededRandom random_;
  EventQueue events_;
  SimulatedLinks links_;
  LogObserver log_observer_;
  const Process* current_process_ = nullptr;
  std::vector<std::unique_ptr<Process>> processes_;
};

// One event loop on its own host. It must not be crashed from inside its own coroutines.
class Process {
 public:
  static constexpr uint16_t kDefaultPort = 7000;

  Process(Simulator& simulator, std::string name);

  const std::string& get_name() const { return name_; }
  Address get_address(uint16_t port = kDefaultPort) const { return {name_, port}; }
  Runtime get_runtime() { return {network_, random_}; }
  Scheduler& get_scheduler() { return scheduler_; }
  SimulatedClock& get_clock() { return clock_; }
  Simulator& get_simulator() { return simulator_; }

  // Returns a disk that outlives crashes of this process.
  SimulatedDisk& add_disk(SimulatedDiskOptions options = {});

  // Builds the role with `factory`, which takes a Runtime and returns a std::unique_ptr.
  // restart() calls it again.
  template <typename Factory>
  auto& start(Factory factory) {
    using Role = std::invoke_result_t<Factory&, Runtime>::element_type;
    role_factory_ = [this, factory = std::move(factory)]() mutable {
      role_ = &adopt(factory(get_runtime()));
    };
    restart();
    return get_role<Role>();
  }

  // The process must be running, and `Role` must be the type that the factory returns.
  template <typename Role>
  Role& get_role() {
    return *std::any_cast<Role*>(role_);
  }

  // Constructs an object that lives until the process crashes. Objects are destroyed in reverse
  // order, after the spawned Tasks. restart() does not recreate them.
  template <typename T, typename... Args>
  T& create(Args&&... arguments) {
    const Activation activation(*this);
    return adopt(std::make_unique<T>(std::forward<Args>(arguments)...));
  }

  // Calls `function` with this process's Scheduler as the current one.
  template <typename Function>
  decltype(auto) execute(Function&& function) {
    const Activation activation(*this);
    return std::forward<Function>(function)();
  }

  // Starts `task`, which a crash cancels.
  void spawn(Task<> task);

  // Runs the simulation until `task` ends, and returns its result. Aborts after `timeout`.
  template <typename T>
  T run(Task<T> task, Duration timeout = 10min) {
    if constexpr (std::is_void_v<T>) {
      run_to_completion(std::move(task), timeout);
    } else {
      std::optional<T> result;
      run_to_completion(store_result(std::move(task), result), timeout);
      return std::move(*result);
    }
  }

  // Destroys the role, the objects and the Tasks. Peers see their connections end. Disks keep their
  // volatile content.
  void crash();

  // Like crash(), but peers get no notice and no answer until restart(), and disks lose power.
  void lose_power();

  // Crashes the process if it is running, then builds a new role.
  void restart();

  // A paused process runs no code. Its clock advances, and its host still accepts connections and
  // data.
  void pause();
  void resume();

  bool is_running() const { return is_running_; }
  bool is_paused() const { return is_paused_; }
  // The virtual time of the last crash, restart, pause or resumption.
  Instant get_state_change_time() const { return state_change_time_; }

 private:
  friend class Simulator;

  class Activation {
   public:
    explicit Activation(Process& process);
    ~Activation() { simulator_.current_process_ = previous_; }

   private:
    Simulator& simulator_;
    const Process* previous_;
    Scheduler::Activation scheduler_activation_;
  };

  template <typename T>
  T& adopt(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }

  void run_to_completion(Task<> task, Duration timeout);

  // Returns the virtual time of the next loop iteration, or Instant::max().
  Instant get_wake_time();
  void run_iteration();

  Simulator& simulator_;
  std::string name_;
  SeededRandom random_;
  SimulatedClock clock_;
  Scheduler scheduler_{clock_};
  SimulatedNetwork network_;
  bool is_running_ = true;
  bool is_paused_ = false;
  Instant state_change_time_;
  Instant busy_until_;
  Instant local_deadline_ = Instant::max();
  Instant virtual_deadline_ = Instant::max();  // Caches the conversion of `local_deadline_`.
  std::vector<std::unique_ptr<SimulatedDisk>> disks_;
  std::move_only_function<void()> role_factory_;
  std::any role_;
  std::vector<std::shared_ptr<void>> objects_;
  TaskScope tasks_;
};

}  // namespace caldera
