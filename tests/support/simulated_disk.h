#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/hash_map.h"
#include "base/units.h"
#include "runtime/disk.h"
#include "support/event_queue.h"
#include "support/seeded_random.h"

namespace caldera {

struct SimulatedDiskOptions {
  uint64_t size = 64 * kMiB;
  uint64_t max_size = kTiB;  // grow() beyond it fails with kNoSpace.
  uint32_t sector_size = 512;
  Duration min_latency = 50us;
  Duration max_latency = 500us;
};

// A device that transfers the requests of one or more disks in the order of their arrival.
struct SharedBandwidth {
  uint64_t bytes_per_second = 0;
  Instant idle_time;
};

// A Disk in sparse memory. Operations take effect when they complete, in a random order.
class SimulatedDisk final : public Disk {
 public:
  // The content of a disk. Copies share their pages, which are immutable.
  struct Image {
    uint64_t size = 0;
    HashMap<uint64_t, Buffer> pages;        // By page index. An absent page holds zeros.
    std::set<uint64_t> unreadable_sectors;  // Their offsets.
  };

  struct Counters {
    uint64_t read_count = 0;
    uint64_t write_count = 0;
    uint64_t sync_count = 0;
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
  };

  SimulatedDisk(EventQueue& events, uint64_t seed, SimulatedDiskOptions options);

  uint64_t get_size() const override { return image_.size; }
  uint32_t get_sector_size() const override { return options_.sector_size; }
  void start_request(Command command, uint64_t offset, BufferChain buffers,
                     DiskCompletion& completion) override;
  Task<Status> grow(uint64_t size) override;

  // Ends the operations in flight, as the exit of the process does: their writes become volatile
  // content. A failure of a write or a sync is forgotten.
  void close();

  // Calls close(), then keeps, drops or tears each sector that is not durable.
  void lose_power();

  // Makes the next write or sync fail with kIo, and so every later one until close(). The data of
  // a failed write becomes volatile content.
  void fail_next_write() { is_failure_pending_ = true; }
  void cancel_write_failure() { is_failure_pending_ = false; }
  void set_reads_failing(bool is_failing) { are_reads_failing_ = is_failing; }
  // The reads that start from now on take `delay` longer.
  void set_read_delay(Duration delay) { read_delay_ = delay; }
  void set_latency(Duration minimum, Duration maximum);
  void set_bandwidth(std::shared_ptr<SharedBandwidth> bandwidth) {
    bandwidth_ = std::move(bandwidth);
  }
  void set_max_size(uint64_t max_size) { options_.max_size = max_size; }

  // Inverts one bit of the byte at `offset`.
  void corrupt_byte(uint64_t offset);

  // Corrupts a byte in a random nonzero page. Does nothing if there is none.
  void corrupt_random_byte();

  // Makes every read of the sector that contains `offset` fail with kIo, until a write replaces it,
  // as a drive remaps a sector. The state is part of the Image.
  void make_sector_unreadable(uint64_t offset);

  // Accesses the content at once, with any alignment. The write is durable.
  Buffer read_directly(uint64_t offset, size_t length) const;
  void write_directly(uint64_t offset, ByteSpan bytes);

  Image save_image() const { return image_; }
  void restore_image(Image image);
  void erase() { restore_image({.size = image_.size}); }

  const Counters& get_counters() const { return counters_; }

 private:
  struct PendingWrite {
    uint64_t offset;
    BufferChain data;
  };

  // Earlier content of a page, which a power loss may bring back.
  struct PageVersion {
    uint64_t overwrite_sequence;
    Buffer content;
  };

  void start_read(uint64_t offset, BufferChain buffers, DiskCompletion& completion);
  void start_write(PendingWrite write, Durability durability, DiskCompletion& completion);
  void start_sync(DiskCompletion& completion);

  // Runs `action` after a random latency, even if `completion` is destroyed, but not after close().
  void start_operation(DiskCompletion& completion, std::move_only_function<Status()> action,
                       Duration extra_delay = {});
  // Returns the time until the device has transferred `length` more bytes.
  Duration reserve_bandwidth(uint64_t length);
  void copy_content(uint64_t offset, MutableByteSpan output) const;
  Status check_writable();
  void apply_write(const PendingWrite& write, Durability durability);
  Buffer get_page(uint64_t page_index) const;
  void set_page(uint64_t page_index, ByteSpan content);
  void revert_sectors(uint64_t page_index, const std::vector<PageVersion>& versions);

  EventQueue& events_;
  SeededRandom random_;
  SimulatedDiskOptions options_;
  Image image_;
  Buffer zero_page_ = Buffer::allocate_zeroed(kIoAlignment);
  std::map<uint64_t, std::vector<PageVersion>> volatile_pages_;
  std::map<uint64_t, PendingWrite> pending_writes_;
  uint64_t applied_write_count_ = 0;
  uint64_t close_count_ = 0;
  bool is_failure_pending_ = false;
  bool has_failed_ = false;
  bool are_reads_failing_ = false;
  Duration read_delay_{};
  Counters counters_;
  std::shared_ptr<SharedBandwidth> bandwidth_;  // Null without a limit.
};

}  // namespace caldera
