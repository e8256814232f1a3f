#pragma once

#include <cstdint>
#include <map>

#include "chunk/node_selector.h"
#include "gateway/block_write.h"
#include "gateway/destager.h"
#include "gateway/space_share.h"

namespace caldera {

// Applies the limits that the free space of disks and buffer puts on all writes of a thread
// together: the gateway's SpaceShare, compute_write_delay(), Destager::get_entry_delay(), and a
// window of blocks in flight that the nodes can still take.
//
// Writes wait in the order of self-clocked fair queuing by blocks, and each waits for its own
// delay. So a small write of a quiet volume passes the writes of busy ones.
class SpaceThrottle {
 public:
  enum class Pacing {
    kNone,        // Without compute_write_delay().
    kNormal,      // With it.
    kConserving,  // The same with `conserves_space`.
  };

  SpaceThrottle(NodeSelector& nodes, const Destager& destager)
      : nodes_(nodes), destager_(destager) {}

  // Returns whether `write` must be submitted now, without wait_for_turn().
  bool try_admit(const ClusterSpace& space, const BlockWrite& write);

  // Resumes when the write must be submitted, or when its lease has ended.
  Task<> wait_for_turn(const BlockWrite& write, Pacing pacing);

  // Whether the disks, and not only the buffer, would delay `write`.
  bool lacks_disk_space(const BlockWrite& write);

  // Each submitted write with data needs both calls. It ends when it is stored or has failed.
  void record_start(const BlockWrite& write);
  void record_end(uint64_t block_count, uint64_t entry_count, bool is_stored);

  SpaceShare& get_share() { return share_; }
  Instant get_last_store_time() const { return last_store_time_; }

 private:
  bool fits_window(const ClusterSpace& space, uint32_t block_count) const;
  Duration admit_or_get_delay(const ClusterSpace& space, const BlockWrite& write, Pacing pacing);
  void wake_first_waiter();

  NodeSelector& nodes_;
  const Destager& destager_;
  SpaceShare share_;
  std::multimap<uint64_t, AttachmentLease*> waiters_;  // By their finish tag.
  uint64_t virtual_time_ = 0;                          // The highest admitted tag.
  uint32_t max_waiting_block_count_ = 0;               // Since `waiters_` was last empty.
  Instant paid_time_;  // The delays of the admitted writes have used the time until then.
  uint64_t active_block_count_ = 0;
  uint64_t active_entry_count_ = 0;
  Instant last_store_time_;
};

}  // namespace caldera
