#include "worker/compaction.h"

#include <algorithm>

#include "blockmap/entry_flattener.h"
#include "chunk/fragment_verification.h"
#include "protocol/map_loader.h"
#include "protocol/shard_methods.h"
#include "protocol/victim_selection.h"
#include "worker/relocator.h"
#include "worker/run_merger.h"

namespace caldera {
namespace {

// An edit repeats its input runs. Further runs are left to the next job.
constexpr size_t kMaxInputRunCount = 1024;

std::span<const Run> find_input_runs(const Range& range, const proto::CompactionJob& job) {
  const auto begin =
      std::ranges::lower_bound(range.runs, Version(job.base_version()), {}, &Run::base_version);
  const auto end = std::ranges::upper_bound(begin, range.runs.end(), Version(job.last_version()),
                                            {}, &Run::last_version);
  return {begin, std::min<size_t>(end - begin, kMaxInputRunCount)};
}

BlockInterval get_mapped_blocks(const proto::CompactionJob& job, const proto::MapHeader& header) {
  const uint64_t first_block = job.range_index() * header.range_block_count();
  return {first_block, std::min(first_block + header.range_block_count(), job.map_block_count())};
}

void add_live_count(proto::CompactRequest& edit, ObjectId chunk, uint32_t live_block_count) {
  if (live_block_count == 0) {
    *edit.add_removed_chunks() = to_proto(chunk);
  } else {
    proto::CompactRequest::LiveCount& count = *edit.add_live_counts();
    *count.mutable_chunk() = to_proto(chunk);
    count.set_live_block_count(live_block_count);
  }
}

// Makes up to three passes over the merged entries: it counts, relocates, and writes the new run.
class Compaction {
 public:
  Compaction(ObjectIo& io, Session& session, const proto::CompactionJob& job,
             const proto::MapHeader& header, const Range& range, std::span<const Run> runs,
             const CompactionOptions& options)
      : io_(io),
        session_(session),
        job_(job),
        header_(header),
        range_(range),
        runs_(runs),
        options_(options),
        retention_(compute_retention(header, range, runs)),
        merger_(io.reader, range, runs, get_mapped_blocks(job, header), retention_, options),
        counts_(range, runs, header.is_writable()) {}

  // After run(): an input with a lost page that a retained version needs, or nullptr.
  const Run* get_incomplete_run() const { return incomplete_run_; }

  Task<Status> run(const EditPublisher& publish) {
    CO_RETURN_IF_ERROR(co_await visit_windows(std::bind_front(&Compaction::count_window, this)));
    const Status relocation_status = co_await relocate_victims();
    if (!relocation_status) {
      relocator_.reset();
    }
    const Status run_status = co_await write_run();
    if (!run_status) {
      relocator_.reset();
    }
    CO_ASSIGN_OR_RETURN(proto::CompactRequest edit, co_await publish_counts(publish));
    edit.set_keeps_runs(!run_status);
    add_unpinned_segments(edit);
    if (output_) {
      add_output(edit);
    }
    if (run_status || !edit.removed_chunks().empty()) {
      CO_RETURN_IF_ERROR(co_await publish(std::move(edit)));
    }
    // Such victims stay, so after a success the shard would at once plan the same job again.
    if (relocator_ && relocator_->has_skipped_blocks() && job_.relocation().salvage_round() == 0) {
      co_return make_error(ErrorCode::kDataLost, "lost blocks in range {} of map {} were not moved",
                           job_.range_index(), job_.map());
    }
    co_return run_status ? relocation_status : run_status;
  }

 private:
  Task<Status> visit_windows(std::function<Task<Status>(std::span<const MapEntry>)> visit) {
    for (merger_.start_pass();;) {
      CO_ASSIGN_OR_RETURN(const std::span<const MapEntry> window, co_await merger_.read_window());
      if (window.empty()) {
        co_return Status();
      }
      if (const auto entry = std::ranges::find(window, EntryKind::kUnknown, &MapEntry::kind);
          entry != window.end()) {
        incomplete_run_ = &*std::ranges::find_if(runs_, [&](const Run& run) {
          return std::ranges::count(run.page_chunks, entry->object) != 0;
        });
        co_return make_error(ErrorCode::kDataLost, "a page that maps block {} of map {} is lost",
                             entry->first_block, job_.map());
      }
      CO_RETURN_IF_ERROR(co_await visit(window));
    }
  }

