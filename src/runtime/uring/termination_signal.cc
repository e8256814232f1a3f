#include "runtime/uring/termination_signal.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <csignal>

#include "base/assert.h"
#include "base/detached_thread.h"

namespace caldera {

void install_termination_handler() {
  static const int event = get_termination_event();
  struct sigaction action{};
  action.sa_flags = SA_RESTART;
  action.sa_handler = [](int /*signal_number*/) { ::eventfd_write(event, 1); };
  ::sigaction(SIGTERM, &action, nullptr);
  ::sigaction(SIGINT, &action, nullptr);
}

int get_termination_event() {
  static const int event = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  CALDERA_ASSERT(event >= 0);
  return event;
}

std::stop_token get_termination_token() {
  static const std::stop_token token = [] {
    const std::stop_source source;
    const Status status = start_detached_thread([source, event = get_termination_event()] {
      for (pollfd entry{.fd = event, .events = POLLIN}; ::poll(&entry, 1, -1) <= 0;) {
      }
      source.request_stop();
    });
    CALDERA_ASSERT(status.has_value());
    return source.get_token();
  }();
  return token;
}

}  // namespace caldera
