#include "storage/fragment_store.h"

#include "base/checksum.h"
#include "base/log.h"
#include "protocol/geometry.h"
#include "runtime/run_to_completion.h"
#include "storage/checkpoint.h"
#include "storage/recovery.h"
#include "wal/extent_io.h"

namespace caldera::storage {
namespace {

IoPriority get_write_priority(proto::SpaceClass space_class, const IoPacer& pacer) {
  switch (space_class) {
    case proto::SPACE_CLASS_USER:
      return pacer.is_contended() ? IoPriority::kLargeWrite : IoPriority::kForeground;
    case proto::SPACE_CLASS_DESTAGE:
      return IoPriority::kDestage;
    default:
      return IoPriority::kBackground;
  }
}

template <typename T>
bool indicates_damage(const Result<T>& result) {
  return has_error(result, ErrorCode::kCorrupt) || has_error(result, ErrorCode::kIo);
}

}  // namespace

Task<Result<std::unique_ptr<FragmentStore>>> FragmentStore::open(Disk& disk, Random& random,
                                                                 StoreOptions options) {
  const wal::LogOptions log_options{.owner = wal::Owner::kStorageNode,
                                    .zone_size = choose_zone_size(disk.get_size()),
                                    .salvages = true};
  CO_ASSIGN_OR_RETURN(auto log, co_await wal::Log::open(disk, random, log_options));
  auto state = std::make_unique<StoreState>(std::move(log), options);
  CO_RETURN_IF_ERROR(co_await recover_state(*state));
  co_return std::make_unique<FragmentStore>(std::move(state));
}

FragmentStore::FragmentStore(std::unique_ptr<StoreState> state)
    : state_(std::move(state)),
      reader_(*state_),
      cleaner_(*state_, std::bind_front(&FragmentStore::check_for_damage, this)) {
  state_->index.infer_history_positions();
}

Result<wal::LogPosition> FragmentStore::append_extents(std::span<const AppendExtent> extents,
                                                       ByteSpan data) {
  const uint64_t backlog_bytes = state_->log->get_end() - state_->log->get_durable_end();
  if (backlog_bytes > state_->options.max_log_backlog_bytes) {
    return make_error(ErrorCode::kBusy, "log backlog of {} bytes exceeds {}", backlog_bytes,
                      state_->options.max_log_backlog_bytes);
  }
  RETURN_IF_ERROR(validate_extents(extents, data));
  RETURN_IF_ERROR(check_space(proto::SPACE_CLASS_USER, extents.size_bytes() + data.size()));
  const uint64_t used_bytes = state_->index.get_used_bytes();
  RETURN_IF_ERROR(state_->log_extents(extents, data, Duration::zero()));
  CALDERA_ASSERT(state_->index.get_used_bytes() == used_bytes + data.size());
  cleaner_.notify_append();
  state_->pacer.record_append();
  for (const AppendExtent& extent : extents) {
    if (extent.offset == 0) {
      observers_.on_created(extent.fragment);
    }
  }
  return state_->log->get_end();
}

Status FragmentStore::validate_extents(std::span<const AppendExtent> extents, ByteSpan data) {
  RETURN_IF_ERROR(validate_extent_lengths(extents, data.size()));
  // The cache misses of different segments overlap in this short loop.
  for (const AppendExtent& extent : extents) {
    if (const SegmentFragment* segment = state_->index.find_segment(extent.fragment)) {
      __builtin_prefetch(&segment->back(), 1);
    }
  }
  request_lengths_.clear();
  for (const AppendExtent& extent : extents) {
    const auto [entry, is_first] = request_lengths_.try_emplace(extent.fragment, 0);
    uint32_t& length = entry->second;
    if (is_first) {
      if (const SegmentFragment* segment = state_->index.find_segment(extent.fragment)) {
        length = segment->back().end_offset;
      } else if (state_->index.find_chunk(extent.fragment) != nullptr) {
        return make_error(ErrorCode::kConflict, "fragment {} belongs to a chunk", extent.fragment);
      }
    }
    if (extent.offset != length) {
      return make_error(ErrorCode::kConflict, "append at offset {} to fragment {} of length {}",
                        extent.offset, extent.fragment, length);
    }
    if (compute_checksum(data.first(extent.length)) != extent.checksum) {
      return make_error(ErrorCode::kCorrupt, "append has a wrong checksum: fragment={} offset={}",
                        extent.fragment, extent.offset);
    }
    length += extent.length;
    data = data.subspan(extent.length);
  }
  return {};
}

Status FragmentStore::check_space(proto::SpaceClass space_class, uint64_t size) {
  const SpaceState space = state_->get_space_state();
  state_->pacer.record_free_space(
      static_cast<double>(space.get_available_bytes(proto::SPACE_CLASS_USER)) /
      static_cast<double>(space.capacity_bytes));
  const uint64_t available_bytes = space.get_available_bytes(space_class);
  if (space_class == proto::SPACE_CLASS_USER) {
    rejected_write_size_ = size > available_bytes ? size : 0;
  }
  if (size > available_bytes) {
    cleaner_.notify_change();
    return make_error(ErrorCode::kNoSpace,
                      "node {} is full: space_class={} requested_bytes={} available_bytes={}",
                      state_->identity.node, proto::SpaceClass_Name(space_class), size,
                      available_bytes);
  }
  return {};
}

Status FragmentStore::append_record(RecordClass record_class, std::string_view record,
                                    Duration max_delay, ByteSpan bulk_data) {
  cleaner_.notify_change();  // Also for a refusal, which only a checkpoint can end.
  RETURN_IF_ERROR(state_->log->append({{to_bytes(record)}}, bulk_data, max_delay,
                                      state_->get_space_state().get_log_reserve(record_class)));
  return {};
}

Task<Status> FragmentStore::put_chunk(FragmentId id, uint32_t seed, proto::SpaceClass space_class,
                                      Buffer rows) {
  if (rows.empty() || rows.size() % kRowSize != 0 || !proto::SpaceClass_IsValid(space_class)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "put is invalid: fragment={} length={} row_size={} space_class={}", id,
                         rows.size(), kRowSize, static_cast<int>(space_class));
  }
  CO_RETURN_IF_ERROR(co_await verify_put(id, seed, rows.get_bytes()));
  const uint32_t length = rows.size();
  if (state_->index.get_length(id) == 0) {
    CO_RETURN_IF_ERROR(co_await run_to_completion(
        operations_, store_chunk(id, seed, space_class, std::move(rows))));
  }
  co_return co_await confirm_chunk(id, seed, length);
}

