// Lets any holder of a shared attachment recognize a resent write that has been applied. Applying
// it again could replace another connection's later write.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/write_id.h"
#include "protocol/map_types.h"

namespace caldera {

// States that a part of a request, or a copy of that part, is committed.
struct WriteRecord {
  WriteId id;
  MapEntry entry;  // Covers all blocks of the part, with its last version and no checksum.
};
static_assert(sizeof(WriteRecord) == 64);

// Keeps the records of the newest request in each slot of each sender. Above kMaxRecordCount, it
// drops the oldest records, and keeps their highest version. Shards replicate it, so these rules
// are part of their format.
class WriteRecordTable {
 public:
  static constexpr size_t kMaxRecordCount = 16384;

  // A `record` with sender 0 states that the records up to its version may have been dropped.
  void add_record(const WriteRecord& record);

  // Adds concatenated records. Adds none if `bytes` ends inside a record.
  void add_encoded_records(std::string_view bytes);

  // Both return the oldest first.
  std::vector<MapEntry> find_entries(WriteId id) const;
  std::string encode_all_records() const;

  // Returns the highest version that a record has had.
  Version get_last_version() const { return last_version_; }

  // Whether a record of `id` may have been dropped. `base_version` is a result of
  // get_last_version() from before the first copy of that request.
  bool may_have_dropped_record(WriteId id, Version base_version) const;

 private:
  using SlotKey = std::tuple<uint64_t, uint64_t, uint64_t>;  // Sender, slot, key in `records_`.

  std::vector<uint64_t> list_slot_serials(WriteId id) const;
  void erase_record(uint64_t serial);

  uint64_t last_serial_ = 0;
  Version last_version_;
  Version last_dropped_version_;
  std::map<uint64_t, WriteRecord> records_;
  std::set<SlotKey> slot_index_;
  // Records that are known to be the first of their request. The encoding omits this.
  std::set<uint64_t> first_serials_;
};

}  // namespace caldera
