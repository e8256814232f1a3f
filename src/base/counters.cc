#include "base/counters.h"

#include <array>
#include <atomic>
#include <list>
#include <mutex>

#include "base/assert.h"

namespace caldera {
namespace {

constexpr size_t kMaxCounterCount = 768;

// Written by one thread at a time.
struct alignas(64) Slots {
  std::array<std::atomic<uint64_t>, kMaxCounterCount> values{};
};

struct Registry {
  std::mutex mutex;
  std::map<std::string, size_t> indexes;
  std::list<Slots> active_slots;
  std::list<Slots> unused_slots;  // Of exited threads. A new thread continues their values.
};

// Never destroyed, because threads may outlive static objects.
Registry& get_registry() {
  static Registry& registry = *new Registry;
  return registry;
}

class ThreadSlots {
 public:
  ThreadSlots() {
    Registry& registry = get_registry();
    const std::scoped_lock lock(registry.mutex);
    if (registry.unused_slots.empty()) {
      registry.unused_slots.emplace_back();
    }
    slots_ = registry.unused_slots.begin();
    registry.active_slots.splice(registry.active_slots.end(), registry.unused_slots, slots_);
  }

  ~ThreadSlots() {
    Registry& registry = get_registry();
    const std::scoped_lock lock(registry.mutex);
    registry.unused_slots.splice(registry.unused_slots.end(), registry.active_slots, slots_);
  }

  std::atomic<uint64_t>* get_values() const { return slots_->values.data(); }

 private:
  std::list<Slots>::iterator slots_;
};

size_t register_name(std::string_view name) {
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  const size_t index = registry.indexes.emplace(name, registry.indexes.size()).first->second;
  CALDERA_ASSERT(index < kMaxCounterCount);
  return index;
}

}  // namespace

Counter::Counter(std::string_view name) : index_(register_name(name)) {}

std::atomic<uint64_t>* Counter::acquire_thread_slots() {
  thread_local const ThreadSlots slots;
  return slots.get_values();
}

CounterValues read_counters() {
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  CounterValues totals;
  for (const auto& [name, index] : registry.indexes) {
    uint64_t& total = totals[name];
    for (const auto* list : {&registry.active_slots, &registry.unused_slots}) {
      for (const Slots& slots : *list) {
        total += slots.values[index].load(std::memory_order_relaxed);
      }
    }
  }
  return totals;
}

uint64_t extract_counter(const std::string& name, CounterValues& values) {
  const auto node = values.extract(name);
  return node ? node.mapped() : 0;
}

}  // namespace caldera
