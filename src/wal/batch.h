// A batch is the unit of group commit: a header and records, padded to whole pages.
#pragma once

#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "wal/zone_table.h"

namespace caldera::wal {

struct BatchHeader {
  uint64_t nonce = 0;  // The superblock's secret, which data from clients cannot imitate.
  LogPosition position = 0;
  uint32_t length = 0;    // Of the header and the records.
  uint32_t checksum = 0;  // Of the records, continued over the fields above.
};
static_assert(sizeof(BatchHeader) == 24);

enum class RecordType : uint32_t { kPayload = 1, kZone = 2 };

struct RecordHeader {
  uint32_t length = 0;  // Of the payload.
  RecordType type = RecordType::kPayload;
};

struct SealedBatch {
  LogPosition position = 0;
  BufferChain pages;
};

class BatchBuilder {
 public:
  explicit BatchBuilder(LogPosition position);

  // Returns the position of the payload, which is the concatenation of `parts`.
  LogPosition add_record(RecordType type, std::span<const ByteSpan> parts);

  LogPosition get_end() const { return position_ + length_; }

  SealedBatch seal(uint64_t nonce) &&;

 private:
  void append_bytes(ByteSpan bytes);

  LogPosition position_;
  uint32_t length_ = 0;
  BufferChain buffers_;
  MutableByteSpan unused_;  // The rest of the last buffer.
};

struct ParsedRecord {
  RecordType type;
  uint32_t payload_offset;  // Within the batch.
  ByteSpan payload;
};

uint64_t get_payload_size(std::span<const ByteSpan> parts);

// Returns the header at the start of `page` if it was written for `position` under `nonce`.
std::optional<BatchHeader> parse_batch_header(ByteSpan page, uint64_t nonce, LogPosition position);

// `batch` has the length that its header states.
bool is_batch_intact(ByteSpan batch);

// Splits an intact batch. Fails with kCorrupt.
Result<std::vector<ParsedRecord>> parse_batch_records(ByteSpan batch);

}  // namespace caldera::wal
