// The replicated state of a shard. Only the commands in commands.h modify it.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/format_version.h"
#include "metadata/recovery/history.h"
#include "metadata/shard/attachment_clients.h"
#include "metadata/shard/map_state.h"
#include "metadata/shard/reference_index.h"
#include "metadata/shard/shard_log.pb.h"
#include "metadata/shard/snapshot_list.h"
#include "metadata/shard/source_table.h"
#include "protocol/export_name.h"
#include "protocol/incarnation.h"
#include "protocol/shard.pb.h"
#include "protocol/volume.pb.h"
#include "protocol/write_records.h"

namespace caldera {

struct VolumeState {
  std::string name;
  uint64_t size_bytes = 0;
  MapId map;
  AttachmentId attachment;  // 0 if detached.
  SnapshotList snapshots;
  std::optional<proto::VolumeLimits> limits;
  bool is_protected = false;                                  // From deletion.
  std::shared_ptr<const proto::VolumeAttributes> attributes;  // May be null.
  // The newest attempt of a snapshot in several shards, and its snapshot until it is resolved.
  uint64_t snapshot_attempt = 0;
  std::shared_ptr<const SnapshotState> prepared_snapshot;
  uint64_t last_operation = 0;  // The newest rename or deletion, also if it was refused.
  uint64_t attach_index = 0;    // As in SnapshotState.

  const SnapshotState* find_snapshot(std::string_view snapshot_name) const;

  // Includes those of the snapshots.
  std::vector<AttachmentId> list_attachments() const;

  // The snapshot must exist, and the caller must not change its name.
  SnapshotState& get_mutable_snapshot(std::string_view snapshot_name);
};

// A volume, or one of its snapshots if `snapshot` is not empty.
struct AttachmentTarget {
  VolumeId volume;
  std::string snapshot;

  friend auto operator<=>(const AttachmentTarget&, const AttachmentTarget&) = default;
};

struct AttachmentState {
  bool is_exclusive() const { return !is_shared && target.snapshot.empty(); }

  Ownership get_ownership() const {
    return is_exclusive() && clients.ownership.revision == 0
               ? Ownership::from_legacy_writer(clients.writer)
               : clients.ownership;
  }

  // See proto::MoveAttachmentsRequest.
  bool may_move_automatically() const {
    const Ownership& ownership = clients.ownership;
    return is_held && holder_address != pinned_address && ownership.owner &&
           !ownership.owner->is_direct() && ownership.waiters.empty();
  }

  // Returns the client of the owner, unless that is disconnected.
  std::optional<ClientId> find_active_owner() const {
    const Ownership& ownership = clients.ownership;
    return ownership.owner && !ownership.min_takeover_client
               ? std::optional(ownership.owner->client)
               : std::nullopt;
  }

  // Whether the members of `group` may hold the attachment.
  bool is_at_group(const std::string& group) const {
    return !group.empty() && (group == gateway || group == default_group);
  }

  // Whether a client without a relay is the owner. It may be unable to reconnect, and knows only
  // the address in its URI.
  bool has_direct_owner() const {
    const Ownership& ownership = clients.ownership;
    return find_active_owner() && ownership.owner->is_direct() && !ownership.is_owner_designated &&
           !ownership.is_owner_inherited;
  }

  AttachmentTarget target;
  std::string gateway;
  // See protocol/gateway_group.h. In format version 4, that of `gateway` at its last open. From
  // version 5, the attach sets it, and it stays if `gateway` leaves that group or the cluster.
  std::string default_group;
  std::string secret;
  bool is_shared = false;
  // The newest lease, which is current if `is_held`.
  bool is_held = false;
  Epoch epoch;
  SessionId session;
  std::string holder_token;
  std::string holder_address;       // Where the other members of a gateway group reach the holder.
  std::string destination_address;  // The member that a move has reserved the next lease for.
  std::string pinned_address;       // The member that an operator has moved the attachment to.
  AttachmentClients clients;
  WriteRecordTable write_records;  // From format version 3 on.
};

struct LeaseId {
  AttachmentId attachment;
  Epoch epoch;

