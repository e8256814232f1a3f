#include "protocol/counter_samples.h"

namespace caldera {

CounterValues to_counter_values(const rpc::proto::GetCountersResponse& response) {
  CounterValues values;
  for (const auto& counter : response.counters()) {
    values.insert_or_assign(values.end(), counter.name(), counter.value());
  }
  return values;
}

bool subtract_counters(CounterValues& values, const CounterValues& earlier_values) {
  for (const auto& [name, earlier_value] : earlier_values) {
    uint64_t& value = values[name];
    if (value < earlier_value) {
      return false;
    }
    value -= earlier_value;
  }
  return true;
}

}  // namespace caldera
