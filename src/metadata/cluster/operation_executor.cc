#include "metadata/cluster/operation_executor.h"

#include <map>
#include <set>

#include "base/log.h"
#include "metadata/cluster/operation_steps.h"
#include "metadata/cluster/snapshot_operation.h"
#include "metadata/recovery/recovery_methods.h"
#include "metadata/shard/move_methods.h"
#include "protocol/request_id.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

using Operation = proto::VolumeOperation;

constexpr Duration kRetryDelay = 100ms;

// One attempt to advance an operation. An error means that the attempt must be repeated.
class OperationStep {
 public:
  OperationStep(const ClusterContext& context, Operation operation)
      : context_(context), operation_(std::move(operation)), request_(operation_.request()) {}

  Task<Status> run() {
    if (request_.has_snapshot()) {
      co_return co_await advance_snapshot_operation(context_, operation_);
    }
    if (request_.has_move() || operation_.has_renumbering()) {
      CO_ASSIGN_OR_RETURN(const Refusals refusals,
                          co_await (request_.has_move() ? export_volumes() : renumber_volume()));
      co_return co_await finish_operation(context_, operation_, refusals);
    }
    if (operation_.has_abort_reason()) {
      co_return co_await undo_creation();
    }
    if (is_creation(request_)) {
      co_return co_await run_creation();
    }
    CO_ASSIGN_OR_RETURN(const Refusals refusals,
                        co_await (request_.has_rename() ? rename_volume() : delete_volumes()));
    co_return co_await finish_operation(context_, operation_, refusals);
  }

 private:
  uint64_t get_volume(int index) const { return operation_.locations(index).volume(); }

