#include "base/detached_thread.h"

#include <pthread.h>

#include <memory>
#include <tuple>
#include <utility>

namespace caldera {
namespace {

using ThreadFunction = std::move_only_function<void()>;

void* run_thread_function(void* argument) {
  const std::unique_ptr<ThreadFunction> function(static_cast<ThreadFunction*>(argument));
  (*function)();
  return nullptr;
}

}  // namespace

Status start_detached_thread(ThreadFunction function) {
  auto argument = std::make_unique<ThreadFunction>(std::move(function));
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  pthread_t thread{};
  const int error_number =
      ::pthread_create(&thread, &attributes, run_thread_function, argument.get());
  ::pthread_attr_destroy(&attributes);
  if (error_number != 0) {
    return make_system_error(error_number, "create thread");
  }
  std::ignore = argument.release();  // The thread owns it.
  return {};
}

}  // namespace caldera
