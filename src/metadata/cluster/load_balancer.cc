#include "metadata/cluster/load_balancer.h"

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/hash_map.h"
#include "base/log.h"
#include "metadata/cluster/balance_planner.h"
#include "metadata/cluster/shard_remover.h"
#include "protocol/activity_methods.h"
#include "protocol/gateway_group.h"
#include "protocol/volume_methods.h"
#include "protocol/volume_move.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

// A volume's load is its median rate in this many intervals, so a burst moves nothing.
constexpr size_t kSampleCount = 5;
// A volume that the balancer has moved stays for this many intervals.
constexpr int kCooldownIntervalCount = 120;
constexpr Duration kCallTimeout = 2s;
// A gateway gets volumes once it has run for this many intervals.
constexpr int kMinUptimeIntervalCount = 6;
// The state of an attachment is loaded again after this many intervals.
constexpr int kLookupIntervalCount = 12;
// The most volumes in one request to a shard, and the most that change gateways in a round.
constexpr size_t kMaxBatchSize = 256;
constexpr size_t kMaxConcurrentCallCount = 16;

// A volume in one gateway process.
struct VolumeHistory {
  VolumeId volume;
  std::string name;
  uint64_t request_count = 0;
  std::deque<double> rates;      // Oldest first.
  bool has_only_relays = false;  // A client without a relay may be unable to reconnect.
  // From its shard.
  std::string home;
  bool may_change_holder = false;
  Instant next_lookup_time;

  double get_median_rate() const {
    std::vector<double> sorted(rates.begin(), rates.end());
    std::ranges::sort(sorted);
    return sorted[sorted.size() / 2];
  }
};

struct GatewayHistory {
  std::string group;
  std::string nbd_address;
  Duration uptime{};
  HashMap<uint64_t, VolumeHistory> volumes;  // By serial.
};

class LoadBalancer {
 public:
  explicit LoadBalancer(const ClusterContext& context) : context_(context) {}

  Task<> run_round() {
    co_await sample_gateways();
    for (auto* const cooldowns : {&shard_cooldowns_, &gateway_cooldowns_}) {
      std::erase_if(*cooldowns, [](const auto& entry) { return entry.second <= get_time(); });
    }
    if (context_.get_state().history.is_reclamation_suspended()) {
      co_return;
    }
    co_await look_up_attachments();
    const std::vector<OpenVolumeLoad> loads = list_loads();
    const double hot_iops = context_.options.hot_iops;
    // The shard of a volume depends on its gateway.
    if (const GatewayMoves moves = plan_gateway_moves(loads, list_groups(), hot_iops);
        !moves.empty()) {
      co_await move_between_gateways(moves);
      co_return;
    }
    if (context_.options.balances_shards) {
      const ShardMoves moves =
          plan_shard_moves(loads, list_active_shards(context_.get_state()), hot_iops);
      co_await move_between_shards(moves);
    }
  }

 private:
  Task<> sample_gateways() {
    std::map<std::string, GatewayHistory> previous = std::exchange(gateways_, {});
    TaskScope calls;
    for (const auto& [key, service] : context_.get_state().nodes.get_services()) {
      if (const auto address = parse_address(service.rpc_address());
          address && service.role() == proto::ServiceHeartbeatRequest::ROLE_GATEWAY) {
        GatewayHistory& history = previous[service.name()];
        history.group = get_failover_group(service);
        history.nbd_address = service.nbd_address();
        calls.spawn(sample_gateway(service.name(), *address, std::move(history)));
      }
    }
    co_await calls.join();
  }

