#include "storage/checkpoint.h"

namespace caldera::storage {
namespace {

std::string encode_cluster_records(const StoreState& state, bool stores_revocations) {
  std::string records;
  for (const auto& [group, position] : state.index.get_history_positions()) {
    records += encode_history_record(group, position);
  }
  if (std::max(state.cluster_format_version, state.log->get_format_version()) >= kFormatVersion4) {
    for (const auto& [group, commits] : state.index.get_witnessed_commits()) {
      records += encode_commits_prefix(group, commits);
      records += to_string_view(commits.entries.get_bytes());
    }
  }
  if (stores_revocations) {
    records += encode_revocation_record(state.revocations);
  }
  return records;
}

// The first part starts with `records`.
template <typename Table>
Task<Status> write_fragment_records(StoreState& state, const Table& fragments, wal::Blob& blob,
                                    std::string records = {}) {
  for (std::optional<FragmentId> cursor;; records.clear()) {
    for (const auto& [id, fragment] : fragments.list_after(cursor)) {
      if (records.size() >= state.options.checkpoint_part_size) {
        break;
      }
      append_fragment_record(records, id, fragment);
      cursor = id;
    }
    if (records.empty()) {
      co_return Status();
    }
    auto write = state.log->get_space().write_blob_part(Buffer::copy_from(to_bytes(records)));
    CO_ASSIGN_OR_RETURN(blob.emplace_back(),
                        co_await state.pacer.run_transfer(state.pacer.get_cleaning_priority(),
                                                          records.size(), std::move(write)));
    state.written_checkpoint_bytes += wal::get_total_length(blob.back().allocation->get_extents());
  }
}

Task<Status> write_locked_checkpoint(StoreState& state) {
  wal::Checkpoint checkpoint{.header = encode_identity(state.identity),
                             .replay_position = state.log->start_checkpoint(),
                             .format_version = state.cluster_format_version};
  const bool stores_revocations =
      std::max(checkpoint.format_version, state.log->get_format_version()) >= kFormatVersion2;
  Revocations revocations = stores_revocations ? state.revocations : Revocations();
  wal::Blob& blob = checkpoint.blobs.emplace_back();
  CO_RETURN_IF_ERROR(co_await write_fragment_records(
      state, state.index.get_chunks(), blob,
      state.encode_scrub_progress() + encode_cluster_records(state, stores_revocations)));
  CO_RETURN_IF_ERROR(co_await write_fragment_records(state, state.index.get_segments(), blob));
  std::vector<uint64_t> retained_zones;
  for (const auto& [zone_index, allocation] : state.log->get_zones().get_allocations()) {
    if (state.index.get_live_bytes(zone_index) > 0) {
      retained_zones.push_back(zone_index);
    }
  }
  CO_RETURN_IF_ERROR(
      co_await state.log->commit_checkpoint(std::move(checkpoint), std::move(retained_zones)));
  state.durable_revocations = std::move(revocations);
  co_return Status();
}

}  // namespace

Task<Status> write_checkpoint(StoreState& state) {
  const Semaphore::Permit lock = co_await state.checkpoint_lock.acquire();
  const Status status = co_await write_locked_checkpoint(state);
  state.written_checkpoint_bytes = 0;
  co_return status;
}

}  // namespace caldera::storage
