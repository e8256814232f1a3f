#pragma once

#include <coroutine>
#include <utility>

#include "base/result.h"
#include "runtime/scheduler.h"

namespace caldera {

// Runs once all disk requests that were started with it have completed, and can then be reused.
// Destruction does not stop the requests.
class DiskCompletion : public Runnable {
 public:
  // The state that a Disk keeps for one request in flight.
  class Link : public ListHook {
   public:
    void attach_completion(DiskCompletion& completion) {
      completion.cancel();
      completion.links_.push_back(*this);
      completion_ = &completion;
      scheduler_ = &Scheduler::get_current();
    }

    void finish_request(const Status& status) {
      if (!is_linked()) {
        return;
      }
      unlink();
      if (!status && completion_->status_) {
        completion_->status_ = status;
      }
      if (completion_->links_.empty()) {
        scheduler_->schedule(*completion_);
      }
    }

   private:
    DiskCompletion* completion_ = nullptr;
    Scheduler* scheduler_ = nullptr;
  };

  // For a request that a Disk completes without starting it.
  void complete_request(const Status& status) {
    Link link;
    link.attach_completion(*this);
    link.finish_request(status);
  }

  // Returns the first error of the requests since the previous call.
  Status take_status() { return std::exchange(status_, {}); }

 protected:
  bool is_idle() const { return links_.empty() && !is_pending(); }

 private:
  IntrusiveList<Link> links_;
  Status status_;
};

// Passes the result of its requests to a function.
class DiskCallback final : public DiskCompletion {
 public:
  explicit DiskCallback(std::function<void(Status)> function) : function_(std::move(function)) {}

 private:
  void run() override { function_(take_status()); }

  std::function<void(Status)> function_;
};

// For a coroutine, which awaits it after starting the requests and before any other suspension.
class DiskAwaiter final : public DiskCompletion {
 public:
  bool await_ready() const { return is_idle(); }
  void await_suspend(std::coroutine_handle<> handle) { handle_ = handle; }
  Status await_resume() { return take_status(); }

 private:
  void run() override { handle_.resume(); }

  std::coroutine_handle<> handle_;
};

}  // namespace caldera
