#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "runtime/network.h"

namespace caldera {

// A Stream that delivers fixed input and then ends. It records its output.
class MemoryStream final : public Stream {
 public:
  // One read returns 0 after every `burst_size` bytes. `input` must outlive this object.
  explicit MemoryStream(ByteSpan input, size_t burst_size = SIZE_MAX)
      : input_(input), burst_size_(burst_size), burst_remainder_(burst_size) {}

  const std::string& get_sent_bytes() const { return sent_bytes_; }

  void notify_when_readable(Runnable& reader) override {
    Scheduler::get_current().schedule(reader);
  }
  bool is_output_acknowledged() const override { return true; }
  Task<> wait_writable(size_t /*queued_bytes_limit*/) override {
    flush();
    co_return;
  }
  Task<> end_output() override { co_return; }
  std::string get_peer_name() const override { return "memory"; }

 private:
  Result<size_t> receive_bytes(MutableByteSpan destination) override {
    if (input_.empty()) {
      return make_error(ErrorCode::kUnavailable, "end of input");
    }
    const size_t length = std::min({destination.size(), input_.size(), burst_remainder_});
    burst_remainder_ = burst_remainder_ == 0 ? burst_size_ : burst_remainder_ - length;
    copy_bytes(input_.first(length), destination);
    input_ = input_.subspan(length);
    return length;
  }

  void send_output() override {
    const size_t offset = sent_bytes_.size();
    sent_bytes_.resize(offset + get_output().get_size());
    get_output().move_prefix(std::as_writable_bytes(std::span(sent_bytes_)).subspan(offset));
  }

  Task<Result<DetachedStream>> detach_connection() override {
    co_return make_error(ErrorCode::kUnsupported, "a MemoryStream cannot be detached");
  }

  std::string sent_bytes_;
  ByteSpan input_;
  size_t burst_size_;
  size_t burst_remainder_;
};

}  // namespace caldera
