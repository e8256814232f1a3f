#pragma once

#include <functional>

namespace caldera {

// Runs functions on one thread, in the order of the calls. Any thread may call it.
using Executor = std::function<void(std::move_only_function<void()>)>;

}  // namespace caldera
