#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "blockmap/map_context.h"
#include "protocol/shard.pb.h"

namespace caldera {

// Reads one version of a map: a snapshot, or the newest version for the map's only writer. It holds
// the tail, and loads ranges and the parent's view on first use.
//
// A lookup searches the tail and then, perhaps after a suspension, the runs. So a view only moves
// forward: it loads its tail once, and has one request for its root in flight.
class MapView : public std::enable_shared_from_this<MapView> {
 public:
  // The caller must hold the map's current epoch, and report its commits and destages to the view.
  static Task<Result<std::shared_ptr<MapView>>> load_head(MapContext& context, ShardId shard,
                                                          MapId map);

  // Readers of one snapshot share a view.
  static Task<Result<std::shared_ptr<MapView>>> load_snapshot(MapContext& context,
                                                              MapReference snapshot);

  MapView(MapContext& context, MapReference reference);
  ~MapView();

  // Returns one Buffer for each block of [first_block, end_block), as of some moment during the
  // call. Waits while nodes are unreachable. Fails if data is lost or the version is gone.
  Task<Result<BufferChain>> read_blocks(uint64_t first_block, uint64_t end_block);

  // Returns ascending locations that cover [first_block, end_block), with kZero for unmapped
  // blocks. Waits and fails as read_blocks() does.
  Task<Result<LocationList>> find_locations(uint64_t first_block, uint64_t end_block);

  // As find_locations(), but yields kUnknown for blocks behind a lost page or a severed parent. It
  // also succeeds if newer entries hide a lost page within the interval.
  Task<Result<LocationList>> find_partial_locations(uint64_t first_block, uint64_t end_block);

  // If `edit_count` shows an unknown edit, each cached range is revalidated on its next use.
  void observe_edit_count(uint64_t edit_count);

  // Stops reading from the former parent of the map or of an ancestor that has been flattened.
  Task<Status> observe_flattening();

  // Applies the response to a destage of the entries up to `last_version`. A range without runs in
  // `response` is loaded on its next use.
  Status apply_destage(Version last_version, const proto::DestageResponse& response);

  // For the head of a map without a holder, which gets no commit, and which a worker destages.
  void follow_destages() { follows_destages_ = true; }

  // Makes the retries of a head's reads fail with kFenced.
  void invalidate_epoch() { epoch_ = Epoch(); }

  Task<Result<proto::MapHeader>> load_header(AttachmentId attachment = AttachmentId()) const;

  const MapReference& get_reference() const { return reference_; }
  MapContext& get_context() const { return context_; }
  MapId get_map() const { return reference_.map; }
  Epoch get_epoch() const { return epoch_; }  // As of the load.
  uint64_t get_range_block_count() const { return range_block_count_; }
  Tail& get_tail() { return tail_; }

 private:
  friend class MapLookup;
  friend class MapRead;

  // Retry state of one read.
  struct Attempts {
    size_t failure_count = 0;
    std::vector<uint64_t> converged_edit_counts;  // Of the map and its ancestors.
    std::vector<std::string> losses;              // Each names an object and its placement.
  };

  bool is_head() const;
  MapView* get_loaded_parent() const { return parent_.get(); }
  bool has_same_parent(const proto::MapHeader& header) const;
  Status check_version_retained(const proto::MapHeader& header) const;
  std::unexpected<Error> abandon_after_restore();
  Task<Result<proto::MapHeader>> load_root();
  Task<Result<proto::MapRoot>> load_root_without_tail() const;
  Task<Result<proto::MapRoot>> load_root_with_tail(Version last_version) const;
  Task<Result<proto::MapHeader>> initialize_from_root();
  Task<Result<proto::MapHeader>> update_from_root();
  Task<Status> update_tail_chunks();
  std::shared_ptr<const Range> find_current_range(uint64_t range_index);
  Task<Result<std::shared_ptr<const Range>>> load_range(uint64_t range_index);
  Result<std::shared_ptr<const Range>> parse_shared_range(const proto::Range& message) const;
  void cache_range(uint64_t range_index, std::shared_ptr<const Range> range,
                   const proto::MapHeader& header);
  void invalidate_cached_ranges() { ++cache_generation_; }
  // Runs `load`, which calls the shard of `ancestor` or of its parent. `ancestor` may be this view.
  // Cancels `load` and fails with kUnavailable once any view of the chain has another parent.
  template <typename T>
  Task<T> run_until_flattened(const MapView& ancestor, Task<T> load);
  Task<> wait_for_flattening(MapReference parent);
  Task<Result<proto::MapHeader>> reload_if_flattened();
  Task<Status> prepare_retry(Attempts& attempts, Error error);

  MapContext& context_;
  uint64_t id_;  // Unique within `context_`.
  MapReference reference_;
  Tail tail_;
  Epoch epoch_;
  bool is_writable_ = false;  // For a head, as of the load.
  bool follows_destages_ = false;
  uint64_t range_block_count_ = 0;
  uint64_t edit_count_ = 0;
  uint64_t root_edit_count_ = 0;  // As of the last load of the root.
  // The edit count and the tail's last chunk version, as of the last load of its placements.
  std::pair<uint64_t, Version> tail_chunks_state_;
  uint64_t started_root_load_count_ = 0;
  uint64_t root_result_number_ = 0;  // The count at the start of the load that gave `root_result_`.
  Result<proto::MapHeader> root_result_;
  bool is_loading_root_ = false;
  // A failed read has waited for a node, as each further attempt at a stale location would.
  bool needs_reload_ = false;
  WaitQueue root_loaded_;
  uint64_t cache_generation_ = 1;
  HashSet<uint64_t> range_indexes_;  // The ranges that may have runs.
  HashSet<uint64_t> loading_range_indexes_;
  WaitQueue range_loaded_;
  // A flattening removes or replaces it. Each cached range is from the same side of that edit:
  // before it, a range lacks the inherited blocks, and after it, it may lack zero entries.
  std::optional<MapReference> parent_reference_;
  Instant next_flattening_check_time_;
  std::shared_ptr<MapView> parent_;                       // Null until it is loaded.
  std::vector<std::shared_ptr<MapView>> former_parents_;  // For the reads in progress.
};

}  // namespace caldera
