// Feeds arbitrary client bytes to the NBD server. MemoryDevice asserts that it gets only valid
// operations. The first input byte selects the segmentation, the device, and whether the remainder
// starts at the greeting or in the transmission phase.
#include "nbd/server.h"
#include "support/simulator.h"
#include "unit/nbd/memory_device.h"

namespace caldera::nbd {
namespace {

// Delivers `input` in pieces of at most `segment_size` bytes, and discards the output.
class InputStream final : public Stream {
 public:
  InputStream(ByteSpan input, size_t segment_size) : input_(input), segment_size_(segment_size) {}

  Result<size_t> read_available(MutableByteSpan destination) override {
    if (input_.empty()) {
      return make_error(ErrorCode::kUnavailable, "end of input");
    }
    const size_t size = std::min({destination.size(), input_.size(), segment_size_});
    copy_bytes(input_.first(size), destination);
    input_ = input_.subspan(size);
    return size;
  }

  Task<> wait_readable() override { co_return; }
  void write(Buffer /*buffer*/) override {}
  size_t get_queued_bytes() const override { return 0; }
  Task<> wait_writable(size_t /*queued_bytes_limit*/) override { co_return; }
  Task<> end_output() override { co_return; }
  Task<Result<DetachedStream>> detach() override {
    co_return make_error(ErrorCode::kUnsupported, "InputStream cannot be detached");
  }
  std::string get_peer_name() const override { return "fuzzer"; }

 private:
  ByteSpan input_;
  size_t segment_size_;
};

Task<Result<std::unique_ptr<BlockDevice>>> open_device(MemoryDisk& disk, std::string name) {
  if (name.starts_with('x')) {
    co_return make_error(ErrorCode::kNotFound, "no such export");
  }
  co_return std::make_unique<MemoryDevice>(disk);
}

Task<Status> serve_input(uint8_t mode, ByteSpan input, Semaphore& shared_memory) {
  InputStream stream(input, (mode & 1) != 0 ? 3 : input.size());
  MemoryDisk disk(4 * kKiB);
  disk.info.is_read_only = (mode & 2) != 0;
  disk.latency = (mode & 4) != 0 ? 1ms : 0ms;
  Handshake handshake{.uses_structured_replies = true, .contexts = {.has_allocation = true}};
  if ((mode & 8) != 0) {
    CO_ASSIGN_OR_RETURN(handshake, co_await begin_handshake(stream));
  }
  co_return co_await serve_connection(
      stream, std::move(handshake),
      [&disk](std::string name) { return open_device(disk, std::move(name)); },
      {.shared_memory = shared_memory, .max_in_flight_requests = 4, .max_in_flight_bytes = kKiB});
}

}  // namespace
}  // namespace caldera::nbd

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace caldera;
  if (size > 0) {
    Semaphore shared_memory(2 * kKiB);
    Simulator simulator(0);
    const ByteSpan input = std::as_bytes(std::span(data + 1, size - 1));
    (void)simulator.add_process("server").run(nbd::serve_input(data[0], input, shared_memory));
    CALDERA_ASSERT(shared_memory.try_acquire(2 * kKiB));
  }
  return 0;
}
