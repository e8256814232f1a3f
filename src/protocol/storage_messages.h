// The fixed-layout bodies of the appends and reads that a storage node serves. Each request names
// the node's identity, and fails with kUnavailable on any other node.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "protocol/identifiers.h"
#include "protocol/storage.pb.h"

namespace caldera {

struct AppendExtent {
  FragmentId fragment;
  uint32_t offset = 0;
  uint32_t length = 0;
  uint32_t checksum = 0;  // The CRC32C of the extent's data.
  uint32_t reserved = 0;

  friend bool operator==(const AppendExtent&, const AppendExtent&) = default;
};
static_assert(sizeof(AppendExtent) == 40);

// Adds `extents` to `output`, in 16 bytes each and 32 for each change of the session.
void pack_extents(std::span<const AppendExtent> extents, std::string& output);

// Replaces `extents` with the contents of `packed`. Fails with kInvalidArgument.
Status unpack_extents(ByteSpan packed, std::vector<AppendExtent>& extents);

// Durably appends to segment fragments, and creates those whose offset is 0. The payload is the
// concatenated data. Nothing is stored on an error. kConflict: an offset is not the length of its
// fragment. kCorrupt: a checksum does not match.
struct AppendMessage {
  NodeId node;
  std::vector<AppendExtent> extents;
};

// These reuse the memory of their last argument. The second fails with kInvalidArgument.
void encode_append_message(const AppendMessage& message, std::string& body);
Status parse_append_message(ByteSpan body, AppendMessage& message);

// The body of an append's response. It has the fields of proto::NodeSpace. The payload is the
// node's Incarnation.
struct SpaceReport {
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t user_available_bytes = 0;
  uint64_t rejects_writes = 0;
};

SpaceReport make_space_report(const proto::NodeSpace& space);

// Fails with kCorrupt.
Result<proto::NodeSpace> parse_space_report(ByteSpan body);

struct ByteRange {
  uint32_t offset = 0;
  uint32_t length = 0;
};

enum class ReadClass : uint16_t {
  kForeground,
  kBackground,
  kRepair,  // A background read that frees no space.
};

// Reads the ascending ByteRanges that follow this header; the response has no body, and its payload
// is their concatenation. The node verifies a segment's data, and the reader verifies a chunk's
// rows. kNotFound: the fragment is absent or too short. kCorrupt or kIo: it is damaged.
struct ReadHeader {
  FragmentId fragment;
  NodeId node;
  ReadClass read_class = ReadClass::kForeground;
  // If not 0, returns what is left of a damaged or short fragment: unverified, with zeros for the
  // other bytes.
  uint16_t is_salvage = 0;
};

// The whole body of a read of one range.
struct SingleRangeRead {
  ReadHeader header;
  ByteRange range;
};
static_assert(sizeof(SingleRangeRead) == 40);

struct ReadMessage {
  ReadHeader header;
  std::vector<ByteRange> ranges;
};

std::string encode_read_message(const ReadHeader& header, std::span<const ByteRange> ranges);

// Fails with kInvalidArgument.
Result<ReadMessage> parse_read_message(ByteSpan body);

}  // namespace caldera
