#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "raft/raft.pb.h"

namespace caldera::raft {

enum class EntryType : uint32_t {
  kCommand = 1,
  kConfiguration = 2,
  kNoOp = 3,  // Starts a term, or admits a restarted replica. It may hold an ElectionRecord.
};

// An immutable log entry in its disk and wire format. Copies share the bytes.
class Entry {
 public:
  Entry(uint64_t term, EntryType type, std::string_view data);

  // Copies the entry at the start of `bytes`, and advances `bytes`. Fails with kCorrupt.
  static Result<Entry> parse_first(ByteSpan& bytes);

  // Copies the concatenated entries out of `bytes`. Fails with kCorrupt.
  static Result<std::vector<Entry>> parse_all(ByteSpan bytes);

  uint64_t get_term() const { return load_record<Header>(encoded_.get_bytes()).term; }
  EntryType get_type() const { return load_record<Header>(encoded_.get_bytes()).type; }
  std::string_view get_data() const {
    return to_string_view(encoded_.get_bytes().subspan(sizeof(Header)));
  }
  const Buffer& get_encoded() const { return encoded_; }

  // Requires the type kConfiguration.
  proto::Configuration get_configuration() const;

 private:
  struct Header {
    uint32_t checksum;  // Of the rest of the header and the data.
    EntryType type;
    uint64_t term;
    uint64_t data_size;
  };

  explicit Entry(Buffer encoded) : encoded_(std::move(encoded)) {}

  Buffer encoded_;
};

}  // namespace caldera::raft
