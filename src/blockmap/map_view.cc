#include "blockmap/map_view.h"

#include <algorithm>
#include <limits>

#include "base/scope_exit.h"
#include "blockmap/map_read.h"
#include "protocol/map_loader.h"
#include "protocol/shard_methods.h"
#include "runtime/backoff.h"
#include "runtime/future.h"

namespace caldera {
namespace {

constexpr Version kHeadVersion(std::numeric_limits<uint64_t>::max());
constexpr Backoff kRetryBackoff{.min_delay = 10ms, .max_delay = 250ms};
constexpr ptrdiff_t kLossConfirmationCount = 4;
constexpr Duration kFlatteningCheckInterval = 500ms;

std::optional<MapReference> get_parent(const proto::MapHeader& header) {
  return header.has_parent() ? std::optional(from_proto(header.parent())) : std::nullopt;
}

struct AwaitedRead final : MapRead {
  void handle_completion(Result<BufferChain> blocks) override {
    result.set_value(std::move(blocks));
  }

  Future<Result<BufferChain>> result;
};

}  // namespace

Task<Result<std::shared_ptr<MapView>>> MapView::load_head(MapContext& context, ShardId shard,
                                                          MapId map) {
  auto view = std::make_shared<MapView>(context, MapReference{shard, map, kHeadVersion});
  CO_ASSIGN_OR_RETURN(const proto::MapHeader header, co_await view->load_root());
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
  while (view->range_block_count_ == 0 && view->is_loading_root_) {
    co_await view->root_loaded_.wait();
  }
  if (view->range_block_count_ == 0) {
    CO_RETURN_IF_ERROR(co_await view->load_root());
  }
  co_return view;
}

MapView::MapView(MapContext& context, MapReference reference)
    : context_(context),
      id_(++context.last_view_id),
      reference_(reference),
      tail_(reference.shard, is_head() ? context.head_usage : context.snapshot_usage,
            context.block_cache, id_) {}

MapView::~MapView() {
  for (const uint64_t index : range_indexes_) {
    context_.ranges.erase({id_, index});
  }
  if (context_.snapshot_views[reference_].expired()) {
    context_.snapshot_views.erase(reference_);
  }
}

Task<Result<BufferChain>> MapView::read_blocks(uint64_t first_block, uint64_t end_block) {
  for (Attempts attempts;;) {
    if (needs_reload_ && attempts.failure_count <= 1) {
      attempts.failure_count = 1;
      CO_RETURN_IF_ERROR(co_await prepare_retry(attempts, {ErrorCode::kUnavailable}));
    }
    needs_reload_ = false;
    AwaitedRead read;
    read.start_read(shared_from_this(), {first_block, end_block});
    Result<BufferChain> blocks = co_await read.result.wait();
    if (blocks) {
      co_return blocks;
    }
    CO_RETURN_IF_ERROR(co_await prepare_retry(attempts, std::move(blocks.error())));
  }
}

Task<Result<LocationList>> MapView::find_locations(uint64_t first_block, uint64_t end_block) {
  for (Attempts attempts;;) {
    MapLookup lookup(*this, {first_block, end_block});
    Status status = co_await lookup.finish_search();
    if (status) {
      co_return std::move(lookup.get_locations());
    }
    CO_RETURN_IF_ERROR(co_await prepare_retry(attempts, std::move(status.error())));
  }
}

Task<Result<LocationList>> MapView::find_partial_locations(uint64_t first_block,
                                                           uint64_t end_block) {
  if (auto locations = co_await find_locations(first_block, end_block);
      !has_error(locations, ErrorCode::kDataLost)) {
    co_return locations;
  }
  MapLookup lookup(*this, {first_block, end_block}, UnreadablePages::kSkip);
  CO_RETURN_IF_ERROR(co_await lookup.finish_search());
  co_return std::move(lookup.get_locations());
}

void MapView::observe_edit_count(uint64_t edit_count) {
  if (edit_count > edit_count_) {
    edit_count_ = edit_count;
    invalidate_cached_ranges();
  }
}

Task<Status> MapView::observe_flattening() {
  for (MapView* view = this; view != nullptr && view->parent_reference_;
       view = view->get_loaded_parent()) {
    const Result<proto::MapHeader> header = co_await view->reload_if_flattened();
    if (view != this && has_error(header, ErrorCode::kNotFound)) {
      break;  // A flattening has just released this ancestor.
    }
    CO_RETURN_IF_ERROR(header);
  }
  co_return Status();
}

Status MapView::apply_destage(Version last_version, const proto::DestageResponse& response) {
  // The response covers its own edit, so only other edits make the remaining ranges stale.
  observe_edit_count(response.header().edit_count() - 1);
  edit_count_ = std::max(edit_count_, response.header().edit_count());
  for (const proto::Range& range : response.ranges()) {
    range_indexes_.insert(range.index());
    if (!range.runs().empty() && has_same_parent(response.header())) {
      ASSIGN_OR_RETURN(auto parsed, parse_shared_range(range));
      cache_range(range.index(), std::move(parsed), response.header());
    } else {
      context_.ranges.erase({id_, range.index()});
    }
  }
  tail_.remove_prefix(last_version);
  return {};
}

Task<Result<proto::MapHeader>> MapView::load_header(AttachmentId attachment) const {
  proto::LoadMapRequest request;
  request.set_attachment(attachment.value);
  request.set_map(reference_.map.value);
  return context_.io.cluster.call_shard(reference_.shard, methods::kLoadMapHeader, request,
                                        {.hedge_delay = kDataPathHedgeDelay});
}

bool MapView::is_head() const { return reference_.version == kHeadVersion; }

bool MapView::has_same_parent(const proto::MapHeader& header) const {
  return get_parent(header) == parent_reference_;
}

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

// The shard is older than this view. Its readers must open a new one, also for its descendants.
std::unexpected<Error> MapView::abandon_after_restore() {
  std::erase_if(context_.snapshot_views, [this](const auto& entry) {
    const MapView* view = entry.second.lock().get();
    while (view != nullptr && view != this) {
      view = view->get_loaded_parent();
    }
    return view == this;
  });
  return make_error(ErrorCode::kFenced, "map {}.{} was restored to an older state",
                    reference_.shard, reference_.map);
}

// Returns the result of a load that began after this call. Concurrent callers share it.
Task<Result<proto::MapHeader>> MapView::load_root() {
  const uint64_t required_number = started_root_load_count_ + 1;
  while (root_result_number_ < required_number && is_loading_root_) {
    co_await root_loaded_.wait();
  }
  if (root_result_number_ < required_number) {
    is_loading_root_ = true;
    const ScopeExit end_load([&] {
      is_loading_root_ = false;
      root_loaded_.notify_all();
    });
    ++started_root_load_count_;
    auto load = range_block_count_ == 0 ? initialize_from_root() : update_from_root();
    root_result_ = co_await load;
    root_result_number_ = started_root_load_count_;
  }
  co_return root_result_;
}

Task<Result<proto::MapRoot>> MapView::load_root_without_tail() const {
  proto::LoadMapRequest request;
  request.set_map(reference_.map.value);
  request.set_start_after(kHeadVersion.value);
  return context_.io.cluster.call_shard(reference_.shard, methods::kLoadMap, request);
}

Task<Result<proto::MapRoot>> MapView::load_root_with_tail(Version last_version) const {
  proto::LoadMapRequest request;
  request.set_map(reference_.map.value);
  return load_map_root(context_.io.cluster, reference_.shard, request, {}, last_version);
}

Task<Result<proto::MapHeader>> MapView::initialize_from_root() {
  CO_ASSIGN_OR_RETURN(const proto::MapRoot root, co_await load_root_with_tail(reference_.version));
  const proto::MapHeader& header = root.header();
  if (!is_head()) {
    CO_RETURN_IF_ERROR(check_version_retained(header));
  }
  CO_RETURN_IF_ERROR(tail_.load(root, reference_.version));
  range_indexes_.insert(root.range_indexes().begin(), root.range_indexes().end());
  parent_reference_ = get_parent(header);
  range_block_count_ = header.range_block_count();
  tail_chunks_state_ = {header.edit_count(), tail_.find_last_chunk_version()};
  co_return header;
}

Task<Result<proto::MapHeader>> MapView::update_from_root() {
  const Version base_version = tail_.get_base_version();
  CO_ASSIGN_OR_RETURN(const proto::MapRoot root, co_await load_root_without_tail());
  const proto::MapHeader& header = root.header();
  CO_RETURN_IF_ERROR(check_version_retained(header));
  // A flattening does not copy the blocks of commits whose replies the writer may still await.
  while (is_head() && !has_same_parent(header) &&
         tail_.get_last_version() < Version(header.version())) {
    co_await sleep_for(kRetryBackoff.min_delay);
    CO_ASSIGN_OR_RETURN(const proto::MapRoot current, co_await load_root_without_tail());
    CO_RETURN_IF_ERROR(check_version_retained(current.header()));
  }
  if (Version(header.destaged_version()) < base_version ||
      (header.has_parent() && !parent_reference_)) {
    co_return abandon_after_restore();
  }
  // A head's writer reports its destages itself.
  if (!is_head() || follows_destages_) {
    tail_.remove_prefix(std::min(Version(header.destaged_version()), tail_.get_last_version()));
  }
  invalidate_cached_ranges();
  range_indexes_.insert(root.range_indexes().begin(), root.range_indexes().end());
  if (!has_same_parent(header) && parent_) {
    former_parents_.push_back(std::exchange(parent_, nullptr));
  }
  parent_reference_ = get_parent(header);
  range_block_count_ = header.range_block_count();
  root_edit_count_ = header.edit_count();
  CO_RETURN_IF_ERROR(co_await update_tail_chunks());
  co_return header;
}

// A repair may have changed their placements, which the shard sends only with their entries.
Task<Status> MapView::update_tail_chunks() {
  const Version last_version = tail_.find_last_chunk_version();
  if (const std::pair state(root_edit_count_, last_version);
      last_version != Version() && state != tail_chunks_state_) {
    CO_ASSIGN_OR_RETURN(const proto::MapRoot root, co_await load_root_with_tail(last_version));
    CO_RETURN_IF_ERROR(tail_.update_chunks(root));
    tail_chunks_state_ = state;
  }
  co_return Status();
}

// Returns null unless load_range() would return the range without a suspension.
std::shared_ptr<const Range> MapView::find_current_range(uint64_t range_index) {
  const MapContext::CachedRange* const cached = context_.ranges.find({id_, range_index});
  return cached != nullptr && cached->generation == cache_generation_ ? cached->range : nullptr;
}

// Returns a state of the range that includes every entry that has left the tail.
Task<Result<std::shared_ptr<const Range>>> MapView::load_range(uint64_t range_index) {
  while (true) {
    if (std::shared_ptr<const Range> range = find_current_range(range_index)) {
      co_return range;
    }
    const MapContext::CachedRange* const cached = context_.ranges.find({id_, range_index});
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
    const Version base_version = tail_.get_base_version();
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await load_map_range(context_.io.cluster, reference_.shard, request,
                                                {.hedge_delay = kDataPathHedgeDelay}));
    CO_RETURN_IF_ERROR(check_version_retained(response.header()));
    if (Version(response.header().destaged_version()) < base_version) {
      co_return abandon_after_restore();
    }
    if (!has_same_parent(response.header())) {
      CO_RETURN_IF_ERROR(co_await load_root());
    } else if (Version(response.header().destaged_version()) >= tail_.get_base_version()) {
      observe_edit_count(response.header().edit_count());
      if (response.has_range() || !range) {
        CO_ASSIGN_OR_RETURN(range, parse_shared_range(response.range()));
      }
      cache_range(range_index, range, response.header());
      co_return range;
    }
  }
}

