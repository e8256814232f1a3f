#pragma once

#include "runtime/task.h"
#include "runtime/wait.h"

namespace caldera {

// Resumes as background work: see Runnable::set_background(). Any number of computations that await
// this between their steps delay a loop iteration by about one step in total.
inline Task<> yield_to_foreground() {
  RequeueAwaiter awaiter;
  awaiter.set_background(true);
  co_await awaiter;
}

}  // namespace caldera
