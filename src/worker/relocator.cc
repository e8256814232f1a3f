#include "worker/relocator.h"

#include <algorithm>
#include <utility>

#include "chunk/source_list.h"

namespace caldera {
namespace {

// The blocks of this many output chunks are read together, so that a victim needs few requests.
constexpr size_t kBatchChunkCount = 2;
constexpr uint64_t kMaxReadingBlockCount = 16 * kMiB / kBlockSize;

constexpr double kHotGainFactor = 1.5;

double compute_mean_gain(std::span<const Chunk* const> victims) {
  double block_count = 1;
  double live_block_count = 1;
  for (const Chunk* const victim : victims) {
    block_count += victim->block_count;
    live_block_count += victim->live_block_count;
  }
  return block_count / live_block_count - 1;
}

}  // namespace

Relocator::Relocator(ObjectIo& io, Session& session, const Range& range, const LiveCounts& counts,
                     std::span<const Chunk* const> victims, RelocatorOptions options)
    : io_(io),
      session_(session),
      range_(range),
      options_(options),
      mean_gain_(compute_mean_gain(victims)),
      read_window_(kMaxReadingBlockCount) {
  outputs_[kCold].total_block_count = options.is_salvage ? counts.get_journal_block_count() : 0;
  for (const Chunk* const victim : victims) {
    victims_[victim->id] = victim;
    const uint32_t snapshot_only_count = counts.get_snapshot_only_count(victim->id);
    CALDERA_ASSERT(snapshot_only_count <= victim->live_block_count);
    outputs_[classify_blocks(*victim, true)].total_block_count += snapshot_only_count;
    outputs_[classify_blocks(*victim, false)].total_block_count +=
        victim->live_block_count - snapshot_only_count;
  }
  std::ranges::transform(outputs_, lifetime_outputs_.begin(),
                         [](Output& output) { return &output; });
  join_small_output(kHot, kCold,
                    std::max(options.min_chunk_block_count, options.max_chunk_block_count / 32));
  join_small_output(kSnapshotOnly, kCold, options.min_chunk_block_count);
  for (Output& output : outputs_) {
    if (output.total_block_count > 0) {
      const uint64_t chunk_count =
          divide_round_up(output.total_block_count, options.max_chunk_block_count);
      output.chunk_block_count = divide_round_up(output.total_block_count, chunk_count);
    }
  }
}

void Relocator::join_small_output(Lifetime first, Lifetime second, uint64_t min_block_count) {
  const auto [smaller, larger] = std::ranges::minmax(
      {lifetime_outputs_[first], lifetime_outputs_[second]}, {}, &Output::total_block_count);
  if (smaller->total_block_count < min_block_count) {
    larger->total_block_count += std::exchange(smaller->total_block_count, 0);
    std::ranges::replace(lifetime_outputs_, smaller, larger);
  }
}

Relocator::Lifetime Relocator::classify_blocks(const Chunk& chunk, bool is_snapshot_only) const {
  if (is_snapshot_only) {
    return kSnapshotOnly;
  }
  // Victims have similar scores, so a high gain means a low age.
  const uint32_t dead_block_count = chunk.block_count - chunk.live_block_count;
  return dead_block_count > kHotGainFactor * mean_gain_ * chunk.live_block_count ? kHot : kCold;
}

std::optional<Relocator::Extent> Relocator::find_extent(std::span<const MapEntry> entries,
                                                        size_t index) {
  const MapEntry& entry = entries[index];
  if (entry.kind == EntryKind::kJournal && options_.is_salvage) {
    return Extent{entry, lifetime_outputs_[kCold]};
  }
  const auto victim =
      entry.kind == EntryKind::kChunk ? victims_.find(entry.object) : victims_.end();
  if (victim == victims_.end()) {
    return std::nullopt;
  }
  const Lifetime lifetime =
      classify_blocks(*victim->second, is_snapshot_only(entries, index, options_.is_writable));
  return Extent{entry, lifetime_outputs_[lifetime]};
}

Task<Status> Relocator::copy_blocks(std::span<const MapEntry> entries) {
  for (size_t index = 0; index < entries.size(); ++index) {
    if (std::optional<Extent> extent = find_extent(entries, index)) {
      extent->first_block_index = pending_blocks_.size();
      pending_blocks_.resize(pending_blocks_.size() + extent->entry.block_count);
      pending_extents_.push_back(*extent);
      if (pending_blocks_.size() > kBatchChunkCount * options_.max_chunk_block_count) {
        CO_RETURN_IF_ERROR(co_await copy_pending_extents());
        std::ranges::for_each(outputs_, detach_blocks);
      }
    }
  }
  co_return Status();
}

Task<Status> Relocator::finish_copying() {
  CO_RETURN_IF_ERROR(co_await copy_pending_extents());
  std::vector<Task<Status>> writes;
  for (Output& output : outputs_) {
    if (!output.unwritten_blocks.empty()) {
      writes.push_back(write_chunk(output));
    }
  }
  co_return co_await run_all(std::move(writes));
}

uint32_t Relocator::get_remaining_block_count(const Chunk& chunk) const {
  if (const auto skipped = skipped_offsets_.find(chunk.id); skipped != skipped_offsets_.end()) {
    return skipped->second.size();
  }
  return victims_.contains(chunk.id) ? 0 : chunk.live_block_count;
}

Task<Status> Relocator::copy_pending_extents() {
  HashMap<ObjectId, std::vector<const Extent*>> extents_by_object;
  for (const Extent& extent : pending_extents_) {
    extents_by_object[extent.entry.object].push_back(&extent);
  }
  std::vector<Task<Status>> reads;
  reads.reserve(extents_by_object.size());
  for (auto& [id, extents] : extents_by_object) {
    std::ranges::sort(extents, {},
                      [](const Extent* extent) { return extent->entry.object_offset; });
    reads.push_back(read_extents(extents));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(reads)));
  for (const auto& [entry, output, first_block_index] : pending_extents_) {
    for (uint32_t index = 0; index < entry.block_count; ++index) {
      Buffer& block = pending_blocks_[first_block_index + index];
      if (block.empty()) {
        skipped_offsets_[entry.object].insert(entry.object_offset + index);
        continue;
      }
      const uint64_t address = entry.first_block + index;
      output->unwritten_entries.push_back(entry.get_overlap(address, address + 1));
      output->unwritten_blocks.push_back(std::move(block));
      if (output->unwritten_blocks.size() == output->chunk_block_count) {
        CO_RETURN_IF_ERROR(co_await write_chunk(*output));
      }
    }
  }
  pending_extents_.clear();
  pending_blocks_.clear();
  co_return Status();
}

