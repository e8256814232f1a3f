#include "runtime/transfer_window.h"

namespace caldera {
namespace {

constexpr size_t kMaxTransferCount = 256;

}  // namespace

Task<Status> TransferWindow::start_transfer(uint64_t size, Task<Status> transfer) {
  while (transfers_.size() >= kMaxTransferCount || total_size_ + size > max_total_size_) {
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

}  // namespace caldera
