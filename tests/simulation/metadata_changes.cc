#include "management/metadata_groups.h"
#include "management/upgrade.h"
#include "simulation/fault_injector.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {

bool FaultInjector::move_metadata_replicas() {
  return cluster_.get_configuration().spare_metadata_node_count != 0 &&
         start_metadata_change(management::move_metadata_replicas(
             cluster_.make_context(), draw_node(NodeRole::kMetadata).get_name(), std::nullopt));
}

bool FaultInjector::rebalance_metadata() {
  const uint32_t shard_count = cluster_.get_configuration().metadata.initial_shard_count + 1;
  return start_metadata_change(random_.draw_bool(0.5)
                                   ? management::add_shards(cluster_.make_context(), shard_count)
                                   : management::rebalance_metadata(cluster_.make_context(), 0));
}

bool FaultInjector::finalize_upgrade() {
  return get_initial_format_version() < kNewestFormatVersion &&
         start_metadata_change(management::finalize_upgrade(cluster_.make_context()));
}

FormatVersion FaultInjector::get_initial_format_version() const {
  return cluster_.get_configuration().metadata.cluster.initial_format_version;
}

bool FaultInjector::start_metadata_change(Task<Status> change) {
  cluster_.get_client().execute(
      [&] { metadata_changes_.spawn(record_metadata_change(std::move(change))); });
  return true;
}

// Nodes that are down and concurrent changes are reasons for a refusal.
Task<> FaultInjector::record_metadata_change(Task<Status> change) {
  const Status status = co_await change;
  Report& report = cluster_.get_report();
  if (has_error(status, ErrorCode::kConflict) || has_error(status, ErrorCode::kNotFound)) {
    report.increment_counter("operation.metadata_change_refused");
  } else {
    report.expect_success(status, "metadata change");
    report.increment_counter("operation.metadata_change");
  }
}

}  // namespace caldera::simulation
