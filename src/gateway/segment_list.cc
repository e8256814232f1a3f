#include "gateway/segment_list.h"

namespace caldera {

std::shared_ptr<OpenSegment> SegmentList::get_open_segment(
    Session& session, const std::shared_ptr<const Placement>& placement, uint32_t max_block_count) {
  if (!segments_.empty()) {
    OpenSegment& newest = segments_.back();
    if (newest.id > last_sealed_id_ && newest.placement == placement &&
        newest.block_count < max_block_count) {
      return newest.shared_from_this();
    }
    last_sealed_id_ = std::max(last_sealed_id_, newest.id);
  }
  auto segment = std::make_shared<OpenSegment>();
  segment->reservation = session.reserve_object();
  segment->id = segment->reservation->get_id();
  segment->placement = placement;
  segment->closed = segment_closed_;
  segments_.push_back(*segment);
  committed_segment_ = nullptr;
  return segment;
}

void SegmentList::mark_committed(const std::shared_ptr<OpenSegment>& segment) {
  segment->reservation.reset();
  if (segment->id > last_sealed_id_) {
    committed_segment_ = segment;
  }
}

Task<> SegmentList::seal_segments() {
  if (segments_.empty()) {
    co_return;
  }
  const ObjectId last_id = last_sealed_id_ = std::max(last_sealed_id_, segments_.back().id);
  committed_segment_ = nullptr;
  while (!segments_.empty() && segments_.front().id <= last_id) {
    co_await segment_closed_->wait();
  }
}

}  // namespace caldera
