#include "backup/thread_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/scope_exit.h"

namespace caldera::backup {
namespace {

// Each thread has one request to the bucket in flight.
constexpr size_t kMaxThreadCount = 32;
constexpr int kNiceness = 10;

}  // namespace

Task<> ThreadPool::run_function(Function function) {
  std::stop_source cancellation;
  const ScopeExit request_stop([&] { cancellation.request_stop(); });
  const Future<bool> completion;
  {
    const std::scoped_lock lock(mutex_);
    calls_.push_back({std::move(function), cancellation.get_token(), completion});
    if (calls_.size() > idle_count_ && threads_.size() < kMaxThreadCount) {
      threads_.emplace_back([this](const std::stop_token& stop) { execute_calls(stop); });
    }
  }
  call_added_.notify_one();
  co_await completion.wait();
}

void ThreadPool::execute_calls(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "backup");
  setpriority(PRIO_PROCESS, gettid(), kNiceness);
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_count_;
    if (!call_added_.wait(lock, stop, [&] { return !calls_.empty(); })) {
      return;
    }
    --idle_count_;
    Call call = std::move(calls_.front());
    calls_.pop_front();
    lock.unlock();
    if (!call.stop.stop_requested()) {
      std::exchange(call.function, nullptr)(call.stop);
    }
    loop_.post([completion = std::move(call.completion)] { completion.set_value(true); });
  }
}

}  // namespace caldera::backup
