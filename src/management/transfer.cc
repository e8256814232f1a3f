#include "management/transfer.h"

#include <boost/algorithm/hex.hpp>

#include "management/requests.h"

namespace caldera::management {
namespace {

constexpr uint64_t kWindowSize = 8 * kMaxTransferSize;
constexpr size_t kMaxTransferCount = 256;

}  // namespace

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

Task<Status> TransferWindow::start_transfer(uint64_t size, Task<Status> transfer) {
  while (transfers_.size() >= kMaxTransferCount || total_size_ + size > kWindowSize) {
    co_await transfers_.wait_for_next();
  }
  if (status_) {
    total_size_ += size;
    transfers_.spawn(run_transfer(size, std::move(transfer)));
  }
  co_return status_;
}

Task<Status> TransferWindow::finish_transfers() {
  co_await transfers_.join();
  co_return status_;
}

Task<> TransferWindow::run_transfer(uint64_t size, Task<Status> transfer) {
  if (Status status = co_await transfer; status_) {
    status_ = std::move(status);
  }
  total_size_ -= size;
}

}  // namespace caldera::management