// Proceeds in slices, between which the loop serves small requests.
Task<Status> FragmentStore::verify_put(FragmentId id, uint32_t seed, ByteSpan rows) const {
  constexpr size_t kSliceSize = 256 * kRowSize;
  for (size_t offset = 0; offset < rows.size(); offset += kSliceSize) {
    if (offset > 0 && state_->pacer.is_contended()) {
      co_await yield_to_loop();
    }
    const ByteSpan slice = rows.subspan(offset, std::min(kSliceSize, rows.size() - offset));
    CO_RETURN_IF_ERROR(verify_rows(id, slice, seed, offset / kRowSize));
  }
  co_return Status();
}

// Makes the rows durable, and only then logs their location.
Task<Status> FragmentStore::store_chunk(FragmentId id, uint32_t seed, proto::SpaceClass space_class,
                                        Buffer rows) {
  const uint32_t length = rows.size();
  CO_RETURN_IF_ERROR(check_space(space_class, round_up(length, wal::kPageSize)));
  CO_ASSIGN_OR_RETURN(const auto allocation, state_->log->get_space().allocate(length));
  cleaner_.notify_change();
  if (Status status = co_await write_rows(allocation->get_extents(), std::move(rows),
                                          get_write_priority(space_class, state_->pacer));
      !status) {
    state_->log->fail_log(status.error());
    co_return status;
  }
  if (state_->index.get_length(id) != 0) {
    co_return Status();  // A concurrent request has stored it.
  }
  std::string record;
  append_fragment_record(record, id, ChunkFragment{allocation->get_extents(), length, seed});
  const Duration max_delay =
      space_class == proto::SPACE_CLASS_USER ? Duration::zero() : state_->pacer.get_record_delay();
  CO_RETURN_IF_ERROR(append_record(RecordClass::kIndex, record, max_delay));
  state_->index.insert_chunk(id, {allocation->release_extents(), length, seed});
  observers_.on_created(id);
  co_return Status();
}

