#include "base/assert.h"

#include <cstdlib>

#include "base/log.h"

namespace caldera {

void fail_assertion(const char* condition, std::source_location location) {
  log_error("assertion failed at {}:{}: {}", location.file_name(), location.line(), condition);
  std::abort();
}

}  // namespace caldera
