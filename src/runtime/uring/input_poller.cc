#include "runtime/uring/input_poller.h"

#include <poll.h>
#include <sys/epoll.h>

#include <array>
#include <span>

namespace caldera::uring {

static_assert(EPOLLRDHUP == POLLRDHUP && EPOLLHUP == POLLHUP && EPOLLERR == POLLERR);

// Shared with the operation in flight, which may outlive the poller.
struct InputPoller::State {
  explicit State(InputPoller& owner) : poller(&owner) {}

  InputPoller* poller;  // Null after its destruction.
  FileDescriptor epoll{::epoll_create1(EPOLL_CLOEXEC)};
  Ring::Operation readiness{[this](int /*result*/) {
    if (poller != nullptr && !poller->timer_.is_pending()) {
      poller->poll_sockets();
    }
  }};
};

InputPoller::InputPoller(Ring& ring) : ring_(ring), state_(std::make_shared<State>(*this)) {
  CALDERA_ASSERT(state_->epoll.is_open());
  schedule_poll();
}

InputPoller::~InputPoller() {
  state_->poller = nullptr;
  ring_.cancel_operation(state_->readiness);
}

int InputPoller::add_socket(int descriptor, Handler& handler) {
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET, .data = {.ptr = &handler}};
  return ::epoll_ctl(state_->epoll.get_value(), EPOLL_CTL_ADD, descriptor, &event) == 0 ? 0 : errno;
}

void InputPoller::remove_socket(int descriptor) {
  ::epoll_ctl(state_->epoll.get_value(), EPOLL_CTL_DEL, descriptor, nullptr);
}

// A pending poll keeps its time, so frequent calls cannot postpone it.
void InputPoller::defer_input(Instant end_time, Duration period) {
  CALDERA_ASSERT(period > Duration::zero());
  end_time_ = end_time;
  period_ = period;
  schedule_poll();
}

void InputPoller::poll_sockets() {
  std::array<epoll_event, 256> events;  // NOLINT(*-member-init): the kernel fills it.
  int event_count = 0;
  do {
    event_count = ::epoll_wait(state_->epoll.get_value(), events.data(), events.size(), 0);
    for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
      (*static_cast<Handler*>(event.data.ptr))(static_cast<int>(event.events));
    }
  } while (event_count == std::ssize(events));
  Scheduler::get_current().schedule_output(rescheduler_);
}

void InputPoller::schedule_poll() {
  if (timer_.is_pending()) {
    return;
  }
  if (const Instant now = get_cached_time(); now < end_time_) {
    timer_.schedule_at(end_time_ - (end_time_ - now - 1ns) / period_ * period_);
  } else if (!state_->readiness.is_in_flight()) {
    io_uring_sqe* entry = ring_.allocate_entry();
    io_uring_prep_poll_add(entry, state_->epoll.get_value(), POLLIN);
    ring_.start_operation(entry, state_->readiness, state_);
  }
}

}  // namespace caldera::uring
