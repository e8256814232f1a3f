#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/result.h"
#include "runtime/disk_completion.h"
#include "runtime/task.h"

namespace caldera {

// A preallocated file or a raw device, accessed with direct I/O.
//
// Fault model: a power loss keeps, drops or tears each sector of every write that is not yet
// durable, independently. Sectors outside such writes are unaffected. Cancelling an operation does
// not stop it; the Disk keeps its Buffers alive.
class Disk {
 public:
  enum class Durability {
    kVolatile,  // Durable only after a later sync().
    kDurable,   // Durable on completion. Says nothing about other writes.
  };

  enum class Command { kRead, kWrite, kDurableWrite, kSync };

  virtual ~Disk() = default;

  virtual uint64_t get_size() const = 0;

  // The alignment of a read's offset and length: 512 or 4096.
  virtual uint32_t get_sector_size() const = 0;

  // Transfers `buffers`, which are empty for kSync. For a write, `offset` and the address and size
  // of each Buffer are multiples of kIoAlignment, and for a read, of the sector size. After a
  // failed write or sync, every later one fails.
  virtual void start_request(Command command, uint64_t offset, BufferChain buffers,
                             DiskCompletion& completion) = 0;

  // These run one request each.
  Task<Result<Buffer>> read(uint64_t offset, uint32_t length);
  Task<Status> write(uint64_t offset, BufferChain data, Durability durability);
  Task<Status> sync();  // Makes every completed write durable.

  // Durably extends a file with zeros to `size`. Fails with kNoSpace on a device or a full file
  // system.
  virtual Task<Status> grow(uint64_t size) = 0;

 private:
  Task<Status> run_request(Command command, uint64_t offset, BufferChain buffers);
};

constexpr Disk::Command get_write_command(Disk::Durability durability) {
  return durability == Disk::Durability::kDurable ? Disk::Command::kDurableWrite
                                                  : Disk::Command::kWrite;
}

}  // namespace caldera
