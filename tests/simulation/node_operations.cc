#include "simulation/node_operations.h"

#include <map>
#include <span>

#include "management/drain.h"
#include "management/maintenance.h"
#include "management/membership.h"
#include "management/nodes.h"
#include "management/rebalance.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {
namespace {

constexpr Duration kMaxStepDuration = 4s;
constexpr Duration kRefusalRetryDelay = 1s;

// Returns how many fragments of a stripe fit on `nodes` without `excluded`, with 3 in each rack.
size_t count_rack_slots(std::span<Node* const> nodes, const Node* excluded) {
  std::map<std::string, size_t> rack_sizes;
  size_t slot_count = 0;
  for (const Node* node : nodes) {
    slot_count += node != excluded && ++rack_sizes[node->rack] <= kParityFragmentCount ? 1 : 0;
  }
  return slot_count;
}

// Whether a cluster without faults must accept a drain of `node`. Otherwise it must refuse it.
bool is_drain_permitted(std::span<Node* const> nodes, const Node& node) {
  return nodes.size() > kFragmentCount && (count_rack_slots(nodes, nullptr) < kFragmentCount ||
                                           count_rack_slots(nodes, &node) >= kFragmentCount);
}

// Returns whether the operation took effect, and fails unless it did or was refused.
Result<bool> record_outcome(Report& report, std::string_view operation,
                            const Result<std::vector<std::string>>& names) {
  if (has_error(names, ErrorCode::kConflict)) {
    report.record_event("operation refused: {}", names.error());
    return false;
  }
  RETURN_IF_ERROR(names);
  report.record_event("operation: {} {}", operation, names->front());
  report.increment_counter(fmt::format("operation.{}", operation));
  return true;
}

Task<Status> rebalance_briefly(WorkloadContext& context) {
  const management::Context operation = context.cluster.make_context();
  CO_RETURN_IF_ERROR(co_await management::set_rebalance_running(operation, true));
  co_await sleep_for(context.random.draw_duration(0s, 2 * kMaxStepDuration));
  co_return co_await management::set_rebalance_running(operation, false);
}

// A refusal that outlasts the faults makes the step time out.
Task<Status> start_drain_with_retries(WorkloadContext& context,
                                      management::NodeSelection selection) {
  while (true) {
    const auto names = co_await management::start_drain(context.cluster.make_context(), selection);
    CO_ASSIGN_OR_RETURN(const bool is_draining, record_outcome(context.report, "drain", names));
    if (is_draining) {
      co_return Status();
    }
    co_await sleep_for(kRefusalRetryDelay);
  }
}

Task<Result<NodeId>> get_node_id(management::Context operation, std::string name) {
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await management::list_nodes(operation));
  const auto node = std::ranges::find(nodes, name, &management::NodeInfo::name);
  if (node == nodes.end()) {
    co_return make_error(ErrorCode::kNotFound, "node {} is not listed", name);
  }
  co_return node->id;
}

// Only a change of its disk ends a drain early: the node then joins under its name with another
// identifier, and is drained again.
Task<Status> drain_completely(WorkloadContext& context, management::NodeSelection selection) {
  const management::Context operation = context.cluster.make_context();
  const std::string& name = selection.names.front();
  const Node& node = context.cluster.get_node(name);
  while (true) {
    const uint32_t return_count = node.disk_return_count;
    CO_ASSIGN_OR_RETURN(const NodeId drained_id, co_await get_node_id(operation, name));
    CO_RETURN_IF_ERROR(co_await start_drain_with_retries(context, selection));
    const Status status = co_await management::wait_until_drained(operation, {name});
    CO_ASSIGN_OR_RETURN(const NodeId current_id, co_await get_node_id(operation, name));
    if (!has_error(status, ErrorCode::kConflict) ||
        (current_id == drained_id && node.disk_return_count == return_count)) {
      co_return status;
    }
  }
}

}  // namespace

Task<Status> check_retired_nodes_are_unreferenced(Cluster& cluster, std::string drained_name) {
  const management::Context operation = cluster.make_context();
  const bool has_used_version_1 =
      cluster.get_configuration().metadata.cluster.initial_format_version == kFormatVersion1;
  CO_ASSIGN_OR_RETURN(const auto membership, co_await management::load_membership(operation));
  proto::GetShardStatisticsRequest request;
  request.set_skips_maps(true);
  CO_ASSIGN_OR_RETURN(const auto shards,
                      co_await management::load_shard_statistics(operation, request));
  const NodeUsage usage(shards);
  for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
    const uint64_t fragment_count = usage.get_fragment_count(NodeId(node.info().id()));
    const bool is_retired_by_replacement =
        has_used_version_1 && node.is_replaced() && node.info().name() != drained_name;
    if (node.info().state() == proto::NODE_STATE_RETIRED && fragment_count > 0 &&
        !is_retired_by_replacement) {
      co_return make_error(ErrorCode::kConflict, "retired node {} has {} referenced fragments",
                           node.info().name(), fragment_count);
    }
  }
  co_return Status();
}

Task<Status> operate_storage_node(WorkloadContext& context) {
  const management::Context operation = context.cluster.make_context();
  const std::vector<Node*> nodes = context.cluster.get_nodes(NodeRole::kStorage);
  const Node& node = *draw_element(context.random, nodes);
  const management::NodeSelection selection{.names = {node.get_name()}};
  const Duration duration = context.random.draw_duration(1s, kMaxStepDuration);
  CO_RETURN_IF_ERROR(
      record_outcome(context.report, "maintenance",
                     co_await management::start_maintenance(operation, selection, duration)));
  if (!is_drain_permitted(nodes, node)) {
    CO_ASSIGN_OR_RETURN(const bool is_draining,
                        record_outcome(context.report, "drain",
                                       co_await management::start_drain(operation, selection)));
    if (is_draining) {
      co_return make_error(ErrorCode::kConflict, "the drain of {} was accepted, expected a refusal",
                           node.get_name());
    }
    co_return co_await rebalance_briefly(context);
  }
  if (context.random.draw_bool(0.5)) {
    CO_RETURN_IF_ERROR(co_await start_drain_with_retries(context, selection));
    co_await sleep_for(context.random.draw_duration(0s, kMaxStepDuration / 2));
    CO_RETURN_IF_ERROR(record_outcome(context.report, "cancel_drain",
                                      co_await management::cancel_drain(operation, selection)));
    CO_RETURN_IF_ERROR(co_await rebalance_briefly(context));
  }
  CO_RETURN_IF_ERROR(co_await drain_completely(context, selection));
  co_return co_await check_retired_nodes_are_unreferenced(context.cluster, node.get_name());
}

}  // namespace caldera::simulation
