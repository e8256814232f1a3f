#pragma once

#include <cstdint>

#include "blockmap/tail.h"
#include "protocol/space_policy.h"

namespace caldera {

// The limits of a gateway's write buffer and journal, and the usage at which destaging starts. Each
// entry of a tail counts as one block of the journal. See journal/write-stalls.md.
class BufferBudget {
 public:
  // Busy volumes slow down from this fill, and wait at 1.
  static constexpr double kPacingFill = 0.85;

  BufferBudget(uint64_t buffer_block_count, uint64_t max_journal_block_count);

  // Returns the used share of the buffer or of the journal's limit, whichever is greater.
  double get_fill(const TailUsage& usage) const;

  // The same for the journal's target, which may be below its limit.
  double get_pressure(const TailUsage& usage) const;

  // Leaves room below kPacingFill for the writes that arrive during a destage.
  double get_start_pressure() const;

  uint64_t get_buffer_block_count() const { return buffer_block_count_; }
  uint64_t get_max_journal_block_count() const { return max_journal_block_count_; }

  // Counts an admitted write with `block_count` blocks of data.
  void record_write(uint64_t block_count) { written_block_count_ += block_count; }

  // `inflow` is the pressure of the writes that were admitted during a successful destage.
  void record_destage(double inflow);

  // Moves the journal's budget toward what `space` allows, by a share of the writes since the last
  // call. So the rate of destaging stays close to the rate of writes. `elapsed` is the time since
  // that call.
  void update(const ClusterSpace& space, const TailUsage& usage, Duration elapsed);

 private:
  double get_share(const TailUsage& usage, double journal_block_count) const;

  uint64_t buffer_block_count_;
  uint64_t max_journal_block_count_;
  JournalBudget journal_;
  uint64_t written_block_count_ = 0;  // Since the last update.
  double peak_inflow_ = 0;            // Decays.
};

}  // namespace caldera
