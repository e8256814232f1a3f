#include "chunk/chunk_repair.h"

#include <bit>

namespace caldera {
namespace {

// Returns requests that cover all rows of `chunk`, each with one range.
std::vector<StripeRequest> split_chunk(ShardId shard, const Chunk& chunk) {
  const uint32_t row_count = get_row_count(chunk.block_count);
  std::vector<StripeRequest> requests;
  for (uint32_t row = 0; row < row_count; row += kMaxRowsPerRead) {
    requests.push_back({.shard = shard, .chunk = &chunk, .priority = ReadPriority::kRepair});
    requests.back().add_range(row * kRowSize,
                              std::min(kMaxRowsPerRead, row_count - row) * kRowSize);
  }
  return requests;
}

bool is_codeword(const StripeRequest& request, const StripeData& data) {
  StripeData expected{.buffers = data.buffers, .intact = select_source_fragments(data.intact)};
  const FragmentMask redundant = data.intact & ~expected.intact;
  reconstruct_rows(request, expected, redundant);
  return std::ranges::all_of(list_fragments(redundant), [&](uint32_t index) {
    return std::memcmp(data.buffers[index].data(), expected.buffers[index].data(),
                       request.length) == 0;
  });
}

}  // namespace

Task<Result<WrittenChunk>> rebuild_fragments(ObjectIo& io, Session& session, Chunk chunk,
                                             FragmentMask targets, NodeId destination) {
  if (targets == 0 || targets > kAllFragmentsMask) {
    co_return make_error(ErrorCode::kInvalidArgument, "fragment mask {:#x} is not in [0x1, {:#x}]",
                         targets, kAllFragmentsMask);
  }
  FragmentBuffers fragments;
  for (const uint32_t index : list_fragments(targets)) {
    fragments[index] = Buffer::allocate(get_row_count(chunk.block_count) * kRowSize);
  }
  for (const StripeRequest& request : split_chunk(session.get_shard(), chunk)) {
    const Semaphore::Permit permit =
        co_await io.repair_read_window.acquire(request.length * kDataFragmentCount);
    CO_ASSIGN_OR_RETURN(StripeData data,
                        co_await io.reader.get_stripe_reader().read_sufficient(request, targets));
    reconstruct_rows(request, data, targets);
    for (const uint32_t index : list_fragments(targets)) {
      copy_bytes(data.buffers[index].get_bytes(),
                 fragments[index].get_bytes().subspan(request.ranges.front().offset));
    }
  }
  if (destination != NodeId()) {
    chunk.placement[std::countr_zero(targets)] = destination;
  }
  co_return co_await io.writer.replace_fragments(session, std::move(chunk), std::move(fragments));
}

Task<Result<ParityReport>> verify_parity(ObjectIo& io, ShardId shard, Chunk chunk) {
  ParityReport report;
  for (const StripeRequest& request : split_chunk(shard, chunk)) {
    const StripeData data = co_await io.reader.get_stripe_reader().read_all(request);
    if (count_fragments(data.intact) < kDataFragmentCount) {
      co_return data.make_read_error(request);
    }
    report.lost_fragments |= data.lost;
    report.unreachable_fragments |= data.unreachable;
    report.is_consistent = report.is_consistent && is_codeword(request, data);
  }
  co_return report;
}

}  // namespace caldera
