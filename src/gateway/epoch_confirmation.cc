#include "gateway/epoch_confirmation.h"

#include "protocol/shard_methods.h"

namespace caldera {

Task<> confirm_epoch(Volume& volume) {
  while (!volume.get_description().has_snapshot_version()) {
    const auto lease = co_await volume.wait_for_lease();
    if (!lease) {
      co_return;
    }
    proto::LoadMapRequest request;
    request.set_map((*lease)->view->get_map().value);
    const auto header = co_await volume.get_map_context().io.cluster.call_shard(
        volume.get_shard(), methods::kLoadMapHeader, request, {.hedge_delay = kDataPathHedgeDelay});
    if (header && header->epoch() == (*lease)->epoch.value) {
      co_return;
    }
    (*lease)->end();
  }
}

}  // namespace caldera
