#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "gateway/background_pool.h"
#include "gateway/destager.h"
#include "gateway/thread_balancer.h"
#include "nbd/bulk_scheduler.h"
#include "nbd/handshake.h"
#include "runtime/executor.h"

namespace caldera {

class Gateway;

// What the threads of a gateway share. It is thread-safe, and must outlive them.
class ThreadGroup {
 public:
  // The thread that serves an attachment. It cannot change while more than one reference exists.
  struct Assignment {
    std::string key;  // The export name of client 0.
    size_t thread_index = 0;
    bool is_in_transit = false;  // Whether that thread has yet to receive the volume.
  };

  using Message = std::move_only_function<void(Gateway&)>;

  explicit ThreadGroup(size_t thread_count) : threads_(thread_count), balancer_(thread_count) {}

  // Call for each thread before the first connection.
  void add_thread(size_t index, Gateway& gateway, Executor executor) {
    threads_[index] = {&gateway, std::move(executor)};
  }

  // Passes a connection whose client has named an export to the thread that serves it.
  Task<> route_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake);

  // Creates the assignment of `export_name` with `default_thread_index`, unless it exists.
  std::shared_ptr<Assignment> get_assignment(std::string_view export_name,
                                             size_t default_thread_index);

  // Returns false unless `assignment` is the only reference. Otherwise, thread `target_index`
  // receives the result of `make_message` before any later connection to the attachment.
  bool try_reassign(const std::shared_ptr<Assignment>& assignment, size_t target_index,
                    const std::function<Message()>& make_message);

  size_t get_thread_count() const { return threads_.size(); }
  // A gateway with one thread runs its background jobs on that thread.
  size_t get_background_thread_count() const { return threads_.size() > 1 ? threads_.size() : 0; }
  ThreadBalancer& get_balancer() { return balancer_; }
  SharedUsage& get_usage() { return usage_; }
  std::shared_ptr<nbd::BulkScheduler> create_bulk_scheduler() const {
    return std::make_shared<nbd::BulkScheduler>(bulk_state_);
  }
  BackgroundPool& get_background_pool() { return background_pool_; }

 private:
  struct Thread {
    Gateway* gateway = nullptr;
    Executor executor;
  };

  void post_message(size_t thread_index, Message message);

  std::vector<Thread> threads_;
  ThreadBalancer balancer_;
  SharedUsage usage_;
  std::shared_ptr<nbd::BulkScheduler::SharedState> bulk_state_ =
      std::make_shared<nbd::BulkScheduler::SharedState>();
  BackgroundPool background_pool_;
  std::mutex mutex_;
  HashMap<std::string, std::weak_ptr<Assignment>> assignments_;
  size_t sweep_size_ = 0;  // Expired assignments are erased once the map has this size.
};

}  // namespace caldera
