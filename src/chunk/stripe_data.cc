#include "chunk/stripe_data.h"

#include <fmt/ranges.h>

namespace caldera {
namespace {

// Calls `function` with the index of each row of `request` and its offset in a payload.
template <typename Function>
void for_each_row(const StripeRequest& request, Function function) {
  size_t payload_offset = 0;
  for (const ByteRange& range : request.ranges) {
    for (uint32_t row = 0; row < range.length / kRowSize; ++row, payload_offset += kRowSize) {
      function(range.offset / kRowSize + row, payload_offset);
    }
  }
}

uint32_t get_seed(const StripeRequest& request, uint32_t index) {
  return compute_fragment_seed(request.shard, request.chunk->id, index);
}

}  // namespace

void StripeRequest::add_range(uint32_t offset, uint32_t range_length) {
  if (!ranges.empty() && ranges.back().offset + ranges.back().length == offset) {
    ranges.back().length += range_length;
  } else {
    ranges.push_back({offset, range_length});
  }
  length += range_length;
}

NodeId StripeRequest::get_node(uint32_t index) const {
  return chunk != nullptr ? chunk->placement[index] : segment->placement[index];
}

FragmentId StripeRequest::get_fragment_id(uint32_t index) const {
  return chunk != nullptr ? chunk->get_fragment_id(shard, index)
                          : FragmentId{segment->id, shard, index};
}

FragmentMask StripeRequest::get_missing_fragments() const {
  return chunk != nullptr ? chunk->missing_fragments : segment->missing_fragments;
}

FragmentMask StripeData::get_received_fragments() const {
  FragmentMask received = 0;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    received |= buffers[index].empty() ? 0 : to_fragment_mask(index);
  }
  return received;
}

std::unexpected<Error> StripeData::make_read_error(const StripeRequest& request,
                                                   FragmentMask usable,
                                                   FragmentMask required) const {
  const bool is_lost = unreachable == 0 || !is_sufficient(usable | unreachable, required);
  std::unexpected<Error> failure =
      make_error(is_lost ? ErrorCode::kDataLost : ErrorCode::kUnavailable,
                 "cannot read object {} of shard {}: {}_fragments=[{}] "
                 "unreachable_fragments=[{}]",
                 request.chunk != nullptr ? request.chunk->id : request.segment->id, request.shard,
                 is_lost ? "lost" : "unusable", fmt::join(list_fragments(damaged), ","),
                 fmt::join(list_fragments(unreachable), ","));
  for (uint32_t index = 0; is_lost && index < kFragmentCount; ++index) {
    failure.error().detail +=
        fmt::format("{}@{} ", request.get_fragment_id(index), request.get_node(index));
  }
  return failure;
}

bool StripeData::is_lasting_error(const Error& error) const {
  return error.code == ErrorCode::kDataLost ||
         (unreachable == down && count_fragments(down) <= kParityFragmentCount);
}

void merge_read_error(Status& status, Error error) {
  const auto get_rank = [](const Error& ranked) {
    return std::pair(ranked.code != ErrorCode::kDataLost, std::string_view(ranked.detail));
  };
  if (status || get_rank(error) < get_rank(status.error())) {
    status = std::unexpected(std::move(error));
  }
}

bool is_payload_intact(const StripeRequest& request, uint32_t index, ByteSpan payload) {
  bool is_intact = payload.size() == request.length;
  if (is_intact && request.chunk != nullptr) {
    const uint32_t seed = get_seed(request, index);
    for_each_row(request, [&](uint32_t row_index, size_t offset) {
      is_intact = is_intact && is_row_intact(payload.subspan(offset, kRowSize), seed, row_index);
    });
  }
  return is_intact;
}

std::vector<FragmentMask> find_intact_cells(const StripeRequest& request, const StripeData& data) {
  std::vector<FragmentMask> cells(request.length / kRowSize, data.intact);
  for (const uint32_t index : list_fragments(data.get_received_fragments() & ~data.intact)) {
    const uint32_t seed = get_seed(request, index);
    const ByteSpan payload = data.buffers[index].get_bytes();
    for_each_row(request, [&](uint32_t row_index, size_t offset) {
      if (is_row_intact(payload.subspan(offset, kRowSize), seed, row_index)) {
        cells[offset / kRowSize] |= to_fragment_mask(index);
      }
    });
  }
  return cells;
}

void reconstruct_rows(const StripeRequest& request, StripeData& data, FragmentMask targets) {
  targets &= ~data.intact;
  if (targets == 0) {
    return;
  }
  const FragmentMask sources = select_source_fragments(data.intact);
  for (const uint32_t index : list_fragments(targets)) {
    data.buffers[index] = Buffer::allocate(request.length);
  }
  Stripe stripe;
  std::ranges::transform(data.buffers, stripe.begin(), &Buffer::data);
  // One call codes all rows. It also codes the checksum fields, which are then overwritten.
  reconstruct_stripe(stripe, request.length, sources, targets);
  for (const uint32_t index : list_fragments(targets)) {
    const uint32_t seed = get_seed(request, index);
    for_each_row(request, [&](uint32_t row_index, size_t offset) {
      write_row_checksum({stripe[index] + offset, kRowSize}, seed, row_index);
    });
  }
  data.intact |= targets;
}

std::vector<FragmentMask> salvage_rows(const StripeRequest& request, StripeData& data,
                                       FragmentMask targets) {
  if (is_sufficient(data.intact, targets)) {
    reconstruct_rows(request, data, targets);
  }
  std::vector<FragmentMask> cells = find_intact_cells(request, data);
  for (const uint32_t index : list_fragments(targets & ~data.get_received_fragments())) {
    data.buffers[index] = Buffer::allocate(request.length);
  }
  for_each_row(request, [&](uint32_t row_index, size_t offset) {
    FragmentMask& intact = cells[offset / kRowSize];
    const FragmentMask row_targets = targets & ~intact;
    if (row_targets == 0 || !is_sufficient(intact, row_targets)) {
      return;
    }
    Stripe stripe{};
    for (const uint32_t index : list_fragments(intact | row_targets)) {
      stripe[index] = data.buffers[index].data() + offset;
    }
    reconstruct_stripe(stripe, kBlockSize, select_source_fragments(intact), row_targets);
    for (const uint32_t index : list_fragments(row_targets)) {
      write_row_checksum({stripe[index], kRowSize}, get_seed(request, index), row_index);
    }
    intact |= row_targets;
  });
  return cells;
}

}  // namespace caldera
