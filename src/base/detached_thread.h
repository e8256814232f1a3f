#pragma once

#include <functional>

#include "base/result.h"

namespace caldera {

// Runs `function` on a thread that is created detached. Use this instead of std::thread::detach(),
// in which glibc 2.36 reads the thread's stack after an exiting thread may have unmapped it.
Status start_detached_thread(std::move_only_function<void()> function);

}  // namespace caldera
