#include "blockmap/prefix_writer.h"

#include <algorithm>
#include <map>

#include "blockmap/block_fetcher.h"
#include "blockmap/entry_flattener.h"
#include "blockmap/run_writer.h"
#include "chunk/source_list.h"

namespace caldera {
namespace {

constexpr size_t kMaxConcurrentRanges = 8;

class PrefixWriter {
 public:
  PrefixWriter(ObjectIo& io, Session& session, const TailPrefix& prefix,
               SkippedBlocks skipped_blocks, DestageEdit& edit)
      : io_(io), session_(session), prefix_(prefix), skipped_blocks_(skipped_blocks), edit_(edit) {
    for (const uint64_t version : edit.request.assumptions().snapshot_versions()) {
      if (prefix.base_version.value < version && version < prefix.last_version.value) {
        retained_versions_.emplace_back(version);
      }
    }
    retained_versions_.push_back(prefix.last_version);
  }

  Task<Status> write_ranges() {
    TaskScope ranges;
    for (auto& [index, entries] : partition_entries()) {
      ranges.spawn(try_write_range(index, std::move(entries)));
      while (ranges.size() >= kMaxConcurrentRanges) {
        co_await ranges.wait_for_next();
      }
      CO_RETURN_IF_ERROR(status_);
    }
    co_await ranges.join();
    for (const ObjectId chunk : unreferenced_tail_chunks_) {
      *edit_.request.add_removed_chunks() = to_proto(chunk);
    }
    co_return status_;
  }

 private:
  // A journal block that a retained version shows.
  struct LiveBlock {
    const MapEntry* source;  // In the prefix.
    MapEntry* entry;         // In the run.
    ByteSpan data;           // Empty until it has been read, or if it is lost.
  };

  // Returns the entries by range index. Until list_live_blocks(), the `object_offset` of a journal
  // entry is the index of its item, which thus survives flattening.
  std::map<uint64_t, std::vector<MapEntry>> partition_entries() {
    const uint64_t range_size = prefix_.range_block_count;
    std::map<uint64_t, std::vector<MapEntry>> entries_by_range;
    for (uint32_t item_index = 0; item_index < prefix_.items.size(); ++item_index) {
      MapEntry entry = prefix_.items[item_index].entry;
      if (entry.kind == EntryKind::kJournal) {
        entry.object_offset = item_index;
      } else if (entry.kind == EntryKind::kChunk) {
        unreferenced_tail_chunks_.insert(entry.object);
      }
      for (uint64_t index = entry.first_block / range_size;
           index * range_size < entry.get_end_block(); ++index) {
        entries_by_range[index].push_back(
            entry.get_overlap(index * range_size, (index + 1) * range_size));
      }
    }
    return entries_by_range;
  }

  Task<> try_write_range(uint64_t index, std::vector<MapEntry> entries) {
    if (Status status = co_await write_range(index, std::move(entries)); !status) {
      status_ = std::move(status);
    }
  }

  Task<Status> write_range(uint64_t index, std::vector<MapEntry> entries) {
    proto::Range addition;
    addition.set_index(index);
    entries = flatten_entries(std::move(entries), retained_versions_);
    std::vector<LiveBlock> blocks = list_live_blocks(entries);
    co_await yield_to_loop();
    CO_ASSIGN_OR_RETURN(const BufferChain memory, co_await read_unbuffered_blocks(blocks));
    pin_lost_blocks(blocks, addition);
    if (!blocks.empty()) {
      CO_RETURN_IF_ERROR(co_await move_to_chunk(blocks, addition));
    }

    // Blocks that are neighbours in the volume are now neighbours in the chunk, and can be joined.
    entries = flatten_entries(std::move(entries), retained_versions_);
    co_await yield_to_loop();
    RunWriter writer(io_.writer, session_, proto::SPACE_CLASS_DESTAGE);
    CO_RETURN_IF_ERROR(co_await writer.add_entries(entries));
    CO_ASSIGN_OR_RETURN(WrittenRun written,
                        co_await writer.finish(prefix_.base_version, prefix_.last_version));
    *addition.add_runs() = to_proto(written.run);
    for (WrittenChunk& page_chunk : written.page_chunks) {
      add_chunk(std::move(page_chunk), addition);
    }
    *edit_.request.add_additions() = std::move(addition);
    co_return Status();
  }

