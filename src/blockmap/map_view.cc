#include "blockmap/map_view.h"

#include <algorithm>
#include <limits>

#include "base/scope_exit.h"
#include "blockmap/overlay.h"
#include "protocol/map_loader.h"
#include "protocol/shard_methods.h"
#include "runtime/backoff.h"

namespace caldera {
namespace {

constexpr Version kHeadVersion(std::numeric_limits<uint64_t>::max());
constexpr Backoff kRetryBackoff{.min_delay = 10ms, .max_delay = 250ms};
constexpr ptrdiff_t kLossConfirmationCount = 4;

}  // namespace

Task<Result<std::shared_ptr<MapView>>> MapView::load_head(MapContext& context, ShardId shard,
                                                          MapId map) {
  auto view = std::make_shared<MapView>(context, MapReference{shard, map, kHeadVersion});
  CO_ASSIGN_OR_RETURN(const proto::MapHeader header, co_await view->load_root(true));
  view->epoch_ = Epoch(header.epoch());
  view->is_writable_ = header.is_writable();
  co_return view;
}

Task<Result<std::shared_ptr<MapView>>> MapView::load_snapshot(MapContext& context,
                                                              MapReference snapshot) {
  std::shared_ptr<MapView> view = context.snapshot_views[snapshot].lock();
  if (!view) {
    context.snapshot_views[snapshot] = view = std::make_shared<MapView>(context, snapshot);
  }
  if (view->range_block_count_ == 0) {
    CO_RETURN_IF_ERROR(co_await view->load_root(true));
  }
  co_return view;
}

MapView::MapView(MapContext& context, MapReference reference)
    : context_(context),
      id_(++context.last_view_id),
      reference_(reference),
      tail_(reference.shard, is_head() ? context.head_usage : context.snapshot_usage) {}

MapView::~MapView() {
  for (const uint64_t index : range_indexes_) {
    context_.ranges.erase({id_, index});
  }
  context_.snapshot_views.erase(reference_);
}

Task<Result<BufferChain>> MapView::read_blocks(uint64_t first_block, uint64_t end_block) {
  for (Attempts attempts;;) {
    LocationList locations;
    Status status = co_await resolve_blocks(first_block, end_block, locations);
    if (status) {
      auto blocks = co_await context_.blocks.fetch_blocks({locations.data(), locations.size()},
                                                          ReadPriority::kForeground);
      if (blocks) {
        co_return blocks;
      }
      status = std::unexpected(std::move(blocks.error()));
    }
    CO_RETURN_IF_ERROR(co_await prepare_retry(attempts, std::move(status.error())));
  }
}

Task<Result<LocationList>> MapView::find_locations(uint64_t first_block, uint64_t end_block) {
  for (Attempts attempts;;) {
    LocationList locations;
    Status status = co_await resolve_blocks(first_block, end_block, locations);
    if (status) {
      co_return locations;
    }
    CO_RETURN_IF_ERROR(co_await prepare_retry(attempts, std::move(status.error())));
  }
}

void MapView::observe_edit_count(uint64_t edit_count) {
  if (edit_count > edit_count_) {
    edit_count_ = edit_count;
    invalidate_cached_ranges();
  }
}

Status MapView::apply_destage(Version last_version, const proto::DestageResponse& response) {
  // The response covers its own edit, so only other edits make the remaining ranges stale.
  observe_edit_count(response.header().edit_count() - 1);
  edit_count_ = std::max(edit_count_, response.header().edit_count());
  for (const proto::Range& range : response.ranges()) {
    range_indexes_.insert(range.index());
    context_.ranges.erase({id_, range.index()});
    if (!range.runs().empty() && response.header().has_parent() == parent_reference_.has_value()) {
      ASSIGN_OR_RETURN(auto parsed, parse_shared_range(range));
      cache_range(range.index(), std::move(parsed));
    }
  }
  tail_.remove_prefix(last_version);
  return {};
}

Task<Result<proto::MapHeader>> MapView::load_header() const {
  proto::LoadMapRequest request;
  request.set_map(reference_.map.value);
  return context_.io.cluster.call_shard(reference_.shard, methods::kLoadMapHeader, request,
                                        {.hedge_delay = kDataPathHedgeDelay});
}

MapReference MapView::get_source(const Location& location) const {
  const MapView* view = this;
  for (uint32_t depth = 0; depth < location.ancestor_depth; ++depth) {
    view = view->parent_.get();
  }
  return view->reference_;
}

bool MapView::is_head() const { return reference_.version == kHeadVersion; }

// Compaction drops the entries of a version that is not retained, so a lookup of that version in
// the state that `header` describes would find older data.
Status MapView::check_version_retained(const proto::MapHeader& header) const {
  if (!is_head() &&
      !std::ranges::binary_search(header.snapshot_versions(), reference_.version.value)) {
    return make_error(ErrorCode::kNotFound, "map {}.{} no longer retains version {}",
                      reference_.shard, reference_.map, reference_.version);
  }
  if (is_head() && Epoch(header.epoch()) != epoch_) {
    return make_error(ErrorCode::kFenced, "map {}.{} has epoch {}, expected {}", reference_.shard,
                      reference_.map, header.epoch(), epoch_);
  }
  if (is_writable_ && !header.is_writable()) {
    return make_error(ErrorCode::kFenced, "map {}.{} no longer belongs to a volume",
                      reference_.shard, reference_.map);
  }
  return {};
}

Task<Result<proto::MapHeader>> MapView::load_root(bool is_first_load) {
  proto::LoadMapRequest request;
  request.set_map(reference_.map.value);
  CO_ASSIGN_OR_RETURN(const proto::MapRoot root,
                      co_await load_map_root(context_.io.cluster, reference_.shard, request));
  const proto::MapHeader& header = root.header();
  if (!is_head() || !is_first_load) {
    CO_RETURN_IF_ERROR(check_version_retained(header));
  }
  // A writer's own tail is newer than any that the shard can send.
  CO_RETURN_IF_ERROR(is_head() && !is_first_load ? tail_.update_chunks(root)
                                                 : tail_.load(root, reference_.version));
  invalidate_cached_ranges();
  range_indexes_.insert(root.range_indexes().begin(), root.range_indexes().end());
  // A delayed response must not restore the parent of a flattened map.
  if (!header.has_parent()) {
    parent_reference_.reset();
  } else if (range_block_count_ == 0) {
    parent_reference_ = from_proto(header.parent());
  }
  range_block_count_ = header.range_block_count();
  co_return header;
}

Task<Status> MapView::resolve_blocks(uint64_t first_block, uint64_t end_block,
                                     LocationList& locations) {
  // The tail comes first: a destage only moves entries from it to the runs, so none is missed.
  tail_.find_locations(first_block, end_block, locations);
  BlockInterval gap = find_uncovered_interval({first_block, end_block}, locations);
  if (!gap.empty()) {
    LocationList older_locations;
    const bool had_parent = parent_reference_.has_value();
    CO_RETURN_IF_ERROR(co_await resolve_in_runs(gap.first_block, gap.end_block, older_locations));
    if (had_parent && !parent_reference_) {
      co_return make_error(ErrorCode::kUnavailable, "map {}.{} was flattened during a lookup",
                           reference_.shard, reference_.map);
    }
    fill_gaps(locations, std::move(older_locations));
    gap = find_uncovered_interval({first_block, end_block}, locations);
  }
  if (!gap.empty()) {
    LocationList older_locations;
    const bool is_severed = parent_reference_ && parent_reference_->is_severed();
    if (is_severed && !context_.runs.skips_unreadable_pages()) {
      co_return make_error(ErrorCode::kDataLost, "the parent of map {}.{} is lost",
                           reference_.shard, reference_.map);
    }
    if (parent_reference_ && !is_severed) {
      if (!parent_) {
        CO_ASSIGN_OR_RETURN(parent_, co_await load_snapshot(context_, *parent_reference_));
      }
      CO_RETURN_IF_ERROR(
          co_await parent_->resolve_blocks(gap.first_block, gap.end_block, older_locations));
      for (Location& location : older_locations) {
        ++location.ancestor_depth;
      }
    } else {
      const auto block_count = static_cast<uint32_t>(gap.end_block - gap.first_block);
      older_locations.push_back(
          {.entry = {.first_block = gap.first_block,
                     .block_count = block_count,
                     .kind = is_severed ? EntryKind::kUnknown : EntryKind::kZero}});
    }
    fill_gaps(locations, std::move(older_locations));
  }
  co_return Status();
}

Task<Status> MapView::resolve_in_runs(uint64_t first_block, uint64_t end_block,
                                      LocationList& locations) {
  for (uint64_t index = first_block / range_block_count_; index * range_block_count_ < end_block;
       ++index) {
    if (!range_indexes_.contains(index)) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto range, co_await load_range(index));
    CO_ASSIGN_OR_RETURN(
        const auto entries,
        co_await context_.runs.find_entries(*range, reference_.version,
                                            std::max(first_block, index * range_block_count_),
                                            std::min(end_block, (index + 1) * range_block_count_)));
    for (const MapEntry& entry : entries) {
      locations.push_back({.entry = entry, .shard = reference_.shard});
      if (entry.kind == EntryKind::kJournal) {
        CO_ASSIGN_OR_RETURN(const Segment* const segment, range->get_segment(entry.object));
        locations.back().segment = {range, segment};
      } else if (entry.kind != EntryKind::kZero) {
        CO_ASSIGN_OR_RETURN(const Chunk* const chunk, range->get_chunk(entry.object));
        locations.back().chunk = {range, chunk};
      }
    }
  }
  co_return Status();
}

