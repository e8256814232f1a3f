#pragma once

#include <vector>

#include "gateway/stored_writes.h"

namespace caldera {

// A shard's answer to one commit.
struct CommitResult {
  bool is_applied(int index) const {
    return response && response->outcomes(index) == proto::CommitResponse::APPLIED;
  }

  std::vector<StoredWrites> items;
  Result<proto::CommitResponse> response;
  bool may_be_applied = false;  // An attempt ended with an unknown outcome.
};

// Adds the applied writes to their volumes' views, and finishes them with kApplied. Finishes the
// others with kNotApplied or kUnknown, after ending their leases. It runs on the leases' thread.
void finish_commit(const CommitResult& result);

}  // namespace caldera
