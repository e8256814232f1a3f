#pragma once

#include <algorithm>
#include <random>

#include "base/buffer.h"
#include "runtime/random.h"

namespace caldera {

// A Random whose output, secrets included, depends only on `seed`.
class SeededRandom final : public Random {
 public:
  explicit SeededRandom(uint64_t seed) : engine_(seed) {}

  uint64_t operator()() override { return engine_(); }
  void generate_secret(MutableByteSpan output) override { fill_bytes(output); }

  void fill_bytes(MutableByteSpan output) {
    while (!output.empty()) {
      const uint64_t value = engine_();
      const size_t length = std::min(output.size(), sizeof(value));
      copy_bytes(get_record_bytes(value).first(length), output);
      output = output.subspan(length);
    }
  }

  Buffer draw_buffer(size_t size) {
    Buffer buffer = Buffer::allocate(size);
    fill_bytes(buffer.get_bytes());
    return buffer;
  }

  // Returns true with the given probability.
  bool draw_bool(double probability) { return draw_fraction() < probability; }

 private:
  std::mt19937_64 engine_;
};

}  // namespace caldera
