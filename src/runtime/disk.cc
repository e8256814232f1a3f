#include "runtime/disk.h"

#include "runtime/disk_buffer_pool.h"

namespace caldera {

Task<Result<Buffer>> Disk::read(uint64_t offset, uint32_t length) {
  Buffer buffer = allocate_sector_buffer(length, BufferLifetime::kTransfer);
  CO_RETURN_IF_ERROR(co_await run_request(Command::kRead, offset, {buffer}));
  co_return buffer;
}

Task<Status> Disk::write(uint64_t offset, BufferChain data, Durability durability) {
  return run_request(get_write_command(durability), offset, std::move(data));
}

Task<Status> Disk::sync() { return run_request(Command::kSync, 0, {}); }

Task<Status> Disk::run_request(Command command, uint64_t offset, BufferChain buffers) {
  DiskAwaiter completion;
  start_request(command, offset, std::move(buffers), completion);
  co_return co_await completion;
}

}  // namespace caldera
