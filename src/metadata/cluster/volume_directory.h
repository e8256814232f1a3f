#pragma once

#include <deque>
#include <map>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "base/format_version.h"
#include "base/hash_map.h"
#include "base/result.h"
#include "metadata/cluster/cluster_state.pb.h"
#include "metadata/cluster/fifo_table.h"
#include "metadata/cluster/idempotency_table.h"
#include "protocol/identifiers.h"

namespace caldera {

// A shard that had a volume between the operations of two moves. The first has `begin_index` 0.
struct ShardInterval {
  bool contains_request(uint64_t request_index) const;

  uint64_t begin_index = 0;
  uint64_t end_index = 0;
  ShardId shard;
};

struct VolumeLocation {
  // Returns the shard as of `request_index`, or 0 if that is no longer known.
  ShardId get_request_shard(uint64_t request_index) const;

  // Returns the operation of the last move from format version 5 on, or 0.
  uint64_t get_move_index() const {
    return previous_shards.empty() ? 0 : previous_shards.back().end_index;
  }

  VolumeId volume;
  ShardId shard;
  // In the directory: the operation that gave the volume its name, or 0 before format version 3.
  uint64_t name_index = 0;
  bool is_pinned = false;  // In the directory: whether the balancer must leave it in `shard`.
  // In the directory, from format version 5 on: the last, and those that a retry needs. Ascending.
  std::vector<ShardInterval> previous_shards;
};

struct GroupMembership {
  std::string name;            // Empty for a volume without a group.
  uint64_t request_index = 0;  // Of the request that set the group.
};

// What a volume keeps while a recovery has removed its name.
struct LostVolume {
  GroupMembership group;
  bool is_pinned = false;
};

proto::VolumeLocation to_proto(VolumeLocation location);
VolumeLocation from_proto(const proto::VolumeLocation& message);

// Maps volume names to shards, and holds the intents of the operations that change this mapping.
// An operation locks its names from begin_operation() to finish_operation(), and changes the
// mapping only at its end.
class VolumeDirectory {
 public:
  using Outcome = proto::ClusterCheckpointPiece::Outcome;

  static constexpr size_t kMaxNamesPerOperation = 8192;
  static constexpr size_t kMaxNameLength = 255;
  static constexpr size_t kMaxGroupSize = 256;
  static constexpr size_t kMaxGroupedVolumeCount = 100'000;  // Their list fits in one response.
  static constexpr size_t kMaxOperationCount = 1024;
  // A request is recognized as repeated until this many later ones have ended.
  static constexpr size_t kMaxOutcomeCount = 65536;

  const std::map<std::string, VolumeLocation>& get_volumes() const { return volumes_; }
  // The part of get_volumes() that is in the trash.
  std::ranges::subrange<std::map<std::string, VolumeLocation>::const_iterator> get_trashed_volumes()
      const;
  // Returns volume 0 if there is none, or if it got `name` after `request_index`.
  VolumeLocation find_volume(const std::string& name, uint64_t request_index) const;
  bool is_locked(const std::string& name) const { return locked_names_.contains(name); }

  // The unfinished operations, by request identifier.
  const std::map<std::string, proto::VolumeOperation>& get_operations() const {
    return operations_;
  }

  // Whether a move between shards is unfinished, and the operation of the last one that has begun.
  bool is_moving() const;
  uint64_t get_last_move() const { return last_move_; }

  // See proto::RemoveShardRequest.
  Status remove_shard(const proto::RemoveShardRequest& request, uint32_t shard_count);
  const std::set<ShardId>& get_removed_shards() const { return removed_shards_; }

  // Includes the volumes that are being created.
  uint64_t count_volumes(ShardId shard) const {
    return volume_counts_.contains(shard) ? volume_counts_.at(shard) : 0;
  }

  // Oldest first.
  const std::deque<Outcome>& get_outcomes() const { return outcomes_.get_values(); }

  // Returns nullptr unless the request has ended.
  const proto::ItemStatus* find_outcome(const std::string& request_id) const;

  // Returns the changes that the response to `request_id`, which has ended, must wait for.
  std::vector<proto::UnwitnessedChange> list_unwitnessed_changes(
      const std::string& request_id) const;

  // Whether a request with `prefix` has begun, or its outcome may be evicted. Scans all outcomes.
  bool may_have_accepted_request(const std::string& prefix) const;

  // Both require that `request_id` has no outcome. An outcome of a bare prefix also closes the
  // other identifiers with that prefix. See protocol/request_id.h.
  Status check_unexpired(const std::string& request_id) const;
  void add_outcome(const std::string& request_id, const proto::ItemStatus& status);

