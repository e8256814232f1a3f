// Feeds arbitrary client bytes to the NBD server. MemoryDevice asserts that it gets only valid
// operations. The first input byte selects the segmentation, the device, and whether the remainder
// starts at the greeting or in the transmission phase.
#include "nbd/server.h"
#include "support/memory_stream.h"
#include "support/simulator.h"
#include "unit/nbd/memory_device.h"

namespace caldera::nbd {
namespace {

Task<Result<std::unique_ptr<BlockDevice>>> open_device(MemoryDisk& disk, std::string name) {
  if (name.starts_with('x')) {
    co_return make_error(ErrorCode::kNotFound, "no such export");
  }
  co_return std::make_unique<MemoryDevice>(disk);
}

Task<Status> serve_input(uint8_t mode, ByteSpan input, std::shared_ptr<MemoryBudget> memory) {
  MemoryStream stream(input, (mode & 1) != 0 ? 3 : SIZE_MAX);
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
      {.memory = std::move(memory), .max_in_flight_requests = 4});
}

}  // namespace
}  // namespace caldera::nbd

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace caldera;
  if (size > 0) {
    const auto memory = std::make_shared<nbd::MemoryBudget>(2 * kKiB);
    Simulator simulator(0);
    const ByteSpan input = std::as_bytes(std::span(data + 1, size - 1));
    (void)simulator.add_process("server").run(nbd::serve_input(data[0], input, memory));
    CALDERA_ASSERT(memory->reads.get_used_bytes() == 0 && memory->writes.get_used_bytes() == 0);
  }
  return 0;
}
