// The commit of one session's writes to any number of maps. From format version 2, the bytes of the
// request are also the shard's log entry. docs/formats/shard.md has the layout.
#pragma once

#include <algorithm>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "base/format_version.h"
#include "protocol/incarnation.h"
#include "protocol/map_types.h"
#include "protocol/shard.pb.h"
#include "protocol/write_records.h"

namespace caldera {

inline constexpr uint8_t kCommitCommandType = 90;

struct CommitHeader {
  uint8_t format_version = kFormatVersion2;  // These two start each command of a shard's log.
  uint8_t command_type = kCommitCommandType;
  uint8_t has_incarnations = 0;  // If not 0, each placement has FragmentIncarnations.
  uint8_t has_challenge = 0;
  uint32_t shard = 0;
  SessionId session;
  uint64_t watermark = 0;
  uint32_t map_count = 0;
  // The records after the maps: placements, their incarnations, and a challenge. All have one size,
  // so release 0.3.0 takes the latter two for unused placements.
  uint32_t trailer_record_count = 0;
};
static_assert(sizeof(CommitHeader) == 32);

// Appends entries with versions base_version + 1, base_version + 2, ... to a tail: all or none.
struct MapCommitHeader {
  MapId map;
  Epoch epoch;
  Version base_version;
  uint64_t segment_sequence = 0;  // The segment of the kJournal entries, in the committing session.
  // CommitBuilder sets the remaining fields.
  uint32_t placement_index = 0;  // Used if the segment is not yet referenced.
  uint32_t chunks_size = 0;
  uint64_t entry_count = 0;
};
static_assert(sizeof(MapCommitHeader) == 48);

// The response has one for each map of the request.
struct MapCommitResult {
  proto::CommitResponse::Outcome outcome = proto::CommitResponse::FENCED;
  uint32_t reserved = 0;
  Version last_snapshot_version;  // 0 if there is no snapshot.
  uint64_t edit_count = 0;
};
using CommitResults = std::vector<MapCommitResult>;

class CommitBuilder {
 public:
  CommitBuilder(ShardId shard, SessionId session);

  // `placement` is that of the segment or the chunk, or null. `chunks` are new, and each is within
  // one range. `write_records` are for the table of `attachment`.
  void add_map(MapCommitHeader header, const Placement* placement = nullptr,
               std::span<const Chunk> chunks = {}, std::span<const WriteRecord> write_records = {},
               AttachmentId attachment = {},
               const std::optional<FragmentIncarnations>& incarnations = {});
  // `chunks` is a serialized proto::MapCommit with only chunks, write records and an attachment.
  void add_encoded_map(MapCommitHeader header, const Placement* placement, std::string_view chunks,
                       const std::optional<FragmentIncarnations>& incarnations = {});

  // Adds `entry` to the last map.
  void add_entry(const CommitEntry& entry) {
    append_record(bytes_, entry);
    ++map_header_.entry_count;
  }

  size_t size() const { return bytes_.size(); }

  // Returns the request. The builder is unusable afterwards.
  std::string finish(uint64_t watermark);

 private:
  void store_map_header();

  CommitHeader header_;
  MapCommitHeader map_header_;
  size_t map_header_offset_ = 0;
  std::vector<std::pair<Placement, FragmentIncarnations>> placements_;
  std::string bytes_;
};

// Returns `request`, a result of CommitBuilder, with `challenge`. See proto::DestageRequest.
std::string add_challenge(std::string_view request, std::string_view challenge);

// The part of a commit for one map.
struct MapCommit : MapCommitHeader {
  ByteSpan chunks;  // See CommitBuilder::add_encoded_map().
  ByteSpan entries;

  CommitEntry get_entry(size_t index) const {
    return load_record<CommitEntry>(entries.subspan(index * sizeof(CommitEntry)));
  }
};

// Reads a request in place.
class CommitView {
 public:
  // Verifies the command type and all sizes. Fails with kInvalidArgument.
  static Result<CommitView> parse(ByteSpan bytes);

  const CommitHeader& get_header() const { return header_; }
  ByteSpan get_bytes() const { return bytes_; }

  bool has_incarnations() const { return header_.has_incarnations != 0; }
  uint32_t get_placement_count() const;
  FragmentIncarnations get_incarnations(uint32_t placement_index) const;
  std::string_view get_challenge() const;

  // Returns a placement of invalid nodes if there is none at `index`.
  Placement get_placement(uint32_t index) const;

  // Calls `visit(const MapCommit&)` for each map, in order.
  template <typename Visitor>
  void visit_maps(Visitor visit) const {
    ByteSpan remaining = bytes_.subspan(sizeof(CommitHeader));
    for (uint32_t index = 0; index < header_.map_count; ++index) {
      MapCommit commit{load_record<MapCommitHeader>(remaining)};
      commit.chunks = remaining.subspan(sizeof(MapCommitHeader), commit.chunks_size);
      remaining = remaining.subspan(sizeof(MapCommitHeader) + commit.chunks_size);
      commit.entries = remaining.first(commit.entry_count * sizeof(CommitEntry));
      remaining = remaining.subspan(commit.entries.size());
      visit(commit);
    }
  }

 private:
  explicit CommitView(ByteSpan bytes) : header_(load_record<CommitHeader>(bytes)), bytes_(bytes) {}

  ByteSpan get_trailer_record(uint32_t index) const;

  CommitHeader header_;
  ByteSpan bytes_;
};

// Conversions to and from the log entry of format version 1.
proto::CommitRequest to_proto(const CommitView& commit);
std::string encode_commit(const proto::CommitRequest& request);

}  // namespace caldera
