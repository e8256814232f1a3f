#include "worker/inherited_run_merge.h"

#include <algorithm>

#include "protocol/map_loader.h"
#include "worker/run_merger.h"

namespace caldera {
namespace {

Task<Result<WrittenRun>> write_merged_run(RunMerger& merger, RunWriter& writer,
                                          Version last_version) {
  for (merger.start_pass();;) {
    CO_ASSIGN_OR_RETURN(const std::span<const MapEntry> window, co_await merger.read_window());
    if (window.empty()) {
      co_return co_await writer.finish(Version(), last_version);
    }
    if (const auto entry = std::ranges::find(window, EntryKind::kUnknown, &MapEntry::kind);
        entry != window.end()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "a page that maps block {} is lost or has been replaced",
                           entry->first_block);
    }
    CO_RETURN_IF_ERROR(co_await writer.add_entries(window));
  }
}

}  // namespace

Task<Result<std::optional<InheritedRunMerge>>> merge_inherited_run(
    ObjectIo& io, Session& session, MapId map, BlockInterval mapped_blocks,
    const proto::Range& addition, const CompactionOptions& options) {
  proto::LoadRangeRequest request;
  request.set_map(map.value);
  request.set_range_index(addition.index());
  CO_ASSIGN_OR_RETURN(const proto::LoadRangeResponse loaded,
                      co_await load_map_range(io.cluster, session.get_shard(), request));
  const proto::MapHeader& header = loaded.header();
  if (!header.has_parent() || header.snapshot_versions().empty()) {
    co_return make_error(ErrorCode::kConflict, "map {} is no longer being flattened", map);
  }
  if (loaded.range().runs().empty() || loaded.range().runs(0).base_version() != 0) {
    co_return std::nullopt;
  }
  proto::Range combined = addition;
  combined.MergeFrom(loaded.range());
  CO_ASSIGN_OR_RETURN(const Range range, parse_range(session.get_shard(), combined));
  const std::span<const Run> runs = std::span(range.runs).first(2);
  const Retention retention = compute_retention(header, range, runs);
  RunMerger merger(io.reader, range, runs, mapped_blocks, retention, options);
  RunWriter writer(io.writer, session, proto::SPACE_CLASS_USER, options.pages_per_chunk);
  CO_ASSIGN_OR_RETURN(WrittenRun output,
                      co_await write_merged_run(merger, writer, runs.back().last_version));

  proto::CompactRequest edit = make_merge_edit(header, addition.index(), runs.last(1));
  *edit.mutable_output_run() = to_proto(output.run);
  for (const WrittenChunk& written : output.page_chunks) {
    *edit.add_added_chunks() = to_proto(written.chunk);
  }
  for (const proto::Chunk& chunk : addition.chunks()) {
    if (std::ranges::count(runs.front().page_chunks, from_proto(chunk.id())) == 0) {
      *edit.add_added_chunks() = chunk;
    }
  }
  co_return InheritedRunMerge{std::move(edit), std::move(output.page_chunks)};
}

}  // namespace caldera
