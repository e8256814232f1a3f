#include "protocol/storage_messages.h"

#include <algorithm>

namespace caldera {
namespace {

// Precedes consecutive extents whose names differ only in the lower half of the sequence.
struct ExtentGroup {
  FragmentId base;
  uint64_t extent_count;
};

struct PackedExtent {
  uint32_t sequence_offset;  // From the sequence of ExtentGroup::base.
  uint32_t offset;
  uint32_t length;
  uint32_t checksum;
};

FragmentId get_group_base(FragmentId id) {
  id.object.sequence &= ~uint64_t{UINT32_MAX};
  return id;
}

}  // namespace

void pack_extents(std::span<const AppendExtent> extents, std::string& output) {
  while (!extents.empty()) {
    const FragmentId base = get_group_base(extents.front().fragment);
    const auto is_in_group = [&](const AppendExtent& extent) {
      return get_group_base(extent.fragment) == base;
    };
    const size_t extent_count = std::ranges::find_if_not(extents, is_in_group) - extents.begin();
    append_record(output, ExtentGroup{base, extent_count});
    for (const AppendExtent& extent : extents.first(extent_count)) {
      append_record(output, PackedExtent{static_cast<uint32_t>(extent.fragment.object.sequence),
                                         extent.offset, extent.length, extent.checksum});
    }
    extents = extents.subspan(extent_count);
  }
}

Status unpack_extents(ByteSpan packed, std::vector<AppendExtent>& extents) {
  extents.clear();
  while (packed.size() >= sizeof(ExtentGroup)) {
    const auto [base, extent_count] = load_record<ExtentGroup>(packed);
    if (extent_count == 0 ||
        extent_count > (packed.size() - sizeof(ExtentGroup)) / sizeof(PackedExtent)) {
      break;
    }
    packed = packed.subspan(sizeof(ExtentGroup));
    for (size_t index = 0; index < extent_count; ++index) {
      const auto [sequence_offset, offset, length, checksum] = load_record<PackedExtent>(packed);
      extents.push_back({base, offset, length, checksum});
      extents.back().fragment.object.sequence += sequence_offset;
      packed = packed.subspan(sizeof(PackedExtent));
    }
  }
  if (!packed.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "extent group is malformed: extent_index={} remaining_size={}",
                      extents.size(), packed.size());
  }
  return {};
}

void encode_append_message(const AppendMessage& message, std::string& body) {
  body.clear();
  append_record(body, message.node);
  pack_extents(message.extents, body);
}

Status parse_append_message(ByteSpan body, AppendMessage& message) {
  if (body.size() < sizeof(NodeId)) {
    return make_error(ErrorCode::kInvalidArgument, "append is malformed: body_size={}",
                      body.size());
  }
  message.node = load_record<NodeId>(body);
  return unpack_extents(body.subspan(sizeof(NodeId)), message.extents);
}

SpaceReport make_space_report(const proto::NodeSpace& space) {
  return {space.capacity_bytes(), space.used_bytes(), space.user_available_bytes(),
          space.rejects_writes() ? 1U : 0U};
}

Result<proto::NodeSpace> parse_space_report(ByteSpan body) {
  if (body.size() != sizeof(SpaceReport)) {
    return make_error(ErrorCode::kCorrupt, "space report has {} bytes, expected {}", body.size(),
                      sizeof(SpaceReport));
  }
  const auto report = load_record<SpaceReport>(body);
  proto::NodeSpace space;
  space.set_capacity_bytes(report.capacity_bytes);
  space.set_used_bytes(report.used_bytes);
  space.set_user_available_bytes(report.user_available_bytes);
  space.set_rejects_writes(report.rejects_writes != 0);
  return space;
}

std::string encode_read_message(const ReadHeader& header, std::span<const ByteRange> ranges) {
  std::string body;
  body.reserve(sizeof(header) + ranges.size_bytes());
  append_record(body, header);
  body.append(to_string_view(std::as_bytes(ranges)));
  return body;
}

Result<ReadMessage> parse_read_message(ByteSpan body) {
  if (body.size() >= sizeof(ReadHeader)) {
    const auto header = load_record<ReadHeader>(body);
    auto ranges = parse_records<ByteRange>(to_string_view(body.subspan(sizeof(header))));
    if (ranges && header.read_class <= ReadClass::kRepair) {
      return ReadMessage{header, *std::move(ranges)};
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "read is malformed: body_size={}", body.size());
}

}  // namespace caldera
