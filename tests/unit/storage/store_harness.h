#pragma once

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "protocol/geometry.h"
#include "storage/fragment_store.h"
#include "support/simulator.h"

namespace caldera::storage {

inline constexpr uint32_t kSeed = 77;

inline FragmentId make_fragment_id(uint64_t sequence, uint32_t shard = 1) {
  return {{SessionId(1), sequence}, ShardId(shard), 0};
}

inline Buffer draw_rows(SeededRandom& random, uint32_t row_count, uint32_t seed = kSeed) {
  Buffer rows = random.draw_buffer(row_count * kRowSize);
  for (uint32_t index = 0; index < row_count; ++index) {
    write_row_checksum(rows.get_bytes().subspan(index * kRowSize, kRowSize), seed, index);
  }
  return rows;
}

inline AppendExtent describe_extent(const FragmentId& id, uint32_t offset, const Buffer& data) {
  return {id, offset, static_cast<uint32_t>(data.size()), compute_checksum(data.get_bytes())};
}

inline std::string copy_to_string(const Buffer& buffer) {
  return std::string(to_string_view(buffer.get_bytes()));
}

inline Task<Status> append_durably(FragmentStore& store, std::span<const AppendExtent> extents,
                                   Buffer data) {
  CO_ASSIGN_OR_RETURN(const wal::LogPosition end, store.append_extents(extents, data.get_bytes()));
  co_return co_await store.get_log().wait_until_durable(end);
}

// A FragmentStore in a simulated process, which tests restart.
class StoreHarness {
 public:
  explicit StoreHarness(uint64_t seed = 1, SimulatedDiskOptions disk_options = {.size = 8 * kMiB})
      : simulator(seed), disk(process.add_disk(disk_options)) {
    reopen_store();
  }

  Status try_reopen_store() {
    process.restart();
    auto& slot = process.create<std::unique_ptr<FragmentStore>>();
    ASSIGN_OR_RETURN(slot,
                     process.run(FragmentStore::open(disk, process.get_runtime().random, options)));
    store = slot.get();
    return {};
  }

  void reopen_store() { try_reopen_store().value(); }

  void expect_refusal(ErrorCode code, std::string_view expected_text) {
    const uint64_t write_count = disk.get_counters().write_count;
    const Status status = try_reopen_store();
    ASSERT_TRUE(has_error(status, code));
    EXPECT_TRUE(status.error().message.contains(expected_text)) << status.error().message;
    EXPECT_EQ(disk.get_counters().write_count, write_count);
  }

  Status append_data(const FragmentId& id, uint32_t offset, const Buffer& data) {
    const AppendExtent extent = describe_extent(id, offset, data);
    return process.run(append_durably(*store, {&extent, 1}, data));
  }

  Status put_rows(const FragmentId& id, const Buffer& rows,
                  proto::SpaceClass space_class = proto::SPACE_CLASS_USER) {
    return process.run(store->put_chunk(id, kSeed, space_class, rows));
  }

  Result<std::string> read_ranges(const FragmentId& id, const std::vector<ByteRange>& ranges,
                                  IoPriority priority = IoPriority::kForeground) {
    ASSIGN_OR_RETURN(const auto chain, process.run(store->read_fragment(id, ranges, priority)));
    return copy_to_string(flatten_chain(chain));
  }

  Result<std::string> read_whole_fragment(const FragmentId& id) {
    return read_ranges(id, {{0, store->get_index().get_length(id)}});
  }

  // Returns the offset of each copy of `data` that lies within one page of the disk.
  std::vector<uint64_t> find_data(ByteSpan data) const {
    std::vector<uint64_t> offsets;
    for (const auto& [page_index, page] : disk.save_image().pages) {
      const size_t offset = to_string_view(page.get_bytes()).find(to_string_view(data));
      if (offset != std::string_view::npos) {
        offsets.push_back(page_index * kIoAlignment + offset);
      }
    }
    return offsets;
  }

  void corrupt_data(ByteSpan data) {
    for (const uint64_t offset : find_data(data)) {
      disk.corrupt_byte(offset);
    }
  }

  void make_data_unreadable(ByteSpan data) {
    for (const uint64_t offset : find_data(data)) {
      disk.make_sector_unreadable(offset);
    }
  }

  Simulator simulator;
  SeededRandom& random = simulator.get_random();
  Process& process = simulator.add_process("node");
  SimulatedDisk& disk;
  StoreOptions options{.max_transfer_size = 64 * kKiB, .checkpoint_part_size = 4 * kKiB};
  FragmentStore* store = nullptr;
};

}  // namespace caldera::storage