Result<std::shared_ptr<const Range>> MapView::parse_shared_range(
    const proto::Range& message) const {
  ASSIGN_OR_RETURN(Range range, parse_range(reference_.shard, message));
  return std::make_shared<const Range>(std::move(range));
}

// A range that is older than the root is revalidated on its next use. Otherwise prepare_retry()
// could report its replaced locations as lost.
void MapView::cache_range(uint64_t range_index, std::shared_ptr<const Range> range,
                          const proto::MapHeader& header) {
  if (const MapContext::CachedRange* const previous = context_.ranges.find({id_, range_index})) {
    context_.pages.erase_replaced_runs(*previous->range, *range);
  }
  const size_t size_bytes = range->estimate_memory_bytes();
  const uint64_t generation = header.edit_count() < root_edit_count_ ? 0 : cache_generation_;
  context_.ranges.insert({id_, range_index}, {std::move(range), generation}, size_bytes);
  context_.resize_page_cache();
}

// No view is told of its flattening, and the shard of a former parent may be down. A deadline would
// instead make the reads of a slow shard fail at every attempt.
template <typename T>
Task<T> MapView::run_until_flattened(const MapView& ancestor, Task<T> load) {
  std::vector<std::pair<MapView*, MapReference>> links;  // Each view and its parent.
  bool has_ancestor = false;
  for (MapView* view = this; view != nullptr; view = view->get_loaded_parent()) {
    has_ancestor |= view == &ancestor;
    if (view->parent_reference_) {
      links.emplace_back(view, *view->parent_reference_);
    }
  }
  std::optional<T> result;
  if (has_ancestor) {
    TaskScope tasks;
    tasks.spawn(store_result(std::move(load), result));
    if (!result) {
      for (const auto& [view, parent] : links) {
        tasks.spawn(view->wait_for_flattening(parent));
      }
      co_await tasks.wait_for_next();
    }
  }
  if (!result) {
    co_return make_error(ErrorCode::kUnavailable, "map {}.{} or an ancestor has been flattened",
                         reference_.shard, reference_.map);
  }
  co_return *std::move(result);
}

