// Random schedules of faults on the core. CALDERA_RAFT_SEEDS=FIRST:COUNT selects the seeds.
#include <gtest/gtest.h>

#include <cstdlib>
#include <set>
#include <sstream>

#include "unit/raft/replica_cluster.h"

namespace caldera::raft {
namespace {

constexpr size_t kStepCount = 4000;

// A short `vacancy_timeout` makes most crashes, pauses and partitions change the configuration.
ReplicaOptions make_options(bool vacates_early) {
  return {.heartbeat_interval = 20ms,
          .election_timeout = 80ms,
          .vacancy_timeout = vacates_early ? 240ms : 1000ms,
          .lazy_replication_interval = 10ms,
          .max_append_bytes = 100,
          .max_in_flight_bytes = 1000,
          .max_uncommitted_bytes = 2000,
          .max_retained_bytes = 200};
}

class RandomSchedule {
 public:
  explicit RandomSchedule(uint64_t seed)
      : voter_count_(1 + 2 * (seed % 4)),
        cluster_(voter_count_, voter_count_ + 2, seed, make_options(seed / 4 % 2 == 0)),
        random_(cluster_.get_random()),
        loss_probability_(random_.draw_fraction() * 0.2),
        fault_probability_(random_.draw_fraction() * 0.04),
        old_disks_(cluster_.size()) {}

  // Vacancies then do not limit the erased disks, so that no majority of the voters may remain.
  void allow_quorum_loss() { allows_quorum_loss_ = true; }

  void run_faults() {
    for (size_t step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      cluster_.advance_time(random_.draw_duration(0ms, 4ms));
      if (random_.draw_bool(fault_probability_)) {
        inject_fault(draw_node());
      }
      deliver_packets();
      for (size_t node = 0; node < cluster_.size(); ++node) {
        run_node(node);
      }
      forget_repaired_disks();
      if (random_.draw_bool(0.02)) {
        declare_erased_replicas_lost();
      }
    }
  }

  void heal_faults() {
    for (size_t node = 0; node < cluster_.size(); ++node) {
      if (!cluster_.get_node(node).replica) {
        cluster_.start_node(node);
      }
      cluster_.get_node(node).is_paused = false;
    }
    for (int interval = 0; interval < 10; ++interval) {
      declare_erased_replicas_lost();
      cluster_.run_for(200ms);
    }
  }

  void expect_progress() {
    const std::optional<size_t> leader = cluster_.find_leader();
    ASSERT_TRUE(leader) << cluster_.describe_nodes();
    cluster_.replicate_command(*leader, "last");
    cluster_.run_for(100ms);
    EXPECT_TRUE(cluster_.is_committed("last"));
    for (const proto::Member& member : get_configuration(*leader).members()) {
      const ReplicaState& state = cluster_.get_state(std::stoul(member.address()));
      EXPECT_FALSE(state.is_recovering);
      EXPECT_EQ(state.commit_index, cluster_.get_committed_count());
      EXPECT_EQ(member.replica_id(), state.hard_state.replica_id());
      EXPECT_NE(member.role(), proto::ROLE_REPLACEMENT);
    }
  }

  uint64_t get_committed_count() const { return cluster_.get_committed_count(); }

 private:
  struct Read {
    uint64_t term;
    uint64_t round;
    bool is_stale;  // Whether the leader lacked a commit when the read began.
  };

  size_t draw_node() { return random_.draw_below(cluster_.size()); }

  const proto::Configuration& get_configuration(size_t node) const {
    return cluster_.get_state(node).log.get_configuration();
  }

  bool is_connected(const Packet& packet) const {
    return !blocked_links_.contains({packet.sender, packet.recipient});
  }

  void deliver_packets() {
    for (Packet& packet : std::exchange(cluster_.get_packets(), {})) {
      if (random_.draw_bool(0.01)) {
        delayed_packets_.push_back(packet);
      }
      if (random_.draw_bool(0.3)) {
        cluster_.get_packets().push_back(std::move(packet));
      } else if (is_connected(packet) && !random_.draw_bool(loss_probability_)) {
        cluster_.deliver_packet(packet);
      }
    }
    if (!delayed_packets_.empty() && random_.draw_bool(0.05)) {
      cluster_.deliver_packet(delayed_packets_[random_.draw_below(delayed_packets_.size())]);
    }
  }

