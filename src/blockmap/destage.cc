#include "blockmap/destage.h"

#include <algorithm>
#include <map>

#include "blockmap/entry_flattener.h"
#include "blockmap/run_writer.h"
#include "chunk/source_list.h"
#include "protocol/shard_methods.h"

namespace caldera {
namespace {

constexpr size_t kMaxConcurrentRanges = 8;
constexpr uint32_t kDetachedBlockCount = 2048;
constexpr size_t kDetachedEntryCount = 64 * 1024;
// Each range adds a run and its chunks to the edit, which must fit in a log entry.
constexpr size_t kMaxRangeCount = 1024;

// One attempt to destage a prefix of a tail.
class Destage {
 public:
  Destage(MapView& view, Session& session, Version last_version)
      : view_(view),
        tail_(view.get_tail()),
        session_(session),
        base_version_(tail_.get_base_version()),
        last_version_(last_version) {}

  Task<Status> run() {
    CO_ASSIGN_OR_RETURN(const proto::MapHeader header, co_await view_.load_header());
    request_.set_map(view_.get_map().value);
    request_.set_epoch(view_.get_epoch().value);
    request_.set_base_version(base_version_.value);
    request_.set_last_version(last_version_.value);
    assume_snapshots(header);

    TaskScope ranges;
    for (auto& [index, entries] : collect_entries()) {
      ranges.spawn(try_write_range(index, std::move(entries)));
      while (ranges.size() >= kMaxConcurrentRanges) {
        co_await ranges.wait_for_next();
      }
      CO_RETURN_IF_ERROR(status_);
    }
    co_await ranges.join();
    CO_RETURN_IF_ERROR(status_);
    for (const ObjectId chunk : unreferenced_tail_chunks_) {
      *request_.add_removed_chunks() = to_proto(chunk);
    }
    CO_ASSIGN_OR_RETURN(const proto::DestageResponse response, co_await publish_edit());
    co_return view_.apply_destage(last_version_, response);
  }

 private:
  // The header was loaded after `last_version_` was committed, so it has every older snapshot.
  void assume_snapshots(const proto::MapHeader& header) {
    request_.mutable_assumptions()->set_scanned_version(last_version_.value);
    *request_.mutable_assumptions()->mutable_snapshot_versions() = header.snapshot_versions();
    for (const uint64_t version : header.snapshot_versions()) {
      if (base_version_.value < version && version < last_version_.value) {
        retained_versions_.emplace_back(version);
      }
    }
    retained_versions_.push_back(last_version_);
  }

  // Returns the entries of the prefix that are not dead, by range index.
  std::map<uint64_t, std::vector<MapEntry>> collect_entries() {
    const uint64_t range_size = view_.get_range_block_count();
    std::map<uint64_t, std::vector<MapEntry>> entries_by_range;
    for (const Tail::Item& item : tail_.get_items()) {
      const MapEntry& entry = item.entry;
      if (entry.version > last_version_) {
        break;
      }
      if (entry.kind == EntryKind::kChunk) {
        unreferenced_tail_chunks_.insert(entry.object);
      }
      for (uint64_t index = entry.first_block / range_size;
           !item.is_dead && index * range_size < entry.get_end_block(); ++index) {
        entries_by_range[index].push_back(
            entry.get_overlap(index * range_size, (index + 1) * range_size));
      }
    }
    return entries_by_range;
  }

  Task<> try_write_range(uint64_t index, std::vector<MapEntry> entries) {
    if (Status status = co_await write_range(index, std::move(entries)); !status) {
      status_ = std::move(status);
    }
  }

  Task<Status> write_range(uint64_t index, std::vector<MapEntry> entries) {
    proto::Range addition;
    addition.set_index(index);
    const std::vector<Location> journal_blocks = flatten_and_locate_blocks(entries);
    co_await yield_to_loop();
    CO_RETURN_IF_ERROR(co_await copy_journal_blocks(journal_blocks, entries, addition));

    // Blocks that are neighbours in the volume are now neighbours in the chunk, and can be joined.
    entries = flatten_entries(std::move(entries), retained_versions_);
    co_await yield_to_loop();
    RunWriter writer(view_.get_context().io.writer, session_, proto::SPACE_CLASS_DESTAGE);
    CO_RETURN_IF_ERROR(co_await writer.add_entries(entries));
    CO_ASSIGN_OR_RETURN(WrittenRun written, co_await writer.finish(base_version_, last_version_));
    *addition.add_runs() = to_proto(written.run);
    for (WrittenChunk& page_chunk : written.page_chunks) {
      add_chunk(std::move(page_chunk), addition);
    }
    *request_.add_additions() = std::move(addition);
    co_return Status();
  }

  // Flattens `entries`, and returns the locations of the remaining journal blocks in their order.
  std::vector<Location> flatten_and_locate_blocks(std::vector<MapEntry>& entries) {
    // The tail finds a block by its version, which flattening changes.
    HashMap<std::pair<ObjectId, uint32_t>, Version> tail_versions;
    tail_versions.reserve(entries.size());
    for (const MapEntry& entry : entries) {
      tail_versions[{entry.object, entry.object_offset}] = entry.version;
    }
    entries = flatten_entries(std::move(entries), retained_versions_);
    std::vector<Location> journal_blocks;
    for (MapEntry entry : entries) {
      if (entry.kind == EntryKind::kJournal) {
        entry.version = tail_versions.at({entry.object, entry.object_offset});
        journal_blocks.push_back(tail_.get_location(entry));
        journal_blocks.back().segment = tail_.get_segment(entry.object);
      } else {
        unreferenced_tail_chunks_.erase(entry.object);
      }
    }
    return journal_blocks;
  }

