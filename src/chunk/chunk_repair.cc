#include "chunk/chunk_repair.h"

#include <algorithm>

#include "chunk/chunk_encoder.h"
#include "chunk/source_list.h"
#include "chunk/source_placement.h"

namespace caldera {
namespace {

// Returns requests that cover all rows of `chunk`, each with one range.
std::vector<StripeRequest> split_chunk(ShardId shard, const Chunk& chunk) {
  const uint32_t row_count = get_row_count(chunk.block_count);
  std::vector<StripeRequest> requests;
  for (uint32_t row = 0; row < row_count; row += kMaxRowsPerRead) {
    requests.push_back({.shard = shard,
                        .chunk = &chunk,
                        .priority = ReadPriority::kRepair,
                        .skipped_blocks = SkippedBlocks::kLostOrUnavailable});
    requests.back().add_range(row * kRowSize,
                              std::min(kMaxRowsPerRead, row_count - row) * kRowSize);
  }
  return requests;
}

// Returns the cells of `intact` that differ from what its first 8 imply. `row` indexes the only
// range of `request`.
FragmentMask find_mismatches(const StripeRequest& request, const StripeData& data, uint32_t row,
                             FragmentMask intact) {
  StripeRequest row_request{.shard = request.shard, .chunk = request.chunk};
  row_request.add_range(request.ranges.front().offset + row * kRowSize, kRowSize);
  const auto get_cell = [&](uint32_t index) {
    return data.buffers[index].get_slice(size_t{row} * kRowSize, kRowSize);
  };
  StripeData expected{.intact = select_source_fragments(intact)};
  for (const uint32_t index : list_fragments(expected.intact)) {
    expected.buffers[index] = get_cell(index);
  }
  const FragmentMask redundant = intact & ~expected.intact;
  reconstruct_rows(row_request, expected, redundant);
  return select_fragments([&](uint32_t index) {
    return has_fragment(redundant, index) &&
           std::memcmp(get_cell(index).data(), expected.buffers[index].data(), kRowSize) != 0;
  });
}

// Returns the cells to rebuild in a row with `mismatches`: the one without which at least 9 others
// agree, or else the parity of a complete row, because reads return its data cells.
FragmentMask find_wrong_cells(const StripeRequest& request, const StripeData& data, uint32_t row,
                              FragmentMask intact, FragmentMask mismatches) {
  for (const uint32_t index : list_fragments(intact)) {
    if (const FragmentMask others = intact & ~to_fragment_mask(index);
        count_fragments(others) > kDataFragmentCount &&
        find_mismatches(request, data, row, others) == 0) {
      return to_fragment_mask(index);
    }
  }
  return intact == kAllFragmentsMask ? mismatches : 0;
}

// The `fragments` of a rebuild, which are valid for `targets`.
struct Reconstruction {
  FragmentMask targets = 0;
  FragmentBuffers fragments;
  Status status;  // Why a requested fragment is not among `targets`.
  bool has_lost_rows = false;
};

Task<Reconstruction> reconstruct_fragments(ObjectIo& io, ShardId shard, const Chunk& chunk,
                                           FragmentMask requested) {
  Reconstruction result{requested};
  auto& [targets, fragments, status, has_lost_rows] = result;
  for (const uint32_t index : list_fragments(targets)) {
    fragments[index] = Buffer::allocate(get_row_count(chunk.block_count) * kRowSize);
  }
  for (const StripeRequest& request : split_chunk(shard, chunk)) {
    const Semaphore::Permit permit =
        co_await io.repair_read_window.acquire(request.length * kDataFragmentCount);
    StripeData data = co_await io.reader.get_stripe_reader().read_sufficient(request, targets);
    for (const FragmentMask cells : salvage_rows(request, data, targets)) {
      if ((targets & ~cells) != 0 && !has_error(status, ErrorCode::kDataLost)) {
        status = data.make_read_error(request, cells, targets);
        has_lost_rows |= data.is_lasting_error(status.error());
      }
      targets &= cells;
    }
    if (targets == 0) {
      break;
    }
    for (const uint32_t index : list_fragments(targets)) {
      copy_bytes(data.buffers[index].get_bytes(),
                 fragments[index].get_bytes().subspan(request.ranges.front().offset));
    }
  }
  co_return result;
}

// Codes the chunk again from its blocks and their sources. Returns `partial` if that is impossible.
Task<Result<Reconstruction>> encode_from_sources(ObjectIo& io, ShardId shard, const Chunk& chunk,
                                                 FragmentMask requested, Reconstruction partial) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await find_sources(io.cluster, shard, chunk.id, 0, chunk.block_count));
  if (response.sources().empty()) {
    co_return partial;
  }
  const BlockSpan span{0, chunk.block_count};
  CO_ASSIGN_OR_RETURN(std::vector<Buffer> blocks,
                      co_await io.reader.read_chunk(shard, chunk, {&span, 1}, ReadPriority::kRepair,
                                                    SkippedBlocks::kLostOrUnavailable));
  if (std::ranges::any_of(blocks, &Buffer::empty)) {
    partial.has_lost_rows = true;  // A salvage then copies the other blocks.
    co_return partial;
  }
  co_return Reconstruction{requested,
                           co_await encode_chunk(shard, chunk.id, list_byte_spans(blocks))};
}

}  // namespace

