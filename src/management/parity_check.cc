#include "management/parity_check.h"

#include "chunk/chunk_repair.h"
#include "management/map_walker.h"

namespace caldera::management {
namespace {

constexpr size_t kConcurrentChunkCount = 4;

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
    if (!parity.is_consistent) {
      ++report_.corrupt_fragment_count;
      report_.problems.push_back(fmt::format(
          "The parity of chunk {} in shard {} does not match its data.", chunk.id, shard_));
    }
  }

  Context context_;
  ShardId shard_;
  CheckReport& report_;
  ObjectIo io_;
  TaskScope verifications_;
};

}  // namespace

Task<Status> check_shard_parity(Context context, ShardId shard, CheckReport& report) {
  ParityCheck check(context, shard, report);
  co_return co_await check.run();
}

}  // namespace caldera::management
