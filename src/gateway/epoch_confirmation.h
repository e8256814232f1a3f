// A read lease proves nothing if the gateway's clock has stopped, as in a paused virtual machine.
// Only a request that it sends after a read has arrived shows that no other gateway has written.
#pragma once

#include <memory>

#include "gateway/attachment_lease.h"

namespace caldera {

class Volume;

// Asks the shard whether the lease of a volume is current. If so, the lease's view may answer the
// requests that arrived before the construction, whenever it is read after their arrival.
class EpochConfirmation {
 public:
  EpochConfirmation() = default;
  // `volume` must have a lease.
  explicit EpochConfirmation(const Volume& volume);

  bool is_pending() const;
  Task<> wait_until_finished() const;

  // Meaningful unless is_pending().
  bool has_succeeded() const { return !lease_->is_ended; }

 private:
  std::shared_ptr<AttachmentLease> lease_;
  uint64_t number_ = 0;  // See ShardSession::request_confirmation().
};

// Resumes once the shard has confirmed the epoch of `volume` during the call, or `volume` has
// failed. It also resumes in a handover: the volume then confirms each read itself, and sends its
// next open after this call.
Task<> confirm_epoch(Volume& volume);

}  // namespace caldera
