#pragma once

#include <list>
#include <memory>

#include "blockmap/map_view.h"

namespace caldera {

// What a ReadAhead knows about one client's consecutive large reads.
struct ScanState {
  uint64_t end_block = 0;         // Of the last request.
  uint64_t window_end_block = 0;  // Of the last window.
  // Of the requests that no window has served.
  uint64_t block_count = 0;
  uint64_t fragment_read_count = 0;
};

// Reads ahead of scans of fragmented data. A chunk is sorted by address, so its blocks within a
// large window take one disk read, where each request would take one for a single block. Windows
// are background reads, and borrow up to half of the block cache's memory.
class ReadAhead {
 public:
  explicit ReadAhead(MapContext& context) : context_(context) {}

  // Records a request for `blocks`, and may start a window below `volume_end_block`. Returns
  // whether a window contains `blocks`.
  bool record_request(ScanState& scan, MapView& view, BlockInterval blocks,
                      uint64_t volume_end_block);

  // Removes `blocks` from their window. Returns nothing if that is late or has failed, or if the
  // blocks have been taken or may have changed.
  Task<BufferChain> take_blocks(const MapView& view, BlockInterval blocks);

 private:
  struct Window {
    std::shared_ptr<MapView> view;
    BlockInterval blocks;
    Version start_version;  // Of the view's tail.
    Instant last_use_time;
    bool is_loading = true;
    BufferChain data;
    uint64_t taken_block_count = 0;
    WaitQueue changed;
  };

  std::shared_ptr<Window> find_window(const MapView& view, BlockInterval blocks) const;
  Task<> run_window(std::shared_ptr<MapView> view, BlockInterval blocks);

  MapContext& context_;
  std::list<std::shared_ptr<Window>> windows_;
  TaskScope tasks_;
};

}  // namespace caldera
