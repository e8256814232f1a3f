#include "shard_test_support.h"

#include "protocol/export_name.h"
#include "support/commit_messages.h"

namespace caldera::shard_test {

NodeId get_node(uint32_t host) { return make_node_id(HostId(host), 1); }

Chunk make_chunk(ObjectId id) {
  Chunk chunk{.id = id, .block_count = 8};
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    chunk.placement[index] = get_node(index + 1);
  }
  return chunk;
}

Run make_run(uint64_t base_version, uint64_t last_version) {
  return {.base_version = Version(base_version),
          .last_version = Version(last_version),
          .entry_count = 1,
          .root = "root"};
}

CommitEntry make_journal_entry(uint64_t block, uint32_t object_offset) {
  return {.first_block = block,
          .block_count = 1,
          .object_offset = object_offset,
          .checksum = 7,
          .kind = EntryKind::kJournal};
}

proto::CreateVolumesRequest make_create_request(uint64_t volume) {
  proto::CreateVolumesRequest request;
  request.set_range_block_count(kRangeBlockCount);
  proto::CreateVolumesRequest::Item& item = *request.add_items();
  item.set_volume(volume);
  item.set_name(fmt::format("vm{}", volume));
  item.set_size_bytes(kVolumeBlockCount * kBlockSize);
  return request;
}

proto::TargetsRequest make_targets_request(uint64_t volume, const std::string& snapshot) {
  proto::TargetsRequest request;
  *request.add_targets() = to_proto(AttachmentTarget{VolumeId(volume), snapshot});
  return request;
}

proto::AttachRequest make_attach_request(uint64_t volume, const std::string& gateway,
                                         const std::string& snapshot) {
  proto::AttachRequest request;
  proto::AttachRequest::Item& item = *request.add_items();
  *item.mutable_target() = to_proto(AttachmentTarget{VolumeId(volume), snapshot});
  item.set_gateway(gateway);
  item.set_secret(std::string(kAttachmentSecretSize, gateway.back()));
  return request;
}

proto::OpenAttachmentRequest make_open_request(SessionId session,
                                               const proto::AttachResponse& attached) {
  proto::OpenAttachmentRequest request;
  request.set_session(session.value);
  request.set_attachment(attached.attachments(0).attachment());
  request.set_secret(attached.attachments(0).secret());
  request.set_gateway(attached.attachments(0).gateway());
  return request;
}

proto::ReleaseLeaseRequest make_release_request(const Writer& writer) {
  proto::ReleaseLeaseRequest request;
  request.set_session(writer.session.value);
  *request.mutable_lease() = to_proto(writer.lease);
  return request;
}

Writer make_writer(const proto::OpenAttachmentRequest& request,
                   const proto::OpenAttachmentResponse& response) {
  return {.session = SessionId(request.session()),
          .lease = {AttachmentId(request.attachment()), Epoch(response.epoch())},
          .map = MapId(response.map())};
}

proto::CommitRequest make_commit_request(const Writer& writer, uint64_t segment_sequence,
                                         const std::vector<CommitEntry>& entries,
                                         const std::vector<Chunk>& chunks) {
  proto::CommitRequest request;
  request.set_session(writer.session.value);
  *request.add_placements()->mutable_nodes() = to_proto(make_chunk({})).nodes();
  proto::MapCommit& commit = *request.add_commits();
  commit.set_map(writer.map.value);
  commit.set_epoch(writer.lease.epoch.value);
  commit.set_base_version(writer.version.value);
  commit.set_segment_sequence(segment_sequence);
  for (const CommitEntry& entry : entries) {
    append_record(*commit.mutable_entries(), entry);
  }
  for (const Chunk& chunk : chunks) {
    *commit.add_chunks() = to_proto(chunk);
  }
  return request;
}

proto::DestageRequest make_destage_request(const Writer& writer, uint64_t base_version,
                                           const std::vector<Chunk>& chunks) {
  proto::DestageRequest request;
  request.set_session(writer.session.value);
  request.set_map(writer.map.value);
  request.set_epoch(writer.lease.epoch.value);
  request.set_base_version(base_version);
  request.set_last_version(writer.version.value);
  proto::Range& range = *request.add_additions();
  *range.add_runs() = to_proto(make_run(base_version, writer.version.value));
  for (const Chunk& chunk : chunks) {
    *range.add_chunks() = to_proto(chunk);
  }
  return request;
}

proto::RepairRequest make_repair_request(MapId map, const Chunk& chunk, uint32_t host,
                                         ObjectId replacement) {
  Chunk repaired = chunk;
  repaired.replace_fragment(0, get_node(host), replacement);
  proto::RepairRequest request;
  request.set_session(replacement.session.value);
  request.set_map(map.value);
  *request.mutable_expected() = to_proto(chunk);
  *request.mutable_repaired() = to_proto(repaired);
  return request;
}

std::optional<ErrorCode> get_error_code(const proto::ItemStatus& status) {
  return status.error_code() == 0 ? std::nullopt
                                  : std::optional(static_cast<ErrorCode>(status.error_code()));
}

