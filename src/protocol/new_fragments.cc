#include "protocol/new_fragments.h"

namespace caldera {
namespace {

void append_chunks(google::protobuf::RepeatedPtrField<proto::Chunk>& messages,
                   std::vector<NewFragments>& output) {
  for (proto::Chunk& message : messages) {
    if (Result<Chunk> chunk = from_proto(message)) {
      output.push_back({.chunk = *std::move(chunk), .message = &message});
    }
  }
}

}  // namespace

std::vector<NewFragments> list_new_fragments(proto::DestageRequest& request) {
  std::vector<NewFragments> output;
  for (proto::Range& range : *request.mutable_additions()) {
    append_chunks(*range.mutable_chunks(), output);
  }
  return output;
}

std::vector<NewFragments> list_new_fragments(proto::CompactRequest& request) {
  std::vector<NewFragments> output;
  append_chunks(*request.mutable_added_chunks(), output);
  return output;
}

std::vector<NewFragments> list_new_fragments(proto::FlattenRequest& request) {
  std::vector<NewFragments> output;
  if (request.has_merge()) {
    output = list_new_fragments(*request.mutable_merge());
  }
  if (request.has_addition()) {
    append_chunks(*request.mutable_addition()->mutable_chunks(), output);
  }
  return output;
}

std::vector<NewFragments> list_new_fragments(proto::RepairRequest& request) {
  const Result<Chunk> expected = from_proto(request.expected());
  const Result<Chunk> repaired = from_proto(request.repaired());
  if (!expected || !repaired) {
    return {};
  }
  NewFragments replaced{*repaired, 0, request.mutable_repaired()};
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    if (expected->get_fragment_id({}, index) != repaired->get_fragment_id({}, index)) {
      replaced.fragments |= 1U << index;
    }
  }
  return {replaced};
}

}  // namespace caldera