  // Every creation of a volume with a lower identifier has finished or been aborted.
  VolumeId get_creation_watermark() const;

  // Returns the shard of each of the volumes that the creation `request` would get now.
  // `filling_shard` receives the shard for the next volumes.
  std::vector<ShardId> select_shards(const proto::ChangeVolumesRequest& request,
                                     uint32_t shard_count, uint32_t max_shard_imbalance,
                                     ShardId& filling_shard) const;

  // Records the intent of a request, or its outcome if a name is wrong, unless either is already
  // recorded. Fails, with no effect, if the request is malformed or with kBusy.
  Status begin_operation(uint64_t index, const proto::ClusterCommand::BeginOperation& command,
                         uint32_t shard_count);

  // Fails with kBusy, and has no effect, unless the volume has the command's location and no lock.
  Status begin_renumbering(uint64_t index, const proto::ClusterCommand::BeginRenumbering& command);

  // Skips the next `count` volume identifiers.
  void reserve_identifiers(uint32_t count) { last_volume_ = last_volume_ + count; }

  // Both have no effect on a request that has ended. The first reason to abort is kept. A moved
  // volume remembers its shards as of the unanswered requests in `keys`.
  void abort_operation(const proto::ClusterCommand::AbortOperation& command);
  void finish_operation(const proto::ClusterCommand::FinishOperation& command,
                        FormatVersion version, const IdempotencyTable& keys);

  // Starts the next attempt of a snapshot operation, or records that the current one is confirmed.
  void advance_snapshot(uint64_t index, const proto::ClusterCommand::AdvanceSnapshot& command);

  // A volume keeps its group through a rename, and leaves it when it is deleted. While it is in
  // the trash, list_groups() omits it. A group that was set after `request_index` is not deleted.
  Status set_group(const proto::SetVolumeGroupRequest& request, uint64_t request_index);
  GroupMembership get_group(const std::string& volume_name) const;
  proto::VolumeGroupList list_groups(const proto::FindVolumesRequest& selection = {}) const;

  // Ends the unfinished operations without effect, and continues with identifiers above
  // `last_volume`.
  void start_generation(VolumeId last_volume);

  // Makes `name` refer to `location`, or removes it if that has volume 0. No name may be locked.
  // From format version 3 on, a volume that this has removed returns to its group, and from
  // version 5 on it keeps its pin.
  void correct_volume(const std::string& name, VolumeLocation location, FormatVersion version);

  // The volumes that correct_volume() has removed, and that are pinned or were in a group which has
  // not been set since.
  const std::map<VolumeId, LostVolume>& get_lost_members() const { return lost_members_; }

  void save_header(proto::ClusterCheckpointPiece::Header& header) const;
  void restore_piece(const proto::ClusterCheckpointPiece& piece);

 private:
  void join_group(const std::string& volume_name, const GroupMembership& group);
  void leave_group(const std::string& volume_name);
  Status check_names(const proto::ChangeVolumesRequest& request) const;
  Status check_no_clone_of_moving_volume(const proto::ChangeVolumesRequest& request) const;
  Status check_move(const proto::ChangeVolumesRequest& request) const;
  void finish_move(const proto::VolumeOperation& operation,
                   const HashSet<uint64_t>& unchanged_volumes, FormatVersion version,
                   const IdempotencyTable& keys);
  void assign_locations(proto::VolumeOperation& operation, uint32_t shard_count,
                        uint32_t max_shard_imbalance);
  void add_operation(proto::VolumeOperation operation);
  void add_volume(const std::string& name, VolumeLocation location,
                  const GroupMembership& group = {});
  void remove_volume(const std::string& name);

  std::map<std::string, VolumeLocation> volumes_;
  std::map<std::string, GroupMembership> groups_;               // By volume name.
  std::map<std::string, std::set<std::string>> group_members_;  // The inverse of `groups_`.
  std::map<VolumeId, LostVolume> lost_members_;
  std::map<std::string, proto::VolumeOperation> operations_;
  FifoTable<Outcome, &Outcome::request_id, kMaxOutcomeCount> outcomes_;
  uint64_t evicted_request_index_ = 0;  // The highest of the evicted outcomes.
  VolumeId last_volume_;
  ShardId filling_shard_{1};  // Where the last volume was created.
  uint64_t last_move_ = 0;
  std::set<ShardId> removed_shards_;

  // Derived from the members above.
  HashSet<std::string> locked_names_;
  std::map<ShardId, uint64_t> volume_counts_;  // Including the volumes that are being created.
};

// Whether `request` creates or clones volumes.
bool is_creation(const proto::ChangeVolumesRequest& request);

}  // namespace caldera
