#pragma once

#include <memory>
#include <optional>

#include "gateway/rate_limiter.h"
#include "gateway/shard_session.h"
#include "gateway/volume_reader.h"
#include "gateway/write_path.h"
#include "protocol/export_name.h"

namespace caldera {

// The largest error of a `duration` that another host has measured. NTP keeps the rate of each
// clock within 500 ppm.
constexpr Duration get_max_clock_error(Duration duration) { return duration / 1000; }

// What the volumes of one gateway thread share.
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
  Volume(ExportName export_name, Random& random);

  // Holds the attachment on the thread of `context`. Returns true after interrupt_run(), and false
  // once the volume is fenced or `is_in_use` has been false for the idle timeout.
  Task<bool> run(const VolumeContext& context, std::function<bool()> is_in_use);
  void interrupt_run();

  // Releases the lease, and keeps its buffered blocks for a run() on another thread. Call it after
  // run() has returned true, with no request in progress.
  void leave_thread();

  // Returns the attachment's description as of some moment during the call.
  Task<Result<proto::OpenAttachmentResponse>> refresh_description();

  // Returns the description as of the last open.
  const proto::OpenAttachmentResponse& get_description() const { return description_; }
  RateLimiter& get_limiter() { return limiter_; }
  MapContext& get_map_context() const { return context_->maps; }
  WritePath& get_write_path() const { return context_->write_path; }
  VolumeReader::Context& get_read_context() const { return context_->reads; }
  ShardId get_shard() const { return export_name_.shard; }

  // The shard's table as of the first open. The VolumeWriter adds this object's commits.
  WriteRecordTable& get_write_records() { return write_records_; }

  // Whether no other process has ever served the attachment. It may be false in error.
  bool is_first_holder() const { return is_first_holder_; }

  // An upper bound for the time of the last write before this object's first open.
  Instant get_inherited_write_time() const { return inherited_write_time_; }

  // Whether that bound is only the time of the open, because the shard's leader was release 0.2.0.
  bool is_inherited_write_time_unknown() const { return is_inherited_write_time_unknown_; }

  // Lags behind the shard only while claim_attachment() runs.
  std::optional<ClientId> get_writing_client() const { return writing_client_; }

  // See proto::ClaimAttachmentRequest. Calls must not overlap.
  Task<Status> claim_attachment(ClientId client, std::set<ClientId> displaced_clients);

  // Whether a request that has arrived may read the view of get_lease(). A read lease that is still
  // valid shows that no other gateway has written yet.
  bool is_readable() const;

  // Whether this gateway cannot read, and another member of its group may take over.
  bool is_isolated() const { return !is_readable() && !context_->options.group.name.empty(); }

  // Returns the version of the last acknowledged write. Fails with kBusy without a read lease.
  Result<Version> get_current_version() const;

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
  Status record_opened_epoch(const proto::OpenAttachmentResponse& description);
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
  std::string holder_token_;  // Lets the shard tell whether another holder came in between.
  Epoch opened_epoch_;        // Of the last response to an open.
  // Whether a leader of release 0.2.0 may receive a late copy of an open that is not a resume.
  bool may_first_open_repeat_ = false;
  std::shared_ptr<AttachmentLease> lease_;
  proto::KnownVersion known_version_;  // Of the last lease, while `lease_` is null.
  std::optional<Error> failure_;
  bool is_interrupted_ = false;
  std::vector<Tail::Item> migrated_items_;

  proto::OpenAttachmentResponse description_;
  RateLimiter limiter_;
  WriteRecordTable write_records_;
  bool is_first_holder_ = false;
  Instant inherited_write_time_ = Instant::max();
  bool is_inherited_write_time_unknown_ = false;
  std::optional<ClientId> writing_client_;
  uint64_t started_open_count_ = 0;
  uint64_t finished_open_count_ = 0;
  uint64_t required_open_count_ = 0;
  std::shared_ptr<WaitQueue> state_changed_ = std::make_shared<WaitQueue>();
};

}  // namespace caldera
