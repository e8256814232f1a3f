#include "blockmap/run_page_cache.h"

#include <algorithm>

#include "base/block_pool.h"
#include "base/counters.h"

namespace caldera {
namespace {

// A busy range's runs are replaced often, and all of their pages are soon needed.
constexpr uint32_t kReadAheadPageCount = 16;

// The memory of a filter besides its code: a hash table entry and a queue item.
constexpr size_t kFilterOverheadBytes = sizeof(LeafFilter) + 3 * sizeof(RunPageCache::Key);

const Counter kPageReads("map_page_reads");

}  // namespace

// The pages keep an eighth, because every lookup needs those of the index.
void RunPageCache::set_size(size_t size_bytes) {
  size_bytes_ = size_bytes;
  filters_.set_capacity(size_bytes - size_bytes / 8);
  pages_.set_capacity(subtract_saturating(size_bytes, filters_.get_weight()) / kBlockSize);
}

const RunPage* RunPageCache::find_page(const Key& key) {
  const LoadedPage* const loaded = pages_.find(key);
  return loaded == nullptr ? nullptr : &loaded->page;
}

void RunPageCache::add_filter(const Key& key, const RunPage& leaf) {
  if (std::optional<LeafFilter> filter = LeafFilter::build_from_leaf(leaf)) {
    const size_t weight = kFilterOverheadBytes + filter->get_code_size();
    filters_.insert(key, *std::move(filter), weight);
    set_size(size_bytes_);
  }
}

Task<Result<RunPageCache::LoadedPage>> RunPageCache::load_page(Key key, PageLocation location) {
  if (pages_.size() + (reads_.size() + 1) * kReadAheadPageCount <= pages_.get_capacity()) {
    // After a failure, the unreadable page may be a neighbour.
    if (auto page = co_await load_from_group(key, location, kReadAheadPageCount)) {
      co_return page;
    }
  }
  co_return co_await load_from_group(key, location, 1);
}

void RunPageCache::erase_replaced_runs(const Range& previous, const Range& current) {
  for (const Run& run : previous.runs) {
    if (run.page_chunks.empty() || current.chunks.contains(run.page_chunks.front())) {
      continue;
    }
    for (Key key{run.page_chunks.front(), previous.shard}; const ObjectId id : run.page_chunks) {
      const Result<const Chunk*> chunk = previous.get_chunk(id);
      for (uint32_t count = chunk ? (*chunk)->block_count : 0; count > 0; --count, ++key.index) {
        pages_.erase(key);
        filters_.erase(key);
      }
    }
  }
}

Task<Result<RunPageCache::LoadedPage>> RunPageCache::load_from_group(Key key, PageLocation location,
                                                                     uint32_t group_size) {
  const uint32_t offset = location.block_index % group_size;
  key.index -= offset;
  const auto [position, is_new] = reads_.try_emplace({key, group_size});
  const Future<Result<Pages>> read = position->second;
  if (is_new) {
    const uint32_t first_block = location.block_index - offset;
    const uint32_t count = std::min(group_size, location.chunk->block_count - first_block);
    tasks_.spawn(run_read(position->first, *location.chunk, {first_block, count}, read));
  }
  CO_ASSIGN_OR_RETURN(const Pages pages, co_await read.wait());
  co_return (*pages)[offset];
}

Task<> RunPageCache::run_read(std::pair<Key, uint32_t> group, Chunk chunk, BlockSpan span,
                              Future<Result<Pages>> result) {
  kPageReads.add();
  const auto blocks =
      co_await reader_.read_chunk(group.first.shard, chunk, {&span, 1}, ReadPriority::kForeground);
  reads_.erase(group);
  result.set_value(blocks ? insert_pages(group.first, *blocks) : std::unexpected(blocks.error()));
}

Result<RunPageCache::Pages> RunPageCache::insert_pages(Key first_key,
                                                       std::span<const Buffer> blocks) {
  auto pages = std::make_shared<std::vector<LoadedPage>>();
  for (Key key = first_key; const Buffer& block : blocks) {
    // A slice would keep its whole response in memory.
    Buffer bytes = copy_to_block(block.get_bytes());
    ASSIGN_OR_RETURN(const RunPage page, RunPage::parse(bytes.get_bytes()));
    pages->push_back({std::move(bytes), page});
    pages_.insert(key, pages->back(), 1, /*use_count=*/page.get_level() > 0 ? 1 : 0);
    ++key.index;
  }
  return pages;
}

}  // namespace caldera
