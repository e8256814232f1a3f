#include "blockmap/block_fetcher.h"

#include <algorithm>
#include <tuple>

#include "base/scope_exit.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr size_t kMaxConcurrentObjectReads = 64;

// Larger reads are scans, which would only displace the cache's contents. Scans do not search it
// either, because each hit would split a disk read in two.
constexpr size_t kMaxCachedReadBlockCount = 32;
// Other clones are likely to read the same inherited blocks, as when guests boot with readahead.
constexpr size_t kMaxSharedReadBlockCount = 256;

bool is_cacheable(const Location& location, size_t read_block_count) {
  return read_block_count <=
         (location.ancestor_depth > 0 ? kMaxSharedReadBlockCount : kMaxCachedReadBlockCount);
}

}  // namespace

BlockFetcher::BlockFetcher(BlockReader& reader, size_t cache_size_bytes)
    : reader_(reader), cache_(cache_size_bytes / kBlockSize) {}

Task<Result<BufferChain>> BlockFetcher::fetch_blocks(std::span<const Location> locations,
                                                     ReadPriority priority,
                                                     SkippedBlocks skipped_blocks) {
  size_t block_count = 0;
  for (const Location& location : locations) {
    block_count += location.entry.block_count;
  }
  BufferChain blocks(block_count);
  boost::container::small_vector<Miss, 1> misses;
  Buffer* output = blocks.data();
  for (const Location& location : locations) {
    const bool uses_cache = is_cacheable(location, block_count);
    for (uint32_t index = 0; index < location.entry.block_count; ++index, ++output) {
      const Miss block{&location, location.entry.object_offset + index, output};
      if (*output = find_block(block, uses_cache); output->empty()) {
        misses.push_back(block);
      }
    }
  }
  if (misses.empty()) {
    co_return blocks;
  }

  const CacheKey first_key = misses.front().get_key();
  const Location& first_location = *misses.front().location;
  const bool fills_cache = priority == ReadPriority::kForeground &&
                           skipped_blocks == SkippedBlocks::kNone &&
                           is_cacheable(first_location, block_count);
  const bool is_shared = fills_cache && first_location.ancestor_depth > 0;
  const bool is_first_reader = is_shared && shared_reads_.insert(first_key).second;
  const ScopeExit end_shared_read([&] {
    if (is_first_reader) {
      shared_reads_.erase(first_key);
      shared_read_ended_.notify_all();
    }
  });
  if (is_shared && !is_first_reader) {
    while (shared_reads_.contains(first_key)) {
      co_await shared_read_ended_.wait();
    }
    const auto cached = std::ranges::remove_if(
        misses, [&](const Miss& miss) { return !(*miss.output = find_block(miss, true)).empty(); });
    misses.erase(cached.begin(), cached.end());
  }

  const auto get_object = [](const Miss& miss) {
    return std::pair(miss.location->shard, miss.location->entry.object);
  };
  std::ranges::sort(misses, {}, [&](const Miss& miss) {
    return std::pair(get_object(miss), miss.object_offset);
  });
  Status status;
  TaskScope reads;
  for (std::span<const Miss> rest(misses.data(), misses.size()); !rest.empty() && status;) {
    const size_t count =
        std::ranges::upper_bound(rest, get_object(rest.front()), {}, get_object) - rest.begin();
    reads.spawn(read_object(rest.first(count), priority, skipped_blocks, status));
    rest = rest.subspan(count);
    while (reads.size() >= kMaxConcurrentObjectReads) {
      co_await reads.wait_for_next();
    }
  }
  co_await reads.join();
  CO_RETURN_IF_ERROR(status);

  if (fills_cache) {
    for (const Miss& miss : misses) {
      // The copy releases the response that the block is a slice of.
      cache_.insert(miss.get_key(), Buffer::copy_from(miss.output->get_bytes()));
    }
  }
  co_return blocks;
}

Buffer BlockFetcher::find_block(const Miss& block, bool uses_cache) {
  if (block.location->entry.kind == EntryKind::kZero) {
    return zero_block_;
  }
  if (!block.location->data.empty()) {
    return block.location->data;
  }
  const Buffer* cached = uses_cache ? cache_.find(block.get_key()) : nullptr;
  return cached == nullptr ? Buffer() : *cached;
}

Task<> BlockFetcher::read_object(std::span<const Miss> misses, ReadPriority priority,
                                 SkippedBlocks skipped_blocks, Status& status) {
  const Location& location = *misses.front().location;
  Result<std::vector<Buffer>> blocks;
  if (location.entry.kind == EntryKind::kJournal) {
    blocks = co_await reader_.read_segment(location.shard, *location.segment,
                                           list_journal_blocks(misses), priority, skipped_blocks);
  } else {
    const BlockSpanList spans = list_spans(misses);
    blocks = co_await reader_.read_chunk(location.shard, *location.chunk,
                                         {spans.data(), spans.size()}, priority, skipped_blocks);
  }
  if (!blocks) {
    status = std::unexpected(std::move(blocks.error()));
    co_return;
  }
  for (size_t index = 0; index < misses.size(); ++index) {
    *misses[index].output = std::move((*blocks)[index]);
  }
}

std::vector<JournalBlock> BlockFetcher::list_journal_blocks(std::span<const Miss> misses) {
  std::vector<JournalBlock> blocks;
  blocks.reserve(misses.size());
  for (const Miss& miss : misses) {
    blocks.push_back({miss.object_offset, miss.location->entry.checksum});
  }
  return blocks;
}

BlockFetcher::BlockSpanList BlockFetcher::list_spans(std::span<const Miss> misses) {
  BlockSpanList spans;
  for (const Miss& miss : misses) {
    if (spans.empty() ||
        spans.back().first_block + spans.back().block_count != miss.object_offset) {
      spans.push_back({.first_block = miss.object_offset});
    }
    ++spans.back().block_count;
  }
  return spans;
}

}  // namespace caldera