  // A gateway that does not answer starts a new history.
  Task<> sample_gateway(std::string name, Address address, GatewayHistory previous) {
    const Semaphore::Permit permit = co_await call_slots_.acquire();
    const auto response = co_await context_.cluster.get_rpc().call(
        address, methods::kGetVolumeActivity, {}, {},
        {.timeout = kCallTimeout, .lane = rpc::Lane::kBulk});
    if (!response) {
      co_return;
    }
    GatewayHistory& history = gateways_[name] = {previous.group, previous.nbd_address};
    history.uptime = std::chrono::nanoseconds(response->body.uptime_nanoseconds());
    const double seconds = (history.uptime - previous.uptime) / 1.0s;
    for (const proto::VolumeActivity::Volume& volume : response->body.volumes()) {
      if (volume.volume() == 0) {
        continue;
      }
      const uint64_t request_count =
          volume.reads().count() + volume.writes().count() + volume.discards().count();
      VolumeHistory& current = history.volumes[volume.serial()];
      if (const auto earlier = previous.volumes.find(volume.serial());
          earlier != previous.volumes.end() && earlier->second.volume.value == volume.volume() &&
          earlier->second.request_count <= request_count && seconds > 0) {
        current = std::move(earlier->second);
        current.rates.push_back(static_cast<double>(request_count - current.request_count) /
                                seconds);
      }
      current.volume = VolumeId(volume.volume());
      current.name = volume.name();
      current.request_count = request_count;
      current.has_only_relays = volume.has_only_relays();
      if (current.rates.size() > kSampleCount) {
        current.rates.pop_front();
      }
    }
  }

  // Returns shard 0 for a snapshot, and for a volume that was renamed since its gateway opened it.
  VolumeLocation find_location(const VolumeHistory& volume) const {
    const VolumeLocation location = context_.get_state().directory.find_volume(volume.name, 0);
    return location.volume == volume.volume ? location : VolumeLocation();
  }

  Task<> look_up_attachments() {
    std::map<ShardId, std::vector<VolumeHistory*>> batches;
    for (auto& [gateway, history] : gateways_) {
      for (auto& [serial, volume] : history.volumes) {
        if (history.group.empty() || volume.rates.size() < kSampleCount ||
            get_time() < volume.next_lookup_time) {
          continue;
        }
        if (const ShardId shard = find_location(volume).shard;
            shard != ShardId() && batches[shard].size() < kMaxBatchSize) {
          batches[shard].push_back(&volume);
        }
      }
    }
    TaskScope calls;
    for (auto& [shard, volumes] : batches) {
      calls.spawn(look_up_in_shard(shard, std::move(volumes)));
    }
    co_await calls.join();
  }

  Task<> look_up_in_shard(ShardId shard, std::vector<VolumeHistory*> volumes) {
    proto::GetVolumesRequest request;
    for (const VolumeHistory* const volume : volumes) {
      request.add_volumes(volume->volume.value);
    }
    const auto response = co_await context_.cluster.call_shard(
        shard, methods::kGetVolumes, request, {.deadline = get_time() + kCallTimeout});
    for (int index = 0; response && index < response->volumes_size(); ++index) {
      VolumeHistory& volume = *volumes.at(index);
      volume.home = response->volumes(index).gateway();
      volume.may_change_holder = response->volumes(index).may_change_holder();
      volume.next_lookup_time =
          get_time() + kLookupIntervalCount * context_.options.balance_interval;
    }
  }

  std::map<std::string, std::string> list_groups() const {
    std::map<std::string, std::string> groups;
    for (const auto& [gateway, history] : gateways_) {
      if (!history.group.empty() &&
          history.uptime >= kMinUptimeIntervalCount * context_.options.balance_interval) {
        groups[gateway] = history.group;
      }
    }
    return groups;
  }

