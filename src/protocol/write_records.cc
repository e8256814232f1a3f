#include "protocol/write_records.h"

#include <algorithm>

namespace caldera {

void WriteRecordTable::add_record(const WriteRecord& record) {
  last_version_ = std::max(last_version_, record.entry.version);
  if (record.id.sender == 0) {
    last_dropped_version_ = std::max(last_dropped_version_, record.entry.version);
    return;
  }
  for (const uint64_t serial : list_slot_serials(record.id)) {
    if (records_.at(serial).id.cookie < record.id.cookie) {
      erase_record(serial);
      first_serials_.insert(last_serial_ + 1);
    }
  }
  records_.emplace(++last_serial_, record);
  slot_index_.emplace(record.id.sender, record.id.get_slot(), last_serial_);
  if (records_.size() > kMaxRecordCount) {
    const auto& [serial, oldest_record] = *records_.begin();
    last_dropped_version_ = std::max(last_dropped_version_, oldest_record.entry.version);
    erase_record(serial);
  }
}

void WriteRecordTable::add_encoded_records(std::string_view bytes) {
  if (const auto records = parse_records<WriteRecord>(bytes)) {
    for (const WriteRecord& record : *records) {
      add_record(record);
    }
  }
}

std::vector<MapEntry> WriteRecordTable::find_entries(WriteId id) const {
  std::vector<MapEntry> entries;
  for (const uint64_t serial : list_slot_serials(id)) {
    if (const WriteRecord& record = records_.at(serial); record.id.cookie == id.cookie) {
      entries.push_back(record.entry);
    }
  }
  return entries;
}

std::string WriteRecordTable::encode_all_records() const {
  std::string bytes;
  if (last_dropped_version_ != Version()) {
    append_record(bytes, WriteRecord{.entry = {.version = last_dropped_version_}});
  }
  for (const auto& [serial, record] : records_) {
    append_record(bytes, record);
  }
  return bytes;
}

bool WriteRecordTable::may_have_dropped_record(WriteId id, Version base_version) const {
  // Any record of `id` would have removed those of the earlier requests in its slot, and its first
  // record is dropped before the others.
  return last_dropped_version_ > base_version &&
         std::ranges::none_of(list_slot_serials(id), [&](uint64_t serial) {
           const uint64_t cookie = records_.at(serial).id.cookie;
           return cookie < id.cookie || (cookie == id.cookie && first_serials_.contains(serial));
         });
}

std::vector<uint64_t> WriteRecordTable::list_slot_serials(WriteId id) const {
  std::vector<uint64_t> serials;
  const auto end = slot_index_.lower_bound({id.sender, id.get_slot() + 1, 0});
  for (auto key = slot_index_.lower_bound({id.sender, id.get_slot(), 0}); key != end; ++key) {
    serials.push_back(std::get<2>(*key));
  }
  return serials;
}

void WriteRecordTable::erase_record(uint64_t serial) {
  const WriteId id = records_.at(serial).id;
  slot_index_.erase({id.sender, id.get_slot(), serial});
  records_.erase(serial);
  first_serials_.erase(serial);
}

}  // namespace caldera
