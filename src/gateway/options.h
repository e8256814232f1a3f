#pragma once

#include <string>
#include <vector>

#include "base/units.h"
#include "protocol/geometry.h"
#include "runtime/clock.h"
#include "runtime/tls_starter.h"

namespace caldera {

struct JournalOptions {
  uint32_t max_batch_block_count = 512;
  uint32_t max_segment_block_count = 1024;
  size_t max_batches_in_flight = 4;
  // A batch is never hedged earlier than this.
  Duration min_hedge_delay = 4ms;
};

struct DestageOptions {
  // The most journal blocks that one destage writes.
  uint32_t max_block_count = kMaxChunkBlockCount;
  // Bounds the time to open a volume, and its share of the shard's memory.
  size_t max_tail_entry_count = 128 * 1024;
  // The journal may exceed the write buffer by this factor, because overwritten blocks leave the
  // buffer at once and the journal only when they are destaged.
  uint32_t journal_to_buffer_ratio = 3;
  size_t max_concurrency = 64;
  Duration max_entry_age = 10min;
  // A tail that affects at least `idle_block_count` blocks is destaged after this long without a
  // write, so that the space that it frees returns.
  Duration idle_delay = 5s;
  uint64_t idle_block_count = 256;
};

// The membership of a gateway in a gateway group.
struct GatewayGroupOptions {
  std::string name;     // If it is empty, the Gateway uses its default group, if it has one.
  std::string address;  // The address in the group's URIs. Empty unless a group is configured.
  std::string member_address;  // Where the other members reach this one.
};

struct GatewayOptions {
  std::string name;
  std::string rpc_address;  // Where the process serves its counters, if it does.
  std::vector<Address> metadata_addresses;
  GatewayGroupOptions group;
  // See proto::ProcessIdentity.
  std::string process_lock_id;
  uint64_t process_nonce = 0;
  // Set if NBD over TCP requires TLS. It starts TLS on connections to other members of the group.
  TlsStarter start_forwarding_tls;

  uint64_t write_buffer_size = 256 * kMiB;
  uint64_t read_cache_size = 32 * kMiB;
  uint64_t map_cache_size = 256 * kMiB;

  // A write of at least this many blocks skips the journal.
  uint32_t direct_write_block_count = 64;
  // A write fails with ENOSPC once reclamation has made no progress for this long.
  Duration no_space_timeout = 10s;
  // How long a volume stays open without a connection.
  Duration idle_volume_timeout = 30s;

  JournalOptions journal;
  DestageOptions destage;
};

}  // namespace caldera
