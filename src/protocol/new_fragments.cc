#include "protocol/new_fragments.h"

namespace caldera {
namespace {

void append_chunks(const google::protobuf::RepeatedPtrField<proto::Chunk>& messages,
                   std::vector<NewFragments>& output) {
  for (const proto::Chunk& message : messages) {
    if (Result<Chunk> chunk = from_proto(message)) {
      output.push_back({*std::move(chunk)});
    }
  }
}

}  // namespace

std::vector<NewFragments> list_new_fragments(const proto::DestageRequest& request) {
  std::vector<NewFragments> output;
  for (const proto::Range& range : request.additions()) {
    append_chunks(range.chunks(), output);
  }
  return output;
}

std::vector<NewFragments> list_new_fragments(const proto::CompactRequest& request) {
  std::vector<NewFragments> output;
  append_chunks(request.added_chunks(), output);
  return output;
}

std::vector<NewFragments> list_new_fragments(const proto::FlattenRequest& request) {
  std::vector<NewFragments> output = list_new_fragments(request.merge());
  append_chunks(request.addition().chunks(), output);
  return output;
}

std::vector<NewFragments> list_new_fragments(const proto::RepairRequest& request) {
  const Result<Chunk> expected = from_proto(request.expected());
  const Result<Chunk> repaired = from_proto(request.repaired());
  if (!expected || !repaired) {
    return {};
  }
  NewFragments replaced{*repaired, 0};
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    if (expected->get_fragment_id({}, index) != repaired->get_fragment_id({}, index)) {
      replaced.fragments |= 1U << index;
    }
  }
  return {replaced};
}

}  // namespace caldera
