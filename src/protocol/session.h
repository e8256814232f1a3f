#pragma once

#include <functional>
#include <memory>
#include <string>

#include "protocol/cluster_client.h"
#include "protocol/object_reservation.h"
#include "protocol/shard.pb.h"

namespace caldera {

// A writer's session with one shard. It names objects, and renews itself and its read lease until
// the shard closes it. A closed session never reopens.
class Session {
 public:
  // Receives each renewal before it extends the lease, and kSessionClosed at the end. It must not
  // destroy the Session.
  using Observer = std::function<void(const Result<proto::RenewSessionResponse>&)>;

  // Waits for the shard without a deadline. `owner` names this process. Without an `observer`,
  // which would see the revocations, the session has no read lease and renews less often. Before
  // the first renewal is observed, it closes the sessions of the predecessors of `process`.
  static Task<Result<std::unique_ptr<Session>>> open(ClusterClient& cluster, ShardId shard,
                                                     std::string owner, Observer observer = {},
                                                     proto::ProcessIdentity process = {});

  Session(ClusterClient& cluster, ShardId shard, SessionId id, Observer observer,
          proto::ProcessIdentity process);

  ShardId get_shard() const { return shard_; }
  SessionId get_id() const { return id_; }
  bool is_closed() const { return is_closed_; }
  bool has_lease() const { return !is_closed_ && get_time() < lease_expiry_; }

  // These are thread-safe. The object of `fragment` must be reserved.
  ObjectReservation reserve_object() { return {id_, sequences_}; }
  uint64_t get_watermark() const { return sequences_->get_watermark(); }
  void record_incarnation(const FragmentId& fragment, Incarnation incarnation) {
    sequences_->record_incarnation(fragment.object.sequence, fragment.index, incarnation);
  }
  Incarnation get_incarnation(const FragmentId& fragment) const {
    return sequences_->get_incarnation(fragment.object.sequence, fragment.index);
  }

  // Later renewals name `version`, so that a shard that has lost it halts.
  void record_commit(const proto::KnownVersion& version) { known_version_ = version; }

  // Calls the shard with the `session` field of `request` set.
  template <typename Request, typename Response>
  Task<Result<Response>> call(rpc::Method<Request, Response> method, Request request,
                              RetryOptions options = {}) {
    request.set_session(id_.value);
    return cluster_.call_shard(shard_, method, std::move(request), options);
  }

  // Returns the `revoked_leases` as of some moment during the call. It does not extend the read
  // lease, and depends on no clock.
  Task<Result<proto::RenewSessionResponse>> load_revocations();

  // Ends the read lease, and asks the shard to close the session, which releases its attachment
  // leases.
  Task<Status> close(Instant deadline);

 private:
  void describe_process(proto::RenewSessionRequest& request) const;
  Task<> run_renewal_loop();
  Task<> close_predecessors(const proto::RenewSessionResponse& renewal);
  Task<> wait_for_watermark_change(uint64_t watermark, Instant deadline) const;

  ClusterClient& cluster_;
  ShardId shard_;
  SessionId id_;
  Observer observer_;
  proto::ProcessIdentity process_;
  bool is_closed_ = false;
  Instant lease_expiry_ = Instant::min();
  proto::KnownVersion known_version_;
  const std::shared_ptr<ObjectSequences> sequences_ = std::make_shared<ObjectSequences>();
  TaskScope tasks_;
};

}  // namespace caldera