// Returns a state of the range that includes every entry that has left the tail.
Task<Result<std::shared_ptr<const Range>>> MapView::load_range(uint64_t range_index) {
  while (true) {
    const MapContext::CachedRange* const cached = context_.ranges.find({id_, range_index});
    if (cached != nullptr && cached->generation == cache_generation_) {
      co_return cached->range;
    }
    std::shared_ptr<const Range> range = cached == nullptr ? nullptr : cached->range;
    if (!loading_range_indexes_.insert(range_index).second) {
      co_await range_loaded_.wait();
      continue;
    }
    const ScopeExit end_load([&] {
      loading_range_indexes_.erase(range_index);
      range_loaded_.notify_all();
    });
    proto::LoadRangeRequest request;
    request.set_map(reference_.map.value);
    request.set_range_index(range_index);
    request.set_known_edit_count(range ? range->edit_count : 0);
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await load_map_range(context_.io.cluster, reference_.shard, request,
                                                {.hedge_delay = kDataPathHedgeDelay}));
    CO_RETURN_IF_ERROR(check_version_retained(response.header()));
    if (response.header().has_parent() != parent_reference_.has_value()) {
      CO_RETURN_IF_ERROR(co_await load_root(false));
    } else if (Version(response.header().destaged_version()) >= tail_.get_base_version()) {
      observe_edit_count(response.header().edit_count());
      if (response.has_range() || !range) {
        CO_ASSIGN_OR_RETURN(range, parse_shared_range(response.range()));
      }
      cache_range(range_index, range);
      co_return range;
    }
  }
}