Task<Result<RebuiltChunk>> rebuild_fragments(ObjectIo& io, Session& session, Chunk chunk,
                                             FragmentMask targets, proto::SpaceClass space_class,
                                             NodeId destination) {
  if (targets == 0 || targets > kAllFragmentsMask) {
    co_return make_error(ErrorCode::kInvalidArgument, "fragment mask {:#x} is not in [0x1, {:#x}]",
                         targets, kAllFragmentsMask);
  }
  const ShardId shard = session.get_shard();
  Reconstruction result = co_await reconstruct_fragments(io, shard, chunk, targets);
  if (result.targets != targets) {
    CO_ASSIGN_OR_RETURN(result, co_await encode_from_sources(io, shard, chunk, targets, result));
  }
  auto& [rebuilt, fragments, status, has_lost_rows] = result;
  chunk.has_lost_rows = has_lost_rows;
  if (rebuilt == 0) {
    co_return RebuiltChunk{{std::move(chunk)}, rebuilt, std::move(status)};
  }
  for (const uint32_t index : list_fragments(~rebuilt)) {
    fragments[index] = Buffer();
  }
  CO_ASSIGN_OR_RETURN(WrittenChunk written,
                      co_await io.writer.replace_fragments(session, chunk, std::move(fragments),
                                                           space_class, destination));
  const FragmentMask stored = select_fragments([&](uint32_t index) {
    return written.chunk.get_fragment_id(shard, index) != chunk.get_fragment_id(shard, index);
  });
  if (status && stored != rebuilt) {
    status = make_error(ErrorCode::kUnavailable, "no node can take fragments {:#x} of chunk {}",
                        rebuilt & ~stored, chunk.id);
  }
  co_return RebuiltChunk{std::move(written), stored, std::move(status)};
}

Task<Status> add_source_fragments(ObjectIo& io, Session& session, Chunk chunk,
                                  FragmentMask targets) {
  Chunk source = chunk;
  for (const uint32_t index : list_fragments(targets)) {
    const std::optional<NodeId> node = choose_source_node(io.cluster, io.nodes, source, {});
    if (!node) {
      co_return make_error(ErrorCode::kNoSpace,
                           "no confirmed disk can take a copy of fragment {} of chunk {}", index,
                           chunk.id);
    }
    CO_ASSIGN_OR_RETURN(const RebuiltChunk copy,
                        co_await rebuild_fragments(io, session, source, to_fragment_mask(index),
                                                   proto::SPACE_CLASS_MOVE, *node));
    CO_RETURN_IF_ERROR(copy.status);
    if (copy.chunk.placement[index] != *node) {
      co_return make_error(ErrorCode::kUnavailable,
                           "node {} has not stored the copy of fragment {} of chunk {}", *node,
                           index, chunk.id);
    }
    source = copy.chunk;
    SourceList sources(session.get_shard());
    sources.add_blocks(session.get_shard(), source, {.block_count = chunk.block_count});
    CO_RETURN_IF_ERROR(co_await sources.retain_sources(io.cluster, chunk));
  }
  co_return Status();
}

RepairPlan plan_repair(NodeSelector& nodes, const Placement& placement, RepairPlan requested,
                       proto::SpaceClass space_class) {
  const FragmentMask placeable = select_fragments([&](uint32_t index) {
    if (!has_fragment(requested.targets, index)) {
      return false;
    }
    const Result<NodeId> node = nodes.accepts_writes(placement[index])
                                    ? Result<NodeId>(placement[index])
                                    : nodes.choose_replacement(placement, index, space_class);
    return node && nodes.accepts_writes(*node);
  });
  if (placeable != 0 || requested.destination != NodeId()) {
    return requested;
  }
  for (const uint32_t index : list_fragments(requested.targets)) {
    if (const auto move = nodes.find_enabling_move(placement, index, space_class)) {
      return {to_fragment_mask(move->index), move->destination};
    }
  }
  return requested;
}

Task<ParityReport> verify_parity(ObjectIo& io, ShardId shard, Chunk chunk) {
  ParityReport report;
  for (const StripeRequest& request : split_chunk(shard, chunk)) {
    const StripeData data = co_await io.reader.get_stripe_reader().read_all(request);
    report.lost_fragments |= data.damaged;
    report.unreachable_fragments |= data.unreachable;
    for (uint32_t row = 0; const FragmentMask intact : find_intact_cells(request, data)) {
      if (const FragmentMask mismatches = find_mismatches(request, data, row, intact);
          mismatches != 0) {
        report.is_consistent = false;
        report.wrong_fragments |= find_wrong_cells(request, data, row, intact, mismatches);
      }
      ++row;
    }
  }
  co_return report;
}

}  // namespace caldera