  Task<Status> count_window(std::span<const MapEntry> window) {
    co_return counts_.add_entries(window);
  }

  Task<Status> relocate_victims() {
    VictimSelection selection = select_victims(counts_.get_chunks(), job_);
    const bool is_salvage = job_.relocation().salvage_round() != 0;
    // The leader learns of an outage seconds later than this worker.
    const auto would_consume_space = [&](const Chunk* victim) {
      const uint32_t suspect_count = std::ranges::count_if(
          victim->placement, [&](NodeId node) { return io_.nodes.is_suspect(node); });
      return count_freed_blocks(*victim, suspect_count) < 0;
    };
    if (!is_salvage && io_.nodes.has_outage() &&
        std::erase_if(selection.victims, would_consume_space) > 0 && selection.victims.empty()) {
      co_return make_error(ErrorCode::kConflict,
                           "no victim in range {} of map {} frees space on the reachable nodes",
                           job_.range_index(), job_.map());
    }
    if (selection.victims.empty() && !is_salvage) {
      co_return Status();
    }
    // An output that counts as small would be coalesced again, without end.
    const uint32_t small_block_count = job_.relocation().small_chunk_block_count();
    const uint32_t max_block_count = std::max(
        std::min(options_.output_chunk_block_count, job_.relocation().max_chunk_block_count()),
        std::max(2 * small_block_count, 1U));
    relocator_.emplace(io_, session_, range_, counts_, selection.victims,
                       RelocatorOptions{.is_writable = header_.is_writable(),
                                        .max_chunk_block_count = max_block_count,
                                        .min_chunk_block_count = small_block_count,
                                        .is_salvage = is_salvage});
    CO_RETURN_IF_ERROR(
        co_await visit_windows(std::bind_front(&Relocator::copy_blocks, &*relocator_)));
    co_return co_await relocator_->finish_copying();
  }

  Task<Status> write_run() {
    RunWriter writer(io_.writer, session_, proto::SPACE_CLASS_RECLAIM, options_.pages_per_chunk);
    CO_RETURN_IF_ERROR(
        co_await visit_windows(std::bind_front(&Compaction::write_window, this, std::ref(writer))));
    if (writer.get_entry_count() > 0) {
      CO_ASSIGN_OR_RETURN(
          output_, co_await writer.finish(runs_.front().base_version, runs_.back().last_version));
    }
    co_return Status();
  }

  Task<Status> write_window(RunWriter& writer, std::span<const MapEntry> window) {
    if (!relocator_) {
      co_return co_await write_entries(writer, window);
    }
    // Flattening restores run order after splits, and joins blocks that have become neighbours.
    co_return co_await write_entries(
        writer, flatten_entries(relocator_->redirect_entries(window), retention_.versions));
  }

  Task<Status> write_entries(RunWriter& writer, std::span<const MapEntry> entries) {
    for (const MapEntry& entry : entries) {
      if (entry.kind == EntryKind::kJournal) {
        output_segments_.insert(entry.object);
      }
    }
    return writer.add_entries(entries);
  }

  proto::CompactRequest begin_edit() const {
    proto::CompactRequest edit = make_merge_edit(header_, job_.range_index(), runs_);
    edit.set_keeps_runs(true);
    return edit;
  }

  bool is_relocated(const Chunk& chunk) const {
    return relocator_ && relocator_->get_remaining_block_count(chunk) != chunk.live_block_count;
  }

  // Dead chunks and live counts do not depend on the new run, so any number of them fits in edits
  // that keep the runs. Returns the last of these edits unpublished.
  Task<Result<proto::CompactRequest>> publish_counts(const EditPublisher& publish) const {
    proto::CompactRequest edit = begin_edit();
    for (const Chunk& chunk : counts_.get_chunks()) {
      if (edit.removed_chunks_size() + edit.live_counts_size() >= options_.max_edit_chunk_count) {
        CO_RETURN_IF_ERROR(co_await publish(std::exchange(edit, begin_edit())));
      }
      if (!is_relocated(chunk)) {
        add_live_count(edit, chunk.id, chunk.live_block_count);
      }
    }
    co_return edit;
  }

