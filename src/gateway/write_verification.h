// Repair sees a write only after its commit. The fragments of one that has waited may be gone by
// then, so they are verified before the acknowledgement.
#pragma once

#include <optional>

#include "blockmap/location.h"
#include "protocol/cluster_client.h"
#include "runtime/future.h"

namespace caldera {

// Returns whether all 11 nodes of `written`, which names its segment or chunk, still return it.
Task<bool> has_all_fragments(ClusterClient& cluster, const Location& written, Duration timeout);

// One call of has_all_fragments() for committed writes that were stored together. A node reads and
// checks the whole append for each request, so a call for each write would read it as many times,
// while the disks are already late. See journal/bugs/verification-storm.md.
class SharedVerification {
 public:
  // `is_copy` is BlockWrite::is_copy of all writes.
  SharedVerification(Location written, Duration store_duration, bool is_copy);

  // The first call starts the reads. Callers must be cancelled together.
  Task<bool> verify_fragments(ClusterClient& cluster);

 private:
  Location written_;
  Duration timeout_;
  std::optional<Future<bool>> result_;
};

// Returns whether `current`, which is within the blocks of `written`, still has its bytes.
bool references_write(const Location& current, const Location& written);

}  // namespace caldera