  void run_node(size_t node) {
    if (!cluster_.get_node(node).replica) {
      if (random_.draw_bool(0.02)) {
        cluster_.start_node(node);
      }
      return;
    }
    if (cluster_.get_node(node).is_paused) {
      cluster_.get_node(node).is_paused = !random_.draw_bool(0.01);
      return;
    }
    while (!cluster_.get_node(node).pending_writes.empty() && random_.draw_bool(0.5)) {
      cluster_.complete_write(node);
    }
    if (Leadership* leadership = cluster_.get_leadership(node)) {
      check_read(node, *leadership);
      issue_request(node, *leadership);
    }
    cluster_.process_output(node);
    if (random_.draw_bool(0.005)) {
      cluster_.write_checkpoint(node);
    }
    if (random_.draw_bool(0.1)) {
      cluster_.send_checkpoints(node,
                                [this](const Packet& packet) { return is_connected(packet); });
    }
  }

  void check_read(size_t node, Leadership& leadership) {
    const ReplicaState& state = cluster_.get_state(node);
    const auto read = reads_.find(node);
    if (read != reads_.end() && read->second.term == state.hard_state.term()) {
      if (leadership.get_confirmed_read_round() < read->second.round) {
        return;
      }
      EXPECT_FALSE(read->second.is_stale);
    }
    reads_.erase(node);
    if (leadership.has_committed_entry() && random_.draw_bool(0.1)) {
      reads_[node] = {state.hard_state.term(), leadership.request_read_round(),
                      state.commit_index < cluster_.get_committed_count()};
    }
  }

  // Requests may be refused.
  void issue_request(size_t node, Leadership& leadership) {
    const std::string address = ReplicaCluster::get_address(draw_node());
    const uint64_t choice = random_.draw_below(200);
    if (choice < 50) {
      (void)leadership.propose(std::to_string(random_()));
    } else if (choice == 50) {
      (void)leadership.add_learner(address);
    } else if (choice < 54) {
      (void)leadership.promote_learner(address, cluster_.get_time());
    } else if (choice == 54 && count_voters(get_configuration(node)) > voter_count_) {
      (void)leadership.remove_member(address);
    } else if (choice == 55) {
      (void)leadership.start_transfer(address, cluster_.get_time());
    }
  }

  void inject_fault(size_t node) {
    switch (random_.draw_below(15)) {
      case 0:
        partition_network();
        break;
      case 1:
        blocked_links_.insert({node, draw_node()});
        break;
      case 2:
      case 3:
      case 4:
        blocked_links_.clear();
        break;
      case 5:
        for (size_t other = 0; other < cluster_.size(); ++other) {
          cluster_.crash_node(other);
        }
        break;
      case 6:
        old_disks_[node] = cluster_.get_node(node).disk;
        break;
      case 7:
      case 8:
        replace_disk(node);
        break;
      case 9:
        if (const auto& replica = cluster_.get_node(node).replica) {
          replica->report_unreachable(replica->get_leader_address(), cluster_.get_time());
        }
        break;
      case 10:
      case 11:
        pause_node(node);
        break;
      case 12:
        hide_newest_entries(node);
        break;
      default:
        cluster_.crash_node(node);
    }
  }

  void partition_network() {
    const uint64_t sides = random_();
    for (size_t sender = 0; sender < cluster_.size(); ++sender) {
      for (size_t recipient = 0; recipient < cluster_.size(); ++recipient) {
        if ((sides >> sender & 1) != (sides >> recipient & 1)) {
          blocked_links_.insert({sender, recipient});
        }
      }
    }
  }

  void pause_node(size_t node) {
    cluster_.get_node(node).is_paused = cluster_.get_node(node).replica != nullptr;
  }

  // Leaves only those replicas connected and running that lack the last committed entry.
  void hide_newest_entries(size_t node) {
    replace_disk(node);
    blocked_links_.clear();
    for (size_t other = 0; other < cluster_.size(); ++other) {
      if (cluster_.get_node(other).disk.log.get_last_index() >= cluster_.get_committed_count()) {
        pause_node(other);
      }
    }
  }

