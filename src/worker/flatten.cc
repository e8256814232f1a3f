#include "worker/flatten.h"

#include <algorithm>
#include <deque>

#include "blockmap/map_difference.h"
#include "blockmap/map_view.h"
#include "chunk/fragment_verification.h"
#include "chunk/source_list.h"
#include "protocol/shard_methods.h"
#include "worker/flatten_admission.h"
#include "worker/inherited_run_merge.h"

namespace caldera {
namespace {

constexpr size_t kMapCacheSize = 32 * kMiB;
constexpr size_t kMaxConcurrentChunkCount = 4;

// Bounds the map entries in memory.
constexpr uint64_t kLookupBlockCount = kGiB / kBlockSize;

constexpr Duration kMaxStepDuration = 30s;

// A step rewrites the oldest run of its range. To amortize that, it may copy one block for this
// many entries of the run.
constexpr uint64_t kEntriesPerCopiedBlock = 16;

// A job holds a slot of its worker, so it does not wait longer for an ancestor's shard or nodes.
constexpr Duration kReadTimeout = 30s;

template <typename T>
Task<Result<T>> read_with_timeout(Task<Result<T>> read, uint64_t first_block) {
  auto result = co_await run_until_deadline(std::move(read), get_time() + kReadTimeout);
  if (!result) {
    co_return make_error(ErrorCode::kUnavailable, "the read of inherited block {} timed out",
                         first_block);
  }
  co_return *std::move(result);
}

// A copy ends after the first chunk that reaches either limit.
struct CopyLimit {
  uint64_t block_count = UINT64_MAX;
  Instant deadline = Instant::max();
};

struct CopyCounts {
  uint64_t data_block_count = 0;
  uint64_t zero_block_count = 0;
};

// Copies the inherited blocks of one range that differ from `base`, in address order. A null `base`
// stands for an empty volume.
class RangeCopy {
 public:
  RangeCopy(MapView& view, MapView* base, Session& session, BlockInterval blocks,
            const CompactionOptions& options, BlockInterval& unreadable_blocks,
            CopyLimit limit = {})
      : view_(view),
        base_(base),
        session_(session),
        unreadable_blocks_(unreadable_blocks),
        first_block_(blocks.first_block),
        end_block_(blocks.end_block),
        chunk_block_count_(options.output_chunk_block_count),
        limit_(limit),
        writer_(view.get_context().io.writer, session, proto::SPACE_CLASS_USER,
                options.pages_per_chunk) {}

  // After copy_blocks(): the end of the interval whose inherited blocks it has copied.
  uint64_t get_end_block() const { return end_block_; }

  Task<Result<CopyCounts>> count_blocks() {
    CopyCounts counts;
    for (uint64_t block = first_block_; block < end_block_; block += kLookupBlockCount) {
      CO_ASSIGN_OR_RETURN(const LocationList locations, co_await find_inherited_data(block));
      for (const Location& location : locations) {
        (location.entry.kind == EntryKind::kZero ? counts.zero_block_count
                                                 : counts.data_block_count) +=
            location.entry.block_count;
      }
    }
    co_return counts;
  }

  // Reads the blocks, of at most one chunk, and writes nothing. A failure leaves the unread rest in
  // `unreadable_blocks_`, so the next attempt starts with the read that failed.
  Task<Status> check_readable() {
    constexpr uint64_t kReadBlockCount = kMiB / kBlockSize;
    CO_ASSIGN_OR_RETURN(const LocationList locations, co_await find_inherited_data(first_block_));
    for (const MapEntry& extent : make_entries({locations.data(), locations.size()}, {})) {
      for (uint64_t block = extent.first_block; block < extent.get_end_block();
           block += kReadBlockCount) {
        unreadable_blocks_ = {block, end_block_};
        const uint64_t end_block = std::min(block + kReadBlockCount, extent.get_end_block());
        CO_RETURN_IF_ERROR(co_await read_with_timeout(view_.read_blocks(block, end_block), block));
      }
    }
    unreadable_blocks_ = {};
    co_return Status();
  }

