#pragma once

#include <memory>
#include <vector>

#include "blockmap/map_lookup.h"
#include "chunk/row_reader.h"

namespace caldera {

// One attempt at a foreground read of a view. It takes blocks from the write buffer and the cache,
// resolves the others, and reads them with one RowRead for each fragment. It starts a coroutine
// only to load metadata, to read a segment, or to wait for a BackgroundFetcher.
//
// The caller derives from it, and may reuse it after its completion. Destruction cancels it.
class MapRead {
 public:
  MapRead() = default;
  MapRead(const MapRead&) = delete;
  MapRead& operator=(const MapRead&) = delete;
  virtual ~MapRead() = default;

  // Each block is read as of some moment before the completion, which may be inline.
  void start_read(std::shared_ptr<MapView> view, BlockInterval blocks);

  uint32_t get_fragment_read_count() const { return started_read_count_ + background_read_count_; }

 private:
  class FragmentRead final : public RowRead {
   public:
    explicit FragmentRead(MapRead& parent) : parent_(parent) {}

    // For each row: the index in `blocks_`, and Location::view.
    boost::container::small_vector<std::pair<uint32_t, MapView*>, 4> outputs;

   private:
    void handle_blocks(Result<std::span<Buffer>> blocks) override;

    MapRead& parent_;
  };

  // Receives one Buffer for each block. It must not destroy or restart this object. After a
  // failure, MapView::read_blocks() decides whether data is lost.
  virtual void handle_completion(Result<BufferChain> blocks) = 0;

  // Returns the latest time at which a request to `node` is sent.
  virtual Instant get_send_deadline(NodeId /*node*/) const { return kEndOfIteration; }

  bool is_cacheable(const MapView& source) const;
  BlockInterval take_blocks_from_memory();
  Task<> finish_lookup(MapLookup lookup);
  BlockMissList list_misses(const LocationList& locations);
  void fetch_blocks(LocationList& locations);
  Task<> fetch_in_background(const LocationList& locations);
  Task<> wait_for_shared_read(BlockCache::Key key, LocationList locations);
  void read_misses(BlockMissList& misses);
  size_t start_fragment_read(std::span<const BlockMiss> misses);
  Task<> read_segments(std::vector<Location> locations);
  void store_block(uint32_t index, MapView& source, Buffer block);
  void finish_step(Status status = {});

  // This read's element of MapContext::shared_reads.
  struct SharedRead {
    MapContext& context;
    BlockCache::Key key;

    ~SharedRead();
  };

  std::shared_ptr<MapView> view_;
  Instant start_time_;
  uint64_t first_block_ = 0;
  Version start_version_;  // Of the view's tail.
  BufferChain blocks_;
  Status status_;
  uint32_t pending_step_count_ = 0;
  uint32_t started_read_count_ = 0;  // The other elements of `reads_` are kept for reuse.
  uint32_t background_read_count_ = 0;
  std::vector<std::unique_ptr<FragmentRead>> reads_;
  std::optional<SharedRead> shared_read_;
  TaskScope tasks_;
};

}  // namespace caldera
