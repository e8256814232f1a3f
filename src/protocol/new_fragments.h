// The fragments that an edit of a map references for the first time.
#pragma once

#include <vector>

#include "protocol/map_types.h"
#include "protocol/shard.pb.h"

namespace caldera {

struct NewFragments {
  Chunk chunk;
  FragmentMask fragments = (1U << kFragmentCount) - 1;
  proto::Chunk* message = nullptr;  // Of `chunk`, in the edit.
};

// These omit malformed chunks, for which the shard rejects the edit.
std::vector<NewFragments> list_new_fragments(proto::DestageRequest& request);
std::vector<NewFragments> list_new_fragments(proto::CompactRequest& request);
std::vector<NewFragments> list_new_fragments(proto::FlattenRequest& request);
std::vector<NewFragments> list_new_fragments(proto::RepairRequest& request);

}  // namespace caldera
