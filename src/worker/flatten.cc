#include "worker/flatten.h"

#include <algorithm>
#include <deque>

#include "blockmap/map_view.h"
#include "chunk/source_list.h"
#include "protocol/shard_methods.h"

namespace caldera {
namespace {

constexpr size_t kMapCacheSize = 32 * kMiB;
constexpr size_t kMaxConcurrentChunkCount = 4;

// Bounds the map entries in memory.
constexpr uint64_t kStepBlockCount = kGiB / kBlockSize;

// Copies the inherited blocks of one range, in address order.
class RangeCopy {
 public:
  RangeCopy(MapView& view, Session& session, uint64_t first_block, uint64_t end_block,
            const CompactionOptions& options)
      : view_(view),
        session_(session),
        first_block_(first_block),
        end_block_(end_block),
        chunk_block_count_(options.output_chunk_block_count),
        writer_(view.get_context().io.writer, session, proto::SPACE_CLASS_USER,
                options.pages_per_chunk) {}

  Task<Result<uint64_t>> count_blocks() {
    uint64_t block_count = 0;
    for (uint64_t block = first_block_; block < end_block_; block += kStepBlockCount) {
      CO_ASSIGN_OR_RETURN(const LocationList locations, co_await find_inherited_data(block));
      for (const Location& location : locations) {
        block_count += location.entry.block_count;
      }
    }
    co_return block_count;
  }

  // Requires at least one block. The chunks stay reserved while this object exists.
  Task<Result<proto::Range>> copy_blocks() {
    for (uint64_t block = first_block_; block < end_block_; block += kStepBlockCount) {
      CO_ASSIGN_OR_RETURN(const LocationList locations, co_await find_inherited_data(block));
      for (const Location& location : locations) {
        CO_RETURN_IF_ERROR(co_await add_location(location));
      }
    }
    if (pending_block_count_ > 0) {
      start_copy();
    }
    CO_RETURN_IF_ERROR(co_await finish_copies(0));
    CO_ASSIGN_OR_RETURN(WrittenRun written, co_await writer_.finish(Version(), kInheritedVersion));
    std::ranges::move(written.page_chunks, std::back_inserter(chunks_));
    proto::Range range;
    *range.add_runs() = to_proto(written.run);
    for (const WrittenChunk& chunk : chunks_) {
      *range.add_chunks() = to_proto(chunk.chunk);
    }
    co_return range;
  }

 private:
  struct ChunkCopy {
    std::vector<Location> sources;
    std::optional<Result<WrittenChunk>> result;
  };

  Task<Result<LocationList>> find_inherited_data(uint64_t first_block) {
    co_await yield_to_loop();
    const uint64_t end_block = std::min(first_block + kStepBlockCount, end_block_);
    CO_ASSIGN_OR_RETURN(auto locations, co_await view_.find_locations(first_block, end_block));
    const auto removed = std::ranges::remove_if(locations, [](const Location& location) {
      return location.ancestor_depth == 0 || location.entry.kind == EntryKind::kZero;
    });
    locations.erase(removed.begin(), removed.end());
    co_return locations;
  }

  Task<Status> add_location(const Location& location) {
    for (uint64_t block = location.entry.first_block; block < location.entry.get_end_block();) {
      MapEntry& part = pending_sources_.emplace_back(location).entry;
      part = part.get_overlap(block, block + chunk_block_count_ - pending_block_count_);
      block = part.get_end_block();
      pending_block_count_ += part.block_count;
      if (pending_block_count_ == chunk_block_count_) {
        start_copy();
        CO_RETURN_IF_ERROR(co_await finish_copies(kMaxConcurrentChunkCount - 1));
      }
    }
    co_return Status();
  }

  void start_copy() {
    ChunkCopy& copy = copies_.emplace_back(std::exchange(pending_sources_, {}));
    pending_block_count_ = 0;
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
      CO_RETURN_IF_ERROR(
          co_await writer_.add_entries(make_entries(copy.sources, written.chunk.id)));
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
      CO_ASSIGN_OR_RETURN(const BufferChain part,
                          co_await view_.read_blocks(extent.first_block, extent.get_end_block()));
      blocks.insert(blocks.end(), part.begin(), part.end());
    }
    co_return blocks;
  }

  MapView& view_;
  Session& session_;
  uint64_t first_block_;
  uint64_t end_block_;
  uint32_t chunk_block_count_;
  RunWriter writer_;
  std::vector<Location> pending_sources_;
  uint32_t pending_block_count_ = 0;
  std::deque<ChunkCopy> copies_;  // In address order.
  std::vector<WrittenChunk> chunks_;
  TaskScope tasks_;
};

}  // namespace

Task<Status> run_flatten_job(ObjectIo& io, Session& session, const proto::FlattenJob& job,
                             const CompactionOptions& options) {
  MapContext context(io, kMapCacheSize, 0);
  const MapReference source{session.get_shard(), MapId(job.map()), Version(job.version())};
  CO_ASSIGN_OR_RETURN(const auto view, co_await MapView::load_snapshot(context, source));
  const uint64_t range_size = view->get_range_block_count();
  uint64_t available_count = job.available_block_count();
  proto::FlattenRequest edit;
  edit.set_map(job.map());
  edit.set_first_range_index(job.first_range_index());
  for (uint64_t index = job.first_range_index(); index * range_size < job.map_block_count();
       ++index) {
    RangeCopy copy(*view, session, index * range_size,
                   std::min((index + 1) * range_size, job.map_block_count()), options);
    CO_ASSIGN_OR_RETURN(const uint64_t block_count, co_await copy.count_blocks());
    if (block_count == 0) {
      continue;
    }
    if (block_count > available_count) {
      co_return make_error(ErrorCode::kNoSpace,
                           "flattening range {} of map {} needs {} blocks, and {} are available",
                           index, job.map(), block_count, available_count);
    }
    available_count -= block_count;
    CO_ASSIGN_OR_RETURN(*edit.mutable_addition(), co_await copy.copy_blocks());
    edit.mutable_addition()->set_index(index);
    CO_RETURN_IF_ERROR(co_await session.call(methods::kFlatten, edit));
    edit.set_first_range_index(index + 1);
  }
  edit.clear_addition();
  CO_RETURN_IF_ERROR(co_await session.call(methods::kFlatten, edit));
  co_return Status();
}

}  // namespace caldera
