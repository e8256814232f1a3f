#include "raft/write_record.h"

#include "base/protobuf.h"

namespace caldera::raft {

std::string encode_write_header(GroupId group, const Write& write) {
  proto::WriteRecord header;
  header.set_version(kFormatVersion);
  header.set_group(group);
  *header.mutable_hard_state() = write.hard_state;
  header.set_first_index(write.first_index);
  header.set_commit_index(write.commit_index);
  std::string encoded;
  append_record(encoded, static_cast<uint32_t>(header.ByteSizeLong()));
  header.AppendToString(&encoded);
  return encoded;
}

Result<GroupWrite> parse_write_record(ByteSpan record) {
  const size_t header_size = record.size() < sizeof(uint32_t) ? 0 : load_record<uint32_t>(record);
  const size_t entries_offset = sizeof(uint32_t) + header_size;
  proto::WriteRecord header;
  if (entries_offset > record.size() ||
      !parse_message(record.subspan(sizeof(uint32_t), header_size), header)) {
    return make_error(ErrorCode::kCorrupt, "a Raft log record of {} bytes is malformed",
                      record.size());
  }
  RETURN_IF_ERROR(check_format_version(header.version()));
  ASSIGN_OR_RETURN(std::vector<Entry> entries, Entry::parse_all(record.subspan(entries_offset)));
  return GroupWrite{
      header.group(),
      {header.hard_state(), header.first_index(), std::move(entries), header.commit_index()}};
}

Status check_format_version(uint32_t version) {
  if (version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "the Raft log has format version {}, expected {}",
                      version, kFormatVersion);
  }
  return {};
}

Status apply_write(const Write& write, DurableState& state) {
  Log& log = state.log;
  if (write.first_index <= log.get_prefix_index() || write.first_index > log.get_last_index() + 1) {
    return make_error(ErrorCode::kCorrupt,
                      "a Raft log record is out of order: first_index={} prefix_index={} "
                      "last_index={}",
                      write.first_index, log.get_prefix_index(), log.get_last_index());
  }
  state.hard_state = write.hard_state;
  state.commit_index = write.commit_index;
  log.truncate_after(write.first_index - 1);
  for (const Entry& entry : write.entries) {
    log.append(entry);
  }
  return {};
}

}  // namespace caldera::raft
