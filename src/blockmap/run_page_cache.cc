#include "blockmap/run_page_cache.h"

#include <algorithm>

namespace caldera {
namespace {

// A miss reads the aligned group of this many pages. A busy range's runs are replaced often, and
// all of their pages are soon needed.
constexpr uint32_t kReadPageCount = 16;

// In a run with more entries a miss reads one page, because its neighbours would be evicted unused.
constexpr uint64_t kMaxReadAheadEntryCount = 200'000;

}  // namespace

RunPageCache::RunPageCache(BlockReader& reader, size_t size_bytes) : reader_(reader), cache_(0) {
  set_size(size_bytes);
}

const RunPage* RunPageCache::find_page(const Range& range, const Run& run, uint64_t page_index) {
  const LoadedPage* const loaded = cache_.find({range.shard, run.page_chunks.front(), page_index});
  return loaded == nullptr ? nullptr : &loaded->page;
}

Task<Result<RunPageCache::LoadedPage>> RunPageCache::load_page(const Range& range, const Run& run,
                                                               uint64_t page_index) {
  CO_ASSIGN_OR_RETURN(const PageLocation location, locate_page(range, run, page_index));
  const uint32_t group_size = run.entry_count <= kMaxReadAheadEntryCount ? kReadPageCount : 1;
  const uint32_t offset = location.block_index % group_size;
  const Key first_key{range.shard, run.page_chunks.front(), page_index - offset};
  const auto [position, is_new] = reads_.try_emplace(first_key);
  const Future<Result<Pages>> read = position->second;
  if (is_new) {
    const uint32_t first_block = location.block_index - offset;
    const uint32_t count = std::min(group_size, location.chunk->block_count - first_block);
    tasks_.spawn(run_read(first_key, *location.chunk, {first_block, count}, read));
  }
  if (const Result<Pages> group = co_await read.wait(); group || group_size == 1) {
    CO_RETURN_IF_ERROR(group);
    co_return (**group)[offset];
  }
  // The unreadable page may be a neighbour.
  const Future<Result<Pages>> single_read;
  co_await run_read({range.shard, run.page_chunks.front(), page_index}, *location.chunk,
                    {location.block_index, 1}, single_read);
  CO_ASSIGN_OR_RETURN(const Pages pages, co_await single_read.wait());
  co_return pages->front();
}

Task<> RunPageCache::run_read(Key first_key, Chunk chunk, BlockSpan span,
                              Future<Result<Pages>> result) {
  const auto blocks =
      co_await reader_.read_chunk(first_key.shard, chunk, {&span, 1}, ReadPriority::kForeground);
  reads_.erase(first_key);
  result.set_value(blocks ? insert_pages(first_key, *blocks) : std::unexpected(blocks.error()));
}

Result<RunPageCache::Pages> RunPageCache::insert_pages(Key first_key,
                                                       std::span<const Buffer> blocks) {
  auto pages = std::make_shared<std::vector<LoadedPage>>();
  for (Key key = first_key; const Buffer& block : blocks) {
    // A slice would keep its whole response in memory.
    Buffer bytes = Buffer::copy_from(block.get_bytes());
    ASSIGN_OR_RETURN(const RunPage page, RunPage::parse(bytes.get_bytes()));
    pages->push_back({std::move(bytes), page});
    cache_.insert(key, pages->back());
    ++key.page_index;
  }
  return pages;
}

}  // namespace caldera
