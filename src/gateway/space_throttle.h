#pragma once

#include <cstdint>
#include <map>

#include "chunk/node_selector.h"
#include "gateway/space_share.h"

namespace caldera {

struct AttachmentLease;

// Applies the limits that the free space puts on all writes of a thread together: the gateway's
// SpaceShare, compute_write_delay(), and a window of blocks in flight that the nodes can still
// take.
//
// Writes wait in the order of self-clocked fair queuing by blocks, and each waits for its own
// delay. So a small write of a quiet volume passes the writes of busy ones. Writes without pacing
// pass the first waiter during its delay.
class SpaceThrottle {
 public:
  enum class Pacing {
    kNone,        // Only the share and the window apply.
    kNormal,      // Also compute_write_delay().
    kConserving,  // The same with `conserves_space`.
  };

  explicit SpaceThrottle(NodeSelector& nodes) : nodes_(nodes) {}

  // Whether a write may skip wait_for_turn().
  bool is_open(const ClusterSpace& space, uint32_t block_count);

  // Returns true when the write must be submitted, and false if `lease` has ended or the wait was
  // interrupted.
  Task<bool> wait_for_turn(AttachmentLease& lease, uint32_t block_count, Pacing pacing);

  // Ends the waits with Pacing::kNormal, so that their callers choose the pacing again.
  void interrupt_paced_waiters();

  // Each submitted write with data needs both calls. It ends when it is stored or has failed.
  void record_start(uint64_t block_count);
  void record_end(uint64_t block_count, bool is_stored);

  SpaceShare& get_share() { return share_; }
  Instant get_last_store_time() const { return last_store_time_; }

 private:
  bool fits_window(const ClusterSpace& space, uint32_t block_count) const;
  Duration try_admit(uint32_t block_count, Pacing pacing);
  void wake_first_waiters();

  NodeSelector& nodes_;
  SpaceShare share_;
  std::multimap<uint64_t, AttachmentLease*> waiters_;          // By their finish tag.
  std::multimap<uint64_t, AttachmentLease*> unpaced_waiters_;  // Those with Pacing::kNone.
  Instant pacing_end_time_;  // The first waiter is not admitted earlier.
  uint64_t interruption_count_ = 0;
  uint64_t virtual_time_ = 0;             // The highest admitted tag.
  uint32_t max_waiting_block_count_ = 0;  // Since `waiters_` was last empty.
  Instant paid_time_;  // The delays of the admitted writes have used the time until then.
  uint64_t active_block_count_ = 0;
  Instant last_store_time_;
};

}  // namespace caldera
