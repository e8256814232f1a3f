#include "metadata/storage_measurement.h"

#include "base/hash_map.h"
#include "protocol/counter_samples.h"
#include "rpc/builtin_methods.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr uint32_t kMaxIntervalMs = 20'000;
constexpr int kMaxNodeCount = 65'536;
// The caller asks a node itself if the response omits it.
constexpr Duration kCallTimeout = 1s;
// Bounds the work of one loop iteration, for which the commits of a shard may wait.
constexpr size_t kMaxConcurrentCallCount = 32;

class StorageMeasurement {
 public:
  StorageMeasurement(rpc::Client& rpc, Duration interval) : rpc_(rpc), interval_(interval) {}

  Task<> measure_node(uint32_t id, Address address) {
    const Result<CounterValues> earlier = co_await fetch_counters(address);
    if (!earlier) {
      co_return;
    }
    const Instant start_time = get_time();
    co_await sleep_for(interval_);
    Result<CounterValues> later = co_await fetch_counters(address);
    if (later && subtract_counters(*later, *earlier)) {
      add_node(id, get_time() - start_time, *later);
    }
  }

  proto::StorageNodeMeasurements take_response() { return std::move(response_); }

 private:
  Task<Result<CounterValues>> fetch_counters(const Address& address) {
    const Semaphore::Permit slot = co_await call_slots_.acquire();
    CO_ASSIGN_OR_RETURN(const auto response, co_await rpc_.call(address, rpc::kGetCounters, {}, {},
                                                                {.timeout = kCallTimeout}));
    co_return to_counter_values(response.body);
  }

  void add_node(uint32_t id, Duration interval, const CounterValues& increases) {
    proto::StorageNodeMeasurements::Node& node = *response_.add_nodes();
    node.set_id(id);
    node.set_interval_nanoseconds(interval / 1ns);
    for (const auto& [name, increase] : increases) {
      if (increase == 0) {
        continue;
      }
      const auto [entry, is_new] = name_indexes_.try_emplace(name, name_indexes_.size());
      if (is_new) {
        response_.add_counter_names(name);
      }
      node.add_counter_indexes(entry->second);
      node.add_increases(increase);
    }
  }

  rpc::Client& rpc_;
  Duration interval_;
  Semaphore call_slots_{kMaxConcurrentCallCount};
  HashMap<std::string, uint32_t> name_indexes_;
  proto::StorageNodeMeasurements response_;
};

}  // namespace

Task<Result<proto::StorageNodeMeasurements>> measure_storage_nodes(
    const NodeRegistry& registry, rpc::Client& rpc, proto::MeasureStorageNodesRequest request) {
  if (request.interval_ms() > kMaxIntervalMs || request.nodes_size() > kMaxNodeCount) {
    co_return make_error(
        ErrorCode::kInvalidArgument, "interval_ms={} and node_count={}: expected at most {} and {}",
        request.interval_ms(), request.nodes_size(), kMaxIntervalMs, kMaxNodeCount);
  }
  StorageMeasurement measurement(rpc, request.interval_ms() * 1ms);
  TaskScope tasks;
  for (const uint32_t id : request.nodes()) {
    if (const auto node = registry.get_storage_nodes().find(NodeId(id));
        node != registry.get_storage_nodes().end()) {
      CO_ASSIGN_OR_RETURN(Address address, parse_address(node->second.registration().address()));
      tasks.spawn(measurement.measure_node(id, std::move(address)));
    }
  }
  co_await tasks.join();
  co_return measurement.take_response();
}

}  // namespace caldera
