#include "management/transfer.h"

#include <boost/algorithm/hex.hpp>

#include "management/requests.h"

namespace caldera::management {

StallDetector::StallDetector(Duration timeout, Interruption interruption) {
  detector_.spawn(report_stall(timeout, std::move(interruption)));
}

// It counts intervals instead of reading the clock, so that blocking file I/O is not a stall.
Task<> StallDetector::report_stall(Duration timeout, Interruption interruption) {
  constexpr Duration kInterval = 100ms;
  for (; stall_duration_ < timeout; stall_duration_ += kInterval) {
    co_await sleep_for(kInterval);
  }
  interruption.set_value({ErrorCode::kUnavailable,
                          fmt::format("no progress for {} s; 'caldera status' shows what is down",
                                      stall_duration_ / 1s)});
}

std::string make_temporary_name(const Context& context, std::string_view prefix) {
  return fmt::format("{}{}", prefix, boost::algorithm::hex_lower(generate_request_id(context)));
}

}  // namespace caldera::management
