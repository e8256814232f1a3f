#include "simulation/fault_injector.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {

// A minority is vacated, and returns while one voter is isolated. Then the other voters get their
// disks from the time of the vacancies, and reach only that voter.
bool FaultInjector::restore_metadata_disks_from_vacancy() {
  NodeList nodes = cluster_.get_nodes(NodeRole::kMetadata);
  nodes.resize(cluster_.get_configuration().metadata_node_count);
  shuffle_elements(random_, nodes);
  const auto middle = nodes.begin() + budget_.get_metadata_failure_limit();
  const NodeList vacant(nodes.begin(), middle);
  const Duration delay = cluster_.get_configuration().metadata.raft.replica.vacancy_timeout + 2s;
  if (delay > options_.max_duration || !isolate_nodes(vacant, delay)) {
    return false;
  }
  schedule_fault(delay + 1ms,
                 [this, vacant, stale = *middle, others = NodeList(middle + 1, nodes.end())] {
                   const Duration duration = random_.draw_duration(1s, 3s);
                   isolate_nodes({stale}, duration);
                   schedule_fault(duration - 1ms, [this, vacant] { isolate_nodes(vacant, 3s); });
                   for (Node* node : others) {
                     schedule_disk_rollback(*node, duration, 0s);
                   }
                 });
  return true;
}

// A minority stays unreachable after a power loss, until the others may have restarted without it.
// Some disks may be old copies.
bool FaultInjector::cut_all_power_with_absent_replicas() {
  const Duration delay = cluster_.get_configuration().metadata.cluster.restart_delay;
  if (!(random_.draw_bool(0.5) ? cut_all_power() : restore_old_disks_in_power_loss())) {
    return false;
  }
  const size_t count = draw_between(random_, 1, budget_.get_metadata_failure_limit());
  isolate_nodes(draw_nodes(NodeRole::kMetadata, count), delay + random_.draw_duration(2s, 10s));
  return true;
}

}  // namespace caldera::simulation
