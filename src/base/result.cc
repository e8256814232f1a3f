#include "base/result.h"

#include <cerrno>
#include <system_error>

namespace caldera {

std::string format_message(fmt::string_view format, fmt::format_args arguments) {
  return fmt::vformat(format, arguments);
}

std::unexpected<Error> make_system_error(int error_number, std::string_view operation) {
  return make_error(error_number == ENOSPC ? ErrorCode::kNoSpace : ErrorCode::kIo, "{}: {}",
                    operation, std::generic_category().message(error_number));
}

}  // namespace caldera