// Copies the blocks that outlive their batch, because a slice keeps its whole response in memory.
void Relocator::detach_blocks(Output& output) {
  for (Buffer& block : std::span(output.unwritten_blocks).subspan(output.detached_block_count)) {
    block = Buffer::copy_from(block.get_bytes());
  }
  output.detached_block_count = output.unwritten_blocks.size();
}

// `extents` are in one object, in the order of their offsets.
Task<Status> Relocator::read_extents(std::span<const Extent* const> extents) {
  uint64_t block_count = 0;
  for (const Extent* const extent : extents) {
    block_count += extent->entry.block_count;
  }
  const Semaphore::Permit permit = co_await read_window_.acquire(block_count);
  CO_ASSIGN_OR_RETURN(std::vector<Buffer> blocks, co_await read_blocks(extents));
  CALDERA_ASSERT(blocks.size() == block_count);
  for (auto block = blocks.begin(); const Extent* const extent : extents) {
    block = std::ranges::move(block, block + extent->entry.block_count,
                              &pending_blocks_[extent->first_block_index])
                .in;
  }
  co_return Status();
}

Task<Result<std::vector<Buffer>>> Relocator::read_blocks(std::span<const Extent* const> extents) {
  const ObjectId object = extents.front()->entry.object;
  const SkippedBlocks skipped_blocks =
      options_.is_salvage ? SkippedBlocks::kLostOrUnavailable : SkippedBlocks::kLost;
  if (extents.front()->entry.kind == EntryKind::kJournal) {
    std::vector<JournalBlock> blocks;
    for (const Extent* const extent : extents) {
      blocks.push_back({extent->entry.object_offset, extent->entry.checksum});
    }
    CO_ASSIGN_OR_RETURN(const Segment* const segment, range_.get_segment(object));
    co_return co_await io_.reader.read_segment(range_.shard, *segment, blocks,
                                               ReadPriority::kBackground, skipped_blocks);
  }
  std::vector<BlockSpan> spans;
  for (const Extent* const extent : extents) {
    const BlockSpan span{extent->entry.object_offset, extent->entry.block_count};
    const uint32_t end_block =
        spans.empty() ? 0 : spans.back().first_block + spans.back().block_count;
    if (span.first_block < end_block) {
      co_return make_error(ErrorCode::kCorrupt, "two entries reference block {} of chunk {}",
                           span.first_block, object);
    }
    if (!spans.empty() && span.first_block == end_block) {
      spans.back().block_count += span.block_count;
    } else {
      spans.push_back(span);
    }
  }
  co_return co_await io_.reader.read_chunk(range_.shard, *victims_.at(object), spans,
                                           ReadPriority::kBackground, skipped_blocks);
}

