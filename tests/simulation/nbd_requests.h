// NBD operations that outlast faults. They fail only with an error that the gateway has sent.
#pragma once

#include <functional>
#include <memory>

#include "nbd/client.h"
#include "nbd/wire.h"
#include "protocol/export_name.h"
#include "simulation/cell_data.h"

namespace caldera::simulation {

ClientId parse_client_number(const nbd::Uri& uri);

// Calls `start_attempt` until its Task ends in time with a result other than kUnavailable.
template <typename T>
Task<Result<T>> retry_while_unavailable(std::function<Task<Result<T>>()> start_attempt) {
  // A host without power never answers, so each attempt needs a timeout.
  constexpr Duration kAttemptTimeout = 8s;
  constexpr Duration kRetryDelay = 200ms;
  while (true) {
    auto result = co_await run_until_deadline(start_attempt(), get_time() + kAttemptTimeout);
    if (result && !has_error(*result, ErrorCode::kUnavailable)) {
      co_return *std::move(result);
    }
    co_await sleep_for(kRetryDelay);
  }
}

// Retries until the gateway accepts or refuses the export.
Task<Result<std::unique_ptr<nbd::Client>>> connect_with_retries(Network& network, nbd::Uri uri);

// Reads a whole export. Also fails if it does not have `cell_count` cells.
Task<Result<CellValues>> read_export(Network& network, nbd::Uri uri, uint32_t cell_count);

// Returns the parts of `range` that a block status request reports as zeros.
Task<Result<std::vector<CellRange>>> find_holes(Network& network, nbd::Uri uri, CellRange range);

// The two steps of find_holes(), without retries.
Task<Result<std::unique_ptr<Stream>>> connect_for_block_status(
    Network& network, nbd::Uri uri, std::string_view context_name = nbd::kAllocationContextName);
Task<Result<std::vector<CellRange>>> query_holes(Stream& stream, CellRange range);

}  // namespace caldera::simulation
