#pragma once

#include <optional>
#include <vector>

#include "chunk/chunk_writer.h"
#include "gateway/pending_write.h"

namespace caldera {

// Writes of one lease whose data is durable: consecutive in a segment or in a chunk, or all zeros.
struct StoredWrites {
  // Calls `visit(entry, write, block_index)` for each map entry, without its version.
  template <typename Visitor>
  void visit_entries(Visitor visit) const {
    uint32_t object_offset = segment_offset;
    for (PendingWrite* write : writes) {
      MapEntry entry{.first_block = write->first_block, .block_count = write->block_count};
      if (segment) {
        entry.kind = EntryKind::kJournal;
        entry.object = segment->id;
        entry.block_count = 1;
        for (uint32_t index = 0; index < write->block_count; ++index, ++entry.first_block) {
          entry.object_offset = object_offset++;
          entry.checksum = write->checksums[index];
          visit(entry, *write, index);
        }
        continue;
      }
      if (chunk) {
        entry.kind = EntryKind::kChunk;
        entry.object = chunk->chunk.id;
        entry.object_offset = std::exchange(object_offset, object_offset + write->block_count);
      }
      visit(entry, *write, 0);
    }
  }

  AttachmentLease& get_lease() const { return *writes.front()->lease; }

  PendingWriteList writes;

  std::optional<Segment> segment;
  uint32_t segment_offset = 0;
  std::shared_ptr<OpenSegment> open_segment;  // Until the commit is resolved.
  std::optional<WrittenChunk> chunk;
};

}  // namespace caldera
