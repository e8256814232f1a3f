#include "protocol/map_loader.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "protocol/map_types.h"
#include "protocol/shard_methods.h"

namespace caldera {
namespace {

Version get_entry_version(const std::string& tail, size_t index) {
  return load_record<MapEntry>(to_bytes(tail).subspan(index * sizeof(MapEntry))).version;
}

// Returns the size of the entries of `tail` up to `last_version`.
size_t get_prefix_size(const std::string& tail, uint64_t last_version) {
  const auto indexes = std::views::iota(size_t{0}, tail.size() / sizeof(MapEntry));
  const auto end = std::ranges::upper_bound(indexes, Version(last_version), {},
                                            std::bind_front(get_entry_version, std::cref(tail)));
  return static_cast<size_t>(end - indexes.begin()) * sizeof(MapEntry);
}

}  // namespace

// An entry never changes, so the pages fit together whatever is committed or destaged between them.
Task<Result<proto::MapRoot>> load_map_root(ClusterClient& cluster, ShardId shard,
                                           proto::LoadMapRequest request, RetryOptions options,
                                           Version max_version) {
  CO_ASSIGN_OR_RETURN(proto::MapRoot root,
                      co_await cluster.call_shard(shard, methods::kLoadMap, request, options));
  const uint64_t last_version =
      std::clamp(max_version.value, root.header().destaged_version(), root.header().version());
  root.mutable_header()->set_version(last_version);
  std::string tail = std::move(*root.mutable_tail());
  // After a recovery, no entry need have `last_version`.
  for (bool has_more_entries = true; has_more_entries;) {
    const uint64_t base_version = root.header().destaged_version();
    const size_t entry_count = tail.size() / sizeof(MapEntry);
    request.set_start_after(entry_count == 0 ? base_version
                                             : get_entry_version(tail, entry_count - 1).value);
    if (request.start_after() >= last_version) {
      break;
    }
    CO_ASSIGN_OR_RETURN(proto::MapRoot page,
                        co_await cluster.call_shard(shard, methods::kLoadMap, request, options));
    proto::MapHeader& header = *page.mutable_header();
    if (header.version() < last_version || header.destaged_version() < base_version) {
      co_return make_error(ErrorCode::kFenced,
                           "map {}.{} was restored to an older state during its load", shard,
                           request.map());
    }
    tail.erase(0, get_prefix_size(tail, header.destaged_version()));
    tail.append(page.tail());
    has_more_entries = !page.tail().empty();
    header.set_version(std::max(last_version, header.destaged_version()));
    header.set_edit_count(root.header().edit_count());
    root.mutable_header()->Swap(&header);
    root.mutable_range_indexes()->Swap(page.mutable_range_indexes());
    root.mutable_segments()->MergeFrom(page.segments());
    root.mutable_tail_chunks()->MergeFrom(page.tail_chunks());
  }
  // The last page may end within a later commit.
  tail.resize(get_prefix_size(tail, root.header().version()));
  root.set_tail(std::move(tail));
  co_return root;
}

Task<Result<proto::LoadRangeResponse>> load_map_range(ClusterClient& cluster, ShardId shard,
                                                      proto::LoadRangeRequest request,
                                                      RetryOptions options) {
  proto::LoadRangeResponse result;
  do {
    request.set_page_edit_count(result.range().edit_count());
    request.set_first_item_index(result.range().runs_size() + result.range().chunks_size() +
                                 result.range().pinned_segments_size());
    CO_ASSIGN_OR_RETURN(proto::LoadRangeResponse page,
                        co_await cluster.call_shard(shard, methods::kLoadRange, request, options));
    if (page.has_header()) {
      result = std::move(page);
    } else {
      result.mutable_range()->MergeFrom(page.range());
      result.set_is_truncated(page.is_truncated());
    }
  } while (result.is_truncated());
  co_return result;
}

}  // namespace caldera
