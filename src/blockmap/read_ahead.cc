#include "blockmap/read_ahead.h"

#include <algorithm>

#include "base/counters.h"
#include "blockmap/map_lookup.h"

namespace caldera {
namespace {

constexpr uint64_t kMinRequestBlockCount = 256 * kKiB / kBlockSize;
// A scan is fragmented once it has needed this many fragment reads, of at most this mean length.
constexpr uint64_t kMinFragmentReadCount = 512;
constexpr uint64_t kMaxBlocksPerFragmentRead = 4;

constexpr uint64_t kMaxWindowBlockCount = 16 * kMiB / kBlockSize;
constexpr uint64_t kMinRequestsPerWindow = 2;
constexpr Duration kLoadTimeout = 100ms;
constexpr Duration kIdleTimeout = 3s;

const Counter kTakenBlocks("read_ahead_blocks");

}  // namespace

bool ReadAhead::record_request(ScanState& scan, MapView& view, BlockInterval blocks,
                               uint64_t volume_end_block) {
  const uint64_t request_size = blocks.end_block - blocks.first_block;
  if (blocks.first_block != scan.end_block || request_size < kMinRequestBlockCount) {
    scan = {.end_block = blocks.end_block};
    return false;
  }
  scan.end_block = blocks.end_block;
  const bool is_fragmented =
      scan.fragment_read_count >=
      std::max(kMinFragmentReadCount, scan.block_count / kMaxBlocksPerFragmentRead);
  const uint64_t first_block = std::max(scan.window_end_block, blocks.end_block);
  // A window takes half of what may still be borrowed.
  const uint64_t available_count =
      subtract_saturating(context_.block_cache.get_capacity(), context_.borrowed_block_count) / 4;
  const uint64_t window_size =
      round_down(std::min({kMaxWindowBlockCount, available_count,
                           subtract_saturating(volume_end_block, first_block)}),
                 request_size);
  if (is_fragmented && window_size >= kMinRequestsPerWindow * request_size &&
      first_block - blocks.end_block < window_size) {
    scan.window_end_block = first_block + window_size;
    tasks_.spawn(run_window(view.shared_from_this(), {first_block, scan.window_end_block}));
  }
  return find_window(view, blocks) != nullptr;
}

Task<BufferChain> ReadAhead::take_blocks(const MapView& view, BlockInterval blocks) {
  const std::shared_ptr<Window> window = find_window(view, blocks);
  CALDERA_ASSERT(window != nullptr);
  if (window->is_loading) {
    co_await window->changed.wait_for(kLoadTimeout);
  }
  const uint64_t block_count = blocks.end_block - blocks.first_block;
  window->last_use_time = get_cached_time();
  window->taken_block_count += block_count;
  if (window->data.empty()) {
    co_return BufferChain();
  }
  window->changed.notify_all();
  const auto begin =
      std::make_move_iterator(window->data.nth(blocks.first_block - window->blocks.first_block));
  BufferChain data(begin, begin + static_cast<ptrdiff_t>(block_count));
  const bool is_valid = std::ranges::none_of(data, &Buffer::empty) &&
                        window->view->get_tail().is_unchanged_since(
                            blocks.first_block, blocks.end_block, window->start_version);
  co_return is_valid ? std::move(data) : BufferChain();
}

std::shared_ptr<ReadAhead::Window> ReadAhead::find_window(const MapView& view,
                                                          BlockInterval blocks) const {
  const auto position = std::ranges::find_if(windows_, [&](const auto& window) {
    return window->view.get() == &view && window->blocks.first_block <= blocks.first_block &&
           blocks.end_block <= window->blocks.end_block;
  });
  return position == windows_.end() ? nullptr : *position;
}

Task<> ReadAhead::run_window(std::shared_ptr<MapView> view, BlockInterval blocks) {
  const uint64_t block_count = blocks.end_block - blocks.first_block;
  const auto window =
      std::make_shared<Window>(view, blocks, view->get_tail().get_last_version(), get_time());
  const auto position = windows_.insert(windows_.end(), window);
  context_.set_borrowed_block_count(context_.borrowed_block_count + block_count);
  if (MapLookup lookup(*view, blocks); co_await lookup.finish_search()) {
    const LocationList& locations = lookup.get_locations();
    const std::span<const Location> span(locations.data(), locations.size());
    Task<Result<BufferChain>> fetch =
        context_.background_blocks
            ? context_.background_blocks->fetch_blocks(span, ReadPriority::kBackground)
            : context_.blocks.fetch_blocks(span, ReadPriority::kBackground);
    window->data = (co_await fetch).value_or(BufferChain());
  }
  window->is_loading = false;
  window->changed.notify_all();
  while (window->taken_block_count < window->data.size() &&
         get_time() < window->last_use_time + kIdleTimeout) {
    co_await window->changed.wait_until(window->last_use_time + kIdleTimeout);
  }
  windows_.erase(position);
  context_.set_borrowed_block_count(context_.borrowed_block_count - block_count);
}

}  // namespace caldera
