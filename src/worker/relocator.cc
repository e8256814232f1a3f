#include "worker/relocator.h"

#include <algorithm>
#include <map>
#include <utility>

#include "chunk/source_list.h"

namespace caldera {

Relocator::Relocator(ObjectIo& io, Session& session, const Range& range, const LiveCounts& counts,
                     std::span<const Chunk* const> victims, RelocatorOptions options)
    : io_(io), session_(session), range_(range), options_(options) {
  outputs_[kFirstSurvival].total_block_count =
      options.is_salvage ? counts.get_journal_block_count() : 0;
  for (const Chunk* const victim : victims) {
    victims_[victim->id] = victim;
    const uint32_t snapshot_only_count = counts.get_snapshot_only_count(victim->id);
    outputs_[classify_blocks(*victim, true)].total_block_count += snapshot_only_count;
    outputs_[classify_blocks(*victim, false)].total_block_count +=
        victim->live_block_count - snapshot_only_count;
  }
  Output& largest = *std::ranges::max_element(outputs_, {}, &Output::total_block_count);
  for (size_t lifetime = 0; lifetime < kLifetimeCount; ++lifetime) {
    Output& output = outputs_[lifetime];
    lifetime_outputs_[lifetime] = &output;
    if (&output != &largest && output.total_block_count < options.min_chunk_block_count) {
      largest.total_block_count += std::exchange(output.total_block_count, 0);
      lifetime_outputs_[lifetime] = &largest;
    }
  }
  for (Output& output : outputs_) {
    if (output.total_block_count > 0) {
      const uint64_t chunk_count =
          divide_round_up(output.total_block_count, options.max_chunk_block_count);
      output.chunk_block_count = divide_round_up(output.total_block_count, chunk_count);
    }
  }
}

Relocator::Lifetime Relocator::classify_blocks(const Chunk& chunk, bool is_snapshot_only) {
  if (is_snapshot_only) {
    return kSnapshotOnly;
  }
  return chunk.relocation_count == 0 ? kFirstSurvival : kRepeatedSurvival;
}

std::optional<Relocator::Extent> Relocator::find_extent(std::span<const MapEntry> entries,
                                                        size_t index) {
  const MapEntry& entry = entries[index];
  if (entry.kind == EntryKind::kJournal && options_.is_salvage) {
    return Extent{entry, lifetime_outputs_[kFirstSurvival]};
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
      pending_block_count_ += extent->entry.block_count;
      pending_extents_.push_back(*std::move(extent));
      if (pending_block_count_ >= options_.max_chunk_block_count) {
        CO_RETURN_IF_ERROR(co_await copy_pending_extents());
      }
    }
  }
  co_return Status();
}

Task<Status> Relocator::finish_copying() {
  CO_RETURN_IF_ERROR(co_await copy_pending_extents());
  for (Output& output : outputs_) {
    // Skipped blocks leave the last chunk shorter than planned.
    if (!output.unwritten_chunk.empty()) {
      CO_RETURN_IF_ERROR(co_await write_chunk(
          output, output.copied_block_count % output.chunk_block_count * kBlockSize));
    }
  }
  co_return Status();
}

uint32_t Relocator::get_remaining_block_count(const Chunk& chunk) const {
  if (const auto skipped = skipped_offsets_.find(chunk.id); skipped != skipped_offsets_.end()) {
    return skipped->second.size();
  }
  return victims_.contains(chunk.id) ? 0 : chunk.live_block_count;
}

Task<Status> Relocator::copy_pending_extents() {
  std::map<ObjectId, std::vector<Extent*>> extents_by_chunk;
  for (Extent& extent : pending_extents_) {
    extents_by_chunk[extent.entry.object].push_back(&extent);
  }
  std::vector<Task<Status>> reads;
  reads.reserve(extents_by_chunk.size());
  for (auto& [id, extents] : extents_by_chunk) {
    reads.push_back(read_extents(std::move(extents)));
  }
  for (const Status& status : co_await wait_for_all(std::move(reads))) {
    CO_RETURN_IF_ERROR(status);
  }
  for (const Extent& extent : pending_extents_) {
    CO_RETURN_IF_ERROR(co_await append_extent(extent));
  }
  pending_extents_.clear();
  pending_block_count_ = 0;
  co_return Status();
}

// `extents` are in one object.
Task<Status> Relocator::read_extents(std::vector<Extent*> extents) {
  std::ranges::sort(extents, {}, [](const Extent* extent) { return extent->entry.object_offset; });
  CO_ASSIGN_OR_RETURN(const std::vector<Buffer> blocks, co_await read_blocks(extents));
  for (auto block = blocks.begin(); Extent* const extent : extents) {
    extent->blocks.assign(block, block + extent->entry.block_count);
    block += extent->entry.block_count;
  }
  co_return Status();
}

Task<Result<std::vector<Buffer>>> Relocator::read_blocks(std::span<Extent* const> extents) {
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

// Copies the blocks, because a slice would keep its whole response in memory.
Task<Status> Relocator::append_extent(const Extent& extent) {
  Output& output = *extent.output;
  for (uint32_t index = 0; index < extent.blocks.size(); ++index) {
    const Buffer& block = extent.blocks[index];
    if (block.empty()) {
      skipped_offsets_[extent.entry.object].insert(extent.entry.object_offset + index);
      continue;
    }
    const size_t offset = output.copied_block_count % output.chunk_block_count * kBlockSize;
    if (offset == 0) {
      const uint64_t remaining_count = output.total_block_count - output.copied_block_count;
      output.unwritten_chunk = Buffer::allocate(
          std::min<uint64_t>(output.chunk_block_count, remaining_count) * kBlockSize);
    }
    copy_bytes(block.get_bytes(), output.unwritten_chunk.get_bytes().subspan(offset));
    ++output.copied_block_count;
    const uint64_t address = extent.entry.first_block + index;
    output.unwritten_entries.push_back(extent.entry.get_overlap(address, address + 1));
    if (offset + kBlockSize == output.unwritten_chunk.size()) {
      CO_RETURN_IF_ERROR(co_await write_chunk(output, offset + kBlockSize));
    }
  }
  co_return Status();
}

Task<Status> Relocator::write_chunk(Output& output, size_t size) {
  std::vector blocks{std::exchange(output.unwritten_chunk, {}).get_slice(0, size)};
  // A salvage frees no space.
  const proto::SpaceClass space_class =
      options_.is_salvage ? proto::SPACE_CLASS_MOVE : proto::SPACE_CLASS_RECLAIM;
  const std::vector<MapEntry> entries = std::exchange(output.unwritten_entries, {});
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