  void add_unpinned_segments(proto::CompactRequest& edit) const {
    for (const PinnedSegment& pin : range_.pinned_segments) {
      if (!output_segments_.contains(pin.segment.id)) {
        *edit.add_unpinned_segments() = to_proto(pin.segment.id);
      }
    }
  }

  void add_output(proto::CompactRequest& edit) const {
    *edit.mutable_output_run() = to_proto(output_->run);
    for (const WrittenChunk& written : output_->page_chunks) {
      *edit.add_added_chunks() = to_proto(written.chunk);
    }
    if (relocator_) {
      for (const Chunk& chunk : counts_.get_chunks()) {
        if (is_relocated(chunk)) {
          add_live_count(edit, chunk.id, relocator_->get_remaining_block_count(chunk));
        }
      }
      for (Chunk& chunk : relocator_->get_written_chunks()) {
        chunk.version = runs_.back().last_version;
        *edit.add_added_chunks() = to_proto(chunk);
      }
    }
  }

  ObjectIo& io_;
  Session& session_;
  const proto::CompactionJob& job_;
  const proto::MapHeader& header_;
  const Range& range_;
  std::span<const Run> runs_;
  const CompactionOptions& options_;
  Retention retention_;
  RunMerger merger_;
  LiveCounts counts_;
  std::optional<Relocator> relocator_;
  std::optional<WrittenRun> output_;
  HashSet<ObjectId> output_segments_;
  const Run* incomplete_run_ = nullptr;
};

Task<Status> publish_edit(ObjectIo& io, Session& session, Instant write_start_time,
                          proto::CompactRequest edit) {
  CO_RETURN_IF_ERROR(co_await publish_verified_edit(io, session, methods::kCompact, std::move(edit),
                                                    write_start_time));
  co_return Status();
}

}  // namespace

Task<Status> compact_range(ObjectIo& io, Session& session, const proto::CompactionJob& job,
                           const proto::LoadRangeResponse& loaded, const CompactionOptions& options,
                           EditPublisher publish) {
  CO_ASSIGN_OR_RETURN(const Range range, parse_range(session.get_shard(), loaded.range()));
  const std::span<const Run> runs = find_input_runs(range, job);
  if (runs.empty()) {
    co_return make_error(ErrorCode::kConflict, "range {} of map {} has no run within ({}, {}]",
                         job.range_index(), job.map(), job.base_version(), job.last_version());
  }
  Compaction compaction(io, session, job, loaded.header(), range, runs, options);
  const Status status = co_await compaction.run(publish);
  // That run must stay, with all of its chunks. The newer ones must not accumulate behind it.
  const Run* const incomplete_run = compaction.get_incomplete_run();
  if (incomplete_run != nullptr && &runs.back() - incomplete_run > 1) {
    proto::CompactionJob newer_job = job;
    newer_job.set_base_version(incomplete_run->last_version.value);
    CO_RETURN_IF_ERROR(co_await compact_range(io, session, newer_job, loaded, options, publish));
  }
  co_return status;
}

Task<Status> run_compaction_job(ObjectIo& io, Session& session, const proto::CompactionJob& job,
                                const CompactionOptions& options) {
  io.writer.set_cleaning_reserve(job.cleaning_reserve());
  proto::LoadRangeRequest request;
  request.set_map(job.map());
  request.set_range_index(job.range_index());
  CO_ASSIGN_OR_RETURN(const proto::LoadRangeResponse loaded,
                      co_await load_map_range(io.cluster, session.get_shard(), request));
  const Status status = co_await compact_range(
      io, session, job, loaded, options,
      std::bind_front(publish_edit, std::ref(io), std::ref(session), get_time()));
  // The pages of a map that was deleted during the job also look lost.
  if (has_error(status, ErrorCode::kDataLost)) {
    CO_ASSIGN_OR_RETURN(const auto current, co_await io.cluster.call_shard(
                                                session.get_shard(), methods::kLoadRange, request));
    if (current.range().runs().empty()) {
      co_return make_error(ErrorCode::kConflict, "range {} of map {} has been deleted",
                           job.range_index(), job.map());
    }
  }
  co_return status;
}

}  // namespace caldera
