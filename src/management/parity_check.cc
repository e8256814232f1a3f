#include "management/parity_check.h"

#include "chunk/chunk_repair.h"
#include "management/requests.h"
#include "protocol/shard_methods.h"

namespace caldera::management {
namespace {

constexpr size_t kConcurrentChunkCount = 4;

class ParityCheck {
 public:
  ParityCheck(Context context, ShardId shard, CheckReport& report)
      : context_(context), shard_(shard), report_(report), io_(context.cluster) {}

  Task<Status> run() {
    std::vector<uint64_t> maps;
    CO_RETURN_IF_ERROR(
        co_await read_pages(context_, shard_, methods::kListMaps, {}, [&](const auto& page) {
          maps.insert(maps.end(), page.maps().begin(), page.maps().end());
        }));
    for (const uint64_t map : maps) {
      // kNotFound: the map was dropped after the listing.
      if (Status status = co_await check_map(map); !has_error(status, ErrorCode::kNotFound)) {
        CO_RETURN_IF_ERROR(std::move(status));
      }
    }
    co_await verifications_.join();
    co_return Status();
  }

 private:
  Task<Status> check_map(uint64_t map) {
    proto::LoadMapRequest map_request;
    map_request.set_map(map);
    CO_ASSIGN_OR_RETURN(const proto::MapRoot root,
                        co_await call_shard(context_, shard_, methods::kLoadMap, map_request));
    CO_RETURN_IF_ERROR(co_await start_verifications(root.tail_chunks()));
    for (const uint64_t range_index : root.range_indexes()) {
      proto::LoadRangeRequest request;
      request.set_map(map);
      request.set_range_index(range_index);
      CO_ASSIGN_OR_RETURN(const auto response,
                          co_await call_shard(context_, shard_, methods::kLoadRange, request));
      CO_RETURN_IF_ERROR(co_await start_verifications(response.range().chunks()));
    }
    co_return Status();
  }

  Task<Status> start_verifications(const google::protobuf::RepeatedPtrField<proto::Chunk>& chunks) {
    for (const proto::Chunk& message : chunks) {
      CO_ASSIGN_OR_RETURN(Chunk chunk, from_proto(message));
      while (verifications_.size() >= kConcurrentChunkCount) {
        co_await verifications_.wait_for_next();
      }
      verifications_.spawn(verify_chunk(std::move(chunk)));
    }
    co_return Status();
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
