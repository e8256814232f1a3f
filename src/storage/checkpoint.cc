#include "storage/checkpoint.h"

#include "base/log.h"

namespace caldera::storage {
namespace {

template <typename Fragment>
Task<Status> write_fragment_records(StoreState& state,
                                    const FragmentIndex::Map<Fragment>& fragments,
                                    wal::Blob& blob) {
  for (std::optional<FragmentId> cursor;;) {
    std::string records;
    for (auto position = seek_after(fragments, cursor);
         position != fragments.end() && records.size() < state.options.checkpoint_part_size;
         ++position) {
      append_fragment_record(records, position->first, position->second);
      cursor = position->first;
    }
    if (records.empty()) {
      co_return Status();
    }
    auto write = state.log->get_space().write_blob_part(Buffer::copy_from(to_bytes(records)));
    CO_ASSIGN_OR_RETURN(blob.emplace_back(),
                        co_await state.pacer.run_transfer(state.pacer.get_cleaning_priority(),
                                                          records.size(), std::move(write)));
  }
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

// Claims the extents of the chunks. Returns the count of fragments that had to be dropped, which is
// 0 unless the log has lost records that the checkpoint depends on.
size_t claim_fragments(StoreState& state) {
  std::vector<FragmentId> dropped;
  for (const auto& [id, chunk] : state.index.get_chunks()) {
    if (!state.log->get_space().get_allocator().claim(chunk.extents)) {
      dropped.push_back(id);
    }
  }
  for (const auto& [id, segment] : state.index.get_segments()) {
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

Task<Status> write_checkpoint(StoreState& state) {
  const Semaphore::Permit lock = co_await state.checkpoint_lock.acquire();
  wal::Checkpoint checkpoint{.header = encode_identity(state.identity),
                             .replay_position = state.log->start_checkpoint(),
                             .format_version = state.cluster_format_version};
  wal::Blob& blob = checkpoint.blobs.emplace_back();
  CO_RETURN_IF_ERROR(co_await write_fragment_records(state, state.index.get_chunks(), blob));
  CO_RETURN_IF_ERROR(co_await write_fragment_records(state, state.index.get_segments(), blob));
  std::vector<uint64_t> retained_zones;
  for (const auto& [zone_index, allocation] : state.log->get_zones().get_allocations()) {
    if (state.index.get_live_bytes(zone_index) > 0) {
      retained_zones.push_back(zone_index);
    }
  }
  co_return co_await state.log->commit_checkpoint(std::move(checkpoint), std::move(retained_zones));
}

Task<Status> recover_state(StoreState& state) {
  const wal::Checkpoint& checkpoint = state.log->get_checkpoint();
  CO_ASSIGN_OR_RETURN(state.identity, parse_identity(checkpoint.header));
  for (const wal::Blob& blob : checkpoint.blobs) {
    for (const wal::BlobPart& part : blob) {
      CO_ASSIGN_OR_RETURN(const Buffer records,
                          co_await state.log->get_space().read_blob_part(part));
      CO_RETURN_IF_ERROR(apply_records(state.index, 0, records.get_bytes()));
    }
  }
  CO_ASSIGN_OR_RETURN(const wal::ReplayOutcome outcome, co_await state.log->replay(std::bind_front(
                                                            apply_records, std::ref(state.index))));
  const size_t dropped_count = claim_fragments(state);
  if (outcome == wal::ReplayOutcome::kComplete && dropped_count == 0) {
    co_return Status();
  }
  log_warning("log is damaged, continuing without its later records: position={} dropped_count={}",
              state.log->get_end(), dropped_count);
  co_return co_await write_checkpoint(state);
}

}  // namespace caldera::storage
