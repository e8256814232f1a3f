#pragma once

#include <future>
#include <thread>

#include "cli/config/node_config.h"
#include "runtime/uring/event_loop.h"

namespace caldera::cli {

// A thread that serves the HTTPS API from start() until destruction.
class ApiThread {
 public:
  ~ApiThread();

  // Returns once the thread listens. Call it at most once.
  Status start(const NodeConfig& node, const ApiConfig& config);

 private:
  // Returns an error only if it has not set `started_`.
  Status serve_api(const NodeConfig& node, const ApiConfig& config);
  Task<> wait_until_stopped();

  EventLoop* loop_ = nullptr;
  WaitQueue stop_requested_;
  std::promise<Status> started_;
  std::jthread thread_;
};

}  // namespace caldera::cli
