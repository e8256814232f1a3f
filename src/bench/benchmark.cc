#include "bench/benchmark.h"

#include <algorithm>
#include <barrier>
#include <cmath>
#include <mutex>
#include <thread>

#include "bench/load_generator.h"
#include "runtime/uring/event_loop.h"

namespace caldera::bench {
namespace {

constexpr size_t kMaxConcurrentHandshakes = 32;  // For each thread.

class Benchmark {
 public:
  Benchmark(const std::vector<nbd::Uri>& uris, std::span<Verifier> verifiers,
            const Workload& workload, const ProgressHandler& report_progress,
            std::span<History> histories)
      : uris_(uris),
        verifiers_(verifiers),
        histories_(histories),
        workload_(workload),
        report_progress_(report_progress),
        thread_count_(std::min(workload.thread_count, uris.size())),
        step_barrier_(static_cast<ptrdiff_t>(thread_count_)),
        phases_(std::max<size_t>(workload.rates.size(), 1)) {
    for (size_t index = 0; index < uris.size(); ++index) {
      total_weight_ += get_weight(index);
    }
  }

  Result<std::vector<PhaseStatistics>> run() {
    {
      std::vector<std::jthread> threads;
      threads.reserve(thread_count_);
      for (size_t index = 0; index < thread_count_; ++index) {
        threads.emplace_back([this, index] {
          record_status(run_thread(index));
          step_barrier_.arrive_and_drop();
        });
      }
    }
    RETURN_IF_ERROR(status_);
    return std::move(phases_);
  }

 private:
  double get_weight(size_t volume_index) const {
    return std::pow(static_cast<double>(volume_index + 1), -workload_.volume_skew);
  }

  void record_status(Status status) {
    const std::scoped_lock lock(mutex_);
    if (status_) {
      status_ = std::move(status);
    }
  }

  // Waits for the other threads. Fails if one of them has failed.
  Status begin_step(size_t thread_index, std::string_view step) {
    step_barrier_.arrive_and_wait();
    const std::scoped_lock lock(mutex_);
    if (thread_index == 0 && status_) {
      report_progress_(step);
    }
    return status_;
  }

  Task<Status> add_volumes(LoadGenerator& generator, size_t thread_index) {
    std::vector<Task<Status>> additions;
    for (size_t index = thread_index; index < uris_.size(); index += thread_count_) {
      additions.push_back(generator.add_volume(
          uris_[index], verifiers_[index], get_weight(index) / total_weight_,
          fmt::format("URI {}", index + 1), histories_.empty() ? nullptr : &histories_[index]));
      if (additions.size() == kMaxConcurrentHandshakes) {
        CO_RETURN_IF_ERROR(co_await run_all(std::exchange(additions, {})));
      }
    }
    co_return co_await run_all(std::move(additions));
  }

  Status run_thread(size_t thread_index) {
    ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
    LoadGenerator generator({loop->get_network(), loop->get_random()}, workload_);
    Status status = run_steps(*loop, generator, thread_index);
    loop->run(generator.disconnect_volumes());
    return status;
  }

  Status run_steps(EventLoop& loop, LoadGenerator& generator, size_t thread_index) {
    RETURN_IF_ERROR(loop.run(add_volumes(generator, thread_index)));
    if (workload_.prefills) {
      RETURN_IF_ERROR(begin_step(thread_index, "prefill"));
      RETURN_IF_ERROR(loop.run(generator.transfer_all_blocks(nbd::Command::kWrite)));
    }
    for (size_t phase = 0; phase < phases_.size(); ++phase) {
      RETURN_IF_ERROR(begin_step(thread_index, "warmup"));
      Callback report_measurement([&] { report_progress_("measurement"); });
      if (thread_index == 0) {
        report_measurement.schedule_at(get_time() + workload_.warmup);
      }
      const auto rate =
          workload_.rates.empty() ? std::nullopt : std::optional(workload_.rates[phase]);
      ASSIGN_OR_RETURN(const PhaseStatistics statistics, loop.run(generator.run_phase(rate)));
      RETURN_IF_ERROR(begin_step(thread_index, "end"));
      const std::scoped_lock lock(mutex_);
      phases_[phase].merge(statistics);
    }
    if (workload_.reads_back) {
      RETURN_IF_ERROR(begin_step(thread_index, "read-back"));
      RETURN_IF_ERROR(loop.run(generator.transfer_all_blocks(nbd::Command::kRead)));
    }
    return {};
  }

  const std::vector<nbd::Uri>& uris_;
  std::span<Verifier> verifiers_;
  std::span<History> histories_;
  const Workload& workload_;
  const ProgressHandler& report_progress_;
  size_t thread_count_;
  double total_weight_ = 0;
  std::barrier<> step_barrier_;

  std::mutex mutex_;  // Guards the members below.
  std::vector<PhaseStatistics> phases_;
  Status status_;
};

}  // namespace

Result<std::vector<PhaseStatistics>> run_benchmark(const std::vector<nbd::Uri>& uris,
                                                   std::span<Verifier> verifiers,
                                                   const Workload& workload,
                                                   const ProgressHandler& report_progress,
                                                   std::span<History> histories) {
  return Benchmark(uris, verifiers, workload, report_progress, histories).run();
}

}  // namespace caldera::bench
