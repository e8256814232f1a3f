// Request builders, and a shard state machine without Raft.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metadata/shard/shard_state_machine.h"

namespace caldera::shard_test {

inline constexpr ShardId kShard{1};
inline constexpr uint64_t kRangeBlockCount = 64;
inline constexpr uint64_t kVolumeBlockCount = 4 * kRangeBlockCount;
inline constexpr auto kApplied = proto::CommitResponse::APPLIED;
inline constexpr auto kFenced = proto::CommitResponse::FENCED;
inline constexpr auto kRejected = proto::CommitResponse::REJECTED;

// What a gateway knows about a volume that it holds.
struct Writer {
  SessionId session;
  LeaseId lease;
  MapId map;
  Version version;
};

NodeId get_node(uint32_t host);

// A chunk of 8 blocks on hosts 1 to 11.
Chunk make_chunk(ObjectId id);
Run make_run(uint64_t base_version, uint64_t last_version);
CommitEntry make_journal_entry(uint64_t block, uint32_t object_offset);

proto::CreateVolumesRequest make_create_request(uint64_t volume);
proto::TargetsRequest make_targets_request(uint64_t volume, const std::string& snapshot = "");

// The secret is derived from `gateway`.
proto::AttachRequest make_attach_request(uint64_t volume, const std::string& gateway,
                                         const std::string& snapshot = "");
proto::OpenAttachmentRequest make_open_request(SessionId session,
                                               const proto::AttachResponse& attached);
proto::ReleaseLeaseRequest make_release_request(const Writer& writer);
Writer make_writer(const proto::OpenAttachmentRequest& request,
                   const proto::OpenAttachmentResponse& response);

// Appends `entries` at the writer's version. A new segment is on hosts 1 to 11.
proto::CommitRequest make_commit_request(const Writer& writer, uint64_t segment_sequence,
                                         const std::vector<CommitEntry>& entries,
                                         const std::vector<Chunk>& chunks = {});

// Replaces (base_version, writer.version] with one run in range 0.
proto::DestageRequest make_destage_request(const Writer& writer, uint64_t base_version,
                                           const std::vector<Chunk>& chunks);

// Moves fragment 0 of `chunk` to `host`, under the name `replacement`.
proto::RepairRequest make_repair_request(MapId map, const Chunk& chunk, uint32_t host,
                                         ObjectId replacement);

// Returns nullopt for success.
std::optional<ErrorCode> get_error_code(const proto::ItemStatus& status);
std::optional<ErrorCode> get_error_code(const Result<proto::BatchResponse>& response);

std::vector<std::string> read_pieces(raft::Checkpoint& checkpoint);
Status restore_pieces(ShardStateMachine& machine, const std::vector<std::string>& pieces);

class ShardMachineTest : public testing::Test {
 protected:
  template <typename Request, typename Response>
  Result<Response> apply_command(commands::Command<Request, Response> command,
                                 const Request& request) {
    Response response;
    RETURN_IF_ERROR(decode_result(apply_entry(encode_command(command.type, request)), response));
    return response;
  }

  // Uses the log entry of the shard's format version.
  Result<proto::CommitResponse> apply_commit(const proto::CommitRequest& request);

  virtual std::string apply_entry(const std::string& entry) {
    return machine.apply(++last_index, entry);
  }

  const ShardState& get_state() const { return machine.get_state(); }
  const MapState& get_map(const Writer& writer) const { return get_state().maps.get(writer.map); }
  bool is_garbage(ObjectId object, uint32_t index = 0) const {
    return get_state().is_garbage({object, kShard, index});
  }

  void activate_newest_format() {
    proto::ActivateFormatRequest request;
    request.set_format_version(kNewestFormatVersion);
    EXPECT_TRUE(apply_command(commands::kActivateFormat, request));
  }

  // The activation revokes the lease of `writer`, which then opens volume 1 again.
  void activate_format_and_reopen(Writer& writer) {
    activate_newest_format();
    EXPECT_TRUE(apply_command(commands::kReleaseLease, make_release_request(writer)));
    writer = open_volume(1);
  }

  SessionId open_session();
  void close_session(SessionId session);
  void advance_watermark(SessionId session, uint64_t watermark);

  // Creates `volume` unless it exists, and opens it at "gateway-0" in a new session.
  Writer open_volume(uint64_t volume);

  // Advances the writer's version if the commit applies.
  proto::CommitResponse::Outcome commit_entries(Writer& writer, uint64_t segment_sequence,
                                                const std::vector<CommitEntry>& entries,
                                                const std::vector<Chunk>& chunks = {});

  // Commits one block in the segment `sequence`, and destages it to the chunk `sequence` + 1.
  Chunk write_run(Writer& writer, uint64_t sequence);

  std::optional<ErrorCode> create_snapshot(uint64_t volume, const std::string& name);
  std::optional<ErrorCode> delete_volume(uint64_t volume);
  Result<proto::PinSnapshotsResponse> pin_snapshot(uint64_t volume, const std::string& name,
                                                   uint64_t clone);
  std::optional<ErrorCode> retire_node(uint32_t host, bool only_if_unreferenced);
  void mark_missing(const FragmentId& fragment);

  ShardStateMachine machine{kShard};
  uint64_t last_index = 0;
};

}  // namespace caldera::shard_test
