#include "runtime/semaphore.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace caldera {

void Semaphore::Releaser::operator()(Semaphore* semaphore) const {
  semaphore->available_ += unit_count;
  semaphore->wake_first_request();
}

Task<Semaphore::Permit> Semaphore::acquire(uint64_t unit_count) {
  unit_count = std::min(unit_count, capacity_);
  Request request;
  requests_.push_back(request);
  const ScopeExit leave_queue([&] {
    request.unlink();
    wake_first_request();
  });
  while (&requests_.front() != &request || available_ < unit_count) {
    co_await request.became_first.wait();
  }
  available_ -= unit_count;
  co_return Permit(this, Releaser{unit_count});
}

Semaphore::Permit Semaphore::try_acquire(uint64_t unit_count) {
  unit_count = std::min(unit_count, capacity_);
  if (!requests_.empty() || available_ < unit_count) {
    return {nullptr, Releaser{0}};
  }
  available_ -= unit_count;
  return {this, Releaser{unit_count}};
}

void Semaphore::wake_first_request() {
  if (!requests_.empty()) {
    requests_.front().became_first.notify_all();
  }
}

}  // namespace caldera
