#pragma once

#include <future>
#include <latch>
#include <thread>

#include "rpc/tls_loop.h"

namespace caldera::rpc {

// A thread that creates a `Service` on its own TlsLoop, runs that loop, and destroys the service.
// `Service` may have the members `Status start()` and `Task<> stop()`.
template <typename Service>
class ServiceThread {
 public:
  ~ServiceThread() {
    stop_loop();
    may_destroy_.count_down();
  }

  // Constructs the service from the thread's TlsLoop and `arguments`, and returns once it has
  // started. Call it at most once.
  Status start(const Credentials& credentials, const std::string& source_host, auto... arguments) {
    thread_ = std::jthread([=, this] {
      if (Status status = run_service(credentials, source_host, arguments...); !status) {
        started_.set_value(std::move(status));
      }
    });
    return started_.get_future().get();
  }

  EventLoop& get_loop() const { return *loop_; }
  Service& get_service() const { return *service_; }

  // Returns after Service::stop(). The service then exists, but no longer runs.
  void stop_loop() {
    if (EventLoop* const loop = std::exchange(loop_, nullptr)) {
      loop->post([this] { stop_requested_.notify_all(); });
      has_stopped_.wait();
    }
  }

 private:
  // Returns an error only if it has not set `started_`.
  Status run_service(const Credentials& credentials, const std::string& source_host,
                     const auto&... arguments) {
    ASSIGN_OR_RETURN(const TlsLoop tls, TlsLoop::create(credentials, source_host));
    Service service(tls, arguments...);
    if constexpr (requires { service.start(); }) {
      RETURN_IF_ERROR(service.start());
    }
    loop_ = tls.loop.get();
    service_ = &service;
    started_.set_value({});
    tls.loop->run(serve_until_stopped());
    has_stopped_.count_down();
    may_destroy_.wait();
    return {};
  }

  Task<> serve_until_stopped() {
    co_await stop_requested_.wait();
    if constexpr (requires { service_->stop(); }) {
      co_await service_->stop();
    }
  }

  EventLoop* loop_ = nullptr;
  Service* service_ = nullptr;
  WaitQueue stop_requested_;
  std::promise<Status> started_;
  std::latch has_stopped_{1};
  std::latch may_destroy_{1};
  std::jthread thread_;
};

}  // namespace caldera::rpc
