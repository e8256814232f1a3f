#pragma once

#include <list>
#include <optional>
#include <vector>

#include "protocol/cluster_client.h"
#include "protocol/confirmation_message.h"

namespace caldera {

// Confirms a session in one round trip: it asks the shard's leader and enough followers for a
// quorum at the same time. tests/model/read_confirmation.pml has the rule.
//
// A survey is a round that asks all replicas. The first quorum that answers it gets the next
// rounds.
class ConfirmationQuorum {
 public:
  ConfirmationQuorum(ClusterClient& cluster, ShardId shard) : cluster_(cluster), shard_(shard) {}

  // Returns true if `session` was open and had no revoked lease at some moment during the call.
  // False proves nothing, and is immediate while no quorum is known. One call may run at a time.
  // `flushes` is that of rpc::OutgoingMessage.
  Task<bool> confirm_session(SessionId session, bool flushes);

 private:
  struct Replica final : rpc::Call {
    Replica(ConfirmationQuorum& quorum, const Address& address)
        : owner(quorum), channel(quorum.cluster_.get_rpc(), address) {}
    void handle_reply(const Result<rpc::IncomingMessage>& reply) override;

    ConfirmationQuorum& owner;
    rpc::Channel channel;
    bool is_selected = false;
    // The response in the current round.
    std::optional<ConfirmSessionHeader> report;
    std::vector<uint64_t> follower_nonces;
  };

  void update_replicas();
  void start_round(SessionId session, bool is_survey, bool flushes);
  void evaluate_reports();
  bool select_quorum(const Replica& leader);

  ClusterClient& cluster_;
  ShardId shard_;
  std::list<Replica> replicas_;
  bool has_quorum_ = false;    // Whether the selected replicas have confirmed their last round.
  bool is_confirmed_ = false;  // Of the current round.
  Instant round_time_;
  Instant survey_time_ = Instant::min();
  bool has_failed_since_survey_ = false;
  Duration mean_latency_{};
  WaitQueue round_finished_;
};

}  // namespace caldera