Result<std::shared_ptr<const Range>> MapView::parse_shared_range(
    const proto::Range& message) const {
  ASSIGN_OR_RETURN(Range range, parse_range(reference_.shard, message));
  return std::make_shared<const Range>(std::move(range));
}

void MapView::cache_range(uint64_t range_index, std::shared_ptr<const Range> range) {
  const size_t size_bytes = range->estimate_memory_bytes();
  context_.ranges.insert({id_, range_index}, {std::move(range), cache_generation_}, size_bytes);
}

// A location that an edit has replaced fails as lost data does. Data is only reported as lost if an
// attempt fails while no edit changes this map or its ancestors, or, because a busy map always
// changes, if several attempts on reloaded maps find the same fragments of one object lost.
Task<Status> MapView::prepare_retry(Attempts& attempts, Error error) {
  const size_t failure_count = attempts.failure_count++;
  if (failure_count == 0) {
    for (MapView* view = this; view != nullptr; view = view->get_loaded_parent()) {
      view->invalidate_cached_ranges();
    }
    co_return Status();
  }
  co_await sleep_for(kRetryBackoff.get_delay(failure_count - 1));
  std::vector<uint64_t> edit_counts;
  bool is_converged = true;
  for (MapView* view = this; view != nullptr; view = view->get_loaded_parent()) {
    const Result<proto::MapHeader> header = co_await view->load_root(false);
    if (view != this && has_error(header, ErrorCode::kNotFound)) {
      break;  // A flattening has just released this ancestor, as the next attempt will see.
    }
    CO_RETURN_IF_ERROR(header);
    edit_counts.push_back(header->edit_count());
    is_converged &= Version(header->destaged_version()) == view->tail_.get_base_version();
  }
  if (error.code != ErrorCode::kUnavailable && attempts.converged_edit_counts == edit_counts) {
    co_return std::unexpected(std::move(error));
  }
  if (error.code == ErrorCode::kDataLost && is_converged &&
      !attempts.converged_edit_counts.empty()) {
    attempts.loss_messages.push_back(error.message);
    if (std::ranges::count(attempts.loss_messages, error.message) == kLossConfirmationCount) {
      co_return std::unexpected(std::move(error));
    }
  }
  attempts.converged_edit_counts = is_converged ? std::move(edit_counts) : std::vector<uint64_t>();
  co_return Status();
}

}  // namespace caldera
