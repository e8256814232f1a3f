#pragma once

#include <memory>
#include <optional>

#include "blockmap/map_view.h"
#include "gateway/segment_list.h"
#include "gateway/tail_handover.h"
#include "gateway/write_pacer.h"
#include "gateway/write_queue.h"
#include "protocol/shard.pb.h"
#include "runtime/semaphore.h"

namespace caldera {

class ShardSession;

// The right to serve one attachment under one epoch, and the state that is valid for that long.
// It ends when it is revoked, when its session closes, or when a commit is rejected. Its volume
// then opens a new one, whose epoch stops every commit of this one that may still be in transit.
struct AttachmentLease : ListHook, std::enable_shared_from_this<AttachmentLease> {
  void end() {
    is_ended = true;
    if (const std::shared_ptr<WaitQueue> waiters = std::exchange(state_changed, nullptr)) {
      waiters->notify_all();
    }
    capacity_changed.notify_all();
  }

  // Covers only the present entries, because the tail of a busy volume is never empty.
  void request_destage() {
    if (view) {
      requested_destage_version = view->get_tail().get_last_version();
    }
  }

  std::shared_ptr<ShardSession> session;
  AttachmentId attachment;
  Epoch epoch;
  std::shared_ptr<MapView> view;
  bool is_ended = false;

  uint64_t pending_entry_count = 0;  // Of the writes that are submitted and unfinished.
  WriteQueue::Flow journal_flow;
  SegmentList segments;
  Version sent_version;               // Of the last entry that was sent in a commit.
  proto::KnownVersion known_version;  // The newest that is known to be committed.

  // The map's version when this lease ended. The next lease of the same volume determines it.
  std::optional<Version> final_version;

  TailHandover handover;
  Version requested_destage_version;  // The entries up to it are destaged at once.
  WaitQueue capacity_changed;         // Notified by the Destager and the SpaceThrottle.
  WritePacer::Account pacer_account;
  double recent_entry_count = 0;  // See Destager::update_quiet_limit().
  uint64_t finish_tag = 0;        // Of its last write in the SpaceThrottle.
  Semaphore buffer_lock{1};  // Held by the first of the volume's writes that wait for admission.
  // Shared with the Volume until the lease ends, after which that may be on another thread.
  std::shared_ptr<WaitQueue> state_changed;
};

}  // namespace caldera
