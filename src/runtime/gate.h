#pragma once

#include "runtime/wait.h"

namespace caldera {

// Holds work back while it is closed, so that the work of an interval leaves together. It starts
// open.
class Gate {
 public:
  bool is_open() const { return is_open_; }

  // Resumes at the next release() or open(). Await it only while the gate is closed.
  WaitQueue::Awaiter wait() { return waiters_.wait(); }

  // Lets the present waiters pass, and leaves the gate as it is.
  void release() { waiters_.notify_all(); }

  void close() { is_open_ = false; }
  void open() {
    is_open_ = true;
    release();
  }

 private:
  bool is_open_ = true;
  WaitQueue waiters_;
};

}  // namespace caldera