  // Copies `locations`, those of the journal entries of `entries`, to a chunk, and redirects the
  // entries. The entry of a lost block stays as it is, and pins its segment.
  Task<Status> copy_journal_blocks(std::span<const Location> locations,
                                   std::vector<MapEntry>& entries, proto::Range& addition) {
    MapContext& context = view_.get_context();
    const bool can_pin = context.io.cluster.get_format_version() >= kFormatVersion2;
    CO_ASSIGN_OR_RETURN(BufferChain blocks,
                        co_await context.blocks.fetch_blocks(
                            locations, ReadPriority::kBackground,
                            can_pin ? SkippedBlocks::kLost : SkippedBlocks::kNone));
    std::vector<Buffer> copied_blocks;
    std::vector<MapEntry*> copied_entries;
    std::vector<const Location*> copied_locations;
    HashSet<ObjectId> pinned_segments;
    for (size_t index = 0; MapEntry & entry : entries) {
      if (entry.kind != EntryKind::kJournal) {
        continue;
      }
      if (!blocks[index].empty()) {
        copied_blocks.push_back(std::move(blocks[index]));
        copied_entries.push_back(&entry);
        copied_locations.push_back(&locations[index]);
      } else if (pinned_segments.insert(entry.object).second) {
        proto::PinnedSegment& pin = *addition.add_pinned_segments();
        *pin.mutable_segment() = to_proto(*locations[index].segment);
        pin.set_version(last_version_.value);
      }
      ++index;
    }
    if (copied_blocks.empty()) {
      co_return Status();
    }
    const auto list_sources = [&](SourceList& sources) {
      for (const Location* const location : copied_locations) {
        sources.add_blocks(location->shard, *location->segment, location->entry);
      }
    };
    CO_ASSIGN_OR_RETURN(WrittenChunk written, co_await context.io.writer.write_chunk(
                                                  session_, std::move(copied_blocks),
                                                  proto::SPACE_CLASS_DESTAGE, list_sources));
    for (uint32_t object_offset = 0; MapEntry* const entry : copied_entries) {
      entry->kind = EntryKind::kChunk;
      entry->object = written.chunk.id;
      entry->object_offset = object_offset++;
      entry->checksum = 0;
    }
    add_chunk(std::move(written), addition);
    co_return Status();
  }

  Task<Result<proto::DestageResponse>> publish_edit() {
    auto response = co_await session_.call(methods::kDestage, request_);
    if (!has_error(response, ErrorCode::kConflict)) {
      co_return response;
    }
    // A repeated request conflicts with its own first application.
    proto::DestageResponse substitute;
    CO_ASSIGN_OR_RETURN(*substitute.mutable_header(), co_await view_.load_header());
    if (substitute.header().epoch() != request_.epoch() ||
        substitute.header().destaged_version() != last_version_.value) {
      co_return response;
    }
    for (const proto::Range& addition : request_.additions()) {
      substitute.add_ranges()->set_index(addition.index());
    }
    co_return substitute;
  }

  void add_chunk(WrittenChunk written, proto::Range& addition) {
    written.chunk.version = last_version_;
    *addition.add_chunks() = to_proto(written.chunk);
    std::ranges::move(written.reservations, std::back_inserter(reservations_));
  }

  MapView& view_;
  Tail& tail_;
  Session& session_;
  Version base_version_;
  Version last_version_;
  std::vector<Version> retained_versions_;
  HashSet<ObjectId> unreferenced_tail_chunks_;
  std::vector<ObjectReservation> reservations_;
  proto::DestageRequest request_;
  Status status_;
};

}  // namespace

Version choose_destage_prefix(const Tail& tail, uint64_t range_block_count, size_t max_entry_count,
                              uint32_t max_block_count) {
  CALDERA_ASSERT(max_block_count <= kMaxChunkBlockCount);
  const MapEntry* last = nullptr;
  size_t entry_count = 0;
  uint32_t block_count = 0;
  HashSet<uint64_t> range_indexes;
  for (const Tail::Item& item : tail.get_items()) {
    // The entries of a chunk are committed together, so they are consecutive.
    const bool continues_chunk =
        last != nullptr && last->kind == EntryKind::kChunk && last->object == item.entry.object;
    if (!continues_chunk && (entry_count >= max_entry_count || block_count >= max_block_count ||
                             range_indexes.size() >= kMaxRangeCount)) {
      break;
    }
    last = &item.entry;
    ++entry_count;
    for (uint64_t index = last->first_block / range_block_count;
         index * range_block_count < last->get_end_block(); ++index) {
      range_indexes.insert(index);
    }
    block_count += item.entry.kind == EntryKind::kJournal && !item.is_dead ? 1 : 0;
  }
  return tail.get_base_version() + entry_count;
}

Task<Status> destage_prefix(MapView& view, Session& session, Version last_version) {
  Destage destage(view, session, last_version);
  const Status status = co_await destage.run();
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
  while (!view->get_tail().get_items().empty()) {
    const Version last_version = choose_destage_prefix(
        view->get_tail(), view->get_range_block_count(), kDetachedEntryCount, kDetachedBlockCount);
    CO_RETURN_IF_ERROR(co_await destage_prefix(*view, session, last_version));
  }
  co_return Status();
}

}  // namespace caldera
