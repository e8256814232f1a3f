#include "simulation/surviving_blocks.h"

#include <algorithm>

#include "simulation/nbd_requests.h"

namespace caldera::simulation {
namespace {

// A read waits while an absent disk may still hold the cells that it lacks.
constexpr Duration kLostBlockTimeout = 3s;

bool may_be_lost(CellRange range, const std::set<std::string>& lost_blocks,
                 const ContentCheck& check_content) {
  return std::ranges::any_of(lost_blocks, [&](const std::string& block) {
    const auto values = decode_cells(range, to_bytes(block));
    return values ? check_content(range, *values).has_value() : !is_volume_block(to_bytes(block));
  });
}

Task<Status> verify_block(nbd::Client& client, CellRange range, const ContentCheck& check_content) {
  const auto data =
      co_await client.call(nbd::Command::kRead, range.get_offset(), range.get_length());
  if (!data) {
    co_return make_error(data.error().code, "block {}: {}", range.begin / kCellsPerBlock,
                         data.error());
  }
  CO_ASSIGN_OR_RETURN(const CellValues values, decode_cells(range, data->get_bytes()));
  co_return check_content(range, values);
}

Task<Status> verify_block_unless_lost(Report& report, Task<Status> verification) {
  const auto status =
      co_await run_until_deadline(std::move(verification), get_time() + kLostBlockTimeout);
  if (!status || has_error(*status, ErrorCode::kIo)) {
    report.increment_counter(status ? "oracle.lost_block_failed" : "oracle.lost_block_waited");
    co_return Status();
  }
  co_return *status;
}

}  // namespace

Task<Status> verify_surviving_blocks(WorkloadContext& context, nbd::Uri uri, uint32_t cell_count,
                                     ContentCheck check_content) {
  const std::set<std::string> lost_blocks = context.cluster.get_ledger().list_lost_blocks();
  CO_ASSIGN_OR_RETURN(const auto client, co_await connect_with_retries(context.network, uri));
  std::vector<Task<Status>> uncertain_reads;
  for (uint32_t begin = 0; begin < cell_count; begin += kCellsPerBlock) {
    const CellRange range{begin, std::min(begin + kCellsPerBlock, cell_count)};
    Task<Status> verification = verify_block(*client, range, check_content);
    if (may_be_lost(range, lost_blocks, check_content)) {
      uncertain_reads.push_back(verify_block_unless_lost(context.report, std::move(verification)));
    } else {
      CO_RETURN_IF_ERROR(co_await verification);
      context.report.increment_counter("oracle.surviving_block");
    }
  }
  co_return co_await run_all(std::move(uncertain_reads));
}

}  // namespace caldera::simulation
