// The records of a storage node's log and checkpoints. The layouts are in docs/formats/storage.md.
#pragma once

#include <span>
#include <string>

#include "base/format_version.h"
#include "runtime/clock.h"
#include "runtime/identity.h"
#include "storage/fragment_index.h"

namespace caldera::storage {

struct ScrubProgress {
  std::optional<FragmentId> cursor;  // The last fragment that the current pass has verified.
  WallTime pass_start_time;          // In the future between two passes.
  WallTime verified_time;            // Every fragment has been verified or written since.

  friend bool operator==(const ScrubProgress&, const ScrubProgress&) = default;
};

std::string encode_scrub_record(const ScrubProgress& progress);

// Replaces `output` with the start of an append record for a disk of `version`. The record
// continues with the concatenated data of `extents`.
void encode_append_prefix(std::span<const AppendExtent> extents, FormatVersion version,
                          std::string& output);

std::string encode_delete_record(std::span<const FragmentId> fragments);

std::string encode_history_record(ShardId group, uint64_t position);

// Returns the start of a record that continues with `commits.entries`.
std::string encode_commits_prefix(ShardId group, const WitnessedCommits& commits);

// Returns nothing if `revocations` is empty.
std::string encode_revocation_record(const Revocations& revocations);

// Add the record that describes a whole fragment to `output`.
void append_fragment_record(std::string& output, const FragmentId& id, const ChunkFragment& chunk);
void append_fragment_record(std::string& output, const FragmentId& id,
                            const SegmentFragment& segment);

// Returns the total size of the records that describe the fragments of `index`.
uint64_t get_checkpoint_size(const FragmentIndex& index);

// Checks that the lengths of `extents` are positive, do not overflow and add up to `data_size`.
// Fails with kInvalidArgument.
Status validate_extent_lengths(std::span<const AppendExtent> extents, uint64_t data_size);

// Applies `extents`, whose concatenated data starts at `data_position`. An extent may start up to
// `max_gap_size` bytes after the end of its fragment: the gap becomes an extent that fails its
// checksum.
void apply_extents(FragmentIndex& index, std::span<const AppendExtent> extents,
                   wal::LogPosition data_position, uint64_t max_gap_size = 0);

// What the records of a checkpoint and a log are applied to.
struct ReplayState {
  FragmentIndex& index;
  std::vector<FragmentId> chunk_order;  // The name in each chunk record, oldest first.
  std::optional<ScrubProgress> scrub_progress;
  Revocations revocations;
  uint64_t max_gap_size = 0;  // The size of the batches that were lost so far.
};

// Applies concatenated records, which start at `position` if they are in the log. Fails with
// kUnsupported for an unknown type, or with kCorrupt.
Status apply_records(ReplayState& state, wal::LogPosition position, ByteSpan records);

// Applies the well-formed records of a checkpoint part that fails its checksum. Row checksums
// expose an altered chunk record, but nothing would expose an altered segment name. So segment
// records apply only if `is_damage_located`: unreadable sectors, zeroed in `records`, explain the
// failure.
void salvage_fragment_records(ReplayState& state, ByteSpan records, bool is_damage_located);

// The node that a disk is registered as. It is the header of each checkpoint.
struct NodeIdentity {
  NodeId node;  // 0 before the first registration.
  std::string cluster_uuid;

  friend bool operator==(const NodeIdentity&, const NodeIdentity&) = default;
};

std::string encode_identity(const NodeIdentity& identity);

// Fails with kUnsupported for another format version, or with kCorrupt.
Result<NodeIdentity> parse_identity(std::string_view header);

}  // namespace caldera::storage
