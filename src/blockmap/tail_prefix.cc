#include "blockmap/tail_prefix.h"

#include "runtime/wait.h"

namespace caldera {
namespace {

// Each range adds a run and its chunks to the edit, which must fit in a log entry.
constexpr size_t kMaxRangeCount = 1024;

constexpr size_t kEntriesPerYield = 384;

}  // namespace

Task<TailPrefix> copy_tail_prefix(const Tail& tail, uint64_t range_block_count,
                                  size_t max_entry_count, uint32_t max_block_count) {
  CALDERA_ASSERT(max_block_count <= kMaxChunkBlockCount);
  const Tail::ItemList& items = tail.get_items();
  TailPrefix prefix{.base_version = tail.get_base_version(),
                    .last_version = tail.get_base_version(),
                    .range_block_count = range_block_count};
  prefix.items.reserve(std::min({items.size(), max_entry_count, size_t{max_block_count}}));
  uint32_t block_count = 0;
  HashSet<uint64_t> range_indexes;
  ObjectId last_object;
  for (size_t index = 0; index < items.size(); ++index) {
    if (index > 0 && index % kEntriesPerYield == 0) {
      co_await yield_to_loop();
      CALDERA_ASSERT(tail.get_base_version() == prefix.base_version);
    }
    const Tail::Item& item = items[index];
    const MapEntry& entry = item.entry;
    // The entries of a chunk are committed together, so they are consecutive.
    const bool continues_chunk = entry.kind == EntryKind::kChunk && entry.object == last_object;
    if (!continues_chunk && (index >= max_entry_count || block_count >= max_block_count ||
                             range_indexes.size() >= kMaxRangeCount)) {
      break;
    }
    last_object = entry.object;
    prefix.last_version = entry.version;
    if (item.is_dead) {
      continue;
    }
    prefix.items.push_back({entry, item.data});
    for (uint64_t range_index = entry.first_block / range_block_count;
         range_index * range_block_count < entry.get_end_block(); ++range_index) {
      range_indexes.insert(range_index);
    }
    if (entry.kind == EntryKind::kJournal) {
      ++block_count;
      if (auto& segment = prefix.segments[entry.object]; !segment) {
        segment = tail.get_segment(entry.object);
      }
    }
  }
  co_return prefix;
}

}  // namespace caldera
