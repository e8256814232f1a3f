#include "metadata/cluster/move_reconciliation.h"

#include <algorithm>
#include <cstdint>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "base/log.h"
#include "metadata/cluster/move_survey.h"
#include "metadata/cluster/shard_calls.h"
#include "metadata/recovery/recovery_methods.h"
#include "metadata/shard/move_methods.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

constexpr Duration kCallTimeout = 3s;
constexpr size_t kBatchSize = 256;

// Sends each shard its items, in copies of `request`.
template <typename Request, typename Response>
Task<Status> send_items(const ClusterContext& context, rpc::Method<Request, Response> method,
                        Request request,
                        std::map<ShardId, std::vector<typename Request::Item>> items_by_shard) {
  for (const auto& [shard, items] : items_by_shard) {
    for (std::span rest(items); !rest.empty(); rest = rest.subspan(request.items_size())) {
      const std::span batch = rest.first(std::min(rest.size(), kBatchSize));
      request.mutable_items()->Assign(batch.begin(), batch.end());
      CO_ASSIGN_OR_RETURN(const Response response,
                          co_await context.cluster.call_shard(
                              shard, method, request, {.deadline = get_time() + kCallTimeout}));
      if constexpr (requires { response.statuses(); }) {
        for (const proto::ItemStatus& status : response.statuses()) {
          CO_RETURN_IF_ERROR(from_item_status(status));
        }
      }
    }
  }
  co_return Status();
}

// It exceeds the fences of the earlier attempts if the cluster group has logged an entry since.
uint64_t get_next_operation(const ClusterContext& context) {
  return context.group.get_applied_index() + 1;
}

Task<Status> renumber_copies(const ClusterContext& context, std::vector<VolumeCopy> copies) {
  proto::ClusterCommand reservation;
  reservation.mutable_reconcile()->set_generation(context.get_state().generation);
  reservation.mutable_reconcile()->set_reserved_volume_count(copies.size());
  CO_RETURN_IF_ERROR(co_await propose_cluster_command(context.group, std::move(reservation)));
  VolumeId next_volume(context.get_state().directory.get_creation_watermark().value -
                       copies.size());
  std::map<ShardId, std::vector<proto::RenumberVolumesRequest::Item>> items;
  for (const VolumeCopy& copy : copies) {
    proto::RenumberVolumesRequest::Item& item = items[copy.shard].emplace_back();
    item.set_key(copy.key.value);
    item.set_move_operation(copy.move_operation);
    item.set_new_volume((copy.keeps_identifier ? copy.key : next_volume).value);
    item.set_new_name(copy.keeps_name ? "" : make_recovered_name(copy.name, next_volume));
    log_warning("a recovery has found a copy of a moved volume",
                {{"name", copy.keeps_name ? copy.name : item.new_name(), LogField::kQuoted},
                 {"volume", item.new_volume()}});
    next_volume = next_volume + 1;
  }
  proto::RenumberVolumesRequest request;
  request.set_operation(get_next_operation(context));
  co_return co_await send_items(context, methods::kRenumberVolumes, request, std::move(items));
}

}  // namespace

Task<Result<bool>> wait_for_pending_exports(const ClusterContext& context) {
  bool allows_moves = context.get_state().format_version >= kFormatVersion4;
  for (ShardId shard(1); shard.value <= context.get_state().shards.size(); shard = shard + 1) {
    const auto response = co_await context.cluster.call_shard(
        shard, methods::kFenceMoves, {}, {.deadline = get_time() + kCallTimeout});
    if (!has_error(response, ErrorCode::kUnsupported)) {
      CO_RETURN_IF_ERROR(response);
      allows_moves = true;
    }
  }
  co_return allows_moves;
}

Task<Status> reconcile_moves(const ClusterContext& context) {
  if (context.get_state().format_version < kFormatVersion4) {
    co_return Status();
  }
  const uint32_t shard_count = context.get_state().shards.size();
  CO_ASSIGN_OR_RETURN(MoveSurvey survey, co_await survey_moves(context.cluster, shard_count));
  if (!survey.renumbered_copies.empty()) {
    CO_RETURN_IF_ERROR(require_format_version(context.get_state().format_version, kFormatVersion5,
                                              "the renumbering of a volume"));
    CO_RETURN_IF_ERROR(co_await renumber_copies(context, std::move(survey.renumbered_copies)));
  }
  const uint64_t next_operation = get_next_operation(context);
  proto::shard_log::FenceMovesRequest fence;
  fence.set_min_export_operation(next_operation);
  CO_RETURN_IF_ERROR(co_await call_every_shard(context, methods::kFenceMoves, fence));
  // A delayed import of an earlier move may have arrived since the first survey.
  CO_ASSIGN_OR_RETURN(survey, co_await survey_moves(context.cluster, shard_count));
  if (const size_t count = survey.renumbered_copies.size()) {
    co_return make_error(ErrorCode::kBusy, "{} more copies of moved volumes have appeared", count);
  }
  fence.set_min_import_operation(next_operation);
  CO_RETURN_IF_ERROR(co_await call_every_shard(context, methods::kFenceMoves, fence));
  co_return co_await send_items(context, methods::kRestoreRedirects, {},
                                std::move(survey.lost_redirects));
}

}  // namespace caldera
