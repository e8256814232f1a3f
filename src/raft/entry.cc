#include "raft/entry.h"

#include "base/checksum.h"
#include "base/protobuf.h"

namespace caldera::raft {
namespace {

uint32_t compute_entry_checksum(ByteSpan encoded) {
  return compute_checksum(encoded.subspan(sizeof(uint32_t)));
}

}  // namespace

Entry::Entry(uint64_t term, EntryType type, std::string_view data)
    : encoded_(Buffer::allocate(sizeof(Header) + data.size())) {
  const MutableByteSpan bytes = encoded_.get_bytes();
  copy_bytes(get_record_bytes(Header{.type = type, .term = term, .data_size = data.size()}), bytes);
  copy_bytes(to_bytes(data), bytes.subspan(sizeof(Header)));
  copy_bytes(get_record_bytes(compute_entry_checksum(bytes)), bytes);
}

Result<Entry> Entry::parse_first(ByteSpan& bytes) {
  if (bytes.size() < sizeof(Header) ||
      load_record<Header>(bytes).data_size > bytes.size() - sizeof(Header)) {
    return make_error(ErrorCode::kCorrupt, "a Raft entry is truncated: remaining_bytes={}",
                      bytes.size());
  }
  const auto header = load_record<Header>(bytes);
  const ByteSpan encoded = bytes.first(sizeof(Header) + header.data_size);
  if (compute_entry_checksum(encoded) != header.checksum) {
    return make_error(ErrorCode::kCorrupt, "a Raft entry has a wrong checksum: remaining_bytes={}",
                      bytes.size());
  }
  bytes = bytes.subspan(encoded.size());
  return Entry(Buffer::copy_from(encoded));
}

Result<std::vector<Entry>> Entry::parse_all(ByteSpan bytes) {
  std::vector<Entry> entries;
  while (!bytes.empty()) {
    ASSIGN_OR_RETURN(Entry entry, parse_first(bytes));
    entries.push_back(std::move(entry));
  }
  return entries;
}

proto::Configuration Entry::get_configuration() const {
  proto::Configuration configuration;
  CALDERA_ASSERT(parse_message(to_bytes(get_data()), configuration));
  return configuration;
}

}  // namespace caldera::raft
