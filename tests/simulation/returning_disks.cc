// Nodes that start on a blank or old disk by mistake, and later on their own disk again.
#include "simulation/fault_injector.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {

bool FaultInjector::mount_blank_disks() {
  if (random_.draw_bool(0.5)) {
    cut_power(draw_nodes(NodeRole::kStorage, 1));
  }
  bool is_injected = false;
  for (Node* node : draw_nodes(NodeRole::kStorage, draw_one_of(random_, {1, 3, 3, 5, 100}))) {
    is_injected |= mount_substitute(*node, node->monitored_disk->make_blank_image());
  }
  return is_injected;
}

bool FaultInjector::mount_old_disks() {
  const Duration age = draw_duration() / 2;
  for (Node* node : draw_nodes(NodeRole::kStorage, draw_one_of(random_, {1, 3, 4, 5, 100}))) {
    if (!node->has_substitute_disk) {
      schedule_fault(age, [this, node, image = node->monitored_disk->save_image()] {
        mount_substitute(*node, image);
      });
    }
  }
  return true;
}

// The other nodes are a minority of each group.
NodeList FaultInjector::draw_metadata_majority() {
  const size_t count = cluster_.get_nodes(NodeRole::kMetadata).size() -
                       draw_between(random_, 0, budget_.get_metadata_failure_limit());
  return draw_nodes(NodeRole::kMetadata, count);
}

bool FaultInjector::mount_blank_metadata_disks() {
  ImageList images;
  for (Node* node : draw_metadata_majority()) {
    images.emplace_back(node, node->monitored_disk->make_blank_image());
  }
  return mount_metadata_substitutes(images);
}

bool FaultInjector::mount_old_metadata_disks() {
  return mount_old_metadata_copies(cluster_.get_nodes(NodeRole::kMetadata));
}

// Only the storage nodes can tell that the copies are old, from format version 2 on. So the copies
// must lack an acknowledged write.
bool FaultInjector::mount_old_metadata_copies(const NodeList& nodes) {
  if (get_initial_format_version() < kFormatVersion3) {
    return false;
  }
  ImageList images;
  for (Node* node : nodes) {
    images.emplace_back(node, node->monitored_disk->save_image());
  }
  const uint64_t response_count = cluster_.get_monitor().get_commit_response_count();
  if (!wait_until_faults_end()) {
    return false;
  }
  run_actions_for(random_.draw_duration(1s, 4s));
  // A cell can also be referenced without a gateway's commit, while no position is published.
  if (!ledger_.has_commit_since(images.front().second.time) ||
      cluster_.get_monitor().get_commit_response_count() == response_count) {
    return false;
  }
  wait_for_disk_write();
  // A fork ends by itself if a quorum of current disks returns. Otherwise it needs a forced quorum.
  const bool loses_majority = options_.permits_metadata_disasters && nodes.size() == 3 &&
                              cluster_.get_nodes(NodeRole::kMetadata).size() == 3 &&
                              !budget_.has_damaged_metadata() && random_.draw_bool(0.3);
  const bool is_injected = mount_metadata_substitutes(images, loses_majority);
  cut_power(draw_nodes(NodeRole::kStorage, draw_one_of(random_, {0, 100})));
  return is_injected;
}

// The other nodes catch the copies up, and the groups commit on them. The disks that return are
// then the old ones.
bool FaultInjector::mount_old_metadata_majority() {
  return mount_old_metadata_copies(draw_metadata_majority());
}

// All disks leave and return at one instant, so that no group commits in between.
bool FaultInjector::mount_metadata_substitutes(const ImageList& images, bool loses_majority) {
  const auto keys = std::views::keys(images);
  const NodeList nodes(keys.begin(), keys.end());
  const bool is_disaster =
      unmounted_disks_.size() > kParityFragmentCount || budget_.has_damaged_metadata();
  if ((is_disaster && !options_.permits_metadata_disasters) ||
      std::ranges::any_of(nodes, [&](const Node* node) {
        return controlled_processes_.contains(node->get_name());
      })) {
    return false;
  }
  cluster_.get_report().increment_counter("node.metadata_disks_unmounted");
  const Duration duration = 2 * draw_duration();
  for (const auto& [node, substitute] : images) {
    node->has_substitute_disk = true;
    node->was_metadata_disk_substituted = true;
    const bool is_lost = loses_majority && node != nodes.back();
    const auto end = [this, node, is_lost, image = node->swap_disk(substitute)] {
      return_metadata_disk(*node, image, is_lost);
    };
    control_process(*node, duration, [] {}, end);
  }
  return true;
}

// A node whose own disk has been lost restarts on the substitute, with the history of that.
void FaultInjector::return_metadata_disk(Node& node, const MonitoredDisk::Image& image,
                                         bool is_lost) {
  node.has_substitute_disk = false;
  if (is_lost ||
      (options_.permits_metadata_disasters && random_.draw_bool(0.2) && may_damage(node, {}))) {
    record_damage(node);
    node.process.restart();
    monitor_recovery(node);
  } else {
    node.swap_disk(image);
  }
}

bool FaultInjector::mount_substitute(Node& node, const MonitoredDisk::Image& image) {
  const bool is_disaster =
      unmounted_disks_.size() >= kParityFragmentCount && cluster_.has_metadata_substitute();
  if (!may_damage(node, {}) || (is_disaster && !options_.permits_metadata_disasters)) {
    return false;
  }
  cluster_.get_report().record_event("disk unmounted: node={}", node.get_name());
  budget_.add_damage(node);
  ledger_.unmount_cells(ledger_.list_host_cells(node.get_name(), image.time));
  cluster_.get_monitor().record_old_image(node.get_name(), image.time, true);
  node.has_substitute_disk = true;
  unmounted_disks_.emplace(node.get_name(), node.swap_disk(image));
  schedule_disk_return(node);
  return true;
}

// The return destroys what the substitute has stored.
void FaultInjector::schedule_disk_return(Node& node) {
  schedule_fault(draw_duration(), [this, &node] {
    const Instant unmount_time = unmounted_disks_.at(node.get_name()).time;
    if (budget_.may_damage(node, ledger_.list_host_cells(node.get_name(), unmount_time))) {
      return_disk(node);
    } else {
      schedule_disk_return(node);
    }
  });
}

void FaultInjector::return_disk(Node& node) {
  const std::string& host = node.get_name();
  cluster_.get_report().record_event("disk returned: node={}", host);
  cluster_.get_report().increment_counter("node.disk_returned");
  const MonitoredDisk::Image image = std::move(unmounted_disks_.extract(host).mapped());
  node.has_substitute_disk = false;
  ++node.disk_return_count;
  cluster_.get_monitor().record_disk_return(host);
  ledger_.remount_cells(host);
  ledger_.destroy_cells(ledger_.list_host_cells(host, image.time), false);
  node.swap_disk(image);
}

void FaultInjector::return_disks() {
  while (!unmounted_disks_.empty()) {
    return_disk(cluster_.get_node(unmounted_disks_.begin()->first));
  }
}

}  // namespace caldera::simulation
