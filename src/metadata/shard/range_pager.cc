#include "metadata/shard/range_pager.h"

namespace caldera {
namespace {

// A load without a pin starts again if its range is edited.
constexpr size_t kMaxPinCount = 64;

}  // namespace

Result<proto::LoadRangeResponse> RangePager::load_page(const ShardState& state,
                                                       const proto::LoadRangeRequest& request,
                                                       size_t page_size) {
  ASSIGN_OR_RETURN(const MapState* const map, state.get_map(MapId(request.map())));
  const uint64_t index = request.range_index();
  std::shared_ptr<const RangeState> range;
  if (const auto pin = pins_.find({map->id, index, request.page_edit_count()});
      request.first_item_index() != 0 && pin != pins_.end()) {
    range = pins_.extract(pin).mapped().range;
  } else if (map->ranges.contains(index)) {
    range = map->ranges.lower_bound(index)->second;
  }

  proto::LoadRangeResponse response;
  const size_t first_item_index =
      range && range->edit_count == request.page_edit_count() ? request.first_item_index() : 0;
  if (first_item_index == 0) {
    *response.mutable_header() = make_map_header(*map);
  }
  if (!range) {
    response.mutable_range()->set_index(index);
  } else if (range->edit_count != request.known_edit_count()) {
    *response.mutable_range() = make_range_message(*range, index, first_item_index, page_size);
    response.set_is_truncated(first_item_index + page_size < range->get_item_count());
  }
  if (response.is_truncated() && pins_.size() < kMaxPinCount) {
    pins_[{map->id, index, range->edit_count}] = {range};
  }
  return response;
}

void RangePager::release_idle_pins() {
  std::erase_if(pins_, [](const auto& element) { return element.second.is_idle; });
  for (auto& [key, pin] : pins_) {
    pin.is_idle = true;
  }
}

}  // namespace caldera
