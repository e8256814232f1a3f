#pragma once

#include <string>
#include <vector>

#include "base/units.h"
#include "runtime/clock.h"
#include "runtime/network.h"

namespace caldera::storage {

struct StoreOptions {
  // Appends fail with kBusy while more log bytes than this are not yet durable.
  uint64_t max_log_backlog_bytes = 64 * kMiB;
  // Transfers are split at this size, a multiple of 4096.
  uint32_t max_transfer_size = 128 * kKiB;
  // Ranges at most this far apart are read together.
  uint32_t max_read_gap = 16 * kKiB;
  // The bytes in flight for each lower priority, without and with foreground I/O.
  uint64_t background_window_bytes = 4 * kMiB;
  uint64_t contended_window_bytes = 128 * kKiB;
  uint32_t checkpoint_part_size = 256 * kKiB;
  // The minimum time between two decisions of the log cleaner.
  Duration cleaning_interval = 20ms;
};

struct SweepOptions {
  Duration new_fragment_delay = 5s;
  Duration pass_interval = 10s;  // Between two passes over the whole inventory.
  uint32_t page_size = 4096;     // Fragments.
  // Does not limit the first pass, or pages that are mostly garbage.
  uint32_t fragments_per_second = 5000;
  Duration request_timeout = 3s;
};

struct ReconcileOptions {
  Duration second_pass_delay = 30s;  // Later intervals double, up to `pass_interval`.
  Duration pass_interval = 30min;
  Duration retry_interval = 1s;
};

struct ScrubOptions {
  Duration pass_interval = 10min;        // Before the first pass, and between two passes.
  uint64_t bytes_per_second = 8 * kMiB;  // Exceeded as far as `max_pass_duration` requires.
  Duration max_pass_duration = 72h;      // Includes downtime.
};

}  // namespace caldera::storage

namespace caldera {

struct StorageOptions {
  std::string name;
  std::string host;  // The failure domain: no two fragments of a stripe share a host.
  std::string rack;
  std::vector<uint64_t> machine_keys;  // See StorageHeartbeatRequest.
  Address listen_address;
  Address advertised_address;  // If its host is empty, the bound address is advertised.
  std::vector<Address> metadata_addresses;
  bool accepts_data_loss = false;  // See RegisterStorageNodeRequest.
  uint64_t file_id = 0;            // See RegisterStorageNodeRequest.
  Duration heartbeat_interval = 1s;
  storage::StoreOptions store;
  storage::SweepOptions sweep;
  storage::ReconcileOptions reconcile;
  storage::ScrubOptions scrub;
};

}  // namespace caldera