// One durable write, or for a large transfer of a lower priority, paced pieces and one sync.
Task<Status> FragmentStore::write_rows(const wal::ExtentList& extents, Buffer rows,
                                       IoPriority priority) {
  const BufferChain pages = wal::pad_to_pages(std::move(rows));
  const uint64_t size = get_total_size(pages);
  const uint64_t piece_size = state_->options.max_transfer_size;
  if (priority == IoPriority::kForeground || size <= piece_size) {
    co_return co_await write_piece(extents, 0, pages, priority, Disk::Durability::kDurable);
  }
  std::vector<Task<Status>> writes;
  for (uint64_t offset = 0; offset < size; offset += piece_size) {
    writes.push_back(write_piece(extents, offset, slice_chain(pages, offset, piece_size), priority,
                                 Disk::Durability::kVolatile));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(writes)));
  co_return co_await state_->log->get_space().get_disk().sync();
}

Task<Status> FragmentStore::write_piece(const wal::ExtentList& extents, uint64_t offset,
                                        BufferChain pages, IoPriority priority,
                                        Disk::Durability durability) {
  const uint64_t size = get_total_size(pages);
  return state_->pacer.run_transfer(priority, size,
                                    wal::write_extents(state_->log->get_space().get_disk(), extents,
                                                       offset, std::move(pages), durability));
}

// Resumes once the indexed fragment `id` is durable, if it is the expected one.
Task<Status> FragmentStore::confirm_chunk(FragmentId id, uint32_t seed, uint32_t length) {
  const ChunkFragment* chunk = state_->index.find_chunk(id);
  if (chunk == nullptr || chunk->length != length || chunk->seed != seed) {
    co_return make_error(ErrorCode::kConflict,
                         "fragment {} differs from the put: length={} stored_length={}", id, length,
                         state_->index.get_length(id));
  }
  co_return co_await state_->log->wait_until_durable(state_->log->get_end());
}

Task<Result<BufferChain>> FragmentStore::read_fragment(FragmentId id,
                                                       std::span<const ByteRange> ranges,
                                                       IoPriority priority) {
  if (priority == IoPriority::kForeground) {
    state_->pacer.record_foreground_io();
  }
  Result<BufferChain> data = co_await reader_.read_fragment(id, ranges, priority);
  if (indicates_damage(data) && !is_damaged(id)) {
    co_await run_to_completion(operations_, check_for_damage(id));
  }
  co_return data;
}

Buffer FragmentStore::start_chunk_read(const ChunkFragment& chunk, ByteRange range,
                                       DiskCompletion& completion) {
  CALDERA_ASSERT(range.length > 0 && uint64_t{range.offset} + range.length <= chunk.length);
  state_->pacer.record_foreground_io();
  return wal::start_extent_read(state_->log->get_space().get_disk(), chunk.extents, range.offset,
                                range.length, BufferLifetime::kRequest, completion);
}

Task<bool> FragmentStore::check_for_damage(FragmentId id) {
  // The second attempt keeps a transient read error from causing a repair.
  Status status = co_await reader_.verify_fragment(id);
  if (indicates_damage(status)) {
    status = co_await reader_.verify_fragment(id);
  }
  if (!indicates_damage(status) || get_index().get_length(id) == 0) {
    damaged_fragments_.erase(id);
    co_return false;
  }
  if (damaged_fragments_.insert(id).second) {
    log_warning("damaged fragment found", {{"fragment", id}, {"error", status.error()}});
    observers_.on_damaged(id);
  }
  co_return true;
}

Task<Status> FragmentStore::delete_fragments(std::vector<FragmentId> fragments) {
  return run_to_completion(operations_, erase_fragments(std::move(fragments)));
}

