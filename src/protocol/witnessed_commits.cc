#include "protocol/witnessed_commits.h"

#include <algorithm>

#include "base/checksum.h"

namespace caldera {
namespace {

using Header = WitnessedCommits::Header;

// Followed by the command, and by zeros up to a multiple of 8 bytes.
struct EntryHeader {
  uint64_t position;
  uint64_t command_size;
};

uint32_t compute_header_checksum(const Header& header) {
  return compute_checksum(get_record_bytes(header).first(offsetof(Header, header_checksum)));
}

}  // namespace

Result<WitnessedCommits> WitnessedCommits::parse(const Buffer& payload) {
  if (payload.empty()) {
    return WitnessedCommits();
  }
  if (payload.size() >= sizeof(Header) && payload.size() % sizeof(uint64_t) == 0 &&
      payload.size() <= sizeof(Header) + kMaxWitnessedCommitsSize) {
    auto header = load_record<Header>(payload.get_bytes());
    if (std::exchange(header.header_checksum, 0) == compute_header_checksum(header)) {
      return WitnessedCommits{header,
                              payload.get_slice(sizeof(Header), payload.size() - sizeof(Header))};
    }
  }
  return make_error(ErrorCode::kCorrupt, "witnessed commits have no valid header: size={}",
                    payload.size());
}

BufferChain WitnessedCommits::encode() const {
  Header message_header = header;
  message_header.header_checksum = compute_header_checksum(header);
  BufferChain payload{Buffer::copy_from(get_record_bytes(message_header))};
  if (!entries.empty()) {
    payload.push_back(entries);
  }
  return payload;
}

WitnessedCommits WitnessedCommits::make(uint64_t base_position,
                                        std::span<const ProposedCommit> commits) {
  CALDERA_ASSERT(!commits.empty() && base_position < commits.front().position);
  std::string bytes;
  for (const auto& [position, command] : commits) {
    append_record(bytes, EntryHeader{position, command.size()});
    bytes += to_string_view(command);
    bytes.resize(round_up(bytes.size(), sizeof(uint64_t)));
  }
  return {{.base_position = base_position,
           .last_position = commits.back().position,
           .entries_checksum = compute_checksum(to_bytes(bytes))},
          Buffer::copy_from(to_bytes(bytes))};
}

size_t WitnessedCommits::get_entry_size(size_t command_size) {
  return sizeof(EntryHeader) + round_up(command_size, sizeof(uint64_t));
}

Status WitnessedCommits::verify_entries() const {
  if (compute_checksum(entries.get_bytes()) != header.entries_checksum) {
    return make_error(ErrorCode::kCorrupt,
                      "witnessed commits have a wrong checksum: last_position={}",
                      header.last_position);
  }
  return {};
}

Result<std::vector<ProposedCommit>> WitnessedCommits::list_commits() const {
  RETURN_IF_ERROR(verify_entries());
  std::vector<ProposedCommit> commits;
  for (ByteSpan input = entries.get_bytes(); !input.empty();) {
    const auto entry = input.size() < sizeof(EntryHeader) ? EntryHeader{0, UINT64_MAX}
                                                          : load_record<EntryHeader>(input);
    if (entry.command_size > input.size() || get_entry_size(entry.command_size) > input.size()) {
      return make_error(ErrorCode::kCorrupt, "witnessed commit {} exceeds the remaining {} bytes",
                        commits.size(), input.size());
    }
    commits.push_back({entry.position, input.subspan(sizeof(EntryHeader), entry.command_size)});
    input = input.subspan(get_entry_size(entry.command_size));
  }
  return commits;
}

void WitnessedCommits::merge(const WitnessedCommits& other) {
  const uint64_t fence_position = std::max(header.fence_position, other.header.fence_position);
  if (other.header.last_position > header.last_position) {
    *this = other;
  }
  header.fence_position = fence_position;
}

}  // namespace caldera
