// The validation that destaging and compaction share.
#pragma once

#include <vector>

#include "metadata/shard/reference_validator.h"

namespace caldera {

// A run and the chunks that were written for it.
struct NewRun {
  Run run;
  // Page chunks have version 0, and data chunks have a version in the interval of `run`.
  std::vector<Chunk> chunks;
};

// Fails as ReferenceValidator does, and with kInvalidArgument if the interval is empty or a page
// chunk is not in `chunks`.
Result<NewRun> claim_run(ReferenceValidator& validator, const proto::Run& run,
                         const google::protobuf::RepeatedPtrField<proto::Chunk>& chunks);

// Fails with kConflict if `map` retains a version that the edit may have dropped entries of.
Status check_assumptions(const MapState& map, const proto::EditAssumptions& assumptions);

// Whether the edit retained a version that `map` has released since the scan.
bool has_stale_assumptions(const MapState& map, const proto::EditAssumptions& assumptions);

}  // namespace caldera
