#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>

#include "gateway/attachment_lease.h"

namespace caldera {

// A write of whole blocks on its way to a commit. Its submitter keeps it alive until
// finish_writes(), which runs on the submitter's thread.
struct PendingWrite {
  enum class Outcome {
    kApplied,
    kNoSpace,
    kNotApplied,  // The lease ended first.
    kUnknown,     // The lease ended. It was applied if `last_version` <=
                  // AttachmentLease::final_version.
  };

  std::shared_ptr<AttachmentLease> lease;
  uint64_t first_block = 0;
  uint32_t block_count = 0;
  Buffer data;  // Empty for zeros.

  uint32_t entry_count = 0;  // That it adds to the tail, once it is submitted.
  Instant submit_time;       // When it joined the queue of the journal.
  boost::container::small_vector<uint32_t, 4> checksums;  // Of each block, if it is journaled.
  Version last_version;                                   // Once it is sent in a commit.
  std::optional<Outcome> outcome;
  WaitQueue finished;
};

using PendingWriteList = boost::container::small_vector<PendingWrite*, 4>;

inline void finish_writes(const PendingWriteList& writes, PendingWrite::Outcome outcome) {
  for (PendingWrite* write : writes) {
    CALDERA_ASSERT(!write->outcome);
    write->outcome = outcome;
    write->finished.notify_all();
  }
}

// Finishes `writes`, which have one lease, on that hold's thread.
inline void post_outcome(PendingWriteList writes, PendingWrite::Outcome outcome) {
  const Executor& executor = *writes.front()->lease->owner_executor;
  executor([writes = std::move(writes), outcome] { finish_writes(writes, outcome); });
}

}  // namespace caldera