  std::vector<LiveBlock> list_live_blocks(std::span<MapEntry> entries) {
    std::vector<LiveBlock> blocks;
    blocks.reserve(entries.size());
    for (MapEntry& entry : entries) {
      if (entry.kind == EntryKind::kJournal) {
        const TailPrefix::Item& item = prefix_.items[entry.object_offset];
        entry.object_offset = item.entry.object_offset;
        blocks.push_back({&item.entry, &entry, item.data.get_bytes()});
      } else {
        unreferenced_tail_chunks_.erase(entry.object);
      }
    }
    return blocks;
  }

  // Returns the memory of the blocks that it has read.
  Task<Result<BufferChain>> read_unbuffered_blocks(std::span<LiveBlock> blocks) {
    std::vector<Location> locations;
    std::vector<ByteSpan*> outputs;
    for (LiveBlock& block : blocks) {
      if (block.data.empty()) {
        locations.push_back({.entry = *block.source,
                             .shard = session_.get_shard(),
                             .segment = prefix_.segments.at(block.source->object)});
        outputs.push_back(&block.data);
      }
    }
    if (locations.empty()) {
      co_return BufferChain();
    }
    BlockFetcher fetcher(io_.reader);
    CO_ASSIGN_OR_RETURN(
        BufferChain memory,
        co_await fetcher.fetch_blocks(locations, ReadPriority::kBackground, skipped_blocks_));
    for (size_t index = 0; index < outputs.size(); ++index) {
      *outputs[index] = memory[index].get_bytes();
    }
    co_return memory;
  }

  // Removes the lost blocks from `blocks`. Their entries stay as they are.
  void pin_lost_blocks(std::vector<LiveBlock>& blocks, proto::Range& addition) const {
    HashSet<ObjectId> pinned_segments;
    for (const LiveBlock& block : blocks) {
      if (block.data.empty() && pinned_segments.insert(block.source->object).second) {
        proto::PinnedSegment& pin = *addition.add_pinned_segments();
        *pin.mutable_segment() = to_proto(*prefix_.segments.at(block.source->object));
        pin.set_version(prefix_.last_version.value);
      }
    }
    std::erase_if(blocks, [](const LiveBlock& block) { return block.data.empty(); });
  }

  Task<Status> move_to_chunk(std::span<const LiveBlock> blocks, proto::Range& addition) {
    std::vector<ByteSpan> data(blocks.size());
    std::ranges::transform(blocks, data.begin(), &LiveBlock::data);
    const auto list_sources = [&](SourceList& sources) {
      for (const LiveBlock& block : blocks) {
        sources.add_blocks(session_.get_shard(), *prefix_.segments.at(block.source->object),
                           *block.source);
      }
    };
    CO_ASSIGN_OR_RETURN(WrittenChunk written,
                        co_await io_.writer.write_borrowed_blocks(
                            session_, data, proto::SPACE_CLASS_DESTAGE, list_sources));
    for (uint32_t object_offset = 0; const LiveBlock& block : blocks) {
      block.entry->kind = EntryKind::kChunk;
      block.entry->object = written.chunk.id;
      block.entry->object_offset = object_offset++;
      block.entry->checksum = 0;
    }
    add_chunk(std::move(written), addition);
    co_return Status();
  }

  void add_chunk(WrittenChunk written, proto::Range& addition) {
    written.chunk.version = prefix_.last_version;
    *addition.add_chunks() = to_proto(written.chunk);
    std::ranges::move(written.reservations, std::back_inserter(edit_.reservations));
  }

  ObjectIo& io_;
  Session& session_;
  const TailPrefix& prefix_;
  SkippedBlocks skipped_blocks_;
  DestageEdit& edit_;
  std::vector<Version> retained_versions_;
  HashSet<ObjectId> unreferenced_tail_chunks_;
  Status status_;
};

}  // namespace

Task<Status> write_prefix(ObjectIo& io, Session& session, const TailPrefix& prefix,
                          SkippedBlocks skipped_blocks, DestageEdit& edit) {
  PrefixWriter writer(io, session, prefix, skipped_blocks, edit);
  co_return co_await writer.write_ranges();
}

}  // namespace caldera