template Task<Status> MapView::run_until_flattened(const MapView&, Task<Status>);

// Also resumes if the map is gone, which prepare_retry() then handles. All waiters share the
// checks.
Task<> MapView::wait_for_flattening(MapReference parent) {
  do {
    co_await sleep_for(kFlatteningCheckInterval);
    if (get_time() >= next_flattening_check_time_) {
      next_flattening_check_time_ = get_time() + kFlatteningCheckInterval;
      if (!co_await reload_if_flattened()) {
        co_return;
      }
    }
  } while (parent_reference_ == parent);
}

Task<Result<proto::MapHeader>> MapView::reload_if_flattened() {
  Result<proto::MapHeader> header = co_await load_header();
  if (header && !has_same_parent(*header)) {
    header = co_await load_root();
  }
  co_return header;
}

// A location that an edit has replaced fails as lost data does. Data is only reported as lost if an
// attempt fails while no edit changes this map or its ancestors, or, because a busy map always
// changes, if several attempts on reloaded maps find one object lost at the same placement.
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
    Task<Result<proto::MapHeader>> load = view->load_root();
    if (view != this) {
      load = run_until_flattened(*view, std::move(load));
    }
    const Result<proto::MapHeader> header = co_await load;
    if (view != this && has_error(header, ErrorCode::kUnavailable)) {
      attempts.converged_edit_counts.clear();
      co_return Status();
    }
    if (view != this && has_error(header, ErrorCode::kNotFound)) {
      // A flattening may just have released this ancestor, as the next attempt will see. Without
      // an element for it, the counts could equal those from before the ancestor was loaded.
      edit_counts.push_back(UINT64_MAX);
      break;
    }
    CO_RETURN_IF_ERROR(header);
    edit_counts.push_back(header->edit_count());
    is_converged &= std::min(Version(header->destaged_version()), view->tail_.get_last_version()) ==
                    view->tail_.get_base_version();
  }
  if (error.code != ErrorCode::kUnavailable && attempts.converged_edit_counts == edit_counts) {
    co_return std::unexpected(std::move(error));
  }
  if (error.code == ErrorCode::kDataLost && is_converged &&
      !attempts.converged_edit_counts.empty()) {
    attempts.losses.push_back(error.detail);
    if (std::ranges::count(attempts.losses, error.detail) == kLossConfirmationCount) {
      co_return std::unexpected(std::move(error));
    }
  }
  attempts.converged_edit_counts = is_converged ? std::move(edit_counts) : std::vector<uint64_t>();
  co_return Status();
}

}  // namespace caldera
