// The record of one Write in the shared log.
#pragma once

#include "raft/group.h"
#include "raft/replica.h"

namespace caldera::raft {

inline constexpr uint32_t kFormatVersion = 1;

struct GroupWrite {
  GroupId group = 0;
  Write write;
};

// Returns the start of the record. The encoded entries of `write` follow it.
std::string encode_write_header(GroupId group, const Write& write);

// Fails with kCorrupt, or with kUnsupported for another format version.
Result<GroupWrite> parse_write_record(ByteSpan record);

Status check_format_version(uint32_t version);

// Fails with kCorrupt unless `write` starts within the entries of `state`, or right after them.
Status apply_write(const Write& write, DurableState& state);

}  // namespace caldera::raft
