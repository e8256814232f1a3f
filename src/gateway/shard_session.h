#pragma once

#include <map>
#include <memory>
#include <set>

#include "gateway/hold.h"

namespace caldera {

// A gateway thread's session with one shard, and the holds that it has there.
class ShardSession : public std::enable_shared_from_this<ShardSession> {
 public:
  struct OpenedAttachment {
    proto::OpenAttachmentResponse description;
    std::shared_ptr<Hold> hold;  // Has no view yet, and may already have ended.
  };

  static Task<Result<std::shared_ptr<ShardSession>>> open(ClusterClient& cluster, ShardId shard,
                                                          std::string owner);

  Session& get_session() const { return *session_; }

  // `state_changed` is notified when the hold ends.
  Task<Result<OpenedAttachment>> open_attachment(proto::OpenAttachmentRequest request,
                                                 std::shared_ptr<WaitQueue> state_changed);

  // Tells the shard that nothing is served under the hold any more.
  Task<> release_hold(AttachmentId attachment, Epoch epoch);
  void start_release(AttachmentId attachment, Epoch epoch) {
    releases_.spawn(release_hold(attachment, epoch));
  }

  // Resumes after the next renewal, or when the session has closed.
  WaitQueue::Awaiter wait_for_renewal() { return renewed_.wait(); }

 private:
  using HoldId = std::pair<AttachmentId, Epoch>;

  static std::set<HoldId> parse_holds(
      const google::protobuf::RepeatedPtrField<proto::Hold>& messages);
  void handle_renewal(const Result<proto::RenewSessionResponse>& renewal);

  IntrusiveList<Hold> holds_;
  std::set<HoldId> revoked_holds_;  // As of the last renewal.
  std::set<HoldId> releasing_holds_;
  std::multiset<AttachmentId> opening_attachments_;
  WaitQueue renewed_;
  std::unique_ptr<Session> session_;
  TaskScope releases_;
};

// Keeps one open ShardSession for each shard that the thread uses.
class SessionTable {
 public:
  SessionTable(ClusterClient& cluster, std::string owner);

  Task<Result<std::shared_ptr<ShardSession>>> get_session(ShardId shard);

  // Closes every session, which releases all holds.
  Task<> close_sessions(Instant deadline);

 private:
  ClusterClient& cluster_;
  std::string owner_;
  std::map<ShardId, std::shared_ptr<ShardSession>> sessions_;
  std::set<ShardId> opening_shards_;
  WaitQueue open_finished_;
};

}  // namespace caldera
