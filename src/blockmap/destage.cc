#include "blockmap/destage.h"

#include <algorithm>
#include <set>

#include "blockmap/prefix_writer.h"
#include "chunk/fragment_verification.h"
#include "protocol/shard_methods.h"
#include "protocol/space_policy.h"

namespace caldera {
namespace {

constexpr size_t kDetachedEntryCount = 64 * 1024;
constexpr size_t kRemovedEntriesPerYield = 192;
constexpr size_t kReleasedItemsPerYield = 2048;
// Outlasts the time for which a node counts as full after a rejection.
constexpr Duration kNoSpaceRetryDelay = 2s;

// `header` was loaded after `prefix` was committed, so it has every older snapshot.
proto::DestageRequest make_request(const MapView& view, const TailPrefix& prefix,
                                   const proto::MapHeader& header) {
  proto::DestageRequest request;
  request.set_map(view.get_map().value);
  request.set_epoch(view.get_epoch().value);
  request.set_base_version(prefix.base_version.value);
  request.set_last_version(prefix.last_version.value);
  request.mutable_assumptions()->set_scanned_version(prefix.last_version.value);
  *request.mutable_assumptions()->mutable_snapshot_versions() = header.snapshot_versions();
  return request;
}

// Between two steps, the tail still has entries that the runs also have. Both show the same data.
Task<Status> apply_edit(MapView& view, Version last_version,
                        const proto::DestageResponse& response) {
  Tail& tail = view.get_tail();
  const auto get_step_end = [&] {
    const Tail::ItemList& items = tail.get_items();
    return items.size() < kRemovedEntriesPerYield
               ? last_version
               : std::min(last_version, items[kRemovedEntriesPerYield - 1].entry.version);
  };
  CO_RETURN_IF_ERROR(view.apply_destage(get_step_end(), response));
  while (tail.get_base_version() < last_version) {
    co_await yield_to_loop();
    tail.remove_prefix(get_step_end());
  }
  co_return Status();
}

// Whether the shard has applied a destage of `view` whose response has not arrived.
bool has_unreported_edit(MapView& view, const proto::MapHeader& header) {
  const Version version(header.destaged_version());
  return Epoch(header.epoch()) == view.get_epoch() &&
         view.get_tail().get_base_version() < version &&
         version <= view.get_tail().get_last_version();
}

Task<Status> apply_unreported_edit(MapView& view, const proto::MapHeader& header) {
  const Version last_version(header.destaged_version());
  const uint64_t range_size = view.get_range_block_count();
  std::set<uint64_t> range_indexes;
  for (const Tail::Item& item : view.get_tail().get_items()) {
    if (item.entry.version > last_version) {
      break;
    }
    for (uint64_t index = item.entry.first_block / range_size;
         index * range_size < item.entry.get_end_block(); ++index) {
      range_indexes.insert(index);
    }
  }
  proto::DestageResponse substitute;
  *substitute.mutable_header() = header;
  for (const uint64_t index : range_indexes) {
    substitute.add_ranges()->set_index(index);
  }
  co_return co_await apply_edit(view, last_version, substitute);
}

Task<Status> publish_edit(MapView& view, Session& session, proto::DestageRequest request,
                          Instant write_start_time) {
  const Version last_version(request.last_version());
  const auto response = co_await publish_verified_edit(
      view.get_context().io, session, methods::kDestage, std::move(request), write_start_time);
  if (response) {
    co_return co_await apply_edit(view, last_version, *response);
  }
  // A repeated request conflicts with its own first application.
  if (has_error(response, ErrorCode::kConflict) || has_error(response, ErrorCode::kTimeout)) {
    CO_ASSIGN_OR_RETURN(const proto::MapHeader header, co_await view.load_header());
    if (has_unreported_edit(view, header)) {
      co_return co_await apply_unreported_edit(view, header);
    }
  }
  co_return std::unexpected(response.error());
}

Task<Status> write_and_publish(MapView& view, Session& session, TailPrefix prefix,
                               const IoJobRunner& run_job) {
  CO_ASSIGN_OR_RETURN(const proto::MapHeader header, co_await view.load_header());
  if (has_unreported_edit(view, header)) {
    co_return co_await apply_unreported_edit(view, header);
  }
  const Instant write_start_time = get_time();
  DestageEdit edit{make_request(view, prefix, header)};
  const bool can_pin = view.get_context().io.cluster.get_format_version() >= kFormatVersion2;
  CO_RETURN_IF_ERROR(co_await run_job([&](ObjectIo& io) {
    return write_prefix(io, session, prefix, can_pin ? SkippedBlocks::kLost : SkippedBlocks::kNone,
                        edit);
  }));
  while (prefix.items.size() > kReleasedItemsPerYield) {
    prefix.items.resize(prefix.items.size() - kReleasedItemsPerYield);
    co_await yield_to_loop();
  }
  prefix.items.clear();
  co_return co_await publish_edit(view, session, std::move(edit.request), write_start_time);
}

}  // namespace

uint32_t get_relocatable_block_count(ObjectIo& io) {
  const ClusterSpace space = io.nodes.get_space();
  return space.get_total_bytes() == 0
             ? kMaxChunkBlockCount
             : compute_relocation_budget(space, io.cluster.get_storage_nodes().size())
                   .chunk_block_count;
}

Task<Status> destage_prefix(MapView& view, Session& session, TailPrefix prefix,
                            const IoJobRunner& run_job) {
  CALDERA_ASSERT(prefix.base_version == view.get_tail().get_base_version() &&
                 prefix.last_version > prefix.base_version);
  const Status status = co_await write_and_publish(view, session, std::move(prefix), run_job);
  // The segments that another destage has released also look lost.
  if (has_error(status, ErrorCode::kDataLost)) {
    CO_ASSIGN_OR_RETURN(const proto::MapHeader header, co_await view.load_header());
    if (Version(header.destaged_version()) != view.get_tail().get_base_version()) {
      co_return make_error(ErrorCode::kConflict, "map {} has been destaged up to version {}",
                           view.get_map(), header.destaged_version());
    }
  }
  co_return status;
}

Task<Status> destage_detached_map(ObjectIo& io, Session& session, MapId map) {
  MapContext context(io, 0, 0);
  CO_ASSIGN_OR_RETURN(const auto view,
                      co_await MapView::load_head(context, session.get_shard(), map));
  const IoJobRunner run_job = std::bind_front(run_io_job, std::ref(io));
  uint64_t max_block_count = get_relocatable_block_count(io);
  while (!view->get_tail().get_items().empty()) {
    TailPrefix prefix = co_await copy_tail_prefix(view->get_tail(), view->get_range_block_count(),
                                                  kDetachedEntryCount, max_block_count);
    const uint64_t block_count = std::min<uint64_t>(prefix.items.size(), max_block_count);
    const Status status = co_await destage_prefix(*view, session, std::move(prefix), run_job);
    if (has_error(status, ErrorCode::kNoSpace) && block_count > kMinFittingBlockCount) {
      max_block_count = std::max(block_count / 4, kMinFittingBlockCount);
      co_await sleep_for(kNoSpaceRetryDelay);
    } else {
      CO_RETURN_IF_ERROR(status);
    }
  }
  co_return Status();
}

}  // namespace caldera