Task<Status> FragmentStore::erase_fragments(std::vector<FragmentId> fragments) {
  std::erase_if(fragments, [&](const FragmentId& id) { return get_index().get_length(id) == 0; });
  // Bounded records keep a large deletion within the reserve: each one frees space for the next.
  const size_t batch_size = state_->log->get_zones().get_zone_size() / 2 / sizeof(FragmentId);
  std::span<const FragmentId> remaining = fragments;
  do {
    const auto batch = remaining.first(std::min(batch_size, remaining.size()));
    remaining = remaining.subspan(batch.size());
    if (!batch.empty()) {
      CO_RETURN_IF_ERROR(append_record(RecordClass::kIndex, encode_delete_record(batch),
                                       state_->pacer.get_record_delay()));
    }
    std::vector<wal::Extent> extents;
    for (const FragmentId& id : batch) {
      damaged_fragments_.erase(id);
      observers_.on_deleted(id);
      const wal::ExtentList owned = state_->index.erase_fragment(id);
      extents.insert(extents.end(), owned.begin(), owned.end());
    }
    // Until the record is durable, a restart brings the fragments back.
    CO_RETURN_IF_ERROR(co_await state_->log->wait_until_durable(state_->log->get_end()));
    state_->log->get_space().get_allocator().free(extents);
    cleaner_.notify_change();
  } while (!remaining.empty());
  co_return Status();
}

proto::NodeSpace FragmentStore::get_space() const {
  const SpaceState state = state_->get_space_state();
  proto::NodeSpace space;
  space.set_capacity_bytes(state.capacity_bytes);
  space.set_used_bytes(state_->index.get_used_bytes());
  space.set_user_available_bytes(state.get_available_bytes(proto::SPACE_CLASS_USER));
  space.set_rejects_writes(rejected_write_size_ > space.user_available_bytes());
  return space;
}

Task<Status> FragmentStore::store_history_position(ShardId group, uint64_t position, bool is_urgent,
                                                   RecordClass record_class) {
  CO_RETURN_IF_ERROR(append_record(record_class, encode_history_record(group, position),
                                   is_urgent ? Duration() : state_->pacer.get_record_delay()));
  state_->index.raise_history_position(group, position);
  co_return co_await state_->log->wait_until_durable(state_->log->get_end());
}

Status FragmentStore::append_witnessed_commits(ShardId group, const WitnessedCommits& commits) {
  // Small commits share the page that a history record takes anyway.
  if (commits.entries.size() >
      wal::kPageSize / 2 + state_->get_space_state().get_available_bytes(proto::SPACE_CLASS_USER)) {
    return make_error(ErrorCode::kNoSpace, "node {} has no space for {} bytes of commits",
                      state_->identity.node, commits.entries.size());
  }
  if (get_format_version() >= kFormatVersion4) {
    RETURN_IF_ERROR(append_record(RecordClass::kStatus, encode_commits_prefix(group, commits),
                                  Duration::zero(), commits.entries.get_bytes()));
  }
  // The copy does not pin a receive buffer.
  state_->index.merge_witnessed_commits(
      group, {commits.header, Buffer::copy_from(commits.entries.get_bytes())});
  return {};
}

Task<Status> FragmentStore::store_identity(NodeIdentity identity) {
  if (state_->index.get_fragment_count() == 0) {
    state_->index.clear_history_positions();
  }
  state_->identity = std::move(identity);
  return run_to_completion(operations_, write_checkpoint(*state_));
}

Status FragmentStore::check_node(NodeId requested_node) const {
  const NodeId node = state_->identity.node;
  if (node == NodeId() || node != requested_node) {
    return make_error(ErrorCode::kUnavailable, "request for node {} reached node {}",
                      requested_node, node);
  }
  return {};
}

Task<Status> FragmentStore::store_revocations(Revocations revocations) {
  if (state_->durable_revocations.includes(revocations)) {
    co_return Status();
  }
  state_->revocations.merge(revocations);
  co_return co_await run_to_completion(operations_, write_checkpoint(*state_));
}

Task<Status> FragmentStore::raise_format_version(FormatVersion version) {
  if (version <= state_->log->get_format_version()) {
    co_return Status();
  }
  state_->cluster_format_version = version;
  CO_RETURN_IF_ERROR(co_await run_to_completion(operations_, write_checkpoint(*state_)));
  cleaner_.notify_change();  // Its next checkpoint has the redundancy of the new format.
  co_return Status();
}

void FragmentStore::store_scrub_progress(const ScrubProgress& progress) {
  if (std::exchange(state_->scrub_progress, progress) == progress) {
    return;
  }
  if (const std::string record = state_->encode_scrub_progress(); !record.empty()) {
    // After a failure, the next checkpoint stores it.
    (void)append_record(RecordClass::kStatus, record, state_->pacer.get_record_delay());
  }
}

}  // namespace caldera::storage
