#pragma once

#include <map>
#include <memory>
#include <set>

#include "gateway/attachment_lease.h"
#include "gateway/confirmation_quorum.h"
#include "gateway/options.h"

namespace caldera {

// A gateway thread's session with one shard, and the leases that it has there.
class ShardSession : public std::enable_shared_from_this<ShardSession> {
 public:
  struct OpenedAttachment {
    proto::OpenAttachmentResponse description;
    std::shared_ptr<AttachmentLease> lease;  // Has no view yet, and may already have ended.
  };

  ShardSession(ClusterClient& cluster, ShardId shard) : quorum_(cluster, shard) {}

  // Returns after the first renewal, so no earlier process of this gateway holds an attachment.
  static Task<Result<std::shared_ptr<ShardSession>>> open(ClusterClient& cluster, ShardId shard,
                                                          const GatewayOptions& options);

  Session& get_session() const { return *session_; }

  // `state_changed` is notified when the lease ends. `request.last_epoch` may be outdated.
  Task<Result<OpenedAttachment>> open_attachment(proto::OpenAttachmentRequest request,
                                                 std::shared_ptr<WaitQueue> state_changed);

  // Tells the shard that nothing is served under the lease any more.
  Task<> release_lease(AttachmentId attachment, Epoch epoch);
  void start_release(AttachmentId attachment, Epoch epoch) {
    releases_.spawn(release_lease(attachment, epoch));
  }

  // Ends all leases and each wait, and then calls Session::close().
  Task<Status> close(Instant deadline);

  // Resumes after the next renewal, or when the session has closed.
  WaitQueue::Awaiter wait_for_renewal() { return renewed_.wait(); }

  // Returns the number of a confirmation that is sent after this call. By the time that it has
  // finished, each present lease that was revoked before this call has ended. At most one is in
  // flight, which all volumes of the session share.
  uint64_t request_confirmation();
  bool is_confirmation_finished(uint64_t number) const {
    return number <= finished_confirmation_count_;
  }
  WaitQueue::Awaiter wait_for_confirmation() { return confirmation_finished_.wait(); }

 private:
  using LeaseId = std::pair<AttachmentId, Epoch>;

  static std::set<LeaseId> parse_leases(
      const google::protobuf::RepeatedPtrField<proto::AttachmentLease>& messages);
  bool is_releasing(AttachmentId attachment) const;
  void handle_renewal(const Result<proto::RenewSessionResponse>& renewal);
  void end_revoked_leases(const std::set<LeaseId>& revoked_leases);
  Task<> send_confirmations();
  Task<Status> load_revocations();

  IntrusiveList<AttachmentLease> leases_;
  std::set<LeaseId> revoked_leases_;  // As of the last renewal.
  std::set<LeaseId> releasing_leases_;
  std::multiset<AttachmentId> opening_attachments_;
  WaitQueue renewed_;
  WaitQueue lease_released_;
  uint64_t waiting_request_count_ = 0;  // Of the next confirmation.
  uint64_t requested_confirmation_count_ = 0;
  uint64_t started_confirmation_count_ = 0;
  uint64_t finished_confirmation_count_ = 0;  // The maximum once the session has closed.
  WaitQueue confirmation_finished_;
  ConfirmationQuorum quorum_;
  std::unique_ptr<Session> session_;
  TaskScope releases_;
  TaskScope confirmations_;
};

// Keeps one open ShardSession for each shard that the thread uses.
class SessionTable {
 public:
  SessionTable(ClusterClient& cluster, const GatewayOptions& options)
      : cluster_(cluster), options_(options) {}

  // Fails with kUnavailable after shut_down().
  Task<Result<std::shared_ptr<ShardSession>>> get_session(ShardId shard);

  // Closes every session, which releases all leases.
  Task<> close_sessions(Instant deadline);

  // As close_sessions(), but no volume can replace its lease afterwards.
  Task<> shut_down(Instant deadline) {
    is_shut_down_ = true;
    return close_sessions(deadline);
  }

 private:
  Status check_running() const;

  ClusterClient& cluster_;
  const GatewayOptions& options_;
  std::map<ShardId, std::shared_ptr<ShardSession>> sessions_;
  std::set<ShardId> opening_shards_;
  WaitQueue open_finished_;
  bool is_shut_down_ = false;
};

}  // namespace caldera