  friend auto operator<=>(const LeaseId&, const LeaseId&) = default;
};

struct RevokedLease {
  AttachmentTarget target;
  bool is_expired = false;  // Whether no lease covers it any more.
};

struct SessionState {
  std::string owner;
  uint64_t watermark = 0;
  std::map<LeaseId, RevokedLease> revoked_leases;
};

// The version that a clone's creation retained.
struct PinState {
  MapId map;
  Version version;
  uint64_t size_bytes = 0;
  bool is_release_deferred = false;  // Until reclamation resumes.
};

struct CachedResponse {
  std::string request_id;
  std::string response;
};

// What a checkpoint stores. A copy is cheap, and later commands do not affect it.
struct ShardTables {
  FormatVersion format_version = kFormatVersion1;
  uint64_t applied_index = 0;
  History history;
  uint64_t last_identifier = 0;  // Of maps and attachments.
  CopyOnWriteTable<SessionId, SessionState> sessions;
  CopyOnWriteTable<MapId, MapState> maps;
  CopyOnWriteTable<VolumeId, VolumeState> volumes;
  CopyOnWriteTable<AttachmentId, AttachmentState> attachments;
  CopyOnWriteTable<VolumeId, PinState> pins;  // By clone.
  // Pins in other shards whose clone's map is gone.
  std::map<VolumeId, ShardId> pending_unpins;
  // The last move of each volume that has entered or left the shard. See move_records.h.
  CopyOnWriteTable<VolumeId, proto::shard_log::MoveRecord> moves;
  CopyOnWriteTable<AttachmentId, VolumeId> moved_attachments;  // Those that have left.
  uint64_t min_export_operation = 0;  // For both, see proto::shard_log::FenceMovesRequest.
  uint64_t min_import_operation = 0;
  // Identifiers below the watermark or in a tombstone set can no longer be created or pinned.
  VolumeId creation_watermark;
  std::set<VolumeId> volume_tombstones;
  std::set<VolumeId> pin_tombstones;
  SourceTable sources;
  std::set<NodeId> retired_nodes;
  HashMap<NodeId, Incarnation> node_incarnations;  // Only FragmentAdmission reads them.
  std::map<uint64_t, uint64_t> schedule_runs;      // The newest run of each snapshot schedule.
  std::deque<std::shared_ptr<const CachedResponse>> responses;  // Oldest first.
  uint64_t evicted_request_index = 0;  // The highest among the evicted responses.
};

// Receives events while a command is applied. It must not read or modify the state's maps.
class ShardObserver {
 public:
  virtual ~ShardObserver() = default;

  // The map was created, modified or dropped.
  virtual void record_map_change(MapId map) = 0;
  virtual void record_unreferenced_fragment(NodeId node, const FragmentId& fragment) = 0;
  virtual void record_revocation(SessionId session, LeaseId lease) = 0;
  // A revoked lease was released or has expired.
  virtual void record_lease_end() = 0;
  // ShardState::pending_exports has changed.
  virtual void record_export_change() {}
};

struct ShardState : ShardTables {
  explicit ShardState(ShardId shard_id) : shard(shard_id), references(shard_id) {}

  ShardId shard;
  ShardObserver* observer = nullptr;
  uint64_t request_index = 0;  // Of the command that is being applied, or 0.
  Instant apply_time;  // Of the last commit, by this replica's clock. No result depends on it.
  uint64_t commit_position = 0;  // Of the last commit. A checkpoint omits it.

  // Derived from the tables.
  ReferenceIndex references;
  uint64_t tail_entry_count = 0;
  std::set<MapId> unused_maps;  // Too large to drop in one command.
  std::set<VolumeId> pending_exports;
  std::set<std::pair<SessionId, AttachmentId>> current_leases;
  std::multiset<AttachmentTarget> draining_targets;  // One for each unexpired revoked lease.

  // Whether commits may yet be replayed from the witnesses. No map may lose its holder until then.
  bool may_lack_commits() const {
    return format_version >= kFormatVersion4 && history.needs_confirmation();
  }

  // Whether `fragment` may be deleted. Once true, it stays true.
  bool is_garbage(const FragmentId& fragment) const;

  // Whether the session of `object` can no longer add a reference to it.
  bool is_past_watermark(ObjectId object) const;

  // Returns the referenced chunk `id`.
  std::optional<Chunk> find_chunk(ObjectId id) const;

  // Returns the maps through which `volume` and its snapshots inherit data: the current one, and
  // the one that was cloned, if a snapshot from before a rollback still needs it.
  std::set<MapId> list_inheriting_maps(const VolumeState& volume) const;

  std::vector<AttachmentId> list_held_attachments(SessionId session) const;

  // Whether no revoked lease can still serve reads of `volume` or of its snapshots.
  bool is_drained(VolumeId volume) const;

  // Returns VOLUME or VOLUME@SNAPSHOT. The volume must exist.
  std::string format_target(const AttachmentTarget& target) const;

  // Fails with kConflict, naming the gateway, if the attachment `id` exists.
  Status check_detached(AttachmentId id) const;

  // Fails with kSessionClosed.
  Result<const SessionState*> get_session(SessionId id) const;

  // These fail with kNotFound. An unused map and a volume in the trash count as absent, and so
  // does a snapshot that was taken after `request_index`.
  Result<const MapState*> get_map(MapId id) const;
  Result<const VolumeState*> get_volume(VolumeId id) const;
  Result<const SnapshotState*> get_snapshot(const proto::Target& target) const;
};

AttachmentTarget from_proto(const proto::Target& message);
proto::Target to_proto(const AttachmentTarget& target);
LeaseId from_proto(const proto::AttachmentLease& message);
proto::AttachmentLease to_proto(LeaseId lease);

}  // namespace caldera