  // Acts as an operator who declares only those replicas lost that no disk holds.
  void declare_erased_replicas_lost() {
    for (size_t node = 0; node < cluster_.size(); ++node) {
      for (const uint64_t replica_id : replaced_ids_[node]) {
        if (replica_id != cluster_.get_node(node).disk.hard_state.replica_id()) {
          cluster_.declare_lost(replica_id);
        }
      }
    }
  }

  // Includes the members that are vacant, or about to be.
  size_t count_failed_members() {
    std::set<size_t> nodes = damaged_nodes_;
    for (size_t node = 0; node < cluster_.size(); ++node) {
      const ReplicaCluster::Node& source = cluster_.get_node(node);
      const Log& log = source.replica ? source.replica->get_state().log : source.disk.log;
      for (const proto::Member& member : log.get_configuration().members()) {
        const Leadership* leadership = cluster_.get_leadership(node);
        const FollowerProgress* follower =
            leadership == nullptr ? nullptr : leadership->find_follower(member.address());
        if (member.role() == proto::ROLE_REPLACEMENT ||
            (follower != nullptr && follower->silence_duration > 40ms)) {
          nodes.insert(std::stoul(member.address()));
        }
      }
    }
    return nodes.size();
  }

  // At most a minority has lost data and is not yet repaired, and a majority keeps its identity.
  void replace_disk(size_t node) {
    if (cluster_.get_committed_count() == 0 || damaged_nodes_.size() >= voter_count_ / 2) {
      return;
    }
    DurableState& disk = cluster_.get_node(node).disk;
    DurableState new_disk = random_.draw_bool(0.7) ? old_disks_[node] : DurableState();
    if (new_disk.hard_state.replica_id() != disk.hard_state.replica_id()) {
      if (!allows_quorum_loss_ && count_failed_members() >= voter_count_ / 2) {
        return;
      }
      replaced_ids_[node].insert(disk.hard_state.replica_id());
    }
    cluster_.crash_node(node);
    disk = std::move(new_disk);
    damaged_nodes_.insert(node);
  }

  // A node is repaired once it is admitted, and a committed configuration has its current identity
  // in its final role.
  void forget_repaired_disks() {
    std::erase_if(damaged_nodes_, [this](size_t node) {
      if (!cluster_.get_node(node).replica) {
        return false;
      }
      const ReplicaState& state = cluster_.get_state(node);
      const proto::Member* member = find_member(get_configuration(node), state.address);
      return !state.is_recovering && state.commit_index >= state.log.get_configuration_index() &&
             member != nullptr && member->replica_id() == state.hard_state.replica_id() &&
             member->role() != proto::ROLE_REPLACEMENT;
    });
  }

  size_t voter_count_;
  bool allows_quorum_loss_ = false;
  ReplicaCluster cluster_;
  SeededRandom& random_;
  double loss_probability_;
  double fault_probability_;
  std::vector<DurableState> old_disks_;
  std::map<size_t, std::set<uint64_t>> replaced_ids_;  // By node.
  std::set<size_t> damaged_nodes_;
  std::set<std::pair<size_t, size_t>> blocked_links_;
  std::vector<Packet> delayed_packets_;
  std::map<size_t, Read> reads_;
};

void run_schedules(const std::function<void(RandomSchedule&)>& run_schedule) {
  uint64_t first_seed = 0;
  uint64_t seed_count = 64;
  if (const char* selection = std::getenv("CALDERA_RAFT_SEEDS")) {
    char separator = 0;
    std::istringstream(selection) >> first_seed >> separator >> seed_count;
  }
  uint64_t committed_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !testing::Test::HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("replay with CALDERA_RAFT_SEEDS={}:1", seed));
    RandomSchedule schedule(seed);
    run_schedule(schedule);
    committed_count += schedule.get_committed_count();
  }
  EXPECT_TRUE(seed_count < 64 || committed_count > 100 * seed_count) << committed_count;
}

TEST(RaftRandomSchedule, KeepsTheInvariantsAndMakesProgress) {
  run_schedules([](RandomSchedule& schedule) {
    schedule.run_faults();
    schedule.heal_faults();
    schedule.expect_progress();
  });
}

TEST(RaftRandomSchedule, KeepsTheInvariantsWhenDisksAreErasedDuringVacancies) {
  run_schedules([](RandomSchedule& schedule) {
    schedule.allow_quorum_loss();
    schedule.run_faults();
    schedule.heal_faults();
  });
}

}  // namespace
}  // namespace caldera::raft
