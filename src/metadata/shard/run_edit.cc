#include "metadata/shard/run_edit.h"

#include <algorithm>

namespace caldera {

Result<NewRun> claim_run(ReferenceValidator& validator, const proto::Run& run,
                         const google::protobuf::RepeatedPtrField<proto::Chunk>& chunks) {
  NewRun added{.run = from_proto(run)};
  if (run.base_version() >= run.last_version()) {
    return make_error(ErrorCode::kInvalidArgument, "run interval ({}, {}] is empty",
                      run.base_version(), run.last_version());
  }
  const HashSet<ObjectId> page_chunks(added.run.page_chunks.begin(), added.run.page_chunks.end());
  size_t page_chunk_count = 0;
  for (const proto::Chunk& message : chunks) {
    ASSIGN_OR_RETURN(Chunk chunk, validator.claim_chunk(message));
    if (page_chunks.contains(chunk.id)) {
      chunk.version = Version();
      ++page_chunk_count;
    } else if (!added.run.contains(chunk.version)) {
      chunk.version = added.run.last_version;
    }
    added.chunks.push_back(std::move(chunk));
  }
  if (page_chunk_count != added.run.page_chunks.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the run names {} page chunks, and the edit adds {} of them",
                      added.run.page_chunks.size(), page_chunk_count);
  }
  return added;
}

Status check_assumptions(const MapState& map, const proto::EditAssumptions& assumptions) {
  const Version scanned_version(assumptions.scanned_version());
  if (scanned_version > map.version) {
    return make_error(ErrorCode::kInvalidArgument,
                      "scanned_version={} is above version {} of map {}", scanned_version,
                      map.version, map.id);
  }
  const HashSet<uint64_t> assumed(assumptions.snapshot_versions().begin(),
                                  assumptions.snapshot_versions().end());
  for (const auto& [version, reference_count] : map.retained_versions) {
    if (version < scanned_version && !assumed.contains(version.value)) {
      return make_error(
          ErrorCode::kConflict,
          "map {} retains version {}, which the edit with scanned_version={} did not assume",
          map.id, version, scanned_version);
    }
  }
  return {};
}

bool has_stale_assumptions(const MapState& map, const proto::EditAssumptions& assumptions) {
  return (assumptions.was_writable() && !map.is_writable) ||
         std::ranges::any_of(assumptions.snapshot_versions(), [&](uint64_t version) {
           return !map.retained_versions.contains(Version(version));
         });
}

}  // namespace caldera
