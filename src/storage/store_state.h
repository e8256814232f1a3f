#pragma once

#include <memory>
#include <span>

#include "storage/fragment_index.h"
#include "storage/io_pacer.h"
#include "storage/options.h"
#include "storage/records.h"
#include "storage/space_state.h"
#include "wal/log.h"

namespace caldera::storage {

// What the parts of a FragmentStore share. The index changes when a record is appended, before the
// record is durable.
struct StoreState {
  StoreState(std::unique_ptr<wal::Log> opened_log, const StoreOptions& store_options);

  SpaceState get_space_state() const;

  // Appends `extents` with their concatenated `data` to the log, and applies them to the index.
  // For `max_delay`, see wal::Log::append().
  Status log_extents(std::span<const AppendExtent> extents, ByteSpan data, Duration max_delay);

  // Returns the record of `scrub_progress`, or nothing if the disk's format has none.
  std::string encode_scrub_progress() const;

  StoreOptions options;
  std::unique_ptr<wal::Log> log;
  FragmentIndex index;
  NodeIdentity identity;
  Revocations revocations;  // For the next checkpoint.
  Revocations durable_revocations;
  FormatVersion cluster_format_version = kFormatVersion1;  // The next checkpoint adopts it.
  std::optional<ScrubProgress> scrub_progress;
  IoPacer pacer;
  Semaphore checkpoint_lock{1};
  uint64_t written_checkpoint_bytes = 0;  // By the holder of `checkpoint_lock`.
  std::string append_prefix;              // Reused by log_extents().
};

}  // namespace caldera::storage
