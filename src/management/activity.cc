#include "management/activity.h"

#include <array>
#include <set>

#include "base/duration_histogram.h"
#include "base/hash_map.h"
#include "base/request_counters.h"
#include "management/statistics_client.h"
#include "management/targets.h"
#include "protocol/activity_methods.h"
#include "protocol/counter_samples.h"
#include "protocol/reachability_methods.h"
#include "runtime/task_scope.h"

namespace caldera::management {
namespace {

constexpr Duration kLivenessPollInterval = 1s;
constexpr Duration kNameLookupTimeout = 2s;

// Each direct call needs a TLS handshake of about 1 ms, and this thread performs all of them.
constexpr int64_t kMaxDirectStorageNodeCount = 256;

using Requests = proto::VolumeActivity::Requests;

// One kind of NBD request: the name of its RequestCounters, and its fields.
struct Operation {
  const char* counter_name;
  const Requests& (proto::VolumeActivity::Volume::*get_requests)() const;
  Load::Requests Load::* summary;
  GatewayTotals::Requests GatewayTotals::* totals;
};

constexpr std::array kOperations{Operation{"nbd_read", &proto::VolumeActivity::Volume::reads,
                                           &Load::reads, &GatewayTotals::reads},
                                 Operation{"nbd_write", &proto::VolumeActivity::Volume::writes,
                                           &Load::writes, &GatewayTotals::writes},
                                 Operation{"nbd_zero", &proto::VolumeActivity::Volume::discards,
                                           &Load::discards, &GatewayTotals::discards}};

struct Sample {
  CounterValues counters;
  proto::VolumeActivity activity;
  GatewayTotals totals;
  Instant time;
};

struct IdentifiedLoad : VolumeLoad {
  uint64_t volume_id = 0;  // 0 if the gateway does not report it.
};

// The increases of all nodes during the interval.
struct Measurement {
  Duration interval;
  ActivityReport report;
  std::vector<IdentifiedLoad> busy_volumes;
  std::vector<IdentifiedLoad> stalled_volumes;
  std::set<std::string> unmeasured_nodes;
  std::map<std::pair<NodeRole, std::string>, DurationTotals> stages;
  Load total;
  bool has_gateway = false;
  uint64_t client_bytes_written = 0;
  uint64_t disk_bytes_written = 0;
};

Task<Result<Sample>> fetch_sample(StatisticsClient& client, const NodeInfo& node) {
  Sample sample;
  CO_ASSIGN_OR_RETURN(sample.counters, co_await client.fetch_counters(node));
  if (node.role == NodeRole::kGateway) {
    CO_ASSIGN_OR_RETURN(sample.activity, co_await client.fetch_volume_activity(node));
    CounterValues counters = sample.counters;
    for (const Operation& operation : kOperations) {
      const DurationTotals durations =
          RequestCounters::extract_totals(operation.counter_name, counters).durations;
      sample.totals.*operation.totals = {durations.get_count(), durations.sum};
    }
  }
  sample.time = get_time();
  co_return sample;
}

double compute_rate(uint64_t count, Duration interval) {
  return static_cast<double>(count) / (interval / 1.0s);
}

Duration compute_mean(Duration sum, uint64_t count) { return sum / std::max<int64_t>(count, 1); }

StageLatency summarize_stage(const DurationTotals& totals, Duration interval) {
  return {compute_rate(totals.get_count(), interval), compute_mean(totals.sum, totals.get_count()),
          totals.get_quantile(0.99)};
}

Load::Requests summarize_requests(const Requests& earlier, const Requests& later,
                                  Duration interval) {
  const uint64_t count = later.count() - earlier.count();
  const Duration stall_duration(later.stall_nanoseconds());
  return {compute_rate(count, interval),
          compute_rate(later.byte_count() - earlier.byte_count(), interval),
          compute_mean(Duration(later.nanoseconds() - earlier.nanoseconds()), count),
          stall_duration >= interval ? stall_duration : Duration::zero()};
}

void add_requests(const RequestTotals& increase, Duration interval, Load::Requests& total) {
  const StageLatency added = summarize_stage(increase.durations, interval);
  if (added.per_second > 0) {
    total.per_second += added.per_second;
    total.bytes_per_second += compute_rate(increase.byte_count, interval);
    total.mean_duration += std::chrono::round<Duration>((added.mean - total.mean_duration) *
                                                        (added.per_second / total.per_second));
  }
}

double get_request_rate(const VolumeLoad& load) {
  return load.reads.per_second + load.writes.per_second + load.discards.per_second;
}

Duration get_highest_mean(const NodeLatency& latency) {
  return std::max(latency.reads.mean, latency.writes.mean);
}

void add_volumes(const NodeInfo& gateway, const proto::VolumeActivity& earlier,
                 const proto::VolumeActivity& later, Duration interval, Measurement& measurement) {
  HashMap<uint64_t, proto::VolumeActivity::Volume> baselines;  // 0 for a newly opened volume.
  for (const auto& volume : earlier.volumes()) {
    baselines[volume.serial()] = volume;
  }
  for (const auto& volume : later.volumes()) {
    const auto& baseline = baselines[volume.serial()];
    IdentifiedLoad load{{{}, volume.name(), gateway.name}, volume.volume()};
    bool is_stalled = false;
    for (const auto& [counter_name, get_requests, summary, totals] : kOperations) {
      Load::Requests& requests = load.*summary;
      requests = summarize_requests((baseline.*get_requests)(), (volume.*get_requests)(), interval);
      Duration& longest_stall = (measurement.total.*summary).stall_duration;
      longest_stall = std::max(longest_stall, requests.stall_duration);
      is_stalled |= requests.stall_duration != Duration::zero();
    }
    if (is_stalled) {
      measurement.stalled_volumes.push_back(load);
    }
    if (get_request_rate(load) > 0) {
      measurement.busy_volumes.push_back(std::move(load));
    }
  }
}

void add_counters(const NodeInfo& node, CounterValues increases, Duration interval,
                  Measurement& measurement) {
  std::map<std::string, DurationTotals> stages = StageHistogram::extract_stages(increases);
  for (const auto& [stage, totals] : stages) {
    measurement.stages[{node.role, stage}] += totals;
  }
  measurement.client_bytes_written += increases["nbd_write_bytes"];
  if (node.role == NodeRole::kGateway) {
    measurement.has_gateway = true;
    for (const Operation& operation : kOperations) {
      const auto increase = RequestCounters::extract_totals(operation.counter_name, increases);
      add_requests(increase, interval, measurement.total.*operation.summary);
      measurement.report.errors_per_second += compute_rate(increase.error_count, interval);
    }
  } else if (node.role == NodeRole::kStorage) {
    measurement.disk_bytes_written += increases["disk_bytes_written"];
  }
  const char* write_stage = node.role == NodeRole::kStorage ? "storage_append" : "log_write";
  NodeLatency latency{node, summarize_stage(stages["storage_read"], interval),
                      summarize_stage(stages[write_stage], interval)};
  if (latency.reads.per_second + latency.writes.per_second > 0) {
    measurement.report.nodes.push_back(std::move(latency));
  }
}

Task<> measure_node(StatisticsClient& client, const NodeInfo& node, Measurement& measurement) {
  measurement.unmeasured_nodes.insert(node.name);
  if (const Result<Sample> earlier = co_await fetch_sample(client, node)) {
    co_await sleep_for(measurement.interval);
    Result<Sample> later = co_await fetch_sample(client, node);
    if (later && subtract_counters(later->counters, earlier->counters)) {
      const Duration interval = later->time - earlier->time;
      add_volumes(node, earlier->activity, later->activity, interval, measurement);
      add_counters(node, std::move(later->counters), interval, measurement);
      if (node.role == NodeRole::kGateway) {
        measurement.report.gateways[node.name] = later->totals;
      }
      measurement.unmeasured_nodes.erase(node.name);
    }
  }
}

// Measures the storage nodes `nodes` through `replica`, and afterwards directly those that it
// omits.
Task<> measure_through_replica(Context context, StatisticsClient& client, Address replica,
                               std::map<NodeId, const NodeInfo*> nodes, Measurement& measurement) {
  proto::MeasureStorageNodesRequest request;
  request.set_interval_ms(measurement.interval / 1ms);
  for (const auto& [id, node] : nodes) {
    request.add_nodes(id.value);
    measurement.unmeasured_nodes.insert(node->name);
  }
  const auto response = co_await context.cluster.get_rpc().call(
      replica, methods::kMeasureStorageNodes, request, {},
      {.timeout = measurement.interval + context.query_timeout, .lane = rpc::Lane::kControl});
  const proto::StorageNodeMeasurements& results =
      response ? response->body : proto::StorageNodeMeasurements::default_instance();
  for (const proto::StorageNodeMeasurements::Node& result : results.nodes()) {
    CounterValues increases;
    for (int index = 0; index < std::min(result.counter_indexes_size(), result.increases_size());
         ++index) {
      if (std::cmp_less(result.counter_indexes(index), results.counter_names_size())) {
        increases[results.counter_names(static_cast<int>(result.counter_indexes(index)))] =
            result.increases(index);
      }
    }
    if (const auto entry = nodes.extract(NodeId(result.id()))) {
      add_counters(*entry.mapped(), std::move(increases), Duration(result.interval_nanoseconds()),
                   measurement);
      measurement.unmeasured_nodes.erase(entry.mapped()->name);
    }
  }
  TaskScope tasks;
  for (const auto& [id, node] : nodes) {
    tasks.spawn(measure_node(client, *node, measurement));
  }
  co_await tasks.join();
}

// Returns once the cluster considers all unmeasured nodes down, so that a node which has just
// failed does not delay the report for a long `context.query_timeout`.
Task<> wait_until_unmeasured_nodes_down(RenewableContext context, const Measurement& measurement) {
  const auto is_awaited = [&](const NodeInfo& node) {
    return node.is_up && measurement.unmeasured_nodes.contains(node.name);
  };
  co_await sleep_for(measurement.interval);
  while (true) {
    co_await sleep_for(kLivenessPollInterval);
    const auto nodes = co_await list_nodes(context.renew_deadline());
    if (nodes && std::ranges::none_of(*nodes, is_awaited)) {
      co_return;
    }
  }
}

template <typename Row>
void keep_highest_rows(std::vector<Row>& rows, size_t max_count, auto get_value) {
  std::ranges::sort(rows, std::greater(), get_value);
  rows.resize(std::min(rows.size(), max_count));
}

// A gateway reports the name that a volume had when it was opened. That name remains only if the
// volume's shard does not answer, so that an outage is still reported.
Task<> report_volumes_by_current_name(Context context, Measurement& measurement) {
  const std::array lists{&measurement.busy_volumes, &measurement.stalled_volumes};
  std::vector<uint64_t> ids;
  for (const auto* loads : lists) {
    std::ranges::transform(*loads, std::back_inserter(ids), &IdentifiedLoad::volume_id);
  }
  std::erase(ids, 0);
  std::map<uint64_t, Target> targets;
  if (!ids.empty()) {
    context.deadline = get_time() + kNameLookupTimeout;
    std::ignore = co_await locate_volume_ids(context, std::move(ids), targets);
  }
  const auto update_name = [&](IdentifiedLoad& load) -> const VolumeLoad& {
    if (const auto target = targets.find(load.volume_id); target != targets.end()) {
      load.name.replace(0, load.name.find('@'), target->second.name);
    }
    return load;
  };
  for (IdentifiedLoad& load : measurement.busy_volumes) {
    measurement.report.volumes.push_back(update_name(load));
  }
  for (IdentifiedLoad& load : measurement.stalled_volumes) {
    measurement.report.stalled_volumes.push_back(update_name(load).name);
  }
}

}  // namespace

Task<Result<ActivityReport>> measure_activity(Context context, ActivityOptions options) {
  if (options.interval_seconds == 0 || options.interval_seconds > kMaxActivitySeconds) {
    co_return make_error(ErrorCode::kInvalidArgument, "interval is {} seconds, expected 1 to {}",
                         options.interval_seconds, kMaxActivitySeconds);
  }
  CO_ASSIGN_OR_RETURN(const std::vector<NodeInfo> nodes, co_await list_nodes(context));
  Measurement measurement{.interval = std::chrono::seconds(options.interval_seconds)};
  StatisticsClient client(context);
  const bool uses_replicas =
      std::ranges::count(nodes, NodeRole::kStorage, &NodeInfo::role) > kMaxDirectStorageNodeCount;
  const std::vector<Address> replicas = context.cluster.get_cluster_group().get_replicas();
  std::map<size_t, std::map<NodeId, const NodeInfo*>> nodes_by_replica;
  std::vector<const NodeInfo*> direct_nodes;
  for (const NodeInfo& node : nodes) {
    if (node.state == NodeState::kRetired ||
        (options.is_gateways_only && node.role != NodeRole::kGateway)) {
      continue;
    }
    if (uses_replicas && node.role == NodeRole::kStorage && node.is_up) {
      nodes_by_replica[get_checking_replica_index(node.id, replicas.size())][node.id] = &node;
    } else {
      direct_nodes.push_back(&node);
    }
  }
  TaskScope tasks;
  for (auto& [index, storage_nodes] : nodes_by_replica) {
    tasks.spawn(measure_through_replica(context, client, replicas[index], std::move(storage_nodes),
                                        measurement));
  }
  for (const NodeInfo* const node : direct_nodes) {
    tasks.spawn(measure_node(client, *node, measurement));
  }
  TaskScope waits;
  waits.spawn(wait_until_unmeasured_nodes_down(RenewableContext(context), measurement));
  waits.spawn(tasks.join());
  if (!tasks.empty()) {
    co_await waits.wait_for_next();
  }

  ActivityReport& report = measurement.report;
  if (measurement.has_gateway) {
    report.total = measurement.total;
  }
  keep_highest_rows(measurement.busy_volumes, options.max_row_count, get_request_rate);
  co_await report_volumes_by_current_name(context, measurement);
  std::ranges::sort(report.stalled_volumes);
  keep_highest_rows(report.nodes, options.max_row_count, get_highest_mean);
  report.unresponsive_nodes.assign(measurement.unmeasured_nodes.begin(),
                                   measurement.unmeasured_nodes.end());
  for (const auto& [key, totals] : measurement.stages) {
    report.stages[key] = summarize_stage(totals, measurement.interval);
  }
  if (measurement.client_bytes_written != 0 && !options.is_gateways_only) {
    report.write_amplification = static_cast<double>(measurement.disk_bytes_written) /
                                 static_cast<double>(measurement.client_bytes_written);
  }
  co_return std::move(report);
}

}  // namespace caldera::management
