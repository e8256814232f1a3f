// The records of a storage node's log and checkpoints. The layouts are in docs/formats/storage.md.
#pragma once

#include <span>
#include <string>

#include "storage/fragment_index.h"

namespace caldera::storage {

// Returns the start of an append record, which continues with the concatenated data of `extents`.
std::string encode_append_prefix(std::span<const AppendExtent> extents);

std::string encode_delete_record(std::span<const FragmentId> fragments);

// Add the record that describes a whole fragment to `output`.
void append_fragment_record(std::string& output, const FragmentId& id, const ChunkFragment& chunk);
void append_fragment_record(std::string& output, const FragmentId& id,
                            const SegmentFragment& segment);

// Returns the total size of the records that describe the fragments of `index`.
uint64_t get_checkpoint_size(const FragmentIndex& index);

// Checks that the lengths of `extents` are positive, do not overflow and add up to `data_size`.
// Fails with kInvalidArgument.
Status validate_extent_lengths(std::span<const AppendExtent> extents, uint64_t data_size);

// Applies `extents`, whose concatenated data starts at `data_position`.
void apply_extents(FragmentIndex& index, std::span<const AppendExtent> extents,
                   wal::LogPosition data_position);

// Applies concatenated records, which start at `position` if they are in the log. Fails with
// kCorrupt.
Status apply_records(FragmentIndex& index, wal::LogPosition position, ByteSpan records);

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
