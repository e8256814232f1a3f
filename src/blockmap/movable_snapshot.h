// Reads a snapshot whose volume may move between shards meanwhile. A move gives the snapshot
// another map, and the previous one is dropped once nothing inherits from it.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "blockmap/map_difference.h"

namespace caldera {

// Its methods behave as those of MapView, and may run concurrently.
class MovableSnapshot {
 public:
  // Returns the current reference. It must fail if the snapshot was deleted or replaced.
  using ReferenceLoader = std::function<Task<Result<MapReference>>()>;

  static Task<Result<std::shared_ptr<MovableSnapshot>>> open_snapshot(
      MapContext& context, ReferenceLoader load_reference);

  MovableSnapshot(MapContext& context, ReferenceLoader load_reference)
      : context_(context), load_reference_(std::move(load_reference)) {}

  Task<Result<BufferChain>> read_blocks(uint64_t first_block, uint64_t end_block);
  Task<Result<LocationList>> find_locations(uint64_t first_block, uint64_t end_block);
  Task<Status> observe_flattening();

  // See compare_views().
  Task<Result<std::vector<ComparedExtent>>> compare_with(MovableSnapshot* base,
                                                         uint64_t first_block, uint64_t end_block);

 private:
  Task<Status> update_view();

  // Repeats `attempt` after kNotFound, if this snapshot or `other`, which may be null, has moved.
  template <typename T>
  Task<Result<T>> retry_after_moves(MovableSnapshot* other,
                                    std::function<Task<Result<T>>()> attempt);

  MapContext& context_;
  ReferenceLoader load_reference_;
  // The last one is current. Running reads and their locations still point to the others.
  std::vector<std::shared_ptr<MapView>> views_;
};

}  // namespace caldera
