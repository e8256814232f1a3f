#pragma once

#include <memory>
#include <optional>

#include "protocol/map_types.h"
#include "protocol/session.h"

namespace caldera {

// A segment that may still get an append or a commit. The batches that use it own it.
struct OpenSegment : ListHook, std::enable_shared_from_this<OpenSegment> {
  ~OpenSegment() { closed->notify_all(); }

  ObjectId id;
  std::shared_ptr<const Placement> placement;
  uint32_t block_count = 0;                      // Appended, whether or not committed.
  std::optional<ObjectReservation> reservation;  // Until a commit references the segment.
  // Of the last complete append. A node accepts one only if it has all earlier ones.
  FragmentIncarnations incarnations{};
  std::shared_ptr<WaitQueue> closed;
};

// The open segments of one lease. Only the newest accepts appends.
class SegmentList {
 public:
  // Returns the newest segment if it is on `placement` and below `max_block_count`, or a new one.
  std::shared_ptr<OpenSegment> get_open_segment(Session& session,
                                                const std::shared_ptr<const Placement>& placement,
                                                uint32_t max_block_count);

  void mark_committed(const std::shared_ptr<OpenSegment>& segment);

  // Resumes when no existing segment can get another commit. A destage needs this, because it
  // releases the segments behind it, and the shard rejects a commit to a released segment.
  Task<> seal_segments();

 private:
  IntrusiveList<OpenSegment> segments_;  // Oldest first.
  ObjectId last_sealed_id_;
  // Keeps the newest segment open between batches. One that was never committed is not kept, so its
  // reservation cannot stall the session's watermark.
  std::shared_ptr<OpenSegment> committed_segment_;
  std::shared_ptr<WaitQueue> segment_closed_ = std::make_shared<WaitQueue>();
};

}  // namespace caldera
