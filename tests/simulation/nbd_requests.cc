#include "simulation/nbd_requests.h"

namespace caldera::simulation {
namespace {

// A host without power never answers, so each attempt needs a timeout.
constexpr Duration kAttemptTimeout = 8s;
constexpr Duration kRetryDelay = 200ms;

// Calls `start_attempt` until its Task ends in time with a result other than kUnavailable.
template <typename T>
Task<Result<T>> retry_while_unavailable(std::function<Task<Result<T>>()> start_attempt) {
  while (true) {
    auto result = co_await run_until_deadline(start_attempt(), get_time() + kAttemptTimeout);
    if (result && !has_error(*result, ErrorCode::kUnavailable)) {
      co_return *std::move(result);
    }
    co_await sleep_for(kRetryDelay);
  }
}

Task<Result<CellValues>> try_read_export(Network& network, nbd::Uri uri, CellRange range) {
  CO_ASSIGN_OR_RETURN(const auto client, co_await nbd::Client::connect(network, std::move(uri)));
  if (client->get_size() != range.get_length()) {
    co_return make_error(ErrorCode::kCorrupt, "the export has size {}, expected {}",
                         client->get_size(), range.get_length());
  }
  CO_ASSIGN_OR_RETURN(const Buffer data,
                      co_await client->call(nbd::Command::kRead, 0, range.get_length()));
  co_return decode_cells(range, data.get_bytes());
}

}  // namespace

Task<Result<std::unique_ptr<nbd::Client>>> connect_with_retries(Network& network, nbd::Uri uri) {
  return retry_while_unavailable<std::unique_ptr<nbd::Client>>(
      [&network, uri = std::move(uri)] { return nbd::Client::connect(network, uri); });
}

Task<Result<CellValues>> read_export(Network& network, nbd::Uri uri, uint32_t cell_count) {
  return retry_while_unavailable<CellValues>([&network, uri = std::move(uri), cell_count] {
    return try_read_export(network, uri, {0, cell_count});
  });
}

}  // namespace caldera::simulation
