// The commits that a shard's leader sends to its witnesses while Raft replicates them. They are the
// payload of methods::kClaimHistory, in both directions. docs/formats/storage.md has the layout.
#pragma once

#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"

namespace caldera {

inline constexpr size_t kMaxWitnessedCommitsSize = 64 * kKiB;

struct ProposedCommit {
  uint64_t position = 0;  // That it has once it is applied.
  ByteSpan command;
};

struct WitnessedCommits {
  struct Header {
    // The entries are all commits after `base_position`, which the leader had applied, and up to
    // `last_position`. Both are 0 if there has been none.
    uint64_t base_position = 0;
    uint64_t last_position = 0;
    // The witness stores no further commits whose `base_position` is at most this.
    uint64_t fence_position = 0;
    uint32_t entries_checksum = 0;
    uint32_t header_checksum = 0;  // Of the fields above. Set in a message only.
  };

  // An empty `payload` yields no commits. Does not verify the entries. Fails with kCorrupt.
  static Result<WitnessedCommits> parse(const Buffer& payload);
  BufferChain encode() const;

  // `commits` must be ascending, and not empty.
  static WitnessedCommits make(uint64_t base_position, std::span<const ProposedCommit> commits);
  static size_t get_entry_size(size_t command_size);

  // Both fail with kCorrupt. The commands refer to `entries`.
  Status verify_entries() const;
  Result<std::vector<ProposedCommit>> list_commits() const;

  // Keeps the later commits and the higher fence.
  void merge(const WitnessedCommits& other);

  Header header;
  Buffer entries;
};
static_assert(sizeof(WitnessedCommits::Header) == 32);

}  // namespace caldera
