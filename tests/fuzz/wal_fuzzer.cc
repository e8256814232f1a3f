// Recovers a disk whose manifest or first batch is arbitrary, but has a valid checksum.
#include <cstdint>

#include "base/checksum.h"
#include "support/simulator.h"
#include "wal/log.h"

namespace caldera::wal {
namespace {

constexpr LogOptions kOptions{.zone_size = kMinZoneSize, .salvages = true};

// Bit 0 of `mode` selects the manifest or a record, and the other bits its depth or type.
Task<> write_input(Disk& disk, Random& random, uint8_t mode, ByteSpan input) {
  CALDERA_ASSERT((co_await Log::format(disk, random, kOptions)).has_value());
  Superblock superblock = (co_await load_superblock(disk, kOptions.owner)).value().value();
  if (mode % 2 == 0) {
    superblock.root = to_string_view(input);
    superblock.root_depth = mode / 2;
    (co_await store_superblock(disk, superblock)).value();
  } else {
    BatchBuilder batch(0);
    batch.add_record(static_cast<RecordType>(mode / 2), {&input, 1});
    (co_await disk.write(kSuperblockAreaSize, std::move(batch).seal(superblock.nonce).pages,
                         Disk::Durability::kDurable))
        .value();
  }
}

Task<Status> recover_and_append(Disk& disk, Random& random) {
  CO_ASSIGN_OR_RETURN(const auto log, co_await Log::open(disk, random, kOptions));
  CO_RETURN_IF_ERROR(co_await log->replay([](LogPosition, ByteSpan) { return Status(); }));
  CO_RETURN_IF_ERROR(log->append(to_bytes("record")));
  co_return co_await log->wait_until_durable(log->get_end());
}

void fuzz_recovery(ByteSpan input) {
  if (input.empty() || input.size() > kMaxSuperblockRootSize) {
    return;
  }
  Simulator simulator(1);
  Process& process = simulator.add_process("node");
  Disk& disk = process.add_disk({.size = 128 * kKiB});
  Random& random = process.get_runtime().random;
  process.run(write_input(disk, random, std::to_integer<uint8_t>(input[0]), input.subspan(1)));
  (void)process.run(recover_and_append(disk, random));
  (void)parse_batch(0, Buffer::copy_from(input));
  std::string summary;
  append_record(summary, compute_checksum(input));
  (void)restore_batch(to_bytes(summary.append(to_string_view(input))), kPageSize);
}

}  // namespace
}  // namespace caldera::wal

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  caldera::wal::fuzz_recovery(std::as_bytes(std::span(data, size)));
  return 0;
}
