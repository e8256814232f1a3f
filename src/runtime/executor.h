#pragma once

#include <functional>

namespace caldera {

// Runs functions on one thread, in the order of the calls. Any thread may call it.
using Executor = std::function<void(std::move_only_function<void()>)>;

// The Executor for callers that are already on the right thread.
inline void execute_inline(std::move_only_function<void()> function) { function(); }

}  // namespace caldera
