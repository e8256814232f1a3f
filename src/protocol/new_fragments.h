// The fragments that an edit of a map references for the first time.
#pragma once

#include <vector>

#include "protocol/map_types.h"
#include "protocol/shard.pb.h"

namespace caldera {

struct NewFragments {
  Chunk chunk;
  FragmentMask fragments = (1U << kFragmentCount) - 1;
};

// These omit malformed chunks, for which the shard rejects the edit.
std::vector<NewFragments> list_new_fragments(const proto::DestageRequest& request);
std::vector<NewFragments> list_new_fragments(const proto::CompactRequest& request);
std::vector<NewFragments> list_new_fragments(const proto::FlattenRequest& request);
std::vector<NewFragments> list_new_fragments(const proto::RepairRequest& request);

}  // namespace caldera
