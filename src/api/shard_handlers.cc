// The handlers that move volumes between shards, and that remove shards.
#include <cstdint>

#include "api/handler_support.h"
#include "api/handlers.h"
#include "management/shard_moves.h"

namespace caldera::api::handlers {

Task<Result<Json>> move_volume_to_shard(Context context, const Json& arguments) {
  uint32_t shard = 0;
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "shard", shard));
  co_return co_await run_without_content(management::move_volumes_to_shard(
      context, {get_text(arguments, "volume")}, ShardId(shard), !arguments.value("no_pin", false)));
}

Task<Result<Json>> remove_shard(Context context, const Json& arguments) {
  uint32_t shard = 0;
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "shard", shard));
  co_return co_await run_without_content(management::remove_shard(context, ShardId(shard)));
}

}  // namespace caldera::api::handlers
