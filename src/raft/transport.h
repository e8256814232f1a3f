#pragma once

#include <map>
#include <string>

#include "raft/group.h"
#include "raft/link_monitor.h"
#include "raft/replica_report.pb.h"
#include "rpc/client.h"
#include "runtime/task_scope.h"

namespace caldera::raft {

inline constexpr Duration kReportTimeout = 3s;

// An open group, as the Transport sees it.
class TransportClient {
 public:
  virtual ~TransportClient() = default;
  virtual void receive_message(const Message& message) = 0;
  virtual Task<Status> receive_checkpoint_piece(proto::CheckpointPiece piece) = 0;
  virtual void report_unreachable(const std::string& address) = 0;
  virtual const proto::Configuration& get_configuration() const = 0;
  virtual proto::ReplicaReport make_report() const = 0;
  virtual void declare_lost(const proto::LostReplicas& replicas) = 0;
  virtual void record_silences(proto::SilenceReport report) = 0;
  virtual void abandon_provisional_formation() = 0;
  // Whether the replica has entries, and no leader has reported a rollback of them.
  virtual bool has_log_without_rollback() const = 0;
};

// Carries the messages of all groups of a Host: one batch for each peer and loop iteration.
class Transport {
 public:
  Transport(Runtime runtime, const HostOptions& options);

  rpc::Client& get_rpc() { return rpc_; }
  LinkMonitor& get_link_monitor() { return link_monitor_; }
  const std::map<GroupId, TransportClient*>& get_clients() const { return clients_; }
  void attach_client(GroupId id, TransportClient& client) { clients_[id] = &client; }
  void detach_client(GroupId id) { clients_.erase(id); }

  bool is_member(GroupId id, std::string_view address) const;

  // The message may be lost.
  void send_message(GroupId id, const Message& message);
  Task<Status> send_checkpoint_piece(std::string address, proto::CheckpointPiece piece);
  void send_silence_report(const std::string& address, const proto::SilenceReport& report);

  // Asks `forwarder` to load the report, unless that is empty. Fails with kNotFound if the node at
  // `address` has answered, but has no intact replica.
  Task<Result<proto::ReplicaReport>> load_report(std::string address, GroupId id,
                                                 std::string forwarder = {},
                                                 Duration timeout = kReportTimeout);
  Task<Result<proto::HostReport>> load_host_report(std::string address, GroupId id,
                                                   std::string forwarder = {},
                                                   Duration timeout = kReportTimeout);

  // The handlers of the methods in methods.h. Messages for groups that are not open are dropped.
  void handle_batch(const rpc::IncomingMessage& batch);
  void handle_forwarded_vote(const proto::ForwardedVote& vote);
  void handle_silence_report(proto::SilenceReport report);
  Task<Result<proto::Empty>> handle_checkpoint_piece(proto::CheckpointPiece piece);
  static Task<Result<proto::Empty>> handle_watch();

 private:
  struct Peer {
    std::string address;
    rpc::Channel channel;
    LinkMonitor::MonitoredLink& link;
    std::string batch;
    std::vector<Buffer> payload;
    size_t payload_size = 0;
    bool is_watched = false;
  };

  // Returns nullptr if `address` is malformed.
  Peer* find_or_add_peer(std::string_view address);
  void send_batch(Peer& peer);
  Status deliver_batch(ByteSpan bytes, ByteSpan entry_bytes);
  Task<> watch_peer(Peer& peer);
  Task<> keep_members_connected();

  std::string address_;
  rpc::Client rpc_;
  LinkMonitor link_monitor_;
  std::map<GroupId, TransportClient*> clients_;
  std::map<std::string, Peer, std::less<>> peers_;
  std::vector<Peer*> peers_with_batches_;
  Message received_message_;  // Reuses its memory.
  Callback send_batches_;
  TaskScope tasks_;
};

}  // namespace caldera::raft
