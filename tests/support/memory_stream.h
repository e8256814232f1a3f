#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "runtime/network.h"

namespace caldera {

// A Stream that delivers fixed input and then ends. It discards its output.
class MemoryStream final : public Stream {
 public:
  // One read returns 0 after every `burst_size` bytes. `input` must outlive this object.
  explicit MemoryStream(ByteSpan input, size_t burst_size = SIZE_MAX)
      : input_(input), burst_size_(burst_size), burst_remainder_(burst_size) {}

  Result<size_t> read_available(MutableByteSpan destination) override {
    if (input_.empty()) {
      return make_error(ErrorCode::kUnavailable, "end of input");
    }
    const size_t length = std::min({destination.size(), input_.size(), burst_remainder_});
    burst_remainder_ = burst_remainder_ == 0 ? burst_size_ : burst_remainder_ - length;
    copy_bytes(input_.first(length), destination);
    input_ = input_.subspan(length);
    return length;
  }

  Task<> wait_readable() override { co_return; }
  void write(Buffer /*buffer*/) override {}
  bool is_output_acknowledged() const override { return true; }
  size_t get_queued_bytes() const override { return 0; }
  Task<> wait_writable(size_t /*queued_bytes_limit*/) override { co_return; }
  Task<> end_output() override { co_return; }
  Task<Result<DetachedStream>> detach() override {
    co_return make_error(ErrorCode::kUnsupported, "a MemoryStream cannot be detached");
  }
  std::string get_peer_name() const override { return "memory"; }

 private:
  ByteSpan input_;
  size_t burst_size_;
  size_t burst_remainder_;
};

}  // namespace caldera
