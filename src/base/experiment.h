// Temporary: switches and an event trace for experiments.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <vector>

namespace caldera {
inline int get_switch(int index) {
  static const volatile char* const values = []() -> const char* {
    const char* path = std::getenv("CALDERA_SWITCHES");
    if (path == nullptr) {
      return static_cast<const char*>(std::calloc(64, 1));
    }
    return static_cast<const char*>(mmap(nullptr, 64, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0));
  }();
  return values[index] & 15;
}
struct TraceEvent { long time; const char* name; long value; };
inline thread_local bool is_traced_thread = false;
inline void trace_event(const char* name, long value = 0) {
  static std::vector<TraceEvent> events;
  if (!is_traced_thread || (get_switch(63) == 0 && events.empty())) {
    return;
  }
  timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  events.reserve(1 << 20);
  events.push_back({time.tv_sec * 1000000 + time.tv_nsec / 1000, name, value});
  if (get_switch(63) == 0) {
    FILE* file = fopen("/tmp/caldera-trace", "w");
    for (const TraceEvent& event : events) {
      fprintf(file, "%ld %s %ld\n", event.time, event.name, event.value);
    }
    fclose(file);
    events.clear();
  }
}
}  // namespace caldera