  // A volume with few samples counts only for the load of its gateway, and stays.
  std::vector<OpenVolumeLoad> list_loads() const {
    std::vector<OpenVolumeLoad> loads;
    for (const auto& [gateway, history] : gateways_) {
      for (const auto& [serial, volume] : history.volumes) {
        const VolumeLocation location = find_location(volume);
        if (location.shard == ShardId() || volume.rates.empty()) {
          continue;
        }
        const bool is_measured = volume.rates.size() == kSampleCount;
        loads.push_back(
            {.name = volume.name,
             .shard = is_measured ? location.shard : ShardId(),
             .holder = gateway,
             .home = volume.home,
             .iops = volume.get_median_rate(),
             .may_change_shard = !location.is_pinned && !shard_cooldowns_.contains(volume.name),
             .may_change_gateway = volume.may_change_holder && volume.has_only_relays &&
                                   !gateway_cooldowns_.contains(volume.name)});
      }
    }
    std::ranges::sort(loads, {}, &OpenVolumeLoad::name);
    return loads;
  }

  Instant get_cooldown_end() const {
    return get_time() + kCooldownIntervalCount * context_.options.balance_interval;
  }

  Task<> move_between_gateways(const GatewayMoves& moves) {
    std::map<std::pair<std::string, ShardId>, proto::MoveAttachmentsRequest> requests;
    size_t volume_count = 0;
    for (const auto& [gateway, names] : moves) {
      for (const std::string& name :
           std::span(names).first(std::min(names.size(), kMaxBatchSize - volume_count))) {
        const VolumeLocation location = context_.get_state().directory.find_volume(name, 0);
        requests[{gateway, location.shard}].add_targets()->set_volume(location.volume.value);
        gateway_cooldowns_[name] = get_cooldown_end();
        ++volume_count;
      }
    }
    for (auto& [key, request] : requests) {
      const auto& [gateway, shard] = key;
      request.set_group(gateways_.at(gateway).group);
      request.set_nbd_address(gateways_.at(gateway).nbd_address);
      request.set_is_automatic(true);
      const auto response = co_await context_.cluster.call_shard(
          shard, methods::kMoveAttachments, request, {.deadline = get_time() + kCallTimeout});
      if (response) {
        log_info("attachments moved",
                 {{"gateway", gateway},
                  {"volume_count",
                   std::ranges::count(response->statuses(), 0U, &proto::ItemStatus::error_code)}});
      } else {
        log_warning("attachments not moved", {{"gateway", gateway}, {"error", response.error()}});
      }
    }
  }

  // A refused volume also waits, so that it does not keep its neighbors from moving.
  Task<> move_between_shards(const ShardMoves& moves) {
    for (const auto& [destination, names] : moves) {
      for (std::span rest(names); !rest.empty();) {
        std::vector<std::string> batch;
        // An operator may have pinned a volume since the plan.
        for (; !rest.empty() && batch.size() < kMaxMovedVolumeCount; rest = rest.subspan(1)) {
          const VolumeLocation location =
              context_.get_state().directory.find_volume(rest.front(), 0);
          if (location.volume != VolumeId() && !location.is_pinned) {
            batch.push_back(rest.front());
          }
        }
        if (batch.empty()) {
          continue;
        }
        const Status status = co_await request_move(context_, batch, destination);
        if (!status) {
          log_warning("volumes not balanced", {{"shard", destination}, {"error", status.error()}});
        }
        if (has_error(status, ErrorCode::kUnavailable)) {
          co_return;
        }
        for (const std::string& name : batch) {
          shard_cooldowns_[name] = get_cooldown_end();
        }
      }
    }
  }

  const ClusterContext& context_;
  std::map<std::string, GatewayHistory> gateways_;  // Those that answered the last call.
  std::map<std::string, Instant> shard_cooldowns_;  // Both by the name of a volume.
  std::map<std::string, Instant> gateway_cooldowns_;
  Semaphore call_slots_{kMaxConcurrentCallCount};
};

}  // namespace

Task<> balance_load(ClusterContext context) {
  LoadBalancer balancer(context);
  while (context.options.balance_interval != Duration::zero()) {
    co_await sleep_for(context.options.balance_interval);
    if (context.get_state().format_version >= kFormatVersion4) {
      co_await balancer.run_round();
    }
  }
}

}  // namespace caldera
