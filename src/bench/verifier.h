#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <deque>
#include <string>

#include "base/bytes.h"
#include "base/hash_map.h"
#include "base/result.h"

namespace caldera::bench {

// Generates the data of one volume's writes, and checks its reads. Each unit of a write holds the
// write's sequence number, followed by incompressible bytes that depend on the volume, the unit and
// that number. A read is wrong if a unit is damaged, misplaced or torn, or if it shows a write that
// had been acknowledged before the start of another that was acknowledged before the read began.
class Verifier {
 public:
  using Sequence = uint32_t;

  // What a unit may show, from the moment at which it was taken.
  struct Bound {
    Sequence min_sequence = 0;  // 0: also what the volume held at first.
  };
  using Bounds = boost::container::small_vector<Bound, 1>;

  // `key` is unique to the volume and the run. Ranges are aligned to `unit_size`.
  Verifier(uint64_t key, uint32_t unit_size) : key_(key), unit_size_(unit_size) {}

  // A write, or a zeroing if `data` is empty, from its submission to its successful reply.
  struct Write {
    uint64_t first_unit;
    Sequence sequence;
    Bounds bounds;  // That hold once it is acknowledged.
  };
  Write begin_write(uint64_t offset, uint32_t length, MutableByteSpan data);
  void end_write(const Write& write);
  bool has_write_in_flight(uint64_t offset, uint32_t length) const;

  Bounds begin_read(uint64_t offset, uint32_t length) const;

  // Fails with kCorrupt. Returns whether every unit could be checked, which is not so for a unit
  // that this run has not written yet.
  Result<bool> end_read(uint64_t offset, ByteSpan data, const Bounds& bounds) const;

  // Appends the state with which a later run continues. No write may be in flight.
  void save_state(std::string& output) const;

  // Removes one state from the start of `input`. Fails with kInvalidArgument if it is malformed, or
  // has another unit size.
  Status restore_state(std::string_view& input);

 private:
  struct Unit {
    Bound bound;
    Sequence last_zero_sequence = 0;
    Sequence first_overlapping_sequence = 0;  // Of the writes in flight since there were none.
    uint32_t in_flight_count = 0;
  };

  void generate_unit(uint64_t unit, Sequence sequence, MutableByteSpan output) const;

  uint64_t key_;
  uint32_t unit_size_;
  HashMap<uint64_t, Unit> units_;
  Sequence oldest_in_flight_sequence_ = 1;
  std::deque<bool> is_finished_;  // For each sequence from the oldest in flight.
};

}  // namespace caldera::bench