  // The result has no run if no block is inherited, as after another job has copied them. The
  // chunks stay reserved while this object exists.
  Task<Result<proto::Range>> copy_blocks() {
    for (uint64_t block = first_block_; block < end_block_; block += kLookupBlockCount) {
      CO_ASSIGN_OR_RETURN(const LocationList locations, co_await find_inherited_data(block));
      for (const Location& location : locations) {
        CO_RETURN_IF_ERROR(co_await add_location(location));
      }
    }
    if (!pending_sources_.empty()) {
      start_copy();
    }
    CO_RETURN_IF_ERROR(co_await finish_copies(0));
    CO_RETURN_IF_ERROR(co_await writer_.add_entries(pending_zero_entries_));
    proto::Range range;
    if (writer_.get_entry_count() == 0) {
      co_return range;
    }
    CO_ASSIGN_OR_RETURN(WrittenRun written, co_await writer_.finish(Version(), kInheritedVersion));
    std::ranges::move(written.page_chunks, std::back_inserter(chunks_));
    *range.add_runs() = to_proto(written.run);
    for (const WrittenChunk& chunk : chunks_) {
      *range.add_chunks() = to_proto(chunk.chunk);
    }
    co_return range;
  }

 private:
  struct ChunkCopy {
    std::vector<Location> sources;
    std::vector<MapEntry> zero_entries;
    std::optional<Result<WrittenChunk>> result;
  };

  Task<Result<LocationList>> find_inherited_data(uint64_t first_block) {
    co_await yield_to_loop();
    const uint64_t end_block = std::min(first_block + kLookupBlockCount, end_block_);
    CO_ASSIGN_OR_RETURN(const LocationList locations,
                        co_await read_with_timeout(
                            view_.find_partial_locations(first_block, end_block), first_block));
    for (const Location& location : locations) {
      if (location.entry.kind == EntryKind::kUnknown) {
        co_return make_error(ErrorCode::kDataLost, "the location of block {} of map {} is lost",
                             location.entry.first_block, view_.get_map());
      }
    }
    co_return co_await read_with_timeout(find_inherited_changes(base_, locations), first_block);
  }

  Task<Status> add_location(const Location& location) {
    if (location.entry.kind == EntryKind::kZero) {
      add_zero_entry(location.entry);
      co_return Status();
    }
    for (uint64_t block = location.entry.first_block;
         block < std::min(location.entry.get_end_block(), end_block_);) {
      MapEntry& part = pending_sources_.emplace_back(location).entry;
      part = part.get_overlap(block, block + chunk_block_count_ - pending_block_count_);
      block = part.get_end_block();
      pending_block_count_ += part.block_count;
      if (pending_block_count_ == chunk_block_count_) {
        start_copy();
        CO_RETURN_IF_ERROR(co_await finish_copies(kMaxConcurrentChunkCount - 1));
        if (copied_block_count_ >= limit_.block_count || get_time() >= limit_.deadline) {
          end_block_ = block;
        }
      }
    }
    co_return Status();
  }

  void add_zero_entry(const MapEntry& entry) {
    if (entry.first_block >= end_block_) {
      return;
    }
    if (pending_zero_entries_.empty() ||
        pending_zero_entries_.back().get_end_block() != entry.first_block) {
      pending_zero_entries_.push_back(
          {.first_block = entry.first_block, .version = kInheritedVersion, .block_count = 0});
    }
    pending_zero_entries_.back().block_count += entry.block_count;
  }

  void start_copy() {
    ChunkCopy& copy = copies_.emplace_back(std::exchange(pending_sources_, {}),
                                           std::exchange(pending_zero_entries_, {}));
    copied_block_count_ += std::exchange(pending_block_count_, 0);
    tasks_.spawn(store_result(write_chunk(copy.sources), copy.result));
  }

  // Adds the oldest copies to the run, until at most `remaining_count` are left.
  Task<Status> finish_copies(size_t remaining_count) {
    for (; copies_.size() > remaining_count; copies_.pop_front()) {
      ChunkCopy& copy = copies_.front();
      while (!copy.result) {
        co_await tasks_.wait_for_next();
      }
      CO_ASSIGN_OR_RETURN(WrittenChunk written, *std::move(copy.result));
      std::vector<MapEntry> entries;
      std::ranges::merge(make_entries(copy.sources, written.chunk.id), copy.zero_entries,
                         std::back_inserter(entries), {}, &MapEntry::first_block,
                         &MapEntry::first_block);
      CO_RETURN_IF_ERROR(co_await writer_.add_entries(entries));
      chunks_.push_back(std::move(written));
    }
    co_return Status();
  }

