#include "storage/recovery.h"

#include "base/log.h"
#include "storage/checkpoint.h"
#include "wal/salvage.h"

namespace caldera::storage {
namespace {

Task<Status> load_part(wal::DiskSpace& space, const wal::BlobPart& part, ReplayState& replay) {
  Result<Buffer> intact = co_await space.read_blob_part(part);
  if (!has_error(intact, ErrorCode::kCorrupt)) {
    CO_ASSIGN_OR_RETURN(const Buffer records, std::move(intact));
    co_return apply_records(replay, 0, records.get_bytes());
  }
  log_warning("checkpoint is damaged, continuing with its well-formed records",
              {{"error", intact.error()}});
  CO_ASSIGN_OR_RETURN(
      const wal::SalvagedData pages,
      co_await wal::salvage_extents(space.get_disk(), part.allocation->get_extents(), 0,
                                    round_up(part.length, wal::kPageSize)));
  salvage_fragment_records(replay, pages.data.get_bytes().first(part.length),
                           pages.has_unreadable_sectors);
  co_return Status();
}

bool is_in_log(const wal::Log& log, const FragmentId& id, const SegmentFragment& segment) {
  for (size_t index = 0; index < segment.size(); ++index) {
    const auto [extent, position] = locate_extent(id, segment, index);
    if (!log.get_zones().contains(position, extent.length) ||
        position + extent.length > log.get_end()) {
      return false;
    }
  }
  return true;
}

// A damaged record can name any extent. It is ignored only if the disk has its recorded size.
Status check_chunks_within_disk(const StoreState& state, wal::ReplayOutcome outcome) {
  const wal::DiskSpace& space = state.log->get_space();
  const bool is_damaged = outcome != wal::ReplayOutcome::kComplete || space.has_degraded_parts();
  if (!is_damaged || state.log->get_recorded_disk_size() == 0) {
    for (const auto& [id, chunk] : state.index.get_chunks().list_after()) {
      RETURN_IF_ERROR(space.check_former_size(chunk.extents));
    }
  }
  return {};
}

// Claims the extents of the chunks. Returns the count of fragments that had to be dropped, which is
// 0 unless records are lost.
size_t claim_fragments(StoreState& state, std::span<const FragmentId> chunk_order) {
  std::vector<FragmentId> dropped;
  // A chunk whose delete record is lost must not displace the newer owner of its extents.
  HashSet<FragmentId> visited;
  for (const FragmentId& id : std::views::reverse(chunk_order)) {
    const ChunkFragment* chunk = state.index.find_chunk(id);
    if (chunk != nullptr && visited.insert(id).second &&
        !state.log->get_space().get_allocator().claim(chunk->extents)) {
      dropped.push_back(id);
    }
  }
  CALDERA_ASSERT(visited.size() == state.index.get_chunks().size());
  for (const auto& [id, segment] : state.index.get_segments().list_after()) {
    if (!is_in_log(*state.log, id, segment)) {
      dropped.push_back(id);
    }
  }
  for (const FragmentId& id : dropped) {
    state.index.erase_fragment(id);
  }
  return dropped.size();
}

}  // namespace

Task<Status> recover_state(StoreState& state) {
  wal::Log& log = *state.log;
  CO_ASSIGN_OR_RETURN(state.identity, parse_identity(log.get_checkpoint().header));
  ReplayState replay{state.index};
  for (const wal::Blob& blob : log.get_checkpoint().blobs) {
    for (const wal::BlobPart& part : blob) {
      CO_RETURN_IF_ERROR(co_await load_part(log.get_space(), part, replay));
    }
  }
  CO_ASSIGN_OR_RETURN(const wal::ReplayOutcome outcome,
                      co_await log.replay([&](wal::LogPosition position, ByteSpan records) {
                        replay.max_gap_size = log.get_skipped_bytes();
                        return apply_records(replay, position, records);
                      }));
  state.scrub_progress = replay.scrub_progress;
  state.durable_revocations = state.revocations = std::move(replay.revocations);
  CO_RETURN_IF_ERROR(check_chunks_within_disk(state, outcome));
  const size_t dropped_count = claim_fragments(state, replay.chunk_order);
  if (outcome == wal::ReplayOutcome::kComplete && dropped_count == 0) {
    // The checkpoint records a new size before any fragment depends on it.
    if (log.get_recorded_disk_size() < log.get_space().get_disk().get_size()) {
      co_return co_await write_checkpoint(state);
    }
    co_return Status();
  }
  log_warning("disk has lost records, continuing without them",
              {{"skipped_bytes", log.get_skipped_bytes()}, {"dropped_count", dropped_count}});
  co_return co_await write_checkpoint(state);
}

}  // namespace caldera::storage
