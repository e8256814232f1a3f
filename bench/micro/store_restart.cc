// Measures how long a storage node takes to open a disk with a full index, and its memory.
//
//   truncate --size 16TB FILE          A sparse file. Each fragment takes about 8 KiB of it.
//   store_restart FILE FRAGMENT_COUNT  Stores that many chunk fragments of one row.
//   store_restart FILE                 Opens the disk again.
#include <fmt/format.h>
#include <sys/resource.h>

#include <chrono>
#include <cstdint>
#include <string>

#include "base/counters.h"
#include "protocol/geometry.h"
#include "runtime/task_scope.h"
#include "runtime/uring/event_loop.h"
#include "storage/fragment_store.h"

namespace caldera {
namespace {

constexpr uint32_t kSeed = 1;
constexpr uint64_t kShardCount = 64;
constexpr uint64_t kWriterCount = 256;

Task<> put_fragments(storage::FragmentStore& store, uint64_t first_sequence, uint64_t count) {
  Buffer row = Buffer::allocate_zeroed(kRowSize);
  write_row_checksum(row.get_bytes(), kSeed, 0);
  for (uint64_t sequence = first_sequence; sequence < count; sequence += kWriterCount) {
    const FragmentId id{{SessionId(1), sequence}, ShardId(1 + sequence % kShardCount), 0};
    (co_await store.put_chunk(id, kSeed, proto::SPACE_CLASS_USER, row)).value();
  }
}

Task<> open_and_fill_store(Disk& disk, Random& random, uint64_t fragment_count) {
  const Instant start_time = get_time();
  const auto store = (co_await storage::FragmentStore::open(disk, random)).value();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("opened {} fragments in {} ms, with {} MiB read and a peak of {} MiB resident\n",
             store->get_index().get_fragment_count(), (get_time() - start_time) / 1ms,
             read_counters()["disk_bytes_read"] / kMiB, usage.ru_maxrss / 1024);
  TaskScope writers;
  for (uint64_t index = 0; index < kWriterCount; ++index) {
    writers.spawn(put_fragments(*store, index, fragment_count));
  }
  co_await writers.join();
}

}  // namespace
}  // namespace caldera

int main(int argc, char** argv) {
  if (argc != 2 && argc != 3) {
    fmt::print(stderr, "usage: store_restart FILE [FRAGMENT_COUNT]\n");
    return 2;
  }
  const auto loop = caldera::EventLoop::create().value();
  const auto disk = loop->open_disk(argv[1]).value();
  loop->run(caldera::open_and_fill_store(*disk, loop->get_random(),
                                         argc == 3 ? std::stoull(argv[2]) : 0));
}
