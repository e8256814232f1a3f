#include "simulation/surviving_blocks.h"

#include <algorithm>

#include "simulation/nbd_requests.h"

namespace caldera::simulation {
namespace {

bool may_be_lost(CellRange range, const std::set<std::string>& lost_blocks, VolumeModel& model) {
  return std::ranges::any_of(lost_blocks, [&](const std::string& block) {
    const auto values = decode_cells(range, to_bytes(block));
    return values ? model.check_possible_read(range, *values).has_value()
                  : !is_volume_block(to_bytes(block));
  });
}

bool is_reported(const management::CheckReport& check, std::string_view name, uint64_t offset) {
  const auto disk =
      std::ranges::find(check.unreadable_disks, name, &management::UnreadableDisk::get_name);
  return disk != check.unreadable_disks.end() &&
         std::ranges::any_of(disk->ranges, [&](const management::DiskRange& range) {
           return range.offset <= offset && offset < range.offset + range.length;
         });
}

Task<Status> verify_block(nbd::Client& client, std::string subject, CellRange range,
                          VolumeModel& model) {
  const auto data =
      co_await client.call(nbd::Command::kRead, range.get_offset(), range.get_length());
  if (!data) {
    co_return make_error(data.error().code, "{}: {}", subject, data.error());
  }
  CO_ASSIGN_OR_RETURN(const CellValues values, decode_cells(range, data->get_bytes()));
  co_return model.check_possible_read(range, values);
}

Task<Status> verify_block_unless_lost(Report& report, Task<Status> verification) {
  const Status status = co_await verification;
  if (has_error(status, ErrorCode::kIo)) {
    report.increment_counter("client.lost_block");
    co_return Status();
  }
  co_return status;
}

}  // namespace

Task<Status> verify_surviving_blocks(WorkloadContext& context, std::string name, nbd::Uri uri,
                                     VolumeModel& model, const management::CheckReport& check) {
  const std::set<std::string> lost_blocks = context.cluster.get_ledger().list_lost_blocks();
  CO_ASSIGN_OR_RETURN(const auto client, co_await connect_with_retries(context.network, uri));
  std::vector<Task<Status>> uncertain_reads;
  for (uint32_t begin = 0; begin < model.get_cell_count(); begin += kCellsPerBlock) {
    const CellRange range{begin, std::min(begin + kCellsPerBlock, model.get_cell_count())};
    const std::string subject = fmt::format("block {} of {}", begin / kCellsPerBlock, name);
    Task<Status> verification = verify_block(*client, subject, range, model);
    if (!is_reported(check, name, range.get_offset())) {
      CO_RETURN_IF_ERROR(co_await verification);
      context.report.increment_counter("client.surviving_block");
    } else if (may_be_lost(range, lost_blocks, model)) {
      uncertain_reads.push_back(verify_block_unless_lost(context.report, std::move(verification)));
    } else {
      co_return make_error(
          ErrorCode::kDataLost,
          "check reports {} as unreadable, but the faults have left 8 of its cells. {}", subject,
          fmt::join(check.problems, " "));
    }
  }
  co_return co_await run_all(std::move(uncertain_reads));
}

}  // namespace caldera::simulation
