// Faults that wait for one step of a protocol, which faults at random times rarely meet.
#include "protocol/history_methods.h"
#include "protocol/shard_methods.h"
#include "protocol/storage_methods.h"
#include "simulation/fault_injector.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {

// Erases a disk that holds output of a job, and slows the job so that it outlasts the repair.
bool FaultInjector::erase_disk_during_job() {
  if (interceptor_) {
    return false;
  }
  Node& worker = draw_node(NodeRole::kWorker);
  const auto target = std::make_shared<Node*>();
  const auto delay_message = [this, &worker, target](InterceptedMessage message) {
    Node& server = cluster_.get_node(message.server_host);
    if (message.is_request || message.client_host != worker.get_name() ||
        server.role != NodeRole::kStorage) {
      message.deliver();
    } else if (*target != nullptr) {
      deliver_after(std::move(message), 700ms);  // Below the timeouts.
    } else {
      *target = message.method_id == methods::kPut.id && !message.error ? &server : nullptr;
      message.deliver();
    }
  };
  const auto begin = [&] {
    interceptor_.emplace(cluster_, delay_message);
    cluster_.run_until([&] { return *target != nullptr; }, 3s);
    if (Node* const node = *target) {
      cluster_.run_until([] { return false; }, 10ms);  // The worker receives the response.
      replace_disk(*node, node->monitored_disk->make_blank_image(), 100ms);
      pause_process(worker, random_.draw_duration(0s, 4s));
    }
  };
  return impair_nodes({}, 10s, begin, [this] { interceptor_.reset(); });
}

// Erases a disk that holds a new write, and drops the commits so that they outlast the retirement
// of that disk's node. The shard then rejects them.
bool FaultInjector::erase_disk_during_commit() {
  if (interceptor_) {
    return false;
  }
  struct Progress {
    Node* target = nullptr;
    bool has_commit = false;
  };
  Node& gateway = draw_node(NodeRole::kGateway);
  const auto progress = std::make_shared<Progress>();
  const auto drop_commit = [this, &gateway, progress](const InterceptedMessage& message) {
    if (message.is_request && message.client_host == gateway.get_name()) {
      if (message.method_id == methods::kCommit.id && progress->target != nullptr) {
        progress->has_commit = true;
        return;
      }
      if (message.method_id == methods::kAppend.id || message.method_id == methods::kPut.id) {
        progress->target = &cluster_.get_node(message.server_host);
      }
    }
    message.deliver();
  };
  const auto begin = [&] {
    interceptor_.emplace(cluster_, drop_commit);
    cluster_.run_until([&] { return progress->has_commit; }, 1s);
    if (progress->has_commit) {
      replace_disk(*progress->target, progress->target->monitored_disk->make_blank_image(), 100ms);
    }
  };
  return impair_nodes({}, 10s, begin, [this] { interceptor_.reset(); });
}

// All metadata disks lose what they have stored since a commit was sent to its witnesses, in a
// power loss after its acknowledgement. Nothing else learns of that period, so no group may halt.
bool FaultInjector::roll_back_witnessed_commit() {
  if (interceptor_ || !controlled_processes_.empty() || cluster_.has_metadata_substitute()) {
    return false;
  }
  std::string leader_host;
  ImageList images;
  size_t claim_count = 0;
  const auto filter_message = [&](const InterceptedMessage& message) {
    const bool is_claim = message.method_id == methods::kClaimHistory.id;
    const bool is_commit = message.method_id == methods::kCommit.id;
    if (images.empty() && message.is_request) {
      if (is_commit) {
        leader_host = message.server_host;
      } else if (is_claim && message.client_host == leader_host) {
        for (Node* node : cluster_.get_nodes(NodeRole::kMetadata)) {
          images.emplace_back(node, node->monitored_disk->save_image());
        }
      }
    }
    const bool is_earlier =
        images.empty() || images.front().second.time == cluster_.get_simulator().get_time();
    claim_count += !images.empty() && is_earlier && is_claim && message.is_request ? 1 : 0;
    if (is_earlier || (!message.is_request && (is_claim || is_commit))) {
      message.deliver();
    }
  };
  interceptor_.emplace(cluster_, filter_message);
  if (cluster_.run_until([&] { return !images.empty(); }, 1s)) {
    cluster_.run_until([] { return false; }, draw_log_uniform(random_, 1ms, 20ms));
  }
  interceptor_.reset();
  // With fewer witnesses, a discard may have been acknowledged without any.
  if (images.empty() || !cut_all_power() || claim_count < kDataFragmentCount) {
    return false;
  }
  for (auto& [node, image] : images) {
    node->monitored_disk->restore_image(std::move(image));
  }
  return true;
}

// Reorders the responses with which a restarted gateway loads its maps.
bool FaultInjector::reorder_map_loads() {
  if (interceptor_) {
    return false;
  }
  const Duration max_delay = draw_one_of<Duration>(random_, {300ms, 1s, 2s});
  const auto delay_message = [this, max_delay](InterceptedMessage message) {
    const bool is_load =
        message.method_id == methods::kLoadMap.id || message.method_id == methods::kLoadRange.id;
    if (is_load && random_.draw_bool(message.is_request ? 0.3 : 0.6)) {
      deliver_after(std::move(message), random_.draw_duration(0s, max_delay));
    } else {
      message.deliver();
    }
  };
  terminate_gateway_process(draw_node(NodeRole::kGateway), 100ms);
  return impair_nodes(
      {}, 2 * options_.max_duration, [&] { interceptor_.emplace(cluster_, delay_message); },
      [this] { interceptor_.reset(); });
}

}  // namespace caldera::simulation
