#include "blockmap/block_fetcher.h"

#include <algorithm>

#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr size_t kMaxConcurrentObjectReads = 64;

std::vector<JournalBlock> list_journal_blocks(std::span<const BlockMiss> misses) {
  std::vector<JournalBlock> blocks;
  blocks.reserve(misses.size());
  for (const BlockMiss& miss : misses) {
    blocks.push_back({miss.object_offset, miss.location->entry.checksum});
  }
  return blocks;
}

std::vector<BlockSpan> list_spans(std::span<const BlockMiss> misses) {
  std::vector<BlockSpan> spans;
  for (const BlockMiss& miss : misses) {
    if (spans.empty() ||
        spans.back().first_block + spans.back().block_count != miss.object_offset) {
      spans.push_back({.first_block = miss.object_offset});
    }
    ++spans.back().block_count;
  }
  return spans;
}

}  // namespace

void sort_by_object(BlockMissList& misses) {
  std::ranges::sort(misses, {}, [](const BlockMiss& miss) {
    return std::pair(miss.get_object(), miss.object_offset);
  });
}

Task<Result<BufferChain>> BlockFetcher::fetch_blocks(std::span<const Location> locations,
                                                     ReadPriority priority,
                                                     SkippedBlocks skipped_blocks) {
  size_t block_count = 0;
  for (const Location& location : locations) {
    block_count += location.entry.block_count;
  }
  BufferChain blocks(block_count);
  BlockMissList misses;
  Buffer* output = blocks.data();
  for (const Location& location : locations) {
    for (uint32_t index = 0; index < location.entry.block_count; ++index, ++output) {
      if (*output = get_resident_block(location); output->empty()) {
        misses.push_back({&location, location.entry.object_offset + index, output});
      }
    }
  }
  sort_by_object(misses);
  Status status;
  TaskScope reads;
  for (std::span<const BlockMiss> rest(misses.data(), misses.size()); !rest.empty() && status;) {
    const size_t count =
        std::ranges::upper_bound(rest, rest.front().get_object(), {}, &BlockMiss::get_object) -
        rest.begin();
    reads.spawn(read_object(rest.first(count), priority, skipped_blocks, status));
    rest = rest.subspan(count);
    while (reads.size() >= kMaxConcurrentObjectReads) {
      co_await reads.wait_for_next();
    }
  }
  co_await reads.join();
  CO_RETURN_IF_ERROR(status);
  co_return blocks;
}

Task<> BlockFetcher::read_object(std::span<const BlockMiss> misses, ReadPriority priority,
                                 SkippedBlocks skipped_blocks, Status& status) {
  const Location& location = *misses.front().location;
  Result<std::vector<Buffer>> blocks;
  if (location.entry.kind == EntryKind::kJournal) {
    blocks = co_await reader_.read_segment(location.shard, *location.segment,
                                           list_journal_blocks(misses), priority, skipped_blocks);
  } else {
    blocks = co_await reader_.read_chunk(location.shard, *location.chunk, list_spans(misses),
                                         priority, skipped_blocks);
  }
  if (!blocks) {
    merge_read_error(status, std::move(blocks.error()));
    co_return;
  }
  for (size_t index = 0; index < misses.size(); ++index) {
    *misses[index].output = std::move((*blocks)[index]);
  }
}

}  // namespace caldera
