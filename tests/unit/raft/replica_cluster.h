// Runs Replicas without a host, with full control over messages, disks and time.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "raft/replica.h"
#include "support/seeded_random.h"

namespace caldera::raft {

struct Packet {
  size_t sender;
  size_t recipient;
  Message message;  // As the recipient sees it.
};

using PacketFilter = std::function<bool(const Packet&)>;

// After each input it checks that there is one leader per term and one value per committed index,
// that a leader holds every committed entry, that the configuration is the last in the log, and
// that no replica halts.
class ReplicaCluster {
 public:
  struct Node {
    std::unique_ptr<Replica> replica;  // Null while the node is down.
    DurableState disk;
    std::deque<Write> pending_writes;
    uint64_t applied_index = 0;
    std::vector<Message> queued_messages;
    bool is_paused = false;  // Its timers and writes wait, and so do the packets for it.
  };

  // The first `voter_count` nodes are the initial members.
  ReplicaCluster(size_t voter_count, size_t node_count, uint64_t seed = 1,
                 ReplicaOptions options = {});

  static std::string get_address(size_t node) { return std::to_string(node); }

  size_t size() const { return nodes_.size(); }
  Instant get_time() const { return now_; }
  SeededRandom& get_random() { return random_; }
  Node& get_node(size_t node) { return nodes_[node]; }
  const ReplicaState& get_state(size_t node) const { return nodes_[node].replica->get_state(); }
  Leadership* get_leadership(size_t node) const;
  uint64_t get_committed_count() const { return committed_.size(); }
  bool is_committed(std::string_view command) const;

  // The leader of the highest term, if it has committed an entry.
  std::optional<size_t> find_leader() const;

  // One line for each running node, for failure messages.
  std::string describe_nodes() const;

  // For scripts with more faults than the group tolerates.
  void disable_checks() { checks_invariants_ = false; }

  // Single steps.
  std::vector<Packet>& get_packets() { return packets_; }
  void advance_time(Duration duration) { now_ += duration; }
  void process_output(size_t node);
  void deliver_packet(const Packet& packet);
  void complete_write(size_t node);
  void write_checkpoint(size_t node);
  void send_checkpoints(size_t leader, const PacketFilter& filter);
  void crash_node(size_t node);  // Loses the pending writes.
  void start_node(size_t node);
  void declare_lost(uint64_t replica_id);  // To every running node.

  // For scripts: disks and the network are instant. Packets that `filter` rejects are moved to
  // get_dropped_packets().
  void set_filter(PacketFilter filter) { filter_ = std::move(filter); }
  void connect_only(std::vector<size_t> nodes);
  void connect_all() { set_filter(nullptr); }
  std::vector<Packet>& get_dropped_packets() { return dropped_packets_; }
  void exchange_packets();
  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& predicate, Duration timeout = 30s);

  bool wait_for_leader(Duration timeout);

  // Expects a leader within `timeout`, and that it commits a command.
  void expect_commit(Duration timeout);

  // Drops the vote requests of all other nodes until `node` leads.
  void elect_leader(size_t node);

  // Proposes `command` on `node`, and runs until lazy replication has sent it too.
  void replicate_command(size_t node, std::string_view command);

 private:
  struct CommittedEntry {
    Entry entry;
    uint64_t commit_term;  // The term of the first replica that knew it to be committed.
  };

  void check_leader(size_t node);
  void check_configuration(size_t node) const;
  void check_committed_entries(size_t node);

  ReplicaOptions options_;
  SeededRandom random_;
  Instant now_{1h};
  std::vector<std::string> initial_members_;
  std::vector<Node> nodes_;
  std::vector<Packet> packets_;
  std::vector<Packet> dropped_packets_;
  PacketFilter filter_;
  bool checks_invariants_ = true;
  std::vector<CommittedEntry> committed_;
  std::map<uint64_t, uint64_t> leader_nonces_;  // By term.
};

}  // namespace caldera::raft
