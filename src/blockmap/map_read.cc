#include "blockmap/map_read.h"

#include <algorithm>

#include "base/block_pool.h"
#include "base/counters.h"

namespace caldera {
namespace {

constexpr Duration kSlowFailureDuration = 500ms;

// Larger reads are scans, which would only displace the cache's contents. Scans do not search it
// either, because each hit would split a disk read in two.
constexpr size_t kMaxCachedReadBlockCount = 32;
// Other clones are likely to read the same inherited blocks, as when guests boot with readahead.
constexpr size_t kMaxSharedReadBlockCount = 256;

// For fewer missing blocks, two handoffs cost more than this thread saves.
constexpr size_t kMinBackgroundBlockCount = 48;
static_assert(kMinBackgroundBlockCount > kMaxCachedReadBlockCount);

constexpr size_t kMaxIdleFragmentReadCount = 16;

const Counter kReadBlocks("read_blocks");
const Counter kMissedBlocks("read_missed_blocks");

// Returns the number of distinct data fragments of chunks that hold `misses`.
uint32_t count_fragment_reads(const BlockMissList& misses) {
  std::vector<std::pair<std::pair<ShardId, ObjectId>, uint32_t>> fragments;
  for (const BlockMiss& miss : misses) {
    if (const Chunk* const chunk = miss.location->chunk.get()) {
      const std::pair fragment(
          miss.get_object(), miss.object_offset / std::max(get_row_count(chunk->block_count), 1U));
      if (fragments.empty() || fragments.back() != fragment) {
        fragments.push_back(fragment);
      }
    }
  }
  std::ranges::sort(fragments);
  return fragments.size() - std::ranges::unique(fragments).size();
}

}  // namespace

MapRead::SharedRead::~SharedRead() {
  context.shared_reads.erase(key);
  context.shared_read_ended.notify_all();
}

void MapRead::start_read(std::shared_ptr<MapView> view, BlockInterval blocks) {
  CALDERA_ASSERT(pending_step_count_ == 0 && tasks_.empty());
  view_ = std::move(view);
  start_time_ = get_cached_time();
  first_block_ = blocks.first_block;
  start_version_ = view_->get_tail().get_last_version();
  blocks_.resize(blocks.end_block - blocks.first_block);
  reads_.resize(std::min(reads_.size(), kMaxIdleFragmentReadCount));
  started_read_count_ = background_read_count_ = 0;
  pending_step_count_ = 1;
  kReadBlocks.add(blocks_.size());

  const BlockInterval gap = is_cacheable(*view_) ? take_blocks_from_memory() : blocks;
  if (gap.empty()) {
    finish_step();
    return;
  }
  MapLookup lookup(*view_, gap);
  if (Result<bool> is_finished = lookup.search_memory(); !is_finished) {
    finish_step(std::unexpected(std::move(is_finished).error()));
  } else if (*is_finished) {
    fetch_blocks(lookup.get_locations());
  } else {
    tasks_.spawn(finish_lookup(std::move(lookup)));
  }
}

bool MapRead::is_cacheable(const MapView& source) const {
  return blocks_.size() <=
         (&source != view_.get() ? kMaxSharedReadBlockCount : kMaxCachedReadBlockCount);
}

// Returns the smallest interval that contains the other blocks.
BlockInterval MapRead::take_blocks_from_memory() {
  for (uint64_t block = first_block_ + 1; block < first_block_ + blocks_.size(); ++block) {
    view_->get_tail().prefetch_indexes(block);
  }
  BlockInterval gap{UINT64_MAX, 0};
  for (uint64_t block = first_block_; Buffer & output : blocks_) {
    if (output = view_->get_tail().find_block(block); output.empty()) {
      gap = {std::min(gap.first_block, block), block + 1};
    }
    ++block;
  }
  return gap;
}

Task<> MapRead::finish_lookup(MapLookup lookup) {
  if (Status status = co_await lookup.finish_search()) {
    fetch_blocks(lookup.get_locations());
  } else {
    finish_step(std::move(status));
  }
}

// Takes the blocks of `locations` that are in memory, and returns the others.
BlockMissList MapRead::list_misses(const LocationList& locations) {
  BlockMissList misses;
  for (const Location& location : locations) {
    const MapEntry& entry = location.entry;
    for (uint32_t index = 0; index < entry.block_count; ++index) {
      Buffer& output = blocks_[entry.first_block + index - first_block_];
      if (output.empty()) {
        output = view_->get_context().blocks.get_resident_block(location);
      }
      if (output.empty() && location.ancestor_depth > 0 && is_cacheable(*location.view)) {
        output = location.view->get_tail().find_block(entry.first_block + index);
      }
      if (output.empty()) {
        misses.push_back({&location, entry.object_offset + index, &output});
      }
    }
  }
  return misses;
}

// Takes over the step of the lookup.
void MapRead::fetch_blocks(LocationList& locations) {
  BlockMissList misses = list_misses(locations);
  if (view_->get_context().background_blocks && misses.size() >= kMinBackgroundBlockCount &&
      std::ranges::none_of(locations, [&](const Location& location) {
        return location.entry.kind != EntryKind::kZero && is_cacheable(*location.view);
      })) {
    kMissedBlocks.add(misses.size());
    background_read_count_ = count_fragment_reads(misses);
    tasks_.spawn(fetch_in_background(locations));
    return;
  }
  if (MapView* const source = misses.empty() ? view_.get() : misses.front().location->view;
      source != view_.get() && is_cacheable(*source)) {
    const BlockCache::Key key =
        source->get_tail().get_cache_key(first_block_ + (misses.front().output - blocks_.data()));
    if (!view_->get_context().shared_reads.insert(key).second) {
      tasks_.spawn(wait_for_shared_read(key, std::move(locations)));
      return;
    }
    shared_read_.emplace(view_->get_context(), key);
  }
  read_misses(misses);
}

// `locations` cover the whole read, and are valid only until the first suspension.
Task<> MapRead::fetch_in_background(const LocationList& locations) {
  auto blocks = co_await view_->get_context().background_blocks.value().fetch_blocks(
      {locations.data(), locations.size()}, ReadPriority::kForeground);
  if (!blocks) {
    finish_step(std::unexpected(std::move(blocks).error()));
    co_return;
  }
  CALDERA_ASSERT(blocks->size() == blocks_.size());
  blocks_ = *std::move(blocks);
  finish_step();
}

Task<> MapRead::wait_for_shared_read(BlockCache::Key key, LocationList locations) {
  MapContext& context = view_->get_context();
  while (context.shared_reads.contains(key)) {
    co_await context.shared_read_ended.wait();
  }
  BlockMissList misses = list_misses(locations);
  read_misses(misses);
}

void MapRead::read_misses(BlockMissList& misses) {
  kMissedBlocks.add(misses.size());
  sort_by_object(misses);
  std::vector<Location> journal_locations;
  for (std::span<const BlockMiss> rest(misses.data(), misses.size()); !rest.empty();) {
    if (rest.front().location->entry.kind == EntryKind::kJournal) {
      journal_locations.push_back(*rest.front().location);
      rest = rest.subspan(1);
    } else {
      rest = rest.subspan(start_fragment_read(rest));
    }
  }
  if (journal_locations.empty()) {
    finish_step();
  } else {
    tasks_.spawn(read_segments(std::move(journal_locations)));
  }
}

// Reads a prefix of `misses`, and returns its length.
size_t MapRead::start_fragment_read(std::span<const BlockMiss> misses) {
  if (started_read_count_ == reads_.size()) {
    reads_.push_back(std::make_unique<FragmentRead>(*this));
  }
  FragmentRead& read = *reads_[started_read_count_++];
  const Location& location = *misses.front().location;
  read.reset_request(location.shard, location.chunk, is_cacheable(*location.view));
  read.outputs.clear();
  for (const BlockMiss& miss : misses) {
    if (miss.get_object() != misses.front().get_object() ||
        !read.try_add_block(miss.object_offset)) {
      break;
    }
    read.outputs.emplace_back(miss.output - blocks_.data(), miss.location->view);
  }
  ++pending_step_count_;
  view_->get_context().rows.start_read(read, get_send_deadline(read.get_node()));
  return read.outputs.size();
}

void MapRead::FragmentRead::handle_blocks(Result<std::span<Buffer>> blocks) {
  if (!blocks) {
    parent_.finish_step(std::unexpected(std::move(blocks).error()));
    return;
  }
  for (auto block = blocks->begin(); const auto& [index, source] : outputs) {
    parent_.store_block(index, *source, std::move(*block++));
  }
  parent_.finish_step();
}

Task<> MapRead::read_segments(std::vector<Location> locations) {
  auto blocks =
      co_await view_->get_context().blocks.fetch_blocks(locations, ReadPriority::kForeground);
  if (!blocks) {
    finish_step(std::unexpected(std::move(blocks).error()));
    co_return;
  }
  for (auto block = blocks->begin(); const Location& location : locations) {
    store_block(location.entry.first_block - first_block_, *location.view,
                copy_to_block((*block++).get_bytes()));
  }
  finish_step();
}

void MapRead::store_block(uint32_t index, MapView& source, Buffer block) {
  if (is_cacheable(source)) {
    // An ancestor is a snapshot, whose blocks never change.
    Tail& tail = source.get_tail();
    tail.cache_block(first_block_ + index, block,
                     &source == view_.get() ? start_version_ : tail.get_last_version());
  }
  blocks_[index] = std::move(block);
}

void MapRead::finish_step(Status status) {
  if (!status) {
    merge_read_error(status_, std::move(status).error());
  }
  if (--pending_step_count_ > 0) {
    return;
  }
  shared_read_.reset();
  view_->needs_reload_ |= !status_ && get_cached_time() - start_time_ > kSlowFailureDuration;
  view_ = nullptr;
  Result<BufferChain> result = std::exchange(blocks_, {});
  if (!status_) {
    result = std::unexpected(std::exchange(status_, {}).error());
  }
  handle_completion(std::move(result));
}

}  // namespace caldera