  static std::vector<MapEntry> make_entries(std::span<const Location> sources, ObjectId chunk) {
    std::vector<MapEntry> entries;
    uint32_t offset = 0;
    for (const Location& source : sources) {
      if (entries.empty() || entries.back().get_end_block() != source.entry.first_block) {
        entries.push_back({.first_block = source.entry.first_block,
                           .version = kInheritedVersion,
                           .object = chunk,
                           .object_offset = offset,
                           .kind = EntryKind::kChunk});
      }
      entries.back().block_count += source.entry.block_count;
      offset += source.entry.block_count;
    }
    return entries;
  }

  Task<Result<WrittenChunk>> write_chunk(std::span<const Location> sources) {
    CO_ASSIGN_OR_RETURN(const BufferChain blocks, co_await read_sources(sources));
    const auto list_sources = [&](SourceList& list) {
      for (const Location& source : sources) {
        if (source.chunk) {
          list.add_blocks(source.shard, *source.chunk, source.entry);
        } else {
          list.add_blocks(source.shard, *source.segment, source.entry);
        }
      }
    };
    co_return co_await view_.get_context().io.writer.write_chunk(
        session_, {blocks.begin(), blocks.end()}, proto::SPACE_CLASS_USER, list_sources);
  }

  Task<Result<BufferChain>> read_sources(std::span<const Location> sources) {
    auto fetched =
        co_await view_.get_context().blocks.fetch_blocks(sources, ReadPriority::kBackground);
    if (fetched) {
      co_return fetched;
    }
    // An edit has moved some of the blocks, or nodes are unreachable. The view handles both.
    BufferChain blocks;
    for (const MapEntry& extent : make_entries(sources, {})) {
      const Result<BufferChain> part = co_await read_with_timeout(
          view_.read_blocks(extent.first_block, extent.get_end_block()), extent.first_block);
      if (!part) {
        unreadable_blocks_ = {extent.first_block, extent.get_end_block()};
        co_return std::unexpected(part.error());
      }
      blocks.insert(blocks.end(), part->begin(), part->end());
    }
    co_return blocks;
  }

  MapView& view_;
  MapView* base_;
  Session& session_;
  BlockInterval& unreadable_blocks_;  // Receives the interval of a failed read.
  uint64_t first_block_;
  uint64_t end_block_;
  uint32_t chunk_block_count_;
  CopyLimit limit_;
  uint64_t copied_block_count_ = 0;
  RunWriter writer_;
  std::vector<Location> pending_sources_;
  std::vector<MapEntry> pending_zero_entries_;
  uint32_t pending_block_count_ = 0;
  std::deque<ChunkCopy> copies_;  // In address order.
  std::vector<WrittenChunk> chunks_;
  TaskScope tasks_;
};

// Publishes the edits of one job. Each continues at the position that its predecessor reached.
class MapFlattener {
 public:
  MapFlattener(MapView& view, MapView* base, Session& session, const proto::FlattenJob& job,
               const CompactionOptions& options, BlockInterval& unreadable_blocks)
      : view_(view),
        base_(base),
        session_(session),
        job_(job),
        options_(options),
        unreadable_blocks_(unreadable_blocks) {}

  Task<Status> flatten_map() {
    for (uint64_t index = job_.first_range_index(); index * range_size_ < job_.map_block_count();
         ++index) {
      const Status status = co_await copy_range(index);
      // The version may show a lost block, or hold the space that the job waits for.
      if (!status && job_.allows_steps() && job_.may_advance_version()) {
        proto::FlattenRequest edit;
        edit.set_advances_version(true);
        (void)co_await publish_edit(std::move(edit), get_time());
      }
      CO_RETURN_IF_ERROR(status);
    }
    co_return co_await publish_edit({}, get_time());
  }

 private:
  BlockInterval get_range_blocks(uint64_t index) const {
    return {index * range_size_, std::min((index + 1) * range_size_, job_.map_block_count())};
  }

  Task<Status> copy_range(uint64_t index) {
    BlockInterval blocks = get_range_blocks(index);
    blocks.first_block += index == next_range_index_ ? next_block_offset_ : 0;
    CO_ASSIGN_OR_RETURN(const CopyCounts counts, co_await RangeCopy(view_, base_, session_, blocks,
                                                                    options_, unreadable_blocks_)
                                                     .count_blocks());
    const uint64_t block_count = counts.data_block_count;
    if (block_count > available_block_count_) {
      co_return make_error(ErrorCode::kNoSpace,
                           "flattening range {} of map {} needs {} blocks, and {} are available",
                           index, job_.map(), block_count, available_block_count_);
    }
    if (block_count > 0 && !std::exchange(is_admitted_, true)) {
      CO_RETURN_IF_ERROR(
          co_await admit_flatten_job(view_.get_context().io.cluster, session_.get_shard(), job_));
    }
    available_block_count_ -= block_count;
    if (const BlockInterval overlap{std::max(blocks.first_block, unreadable_blocks_.first_block),
                                    std::min(blocks.end_block, unreadable_blocks_.end_block)};
        overlap.first_block < overlap.end_block) {
      CO_RETURN_IF_ERROR(
          co_await RangeCopy(view_, base_, session_, overlap, options_, unreadable_blocks_)
              .check_readable());
    }
    while (block_count + counts.zero_block_count > 0 && !blocks.empty()) {
      CO_ASSIGN_OR_RETURN(blocks.first_block, co_await run_step(index, blocks));
    }
    co_return Status();
  }

