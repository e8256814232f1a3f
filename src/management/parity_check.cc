#include "management/parity_check.h"

#include "chunk/chunk_repair.h"
#include "management/map_walker.h"
#include "management/requests.h"
#include "protocol/shard_methods.h"

namespace caldera::management {
namespace {

constexpr size_t kConcurrentChunkCount = 4;
constexpr size_t kMaxListedChunkCount = 20;  // For each shard.

class ParityCheck {
 public:
  ParityCheck(Context context, ShardId shard, CheckReport& report)
      : context_(context), shard_(shard), report_(report), io_(context.cluster) {}

  Task<Status> run() {
    CO_RETURN_IF_ERROR(co_await walk_maps(
        context_, shard_,
        {.visit_chunk = std::bind_front(&ParityCheck::start_verification, this)}));
    co_await verifications_.join();
    co_return Status();
  }

 private:
  Task<> start_verification(const proto::MapRoot& /*root*/, Chunk chunk) {
    while (verifications_.size() >= kConcurrentChunkCount) {
      co_await verifications_.wait_for_next();
    }
    verifications_.spawn(verify_chunk(std::move(chunk)));
  }

  Task<> verify_chunk(Chunk chunk) {
    const ParityReport parity = co_await verify_parity(io_, shard_, chunk);
    if (parity.is_consistent) {
      co_return;
    }
    report_.corrupt_fragment_count += std::max(count_fragments(parity.wrong_fragments), 1U);
    const bool is_reported =
        parity.wrong_fragments != 0 && co_await report_fragments(chunk, parity.wrong_fragments);
    if (++inconsistent_chunk_count_ <= kMaxListedChunkCount) {
      report_.problems.push_back(fmt::format(
          "The parity of chunk {} in shard {} does not match its data. {}", chunk.id, shard_,
          is_reported ? "A worker rebuilds the wrong fragments."
                      : "Check again when the health is ok."));
    }
  }

  Task<bool> report_fragments(const Chunk& chunk, FragmentMask fragments) {
    proto::ReportMissingRequest request;
    for (const uint32_t index : list_fragments(fragments)) {
      append_record(*request.mutable_fragments(), chunk.get_fragment_id(shard_, index));
    }
    co_return (co_await call_shard(context_, shard_, methods::kReportMissing, request)).has_value();
  }

  Context context_;
  ShardId shard_;
  CheckReport& report_;
  size_t inconsistent_chunk_count_ = 0;
  ObjectIo io_;
  TaskScope verifications_;
};

}  // namespace

Task<Status> check_shard_parity(Context context, ShardId shard, CheckReport& report) {
  ParityCheck check(context, shard, report);
  co_return co_await check.run();
}

}  // namespace caldera::management
