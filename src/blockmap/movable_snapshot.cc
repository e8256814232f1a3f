#include "blockmap/movable_snapshot.h"

#include <cstdint>
#include <utility>

namespace caldera {

Task<Result<std::shared_ptr<MovableSnapshot>>> MovableSnapshot::open_snapshot(
    MapContext& context, ReferenceLoader load_reference) {
  auto snapshot = std::make_shared<MovableSnapshot>(context, std::move(load_reference));
  CO_RETURN_IF_ERROR(co_await snapshot->update_view());
  co_return snapshot;
}

// Another move may replace the reference before its map is loaded.
Task<Status> MovableSnapshot::update_view() {
  for (MapReference failed_reference;;) {
    CO_ASSIGN_OR_RETURN(const MapReference reference, co_await load_reference_());
    auto view = co_await MapView::load_snapshot(context_, reference);
    if (view) {
      if (views_.empty() || views_.back() != *view) {
        views_.push_back(std::move(*view));
      }
      co_return Status();
    }
    if (!has_error(view, ErrorCode::kNotFound) ||
        std::exchange(failed_reference, reference) == reference) {
      co_return std::unexpected(std::move(view).error());
    }
  }
}

template <typename T>
Task<Result<T>> MovableSnapshot::retry_after_moves(MovableSnapshot* other,
                                                   std::function<Task<Result<T>>()> attempt) {
  const auto count_views = [&] {
    return views_.size() + (other != nullptr ? other->views_.size() : 0);
  };
  while (true) {
    const size_t view_count = count_views();
    Result<T> result = co_await attempt();
    if (has_error(result, ErrorCode::kNotFound)) {
      CO_RETURN_IF_ERROR(co_await update_view());
      if (other != nullptr) {
        CO_RETURN_IF_ERROR(co_await other->update_view());
      }
    }
    if (!has_error(result, ErrorCode::kNotFound) || count_views() == view_count) {
      co_return result;
    }
  }
}

Task<Result<BufferChain>> MovableSnapshot::read_blocks(uint64_t first_block, uint64_t end_block) {
  return retry_after_moves<BufferChain>(
      nullptr, [=, this] { return views_.back()->read_blocks(first_block, end_block); });
}

Task<Result<LocationList>> MovableSnapshot::find_locations(uint64_t first_block,
                                                           uint64_t end_block) {
  return retry_after_moves<LocationList>(
      nullptr, [=, this] { return views_.back()->find_locations(first_block, end_block); });
}

Task<Status> MovableSnapshot::observe_flattening() {
  return retry_after_moves<void>(nullptr, [this] { return views_.back()->observe_flattening(); });
}

Task<Result<std::vector<ComparedExtent>>> MovableSnapshot::compare_with(MovableSnapshot* base,
                                                                        uint64_t first_block,
                                                                        uint64_t end_block) {
  return retry_after_moves<std::vector<ComparedExtent>>(base, [=, this] {
    return compare_views(base != nullptr ? base->views_.back().get() : nullptr, *views_.back(),
                         first_block, end_block);
  });
}

}  // namespace caldera