  Status check_clone_size(uint64_t source_size_bytes) const {
    const uint64_t size_bytes = request_.clone().size_bytes();
    if (size_bytes != 0 && size_bytes < source_size_bytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "size_bytes={} is below the {} bytes of the source", size_bytes,
                        source_size_bytes);
    }
    return {};
  }

  proto::VolumeAttributes make_attributes() const {
    proto::VolumeAttributes attributes = request_.attributes();
    if (request_.has_clone()) {
      attributes.mutable_source()->set_volume(operation_.source().volume());
      attributes.mutable_source()->set_volume_name(request_.clone().volume());
      attributes.mutable_source()->set_snapshot(request_.clone().snapshot());
    }
    return attributes;
  }

  Task<Status> run_creation() {
    proto::PinSnapshotsResponse pins;
    if (request_.has_clone()) {
      CO_ASSIGN_OR_RETURN(pins, co_await pin_source());
      for (const auto& pin : pins.pins()) {
        if (pin.status().error_code() != 0) {
          co_return co_await abort_operation(context_, operation_, pin.status());
        }
        if (const Status status = check_clone_size(pin.size_bytes()); !status) {
          co_return co_await abort_operation(context_, operation_, to_item_status(status));
        }
      }
    }
    CO_ASSIGN_OR_RETURN(const Refusals refusals, co_await create_volumes(pins));
    co_return co_await (refusals.volumes.empty()
                            ? finish_operation(context_, operation_, {})
                            : abort_operation(context_, operation_, refusals.first_status));
  }

  Task<Result<proto::PinSnapshotsResponse>> pin_source() {
    proto::PinSnapshotsRequest request;
    request.set_request_index(get_request_index(request_.request_id()));
    for (const proto::VolumeLocation& location : operation_.locations()) {
      auto& item = *request.add_items();
      item.mutable_snapshot()->set_volume(operation_.source().volume());
      item.mutable_snapshot()->set_snapshot(request_.clone().snapshot());
      item.set_clone(location.volume());
    }
    return context_.cluster.call_shard(ShardId(operation_.source().shard()), methods::kPinSnapshots,
                                       std::move(request));
  }

  Task<Result<Refusals>> create_volumes(const proto::PinSnapshotsResponse& pins) {
    return call_shards(
        context_.cluster, operation_, methods::kCreateVolumes, {},
        [this, &pins](proto::CreateVolumesRequest& request, int index) {
          auto& item = *request.add_items();
          item.set_volume(get_volume(index));
          item.set_name(request_.names(index));
          if (request_.has_attributes()) {
            *item.mutable_attributes() = make_attributes();
          }
          if (request_.has_clone()) {
            item.set_size_bytes(
                std::max(pins.pins(index).size_bytes(), request_.clone().size_bytes()));
            item.set_is_larger_than_parent(item.size_bytes() > pins.pins(index).size_bytes());
            *item.mutable_parent() = pins.pins(index).reference();
            item.set_parent_chain_depth(pins.pins(index).chain_depth());
          } else {
            item.set_size_bytes(request_.create().size_bytes());
          }
        });
  }

  Task<Status> undo_creation() {
    CO_ASSIGN_OR_RETURN(const Refusals refusals, co_await delete_volumes());
    CO_RETURN_IF_ERROR(from_item_status(refusals.first_status));
    if (request_.has_clone()) {
      proto::UnpinSnapshotsRequest request;
      for (const proto::VolumeLocation& location : operation_.locations()) {
        request.add_clones(location.volume());
      }
      CO_RETURN_IF_ERROR(co_await context_.cluster.call_shard(
          ShardId(operation_.source().shard()), methods::kUnpinSnapshots, std::move(request)));
    }
    co_return co_await finish_operation(context_, operation_, {});
  }

  Task<Result<Refusals>> delete_volumes() {
    proto::DeleteVolumesRequest prototype;
    prototype.set_operation(operation_.id());
    prototype.set_request_id(request_.request_id());
    prototype.set_creation_watermark(context_.get_state().directory.get_creation_watermark().value);
    return call_shards(context_.cluster, operation_, methods::kDeleteVolumes, std::move(prototype),
                       [this](proto::DeleteVolumesRequest& request, int index) {
                         request.add_volumes(get_volume(index));
                       });
  }

  Task<Result<Refusals>> export_volumes() {
    proto::shard_log::ExportVolumesRequest prototype;
    prototype.set_operation(operation_.id());
    prototype.set_destination(request_.shard());
    return call_shards(context_.cluster, operation_, methods::kExportVolumes, std::move(prototype),
                       [this](proto::shard_log::ExportVolumesRequest& request, int index) {
                         request.add_volumes(get_volume(index));
                       });
  }

  Task<Result<Refusals>> renumber_volume() {
    proto::RenumberVolumesRequest prototype;
    prototype.set_operation(operation_.id());
    return call_shards(context_.cluster, operation_, methods::kRenumberVolumes,
                       std::move(prototype),
                       [this](proto::RenumberVolumesRequest& request, int /*index*/) {
                         *request.add_items() = operation_.renumbering();
                       });
  }

  Task<Result<Refusals>> rename_volume() {
    proto::RenameVolumesRequest prototype;
    prototype.set_defers_witness_wait(true);
    prototype.set_operation(operation_.id());
    prototype.set_request_id(request_.request_id());
    return call_shards(context_.cluster, operation_, methods::kRenameVolumes, std::move(prototype),
                       [this](proto::RenameVolumesRequest& request, int index) {
                         auto& item = *request.add_items();
                         item.set_volume(get_volume(index));
                         item.set_name(request_.rename().new_name());
                       });
  }

  const ClusterContext& context_;
  const Operation operation_;
  const proto::ChangeVolumesRequest& request_;
};

Task<> execute_operation(const ClusterContext& context, std::string request_id,
                         std::set<std::string>& running_requests) {
  while (context.get_state().directory.get_operations().contains(request_id)) {
    const Operation& operation = context.get_state().directory.get_operations().at(request_id);
    const uint64_t operation_id = operation.id();
    OperationStep step(context, operation);
    if (const Status status = co_await step.run(); !status) {
      log_warning("volume operation will be retried",
                  {{"operation", operation_id}, {"error", status.error()}});
      co_await sleep_for(kRetryDelay);
    }
  }
  running_requests.erase(request_id);
}

}  // namespace

Task<> execute_volume_operations(ClusterContext context) {
  std::set<std::string> running_requests;
  TaskScope tasks;
  while (true) {
    for (const auto& [request_id, operation] : context.get_state().directory.get_operations()) {
      if (running_requests.insert(request_id).second) {
        tasks.spawn(execute_operation(context, request_id, running_requests));
      }
    }
    co_await context.machine.wait_for_change();
  }
}

}  // namespace caldera
