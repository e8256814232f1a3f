#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "backup/blocking_executor.h"
#include "runtime/future.h"
#include "runtime/uring/event_loop.h"

namespace caldera::backup {

// Starts its threads on demand, at a low CPU priority. It must outlive the Tasks that call it.
class ThreadPool final : public BlockingExecutor {
 public:
  explicit ThreadPool(EventLoop& loop) : loop_(loop) {}

 private:
  struct Call {
    Function function;
    std::stop_token stop;
    Future<bool> completion;
  };

  Task<> run_function(Function function) override;
  void execute_calls(const std::stop_token& stop);

  EventLoop& loop_;
  std::mutex mutex_;  // Guards `calls_` and `idle_count_`.
  std::deque<Call> calls_;
  size_t idle_count_ = 0;
  std::condition_variable_any call_added_;
  std::vector<std::jthread> threads_;
};

}  // namespace caldera::backup
