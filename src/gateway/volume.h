#pragma once

#include <memory>
#include <optional>

#include "gateway/rate_limiter.h"
#include "gateway/shard_session.h"
#include "gateway/volume_reader.h"
#include "gateway/write_path.h"
#include "protocol/ownership.h"
#include "protocol/volume_move.h"

namespace caldera {

// What the volumes of a gateway share.
struct VolumeContext {
  const GatewayOptions& options;
  MapContext& maps;
  SessionTable& sessions;
  WritePath& write_path;
  VolumeReader::Context& reads;
};

// An attached volume or snapshot, in units of whole blocks. It keeps an attachment lease on its
// attachment, and replaces the lease when it ends, so that requests wait through a fault. Once the
// attachment is revoked or another process has opened it, every request fails with kFenced, or with
// kConflict if that process is in the same gateway group, or is only suspected.
class Volume {
 public:
  using OwnershipTransition = std::function<void(Ownership&)>;

  Volume(ExportName export_name, Random& random);

  // Holds the attachment until the volume is fenced, or `is_in_use` has been false for the idle
  // timeout. Calls `handle_open` after each new description.
  Task<> run(const VolumeContext& context, std::function<bool()> is_in_use,
             std::function<void()> handle_open);

  // Returns the attachment's description as of some moment during the call.
  Task<Result<proto::OpenAttachmentResponse>> refresh_description();

  // The same for a handshake with `name`, whose shard may answer while that of the first open is
  // down.
  Task<Result<proto::OpenAttachmentResponse>> refresh_description(ExportName name);

  // Returns the description as of the last open.
  const proto::OpenAttachmentResponse& get_description() const { return description_; }
  RateLimiter& get_limiter() { return limiter_; }
  MapContext& get_map_context() const { return context_->maps; }
  WritePath& get_write_path() const { return context_->write_path; }
  VolumeReader::Context& get_read_context() const { return context_->reads; }
  ShardId get_shard() const { return location_.get_shard(); }

  // The shard's table as of the first open. The VolumeWriter adds this object's commits.
  WriteRecordTable& get_write_records() { return write_records_; }

  // Whether no other process has ever served the attachment. It may be false in error.
  bool is_first_holder() const { return is_first_holder_; }

  Status check_not_failed() const { return failure_ ? std::unexpected(*failure_) : Status(); }

  // A handover or a revocation ends the lease, so these are current while get_lease() is. The
  // checks fail with kFenced, and a revoked client also counts as fenced.
  const Ownership& get_ownership() const { return ownership_; }
  bool is_read_only(ClientId client) const;
  Status check_not_revoked(ClientId client) const;
  Status check_not_fenced(ClientInstance instance) const;

  // Applies `transition` durably to the shard's current state, so it runs again if the lease ends
  // first. Calls must not overlap.
  Task<Status> update_ownership(OwnershipTransition transition);

  // Whether get_ownership() has changes from before format version 4 that the shard can now store.
  bool must_store_ownership() const { return !is_ownership_stored_ && has_client_list(); }

  // Each change of get_ownership() is a notification, and so is the failure of the volume.
  void notify_ownership_waiters();
  uint64_t get_ownership_notification_count() const { return ownership_notification_count_; }
  Task<> wait_for_ownership_notification(uint64_t known_count);

  // Whether a request may read the view of get_lease(). Its reply needs an EpochConfirmation.
  bool is_readable() const;

  // Whether the volume is readable, and its shard has recently renewed the session.
  bool has_read_lease() const;

  const GatewayGroupOptions& get_group() const { return context_->options.group; }

  Task<Result<BufferChain>> read_blocks(uint64_t first_block, uint64_t end_block);
  Task<Result<LocationList>> find_locations(uint64_t first_block, uint64_t end_block);

  // May be false in error.
  Task<bool> is_known_zero(uint64_t first_block, uint64_t end_block);

  // The result may be null, or have ended.
  const std::shared_ptr<AttachmentLease>& get_lease() const { return lease_; }

  // Returns a lease that has not ended.
  Task<Result<std::shared_ptr<AttachmentLease>>> wait_for_lease();

  // Resumes once get_lease() has not ended or has a TailHandover::view, or the volume has failed.
  Task<> wait_for_view();

 private:
  Task<Status> open_lease();
  Task<Status> open_first_lease();
  Task<> locate_attachment(ExportName name);
  void set_description(proto::OpenAttachmentResponse description);
  // True from format version 4.
  bool has_client_list() const { return !description_.clients().empty(); }
  std::optional<ClientId> get_legacy_writer() const;
  Task<Status> store_ownership(AttachmentLease& lease, const Ownership& ownership);
  void release_lease();
  const proto::KnownVersion& get_known_version() const {
    return lease_ ? lease_->known_version : known_version_;
  }
  Task<Status> load_view(AttachmentLease& lease, const proto::OpenAttachmentResponse& description);
  template <typename T>
  Task<Result<T>> read_view(Task<Result<T>> (MapView::*read)(uint64_t, uint64_t),
                            uint64_t first_block, uint64_t end_block);

  const VolumeContext* context_ = nullptr;
  ExportName export_name_;
  AttachmentLocation location_{export_name_};
  std::optional<AttachmentLocation> alternative_location_;  // For the unanswered first open.
  std::string holder_token_;  // Lets the shard tell whether another holder came in between.
  Epoch opened_epoch_;        // Of the last response to an open.
  std::shared_ptr<AttachmentLease> lease_;
  proto::KnownVersion known_version_;  // Of the last lease, while `lease_` is null.
  std::optional<Error> failure_;
  std::vector<Tail::Item> buffered_items_;  // From a TailHandover, for the next lease.

  proto::OpenAttachmentResponse description_;
  RateLimiter limiter_;
  WriteRecordTable write_records_;
  bool is_first_holder_ = false;
  Ownership ownership_;
  bool is_ownership_stored_ = true;
  uint64_t ownership_notification_count_ = 0;
  WaitQueue ownership_waiters_;
  uint64_t started_open_count_ = 0;
  uint64_t finished_open_count_ = 0;
  uint64_t required_open_count_ = 0;
  std::shared_ptr<WaitQueue> state_changed_ = std::make_shared<WaitQueue>();
};

}  // namespace caldera