std::optional<ErrorCode> get_error_code(const Result<proto::BatchResponse>& response) {
  return response ? get_error_code(response->statuses(0)) : response.error().code;
}

std::vector<std::string> read_pieces(raft::Checkpoint& checkpoint) {
  std::vector<std::string> pieces;
  while (std::optional<std::string> piece = checkpoint.read_piece()) {
    pieces.push_back(std::move(*piece));
  }
  return pieces;
}

Status restore_pieces(ShardStateMachine& machine, const std::vector<std::string>& pieces) {
  const auto restorer = machine.begin_restore();
  for (const std::string& piece : pieces) {
    RETURN_IF_ERROR(restorer->add_piece(piece));
  }
  return restorer->finish();
}

SessionId ShardMachineTest::open_session() {
  return SessionId(apply_command(commands::kOpenSession, {}).value().session());
}

void ShardMachineTest::close_session(SessionId session) {
  proto::CloseSessionRequest request;
  request.set_session(session.value);
  EXPECT_TRUE(apply_command(commands::kCloseSession, request));
}

void ShardMachineTest::advance_watermark(SessionId session, uint64_t watermark) {
  proto::RenewSessionRequest request;
  request.set_session(session.value);
  request.set_watermark(watermark);
  EXPECT_TRUE(apply_command(commands::kAdvanceWatermark, request));
}

Writer ShardMachineTest::open_volume(uint64_t volume) {
  EXPECT_EQ(get_error_code(apply_command(commands::kCreateVolumes, make_create_request(volume))),
            std::nullopt);
  const auto attached = apply_command(commands::kAttach, make_attach_request(volume, "gateway-0"));
  const auto request = make_open_request(open_session(), attached.value());
  Writer writer = make_writer(request, apply_command(commands::kOpenAttachment, request).value());
  writer.version = get_map(writer).version;
  return writer;
}

Result<proto::CommitResponse> ShardMachineTest::apply_commit(const proto::CommitRequest& request) {
  const std::string result =
      apply_entry(get_state().format_version < kFormatVersion2
                      ? encode_command(commands::kVersion1CommitType, request)
                      : encode_commit(request));
  ASSIGN_OR_RETURN(const ByteSpan body, get_result_body(result));
  return parse_commit_response(to_string_view(body));
}

proto::CommitResponse::Outcome ShardMachineTest::commit_entries(
    Writer& writer, uint64_t segment_sequence, const std::vector<CommitEntry>& entries,
    const std::vector<Chunk>& chunks) {
  const auto request = make_commit_request(writer, segment_sequence, entries, chunks);
  const auto outcome = apply_commit(request).value().outcomes(0);
  if (outcome == kApplied) {
    writer.version = writer.version + entries.size();
  }
  return outcome;
}

Chunk ShardMachineTest::write_run(Writer& writer, uint64_t sequence) {
  const Chunk chunk = make_chunk({writer.session, sequence + 1});
  EXPECT_EQ(commit_entries(writer, sequence, {make_journal_entry(0, 0)}), kApplied);
  const uint64_t base_version = get_map(writer).destaged_version.value;
  EXPECT_TRUE(
      apply_command(commands::kDestage, make_destage_request(writer, base_version, {chunk})));
  return chunk;
}

std::optional<ErrorCode> ShardMachineTest::create_snapshot(uint64_t volume,
                                                           const std::string& name) {
  proto::CreateSnapshotsRequest request;
  *request.mutable_targets() = make_targets_request(volume, name).targets();
  return get_error_code(apply_command(commands::kCreateSnapshots, request).value().statuses(0));
}

std::optional<ErrorCode> ShardMachineTest::delete_volume(uint64_t volume) {
  proto::DeleteVolumesRequest request;
  request.add_volumes(volume);
  return get_error_code(apply_command(commands::kDeleteVolumes, request));
}

Result<proto::PinSnapshotsResponse> ShardMachineTest::pin_snapshot(uint64_t volume,
                                                                   const std::string& name,
                                                                   uint64_t clone) {
  proto::PinSnapshotsRequest request;
  proto::PinSnapshotsRequest::Item& item = *request.add_items();
  *item.mutable_snapshot() = to_proto(AttachmentTarget{VolumeId(volume), name});
  item.set_clone(clone);
  return apply_command(commands::kPinSnapshots, request);
}

std::optional<ErrorCode> ShardMachineTest::retire_node(uint32_t host, bool only_if_unreferenced) {
  proto::RetireNodesRequest request;
  request.add_nodes(get_node(host).value);
  request.set_only_if_unreferenced(only_if_unreferenced);
  return get_error_code(apply_command(commands::kRetireNodes, request));
}

void ShardMachineTest::mark_missing(const FragmentId& fragment) {
  proto::ReportMissingRequest request;
  append_record(*request.mutable_fragments(), fragment);
  EXPECT_TRUE(apply_command(commands::kMarkMissing, request));
}

}  // namespace caldera::shard_test
