#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "support/simulator.h"

namespace caldera::simulation {

// Forwards to a SimulatedDisk, and records which pages were written together. The fault injector
// thereby finds log batches and checkpoints without parsing their formats.
class MonitoredDisk final : public Disk {
 public:
  MonitoredDisk(SimulatedDisk& disk, const Simulator& simulator)
      : disk_(disk), simulator_(simulator) {}

  uint64_t get_size() const override { return disk_.get_size(); }
  uint32_t get_sector_size() const override { return disk_.get_sector_size(); }
  void start_request(Command command, uint64_t offset, BufferChain buffers,
                     DiskCompletion& completion) override;
  Task<Status> grow(uint64_t size) override { return disk_.grow(size); }

  bool is_written(uint64_t offset) const { return batches_.contains(offset / kIoAlignment); }

  // Returns the durable writes that started together with the last write to the page at `offset`,
  // or "" if that write was not durable.
  std::string read_batch(uint64_t offset) const;

  // Returns the end offset of the last write with `durability`.
  uint64_t get_last_write_end(Durability durability) { return last_write_ends_[durability]; }

  // Like those of SimulatedDisk, with the record of the writes.
  struct Image;
  Image save_image() const;
  void restore_image(Image image);
  Image make_blank_image() const;

  bool has_multiple_bit_flips = false;  // Part of the Image.

 private:
  struct Batch {
    Instant time;
    std::vector<std::pair<uint64_t, size_t>> ranges;  // Offsets and lengths.
  };

  using BatchMap = HashMap<uint64_t, std::shared_ptr<Batch>>;  // By page index. Null: volatile.

  void record_write(uint64_t offset, size_t length, Durability durability);

  SimulatedDisk& disk_;
  const Simulator& simulator_;
  BatchMap batches_;
  std::shared_ptr<Batch> last_batch_;
  std::map<Durability, uint64_t> last_write_ends_;
};

struct MonitoredDisk::Image {
  SimulatedDisk::Image content;
  Instant time = Instant::min();
  BatchMap batches;
  bool has_multiple_bit_flips = false;
};

}  // namespace caldera::simulation
