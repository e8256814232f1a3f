#include "base/assert.h"

#include <cstdlib>

#include "base/log.h"

namespace caldera {

void fail_assertion(const char* condition, std::source_location location) {
  set_log_sink({});  // A test's sink may discard messages.
  log_error("assertion failed",
            {{"file", location.file_name()}, {"line", location.line()}, {"error", condition}});
  std::abort();
}

}  // namespace caldera
