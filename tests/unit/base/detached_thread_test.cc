#include "base/detached_thread.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <future>

namespace caldera {
namespace {

int get_detach_state() {
  pthread_attr_t attributes;
  int state = PTHREAD_CREATE_JOINABLE;
  ::pthread_getattr_np(::pthread_self(), &attributes);
  ::pthread_attr_getdetachstate(&attributes, &state);
  ::pthread_attr_destroy(&attributes);
  return state;
}

TEST(DetachedThreadTest, ThreadIsDetachedBeforeItRuns) {
  for (int index = 0; index < 200; ++index) {
    std::promise<int> promise;
    std::future<int> state = promise.get_future();
    ASSERT_TRUE(start_detached_thread(
        [promise = std::move(promise)]() mutable { promise.set_value(get_detach_state()); }));
    ASSERT_EQ(state.get(), PTHREAD_CREATE_DETACHED);
  }
}

}  // namespace
}  // namespace caldera
