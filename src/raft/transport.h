#pragma once

#include <map>
#include <string>

#include "raft/group.h"
#include "raft/replica_report.pb.h"
#include "raft/replica_state.h"
#include "rpc/client.h"
#include "runtime/task_scope.h"

namespace caldera::raft {

// An open group, as the Transport sees it.
class TransportClient {
 public:
  virtual ~TransportClient() = default;
  virtual void receive_message(const Envelope& envelope) = 0;
  virtual Task<Status> receive_checkpoint_piece(proto::CheckpointPiece piece) = 0;
  virtual void report_unreachable(const std::string& address) = 0;
  virtual proto::ReplicaReport make_report() const = 0;
  virtual void declare_lost(const proto::LostReplicas& replicas) = 0;
};

// Carries the messages of all groups of a Host: one batch for each peer and loop iteration.
class Transport {
 public:
  Transport(Runtime runtime, std::string address);

  const std::map<GroupId, TransportClient*>& get_clients() const { return clients_; }
  void attach_client(GroupId id, TransportClient& client) { clients_[id] = &client; }
  void detach_client(GroupId id) { clients_.erase(id); }

  // The message may be lost.
  void send_message(GroupId id, Envelope envelope);
  Task<Status> send_checkpoint_piece(std::string address, proto::CheckpointPiece piece);

  // The handlers of the methods in methods.h. Messages for groups that are not open are dropped.
  void handle_batch(rpc::Received<proto::MessageBatch> batch);
  Task<Result<proto::Empty>> handle_checkpoint_piece(proto::CheckpointPiece piece);
  static Task<Result<proto::Empty>> handle_watch();

 private:
  struct Peer {
    Address address;
    proto::MessageBatch batch;
    BufferChain payload;
    size_t payload_size = 0;
    bool is_watched = false;
  };

  // Returns nullptr if `address` is malformed.
  Peer* find_or_add_peer(const std::string& address);
  void send_batch(Peer& peer);
  Task<> watch_peer(std::string address, Peer& peer);

  std::string address_;
  rpc::Client rpc_;
  std::map<GroupId, TransportClient*> clients_;
  std::map<std::string, Peer> peers_;
  Callback send_batches_;
  TaskScope watches_;
};

}  // namespace caldera::raft
