#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "chunk/chunk_writer.h"
#include "gateway/hold.h"

namespace caldera {

// A write of whole blocks on its way to a commit. Its submitter keeps it alive until finish().
struct PendingWrite {
  enum class Outcome {
    kApplied,
    kNoSpace,
    kNotApplied,  // The hold ended first.
    kUnknown,     // The hold ended. It was applied if `last_version` <= Hold::final_version.
  };

  void finish(Outcome final_outcome) {
    outcome = final_outcome;
    finished.notify_all();
  }

  std::shared_ptr<Hold> hold;
  uint64_t first_block = 0;
  uint32_t block_count = 0;
  Buffer data;  // Empty for zeros.

  Instant submit_time;  // When it joined the queue of the journal.
  boost::container::small_vector<uint32_t, 4> checksums;  // Of each block, once it is journaled.
  Version last_version;                                   // Once it is sent in a commit.
  std::optional<Outcome> outcome;
  WaitQueue finished;
};

// Writes of one hold whose data is durable: consecutive in a segment or in a chunk, or all zeros.
struct StoredWrites {
  void finish(PendingWrite::Outcome outcome) const {
    for (PendingWrite* write : writes) {
      write->finish(outcome);
    }
  }

  std::shared_ptr<Hold> hold;
  std::vector<PendingWrite*> writes;

  std::shared_ptr<OpenSegment> segment;
  uint32_t segment_offset = 0;
  std::optional<WrittenChunk> chunk;
};

}  // namespace caldera
