#pragma once

#include <deque>
#include <limits>
#include <span>
#include <vector>

#include "simulation/cell_data.h"

namespace caldera::simulation {

// The reference model of one volume. It checks that each cell is a linearizable register, and that
// no read sees part of a write within a block. A method that returns an error has found a
// violation.
//
// Each write has a unique value, so linearizability needs no search (Gibbons and Korach, "Testing
// shared memories"): a history is linearizable unless two writes, each with the reads that returned
// it, must both precede each other. Zeros are not unique, so a read of zeros constrains later reads
// only if a single write can explain it.
class VolumeModel {
 public:
  // Orders the events of the history.
  using Time = uint64_t;
  static constexpr Time kNever = std::numeric_limits<Time>::max();

  // A write of a lower rank never takes effect after one of a higher rank. The rank increases with
  // each client, and with each connection of an attachment that is not shared.
  using WriterRank = uint64_t;

  enum class Outcome {
    kUnknown,       // It may take effect at any time.
    kAcknowledged,  // It has taken effect.
    kFailed,        // It may have taken effect in any of its cells, but cannot do so any more.
    kRejected,      // It never takes effect.
  };

  struct Write {
    WriteId id = kZeros;
    CellRange range;
    WriterRank rank = 0;
    Time start_time = 0;
    Time end_time = kNever;
    Outcome outcome = Outcome::kUnknown;
    bool is_observed = false;
  };

  struct Interval {
    Time start_time;
    Time end_time;
  };

  explicit VolumeModel(const CellValues& content) { append_cells(content); }

  uint32_t get_cell_count() const { return cells_.size(); }
  void append_cells(const CellValues& content);

  Time advance_time() { return ++time_; }

  // The result stays valid for the lifetime of the model.
  Write& start_write(WriteId id, CellRange range, WriterRank rank);
  Status finish_write(Write& write, Outcome outcome);

  // Declares that no unfinished write can take effect from now on.
  void fence_writes();

  // Checks a read that has just returned `values`.
  Status check_read(CellRange range, std::span<const WriteId> values, Time start_time);

  // Like check_read() for a read that starts now, without recording it in the history.
  Status check_possible_read(CellRange range, std::span<const WriteId> values);

  // Checks the content of a snapshot that was taken during `interval`.
  Status check_snapshot(std::span<const WriteId> values, Interval interval);

 private:
  // One write to one cell, with the reads that returned it.
  struct CellVersion {
    // Whether every linearization puts this version before `other`.
    bool must_precede(const CellVersion& other) const;

    Write* write;
    WriteId value;
    Time last_start_time;
    Time first_read_end_time = kNever;
    bool is_applied = false;
  };

  enum class ReadKind { kVolume, kSnapshot, kPossible };

  Status check_cells(CellRange range, std::span<const WriteId> values, Interval interval,
                     ReadKind kind);
  Status check_cell(uint32_t cell, CellRange range, std::span<const WriteId> values,
                    Interval interval, ReadKind kind);
  CellVersion* find_version(uint32_t cell, WriteId value);

  // Returns an applied version of `cell` that must be both before and after `version`, or null.
  const CellVersion* find_conflict(uint32_t cell, const CellVersion& version) const;

  // Whether a read of `range` that saw `write` in `cell` has seen only a part of another write to
  // that block.
  bool is_torn(uint32_t cell, const Write& write, CellRange range, std::span<const WriteId> values);

  Time time_ = 0;
  std::deque<Write> writes_;
  std::vector<std::vector<CellVersion>> cells_;  // The versions are ordered by start time.
};

}  // namespace caldera::simulation
