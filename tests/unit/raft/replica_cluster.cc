#include "unit/raft/replica_cluster.h"

#include <gtest/gtest.h>

#include "raft/write_record.h"

namespace caldera::raft {

ReplicaCluster::ReplicaCluster(size_t voter_count, size_t node_count, uint64_t seed,
                               ReplicaOptions options)
    : options_(options), random_(seed), nodes_(node_count) {
  for (size_t node = 0; node < voter_count; ++node) {
    initial_members_.push_back(get_address(node));
  }
  for (size_t node = 0; node < node_count; ++node) {
    start_node(node);
  }
}

Leadership* ReplicaCluster::get_leadership(size_t node) const {
  return nodes_[node].replica ? nodes_[node].replica->get_leadership() : nullptr;
}

bool ReplicaCluster::is_committed(std::string_view command) const {
  return std::ranges::any_of(committed_, [&](const CommittedEntry& committed) {
    return committed.entry.get_data() == command;
  });
}

std::optional<size_t> ReplicaCluster::find_leader() const {
  for (size_t node = 0; node < size(); ++node) {
    if (get_leadership(node) != nullptr && get_leadership(node)->has_committed_entry() &&
        (!checks_invariants_ ||
         get_state(node).hard_state.term() == leader_nonces_.rbegin()->first)) {
      return node;
    }
  }
  return std::nullopt;
}

std::string ReplicaCluster::describe_nodes() const {
  constexpr uint64_t kShortIdMask = 0xfff;
  std::string text;
  for (const Node& node : nodes_) {
    if (!node.replica) {
      continue;
    }
    const ReplicaState& state = node.replica->get_state();
    text += fmt::format("\nnode={} id={:x} term={} last={}.{} commit={} is_recovering={} members=",
                        state.address, state.hard_state.replica_id() & kShortIdMask,
                        state.hard_state.term(), state.log.get_last_term(),
                        state.log.get_last_index(), state.commit_index, state.is_recovering);
    for (const proto::Member& member : state.log.get_configuration().members()) {
      text += fmt::format("{}:{:x}{} ", member.address(), member.replica_id() & kShortIdMask,
                          is_voter(member) ? "" : "(learner)");
    }
  }
  return text;
}

void ReplicaCluster::start_node(size_t node) {
  crash_node(node);
  Node& target = nodes_[node];
  target.applied_index = target.disk.log.get_prefix_index();
  target.replica = std::make_unique<Replica>(options_, get_address(node), initial_members_,
                                             target.disk, random_, now_);
}

void ReplicaCluster::crash_node(size_t node) {
  nodes_[node].replica.reset();
  nodes_[node].pending_writes.clear();
  nodes_[node].queued_messages.clear();
  nodes_[node].is_paused = false;
}

void ReplicaCluster::declare_lost(uint64_t replica_id) {
  for (const Node& node : nodes_) {
    if (node.replica) {
      node.replica->declare_lost(replica_id);
    }
  }
}

void ReplicaCluster::process_output(size_t node) {
  Node& source = nodes_[node];
  if (!source.replica || source.is_paused) {
    return;
  }
  for (Message& message : std::exchange(source.queued_messages, {})) {
    deliver_packet({.recipient = node, .message = std::move(message)});
  }
  Output output = source.replica->take_output(now_);
  if (output.write) {
    source.pending_writes.push_back(*std::move(output.write));
  }
  for (Message& message : output.messages) {
    const size_t recipient = std::stoul(std::exchange(message.peer, get_address(node)));
    packets_.push_back({node, recipient, std::move(message)});
  }
  EXPECT_GT(source.replica->get_deadline(), now_);
  // After a violation, `committed_` no longer covers every applied index.
  if (checks_invariants_ && !testing::Test::HasFatalFailure()) {
    ASSERT_NO_FATAL_FAILURE(check_committed_entries(node));
    check_configuration(node);
  }
  source.applied_index = get_state(node).commit_index;
  source.replica->discard_entries(source.applied_index, false, now_);
}

void ReplicaCluster::deliver_packet(const Packet& packet) {
  if (nodes_[packet.recipient].is_paused) {
    nodes_[packet.recipient].queued_messages.push_back(packet.message);
  } else if (const auto& replica = nodes_[packet.recipient].replica) {
    replica->receive_message(packet.message, now_);
    EXPECT_TRUE(!checks_invariants_ || replica->get_state().conflict.empty());
    check_leader(packet.recipient);
  }
}

void ReplicaCluster::complete_write(size_t node) {
  Node& target = nodes_[node];
  ASSERT_TRUE(apply_write(target.pending_writes.front(), target.disk));
  target.pending_writes.pop_front();
  target.replica->complete_write(now_);
  check_leader(node);
}

void ReplicaCluster::write_checkpoint(size_t node) {
  Node& target = nodes_[node];
  while (!target.pending_writes.empty()) {
    complete_write(node);
  }
  const ReplicaState& state = get_state(node);
  target.disk = {state.hard_state, Log(state.log.get_prefix(target.applied_index))};
  for (const Entry& entry : state.log.get_entries(target.applied_index + 1)) {
    target.disk.log.append(entry);
  }
}

void ReplicaCluster::send_checkpoints(size_t leader, const PacketFilter& filter) {
  if (get_leadership(leader) == nullptr) {
    return;
  }
  const ReplicaState& state = get_state(leader);
  for (const FollowerProgress& follower : get_leadership(leader)->get_followers()) {
    const size_t node = std::stoul(follower.member.address());
    if (follower.needs_checkpoint(state.log) && nodes_[node].replica &&
        (!filter || filter({leader, node})) &&
        nodes_[node].replica->install_checkpoint(
            state.hard_state.term(), state.log.get_prefix(nodes_[leader].applied_index))) {
      nodes_[node].applied_index = nodes_[leader].applied_index;
      write_checkpoint(node);
    }
  }
}

void ReplicaCluster::check_committed_entries(size_t node) {
  const ReplicaState& state = get_state(node);
  for (uint64_t index = nodes_[node].applied_index; index < state.commit_index; ++index) {
    const Entry& entry = state.log.get_entry(index + 1);
    if (index == committed_.size()) {
      committed_.push_back({entry, state.hard_state.term()});
    }
    ASSERT_EQ(to_string_view(entry.get_encoded().get_bytes()),
              to_string_view(committed_[index].entry.get_encoded().get_bytes()))
        << "two values are committed at index " << index + 1;
  }
}

void ReplicaCluster::check_leader(size_t node) {
  if (get_leadership(node) == nullptr) {
    return;
  }
  const ReplicaState& state = get_state(node);
  const uint64_t term = state.hard_state.term();
  const auto [known, is_new] = leader_nonces_.emplace(term, state.boot_nonce);
  ASSERT_EQ(known->second, state.boot_nonce) << "term " << term << " has two leaders";
  for (uint64_t index = state.log.get_prefix_index() + 1;
       checks_invariants_ && is_new && index <= committed_.size(); ++index) {
    const CommittedEntry& committed = committed_[index - 1];
    ASSERT_TRUE(committed.commit_term > term ||
                state.log.has_entry(index, committed.entry.get_term()))
        << "the leader of term " << term << " lacks the committed index " << index;
  }
}

void ReplicaCluster::check_configuration(size_t node) const {
  const Log& log = get_state(node).log;
  for (uint64_t index = log.get_last_index(); index > 0; --index) {
    const Entry& entry =
        index > log.get_prefix_index() ? log.get_entry(index) : committed_[index - 1].entry;
    if (entry.get_type() == EntryType::kConfiguration) {
      ASSERT_EQ(log.get_configuration().SerializeAsString(), entry.get_data());
      return;
    }
  }
}

void ReplicaCluster::connect_only(std::vector<size_t> nodes) {
  set_filter([nodes = std::move(nodes)](const Packet& packet) {
    return std::ranges::count(nodes, packet.sender) > 0 &&
           std::ranges::count(nodes, packet.recipient) > 0;
  });
}

void ReplicaCluster::exchange_packets() {
  for (bool has_progress = true; has_progress;) {
    has_progress = false;
    for (size_t node = 0; node < size(); ++node) {
      process_output(node);
      while (!nodes_[node].pending_writes.empty() && !nodes_[node].is_paused) {
        complete_write(node);
        has_progress = true;
      }
    }
    for (Packet& packet : std::exchange(packets_, {})) {
      has_progress = true;
      if (!filter_ || filter_(packet)) {
        deliver_packet(packet);
      } else {
        dropped_packets_.push_back(std::move(packet));
      }
    }
  }
}

bool ReplicaCluster::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Instant deadline = now_ + timeout;
  for (exchange_packets(); !predicate(); exchange_packets()) {
    if (now_ >= deadline) {
      return false;
    }
    advance_time(10ms);
    for (size_t node = 0; node < size(); ++node) {
      send_checkpoints(node, filter_);
    }
  }
  return true;
}

void ReplicaCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool ReplicaCluster::wait_for_leader(Duration timeout) {
  return run_until([&] { return find_leader().has_value(); }, timeout);
}

void ReplicaCluster::expect_commit(Duration timeout) {
  ASSERT_TRUE(wait_for_leader(timeout)) << describe_nodes();
  const std::string command = fmt::format("command-{}", get_committed_count());
  replicate_command(*find_leader(), command);
  EXPECT_TRUE(is_committed(command));
}

void ReplicaCluster::elect_leader(size_t node) {
  const PacketFilter filter = filter_;
  set_filter([&](const Packet& packet) {
    return (packet.sender == node || !packet.message.has_body<VoteRequest>()) &&
           (!filter || filter(packet));
  });
  EXPECT_TRUE(run_until([&] { return get_leadership(node) != nullptr; })) << "node " << node;
  set_filter(filter);
}

void ReplicaCluster::replicate_command(size_t node, std::string_view command) {
  ASSERT_NE(get_leadership(node), nullptr);
  ASSERT_TRUE(get_leadership(node)->propose(command));
  run_for(options_.lazy_replication_interval);
}

}  // namespace caldera::raft