Task<Status> Relocator::write_chunk(Output& output) {
  std::vector<Buffer> blocks = std::exchange(output.unwritten_blocks, {});
  output.detached_block_count = 0;
  // The salvage of a chunk frees no space. That of pinned segments completes their destage.
  const proto::SpaceClass salvage_class =
      victims_.empty() ? proto::SPACE_CLASS_DESTAGE : proto::SPACE_CLASS_MOVE;
  const proto::SpaceClass space_class =
      options_.is_salvage ? salvage_class : proto::SPACE_CLASS_RECLAIM;
  const std::vector<MapEntry> entries = std::exchange(output.unwritten_entries, {});
  CALDERA_ASSERT(blocks.size() == entries.size() && blocks.size() <= output.chunk_block_count);
  // redirect_entries() computes locations from this size.
  CALDERA_ASSERT(output.chunks.empty() ||
                 output.chunks.back().chunk.block_count == output.chunk_block_count);
  const auto list_sources = [&](SourceList& sources) {
    for (const MapEntry& entry : entries) {
      if (entry.kind == EntryKind::kChunk) {
        sources.add_blocks(range_.shard, *victims_.at(entry.object), entry);
      } else {
        sources.add_blocks(range_.shard, *range_.get_segment(entry.object).value(), entry);
      }
    }
  };
  CO_ASSIGN_OR_RETURN(
      WrittenChunk written,
      co_await io_.writer.write_chunk(session_, std::move(blocks), space_class, list_sources));
  written.chunk.relocation_count = &output - outputs_.data();
  output.chunks.push_back(std::move(written));
  co_return Status();
}

bool Relocator::is_skipped(const MapEntry& entry, uint64_t block) const {
  const auto skipped = skipped_offsets_.find(entry.object);
  return skipped != skipped_offsets_.end() &&
         skipped->second.contains(entry.object_offset + (block - entry.first_block));
}

std::vector<MapEntry> Relocator::redirect_entries(std::span<const MapEntry> entries) {
  std::vector<MapEntry> redirected;
  redirected.reserve(entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    const MapEntry& entry = entries[index];
    const std::optional<Extent> extent = find_extent(entries, index);
    if (!extent) {
      redirected.push_back(entry);
      continue;
    }
    Output& output = *extent->output;
    CALDERA_ASSERT(pending_extents_.empty() && output.unwritten_blocks.empty());
    for (uint64_t block = entry.first_block; block < entry.get_end_block();) {
      const uint32_t offset = output.redirected_block_count % output.chunk_block_count;
      MapEntry piece = entry.get_overlap(block, block + output.chunk_block_count - offset);
      const bool is_piece_skipped = is_skipped(entry, block);
      while (block < piece.get_end_block() && is_skipped(entry, block) == is_piece_skipped) {
        ++block;
      }
      piece.block_count = block - piece.first_block;
      if (is_piece_skipped) {
        redirected.push_back(piece);
        continue;
      }
      piece.object =
          output.chunks.at(output.redirected_block_count / output.chunk_block_count).chunk.id;
      piece.object_offset = offset;
      piece.kind = EntryKind::kChunk;
      piece.checksum = 0;
      redirected.push_back(piece);
      output.redirected_block_count += piece.block_count;
    }
  }
  return redirected;
}

std::vector<Chunk> Relocator::get_written_chunks() const {
  std::vector<Chunk> chunks;
  for (const Output& output : outputs_) {
    for (const WrittenChunk& written : output.chunks) {
      chunks.push_back(written.chunk);
    }
  }
  return chunks;
}

}  // namespace caldera
