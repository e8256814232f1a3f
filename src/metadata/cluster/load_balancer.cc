#include "metadata/cluster/load_balancer.h"

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/hash_map.h"
#include "base/log.h"
#include "metadata/cluster/balance_planner.h"
#include "metadata/cluster/group_availability.h"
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
  std::string name;  // The gateway reports the one at its open.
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
    update_names();
    if (!first_round_time_) {
      first_round_time_ = get_time();
      assume_previous_cooldowns();
    }
    for (auto* const cooldowns : {&shard_cooldowns_, &gateway_cooldowns_, &assumed_cooldowns_}) {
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
    // Before version 5, a move loses some state that names the volume's shard.
    if (context_.options.balances_shards &&
        context_.get_state().format_version >= kFormatVersion5) {
      std::vector<ShardId> shards = list_active_shards(context_.get_state());
      if (plan_shard_moves(loads, shards, gateway_count_, hot_iops).empty()) {
        co_return;
      }
      // A shard that is down has no load, so the plan would prefer it.
      shards = co_await list_available_shards(context_.cluster, std::move(shards));
      const ShardMoves moves = plan_shard_moves(loads, shards, gateway_count_, hot_iops);
      co_await move_between_shards(moves);
    }
  }

 private:
  Task<> sample_gateways() {
    std::map<std::string, GatewayHistory> previous = std::exchange(gateways_, {});
    gateway_count_ = 0;
    TaskScope calls;
    for (const auto& [key, service] : context_.get_state().nodes.get_services()) {
      if (const auto address = parse_address(service.rpc_address());
          address && service.role() == proto::ServiceHeartbeatRequest::ROLE_GATEWAY) {
        ++gateway_count_;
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
      if (current.name.empty()) {
        current.name = volume.name();
      }
      current.volume = VolumeId(volume.volume());
      current.request_count = request_count;
      current.has_only_relays = volume.has_only_relays();
      if (current.rates.size() > kSampleCount) {
        current.rates.pop_front();
      }
    }
  }

  // Scans the directory only if a volume was renamed.
  void update_names() {
    std::multimap<VolumeId, VolumeHistory*> renamed_volumes;
    for (auto& [gateway, history] : gateways_) {
      for (auto& [serial, volume] : history.volumes) {
        if (find_location(volume).shard == ShardId() && !volume.name.contains('@')) {
          renamed_volumes.emplace(volume.volume, &volume);
        }
      }
    }
    if (renamed_volumes.empty()) {
      return;
    }
    for (const auto& [name, location] : context_.get_state().directory.get_volumes()) {
      for (auto [position, end] = renamed_volumes.equal_range(location.volume); position != end;
           ++position) {
        position->second->name = name;
      }
    }
  }

  // The previous leader may just have moved any open volume to its gateway.
  void assume_previous_cooldowns() {
    for (const auto& [gateway, history] : gateways_) {
      for (const auto& [serial, volume] : history.volumes) {
        assumed_cooldowns_[volume.volume] = get_cooldown_end();
      }
    }
  }

  // Returns shard 0 for a snapshot, and for a volume that was renamed since update_names().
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
      if (!history.group.empty() && history.uptime >= get_min_uptime()) {
        groups[gateway] = history.group;
      }
    }
    return groups;
  }

  // The directory has no times, so the moves under previous leaders count from this one's start.
  bool has_shard_cooldown(const VolumeLocation& location) const {
    const uint64_t move_index = location.get_move_index();
    return shard_cooldowns_.contains(location.volume) ||
           (move_index != 0 && move_index <= initial_last_move_ &&
            get_time() < initial_cooldown_end_);
  }

  // The previous leader has moved no volume off a gateway that it had not yet seen running.
  bool has_gateway_cooldown(const VolumeHistory& volume, const std::string& holder) const {
    const auto home = gateways_.find(volume.home);
    const bool has_failed_over =
        volume.home != holder && home != gateways_.end() &&
        home->second.uptime < get_time() - first_round_time_.value() + get_min_uptime();
    return gateway_cooldowns_.contains(volume.volume) ||
           (assumed_cooldowns_.contains(volume.volume) && !has_failed_over);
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
        loads.push_back({.name = volume.name,
                         .shard = is_measured ? location.shard : ShardId(),
                         .holder = gateway,
                         .home = volume.home,
                         .iops = volume.get_median_rate(),
                         .may_change_shard = !location.is_pinned && !has_shard_cooldown(location),
                         .may_change_gateway = volume.may_change_holder && volume.has_only_relays &&
                                               !has_gateway_cooldown(volume, gateway),
                         .may_return_home = !history.group.empty() && volume.home != gateway});
      }
    }
    std::ranges::sort(loads, {}, &OpenVolumeLoad::name);
    return loads;
  }

  Duration get_min_uptime() const {
    return kMinUptimeIntervalCount * context_.options.balance_interval;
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
        gateway_cooldowns_[location.volume] = get_cooldown_end();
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
        std::vector<VolumeId> volumes;
        // An operator may have pinned a volume since the plan.
        for (; !rest.empty() && batch.size() < kMaxMovedVolumeCount; rest = rest.subspan(1)) {
          const VolumeLocation location =
              context_.get_state().directory.find_volume(rest.front(), 0);
          if (location.volume != VolumeId() && !location.is_pinned) {
            batch.push_back(rest.front());
            volumes.push_back(location.volume);
          }
        }
        if (batch.empty()) {
          continue;
        }
        const Status status = co_await request_move(context_, batch, destination);
        if (!status) {
          log_warning("volumes not balanced", {{"shard", destination}, {"error", status.error()}});
        }
        for (const VolumeId volume : volumes) {
          shard_cooldowns_[volume] = get_cooldown_end();
        }
        if (has_error(status, ErrorCode::kUnavailable)) {
          co_return;
        }
      }
    }
  }

  const ClusterContext& context_;
  uint64_t initial_last_move_ = context_.get_state().directory.get_last_move();
  Instant initial_cooldown_end_ = get_cooldown_end();
  std::map<std::string, GatewayHistory> gateways_;  // Those that answered the last call.
  size_t gateway_count_ = 0;                        // Including the others.
  std::map<VolumeId, Instant> shard_cooldowns_;
  std::map<VolumeId, Instant> gateway_cooldowns_;
  std::map<VolumeId, Instant> assumed_cooldowns_;  // Those that the previous leader may have had.
  std::optional<Instant> first_round_time_;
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
