#pragma once

#include <memory>
#include <optional>

#include "blockmap/map_view.h"
#include "blockmap/range_search.h"

namespace caldera {

// One attempt to resolve blocks of a view. It searches the tail and then the runs of the map and of
// each ancestor. It is resumable, so that it needs a coroutine only if metadata must be loaded.
class MapLookup {
 public:
  MapLookup(MapView& view, BlockInterval blocks)
      : MapLookup(view, blocks, view.get_context().unreadable_pages) {}
  MapLookup(MapView& view, BlockInterval blocks, UnreadablePages unreadable_pages)
      : root_view_(&view),
        view_(&view),
        unreadable_pages_(unreadable_pages),
        blocks_(blocks),
        gap_(blocks) {}

  // Continues as far as the metadata in memory allows, and returns whether the lookup has finished.
  Result<bool> search_memory();

  // Finishes the lookup. After a failure, MapView's retries decide whether data is lost.
  Task<Status> finish_search();

  // Ascending locations that cover the blocks, with kZero for unmapped ones.
  LocationList& get_locations() { return locations_; }

 private:
  enum class Stage { kTail, kRuns, kParent };

  // Each returns false if it needs load_missing_part().
  Result<bool> search_runs();
  Result<bool> enter_parent();
  Task<Status> load_missing_part();

  Status check_parent_unchanged() const;
  Status add_run_locations();
  void merge_older_locations();

  MapView* root_view_;
  MapView* view_;  // The map or the ancestor that is being searched.
  UnreadablePages unreadable_pages_;
  uint32_t ancestor_depth_ = 0;
  Stage stage_ = Stage::kTail;
  BlockInterval blocks_;
  BlockInterval gap_;  // Contains the blocks that `locations_` do not cover.
  LocationList locations_;
  LocationList older_locations_;  // Of the current stage.

  std::optional<MapReference> parent_reference_;  // When the tail was searched.
  uint64_t range_index_ = 0;
  std::shared_ptr<const Range> range_;
  std::optional<RangeSearch> search_;
};

}  // namespace caldera
