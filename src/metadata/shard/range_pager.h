#pragma once

#include <map>
#include <tuple>

#include "metadata/shard/shard_state.h"

namespace caldera {

// Answers LoadRangeRequest. It pins the state of a range that needs several pages, so that frequent
// edits cannot keep its load from finishing. The table is copy-on-write, so a pin costs memory only
// once the range is edited.
class RangePager {
 public:
  Result<proto::LoadRangeResponse> load_page(const ShardState& state,
                                             const proto::LoadRangeRequest& request,
                                             size_t page_size);

  // Releases the pins that no request has used since the previous call.
  void release_idle_pins();

 private:
  using Key = std::tuple<MapId, uint64_t, uint64_t>;  // With the range's index and its edit count.

  struct Pin {
    std::shared_ptr<const RangeState> range;
    bool is_idle = false;
  };

  std::map<Key, Pin> pins_;
};

}  // namespace caldera
