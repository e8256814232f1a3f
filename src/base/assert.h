#pragma once

#include <source_location>

namespace caldera {

[[noreturn]] void fail_assertion(const char* condition, std::source_location location);

}  // namespace caldera

// Aborts the process, in every build type, if `condition` is false. Use it for programming errors
// only: invalid input and checksum mismatches return an Error.
#define CALDERA_ASSERT(condition) \
  ((condition) ? void() : ::caldera::fail_assertion(#condition, std::source_location::current()))