  CopyLimit get_step_limit() const {
    if (!job_.allows_steps()) {
      return {};
    }
    return {
        std::max(uint64_t{options_.flatten_step_chunk_count} * options_.output_chunk_block_count,
                 merged_entry_count_ / kEntriesPerCopiedBlock),
        get_time() + kMaxStepDuration};
  }

  // Copies and publishes a prefix of `blocks`, and returns its end.
  Task<Result<uint64_t>> run_step(uint64_t index, BlockInterval blocks) {
    const Instant start_time = get_time();
    RangeCopy copy(view_, base_, session_, blocks, options_, unreadable_blocks_, get_step_limit());
    CO_ASSIGN_OR_RETURN(proto::Range addition, co_await copy.copy_blocks());
    if (addition.runs().empty()) {
      co_return blocks.end_block;
    }
    addition.set_index(index);
    proto::FlattenRequest edit;
    CO_ASSIGN_OR_RETURN(
        const std::optional<InheritedRunMerge> merge,
        co_await merge_inherited_run(view_.get_context().io, session_, view_.get_map(),
                                     get_range_blocks(index), addition, options_));
    if (merge) {
      *edit.mutable_merge() = merge->edit;
    } else {
      *edit.mutable_addition() = std::move(addition);
    }
    const uint64_t end_offset =
        copy.get_end_block() == blocks.end_block ? 0 : copy.get_end_block() % range_size_;
    edit.set_end_block_offset(end_offset);
    CO_RETURN_IF_ERROR(co_await publish_edit(std::move(edit), start_time));
    next_range_index_ = end_offset == 0 ? index + 1 : index;
    next_block_offset_ = end_offset;
    merged_entry_count_ = end_offset == 0 || !merge ? 0 : merge->edit.output_run().entry_count();
    co_return copy.get_end_block();
  }

  Task<Status> publish_edit(proto::FlattenRequest edit, Instant write_start_time) {
    edit.set_map(job_.map());
    if (job_.has_base()) {
      *edit.mutable_base() = job_.base();
    }
    edit.set_first_range_index(next_range_index_);
    edit.set_first_block_offset(next_block_offset_);
    CO_RETURN_IF_ERROR(co_await publish_verified_edit(
        view_.get_context().io, session_, methods::kFlatten, std::move(edit), write_start_time));
    co_return Status();
  }

  MapView& view_;
  MapView* base_;
  Session& session_;
  const proto::FlattenJob& job_;
  const CompactionOptions& options_;
  BlockInterval& unreadable_blocks_;
  uint64_t range_size_ = view_.get_range_block_count();
  uint64_t available_block_count_ = job_.available_block_count();
  bool is_admitted_ = false;
  uint64_t next_range_index_ = job_.first_range_index();
  uint64_t next_block_offset_ = job_.first_block_offset();
  uint64_t merged_entry_count_ = 0;  // Of the run that the next step rewrites, if it is known.
};

}  // namespace

Task<Status> run_flatten_job(ObjectIo& io, Session& session, const proto::FlattenJob& job,
                             const CompactionOptions& options, BlockInterval& unreadable_blocks) {
  MapContext context(io, kMapCacheSize, 0);
  const MapReference source{session.get_shard(), MapId(job.map()), Version(job.version())};
  CO_ASSIGN_OR_RETURN(const auto view, co_await MapView::load_snapshot(context, source));
  std::shared_ptr<MapView> base;
  if (job.has_base()) {
    CO_ASSIGN_OR_RETURN(base, co_await MapView::load_snapshot(context, from_proto(job.base())));
  }
  co_return co_await MapFlattener(*view, base.get(), session, job, options, unreadable_blocks)
      .flatten_map();
}

}  // namespace caldera
