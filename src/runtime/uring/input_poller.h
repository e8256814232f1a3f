#pragma once

#include <functional>
#include <memory>

#include "base/file_descriptor.h"
#include "runtime/uring/ring.h"

namespace caldera::uring {

// Reports the input of a set of sockets, either at once or only at set times. In the second mode
// their input does not wake the thread, and each recv() returns all requests of a period.
class InputPoller {
 public:
  // Receives the poll() events of a socket that has new input. It must not remove another socket.
  using Handler = std::function<void(int events)>;

  explicit InputPoller(Ring& ring);
  ~InputPoller();

  // Returns an error number, or 0. `handler` must stay valid until remove_socket().
  int add_socket(int descriptor, Handler& handler);
  void remove_socket(int descriptor);

  // Until `end_time`, polls only at that time less the multiples of `period`.
  void defer_input(Instant end_time, Duration period);

 private:
  struct State;

  void poll_sockets();
  void schedule_poll();

  Ring& ring_;
  std::shared_ptr<State> state_;
  Instant end_time_ = Instant::min();
  Duration period_{};
  Callback timer_{[this] { poll_sockets(); }};
  // It runs after the handlers' work, which may call defer_input().
  Callback rescheduler_{[this] { schedule_poll(); }};
};

}  // namespace caldera::uring
