#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "blockmap/map_view.h"
#include "gateway/segment_list.h"
#include "runtime/executor.h"

namespace caldera {

class ShardSession;

// The right to serve one attachment under one epoch, and the state that is valid for that long.
// An attachment lease ends when it is revoked, when its session closes, or when a commit is
// rejected. Its volume then opens a new one, whose epoch stops every commit of this one that may
// still be in transit.
//
// One thread owns an attachment lease. While that thread waits for a write or a seal, the
// CommitPipeline reads the lease's identifiers and `is_ended`, and changes `pipeline_state`.
struct AttachmentLease : ListHook, std::enable_shared_from_this<AttachmentLease> {
  void end() {
    is_ended = true;
    state_changed->notify_all();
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
  std::shared_ptr<WaitQueue> state_changed;  // The volume's.
  const Executor* owner_executor = nullptr;  // Set if the lease may be written.
  std::atomic<bool> is_ended = false;

  // The map's version when this lease ended. The next lease of the same volume determines it.
  std::optional<Version> final_version;

  Version requested_destage_version;  // The entries up to it are destaged at once.
  uint64_t pending_entry_count = 0;   // Of the writes that are admitted and unfinished.
  WaitQueue capacity_changed;         // See Destager::wait_for_capacity().

  struct {
    Version sent_version;  // Of the last entry that was sent in a commit.
    SegmentList segments;
  } pipeline_state;
};

}  // namespace caldera
